#include "daemon/holders/cgroupfs.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstring>
#include <fstream>
#include <random>
#include <sstream>
#include <vector>

#include "base/on_exit.h"
#include "daemon/holders/own_mounts.h"
#include "daemon/holders/storage_sockets.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "platform/procfs.h"

namespace tenure::cgroupfs {
namespace {

constexpr std::string_view kPrefix = "tenure-";
constexpr size_t kRandomDigits = 8;

// 0 if it is not a holder's cgroup.
pid_t holder_of(const Path& cgroup) {
  const std::string name = cgroup.filename();
  pid_t pid = 0;
  if (!name.starts_with(kPrefix)) return 0;
  const std::string_view rest(
      std::from_chars(&name[kPrefix.size()], name.data() + name.size(), pid).ptr);
  return rest.size() == 1 + kRandomDigits && rest.front() == '-' ? pid : 0;
}

// Empty if the process has gone, or is outside our cgroup namespace.
Path cgroup_of(const Path& hierarchy, pid_t pid) {
  constexpr std::string_view kV2 = "0::/";
  std::ifstream lines(fmt::format("/proc/{}/cgroup", pid));
  for (std::string line; std::getline(lines, line);) {
    if (line == kV2) return hierarchy;
    if (!line.starts_with(kV2)) continue;
    const Path below = line.substr(kV2.size());
    return *below.begin() == ".." ? Path() : hierarchy / below;
  }
  return {};
}

Path folder_of_twins() { return find_hierarchy() / "tenure-ledgers"; }

// It lacks the prefix, so that it is never taken for a holder's.
Path twin_of(const Path& cgroup) {
  return folder_of_twins() / cgroup.filename().string().substr(kPrefix.size());
}

bool has_left_a_mount(const Path& cgroup) try {
  return own_mounts::may_be_needed(ledger_of(cgroup));
} catch (const std::system_error&) {
  return true;
}

// These return an errno, or 0.
int write_number(const Path& file, int number) {
  const FileDescriptor control(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  const std::string text = std::to_string(number);
  return control && write(control.get(), text.data(), text.size()) >= 0 ? 0 : errno;
}

int create_around(const Path& cgroup, pid_t pid) {
  if (mkdir(cgroup.c_str(), 0755) != 0) return errno;
  const int error = write_number(cgroup / "cgroup.procs", pid);
  if (error != 0) rmdir(cgroup.c_str());
  return error;
}

std::vector<Path> cgroups_in(const Path& parent) {
  std::vector<Path> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(parent, error), end; entry != end;
       entry.increment(error)) {
    if (entry->is_directory(error)) found.push_back(entry->path());
  }
  return found;
}

// Each comes before those inside it.
std::vector<Path> tree_of(const Path& cgroup) {
  std::vector<Path> tree{cgroup};
  for (size_t next = 0; next < tree.size(); ++next) {
    for (Path& inner : cgroups_in(tree[next])) tree.push_back(std::move(inner));
  }
  return tree;
}

// A process that has been moved forks only inside, so its children are listed after its move. One
// that somebody has put elsewhere stays there. Returns whether it moved any.
bool round_up(const Path& hierarchy, const Path& cgroup, const std::set<pid_t>& older) {
  constexpr size_t kMostProcesses = 4096;
  bool moved = false;
  std::vector<pid_t> tree{holder_of(cgroup)};
  for (size_t next = 0; next < tree.size(); ++next) {
    for (const pid_t child : procfs::children(tree[next]).value_or(std::set<pid_t>())) {
      const bool is_a_stranger = older.contains(child) && !procfs::same_program(child, tree[0]);
      if (is_a_stranger || tree.size() == kMostProcesses) continue;
      tree.push_back(child);
      if (cgroup_of(hierarchy, child) != cgroup.parent_path()) continue;
      moved |= write_number(cgroup / "cgroup.procs", child) == 0;
    }
  }
  return moved;
}

}  // namespace

Path find_hierarchy() {
  // Alone, or beside the v1 controllers.
  for (const char* mount : {"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}) {
    struct statfs found{};
    if (statfs(mount, &found) == 0 && found.f_type == CGROUP2_SUPER_MAGIC) return mount;
  }
  return {};
}

Result<Path> enclose(const Path& hierarchy, pid_t pid,
                     const std::optional<std::set<pid_t>>& older) {
  if (hierarchy.empty()) return failure("no cgroup v2 hierarchy is mounted");
  Path parent = cgroup_of(hierarchy, pid);
  if (parent.empty() || holder_of(parent) == pid) return parent;

  Path cgroup =
      parent / fmt::format("{}{}-{:0{}x}", kPrefix, pid, std::random_device()(), kRandomDigits);
  int error = create_around(cgroup, pid);
  // A daemon may have taken it for a leftover.
  if (error == ENOENT || error == ENODEV) error = create_around(cgroup, pid);
  if (error == ESRCH) return Path();
  if (error != 0) return failure("cannot use {}: {}", cgroup.string(), std::strerror(error));

  // A parent that exits hands its children to one that was listed before, so this repeats.
  constexpr int kMostRounds = 8;
  for (int round = 0; older && round < kMostRounds; ++round) {
    if (!round_up(hierarchy, cgroup, *older) && round > 0) break;
  }
  return cgroup;
}

bool has_its_holder(const Path& cgroup) {
  return cgroup_of(find_hierarchy(), holder_of(cgroup)) == cgroup;
}

Result<ledger::Id> keep_ledger(const Path& cgroup) try {
  if (const ledger::Id kept = ledger_of(cgroup)) return kept;
  mkdir(folder_of_twins().c_str(), 0755);
  mkdir(twin_of(cgroup).c_str(), 0755);
  const Duration now = read_clock(CLOCK_MONOTONIC);
  Result<ledger::Id> started = ledger::start({cgroup, twin_of(cgroup)}, own_mounts::of_host(), now);
  if (started)
    ledger::note_connections(*started, ports_connected_to(members(cgroup), holder_of(cgroup)));
  return started;
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

ledger::Id ledger_of(const Path& cgroup) {
  const ledger::Id own = ledger::find(cgroup);
  return own != 0 ? own : ledger::find(twin_of(cgroup));
}

std::vector<ledger::Id> all_ledgers() {
  std::vector<ledger::Id> ledgers;
  for (const Path& twin : cgroups_in(folder_of_twins())) ledgers.push_back(ledger::find(twin));
  return ledgers;
}

bool populated(const Path& cgroup) {
  const FileDescriptor events(open((cgroup / "cgroup.events").c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  if (!events || read(events.get(), text.data(), text.size() - 1) < 0) {
    return errno != ENOENT && errno != ENODEV;  // Only an empty one can have been removed.
  }
  return std::strstr(text.data(), "populated 0") == nullptr;
}

std::vector<pid_t> members(const Path& cgroup) {
  std::vector<pid_t> found;
  for (const Path& each : tree_of(cgroup)) {
    std::istringstream list(procfs::text_of(each / "cgroup.procs"));
    for (pid_t pid = 0; list >> pid;) found.push_back(pid);
  }
  return found;
}

void kill(const Path& cgroup) { write_number(cgroup / "cgroup.kill", 1); }

bool remove(const Path& cgroup) {
  if (populated(cgroup)) return false;
  std::vector<Path> tree = tree_of(cgroup);
  for (; tree.size() > 1; tree.pop_back()) rmdir(tree.back().c_str());
  if (rmdir(cgroup.c_str()) != 0 && errno == EBUSY) return false;
  rmdir(twin_of(cgroup).c_str());
  return true;
}

std::multimap<pid_t, Path> survey(const Path& hierarchy) {
  std::multimap<pid_t, Path> found;
  // Listed first, so that one which is made meanwhile is not taken for an orphan.
  const Path twins_folder = folder_of_twins();
  const std::vector<Path> twins = cgroups_in(twins_folder);
  for (std::vector<Path> unvisited = cgroups_in(hierarchy); !unvisited.empty();) {
    const Path cgroup = std::move(unvisited.back());
    unvisited.pop_back();
    if (cgroup == twins_folder) continue;
    if (const pid_t holder = holder_of(cgroup)) found.emplace(holder, cgroup);
    for (Path& inner : cgroups_in(cgroup)) unvisited.push_back(std::move(inner));
  }
  for (const Path& twin : twins) {
    const Path gone = hierarchy / (std::string(kPrefix) + twin.filename().string());
    if (!found.contains(holder_of(gone))) found.emplace(holder_of(gone), gone);
  }
  return found;
}

std::vector<Path> leftovers(const Path& hierarchy) {
  // Daemons that share a kernel would otherwise all do this at once. One is enough.
  const FileDescriptor lock(open(hierarchy.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return {};
  // A child that is forked meanwhile would keep the lock.
  const OnExit unlock([&] { flock(lock.get(), LOCK_UN); });
  std::vector<Path> unused;
  for (const auto& [holder, cgroup] : survey(hierarchy)) {
    if (!populated(cgroup) && !has_left_a_mount(cgroup)) unused.push_back(cgroup);
  }
  return unused;
}

}  // namespace tenure::cgroupfs
