#include "platform/procfs.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure::procfs {
namespace {

// The fields of its stat file from that one on, as proc(5) numbers them.
std::istringstream stat_from(const std::filesystem::path& task, int first) {
  std::string text;
  std::getline(std::ifstream(task / "stat"), text, '\0');
  // The name, which is field 2, may hold anything, and ends at the last bracket.
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped;
  for (int field = 3; field < first; ++field) fields >> skipped;
  return fields;
}

// The lines that count the times that it has left a CPU.
std::string switches_of(const std::filesystem::path& task) {
  const std::string status = text_of(task / "status");
  return status.substr(std::min(status.rfind("\nvoluntary_ctxt_switches"), status.size()));
}

// debugfs answers EIO for a file that has been removed since it was opened.
void throw_unless_absent(int error, std::string_view name) {
  for (const int absent : {ENOENT, ENOTDIR, ESRCH, EIO, EACCES, EPERM, EINVAL}) {
    if (error == absent) return;
  }
  throw std::system_error(error, std::generic_category(), fmt::format("cannot read {}", name));
}

constexpr size_t kStartBytes = 256;

// A folder that could not be opened has nothing in it.
FileDescriptor open_at(int folder, const char* name, int flags = 0) {
  if (folder == -1) return FileDescriptor();
  FileDescriptor opened(openat(folder, name, O_RDONLY | O_CLOEXEC | flags));
  if (!opened) throw_unless_absent(errno, name);
  return opened;
}

std::string text_at(int folder, const char* name) {
  const FileDescriptor opened = open_at(folder, name);
  std::string text;
  std::array<char, 4096> bytes;
  ssize_t count = 0;
  while (opened && (count = read(opened.get(), bytes.data(), bytes.size())) > 0)
    text.append(bytes.data(), count);
  if (count < 0) throw_unless_absent(errno, name);
  return text;
}

}  // namespace

uint64_t ticks_since_boot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  const uint64_t per_second = sysconf(_SC_CLK_TCK);
  return now.tv_sec * per_second + now.tv_nsec * per_second / 1'000'000'000;
}

Duration duration_of(uint64_t ticks) { return Duration(1s) * ticks / sysconf(_SC_CLK_TCK); }

std::optional<uint64_t> started(pid_t pid) {
  uint64_t ticks = 0;
  return stat_from(fmt::format("/proc/{}", pid), 22) >> ticks ? std::optional(ticks) : std::nullopt;
}

std::optional<pid_t> parent(pid_t pid) {
  pid_t number = 0;
  return stat_from(fmt::format("/proc/{}", pid), 4) >> number ? std::optional(number)
                                                              : std::nullopt;
}

// The first thread that runs inherits the children of those that end, and any orphans that the
// process adopts. So its list proves nothing, and once it has ended, no list does.
bool was_started_by(pid_t child, pid_t process, const std::set<pid_t>& threads) {
  const std::filesystem::path tasks = fmt::format("/proc/{}/task", process);
  const auto has_child = [&](pid_t thread) {
    std::ifstream list(tasks / std::to_string(thread) / "children");
    return thread != process && std::find(std::istream_iterator<pid_t>(list), {}, child) !=
                                    std::istream_iterator<pid_t>();
  };
  constexpr unsigned kExiting = 4;
  unsigned flags = 0;
  return std::ranges::any_of(threads, has_child) &&
         stat_from(tasks / std::to_string(process), 9) >> flags && (flags & kExiting) == 0;
}

// By path, since a look at the file itself could wait for its server.
bool same_program(pid_t one, pid_t other) {
  const auto program = [](pid_t pid) {
    std::error_code gone;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), gone);
  };
  const std::filesystem::path first = program(one);
  return !first.empty() && first == program(other);
}

pid_t last_pid() {
  std::string text;
  std::getline(std::ifstream("/proc/loadavg"), text);
  pid_t pid = 0;
  std::istringstream(text.substr(text.rfind(' ') + 1)) >> pid;
  return pid;
}

std::optional<int> wait_status(pid_t pid) {
  int status = 0;
  return stat_from(fmt::format("/proc/{}", pid), 52) >> status ? std::optional(status)
                                                               : std::nullopt;
}

bool is_blocked(pid_t pid) {
  return stat_from(fmt::format("/proc/{}", pid), 3).ignore().get() == 'D';
}

std::optional<uid_t> effective_user(pid_t pid) {
  struct stat folder{};
  if (stat(fmt::format("/proc/{}", pid).c_str(), &folder) != 0) return std::nullopt;
  return folder.st_uid;
}

pid_t live_thread_of(pid_t pid) {
  const auto has_root = [](const std::filesystem::path& thread) {
    std::error_code ended;
    return !read_symlink(thread / "root", ended).empty();
  };
  const std::filesystem::path process = fmt::format("/proc/{}", pid);
  if (has_root(process)) return pid;
  const std::vector<std::filesystem::path> threads = entries_of(process / "task");
  const auto live = std::ranges::find_if(threads, has_root);
  return live != threads.end() ? std::stoi(live->filename()) : pid;
}

std::optional<ino_t> pid_namespace(pid_t pid) {
  struct stat space{};
  if (stat(fmt::format("/proc/{}/ns/pid", pid).c_str(), &space) != 0) return std::nullopt;
  return space.st_ino;
}

std::optional<std::set<pid_t>> children(pid_t pid, size_t most_threads) {
  constexpr size_t kMostChildren = 4096;
  std::set<pid_t> found;
  size_t threads = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       thread != end; thread.increment(error)) {
    if (++threads > most_threads) return std::nullopt;
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) {
      if (found.size() == kMostChildren) return std::nullopt;
      found.insert(child);
    }
  }
  return found;
}

std::string text_of(const std::filesystem::path& file) { return text_at(AT_FDCWD, file.c_str()); }

std::vector<std::filesystem::path> listing_of(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> entries;
  for (const std::string& name : Folder(folder.c_str()).names()) entries.push_back(folder / name);
  return entries;
}

Folder::Folder(int parent, const char* name) : opened_(open_at(parent, name, O_DIRECTORY)) {}

std::vector<std::string> Folder::names() const {
  std::vector<std::string> names;
  alignas(dirent64) std::array<char, 16 << 10> bytes;
  ssize_t count = 0;
  while (opened_ && (count = getdents64(get(), bytes.data(), bytes.size())) > 0) {
    for (ssize_t place = 0; place < count;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(&bytes[place]);
      const std::string_view name = entry.d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      place += entry.d_reclen;
    }
  }
  if (count < 0) throw_unless_absent(errno, "a folder");
  return names;
}

std::vector<pid_t> Folder::numbers() const {
  std::vector<pid_t> numbers;
  for (const std::string& name : names()) {
    if (std::isdigit(name.front()) != 0) numbers.push_back(std::stoi(name));
  }
  return numbers;
}

std::string Folder::text_of(const char* name) const { return text_at(get(), name); }

std::string Folder::start_of(const char* name) const {
  const FileDescriptor file = open_at(get(), name);
  std::array<char, kStartBytes> bytes;
  const ssize_t count = file ? read(file.get(), bytes.data(), bytes.size()) : 0;
  if (count < 0) throw_unless_absent(errno, name);
  return {bytes.data(), static_cast<size_t>(std::max<ssize_t>(count, 0))};
}

std::string Folder::start_of_target(const char* name) const {
  std::array<char, kStartBytes> bytes;
  const ssize_t count = readlinkat(get(), name, bytes.data(), bytes.size());
  return {bytes.data(), static_cast<size_t>(std::max<ssize_t>(count, 0))};
}

std::vector<pid_t> other_processes() {
  std::vector<pid_t> all = Folder("/proc").numbers();
  std::erase(all, getpid());
  return all;
}

// Most have one, and the folder's count of links shows that for less than a listing.
std::vector<pid_t> threads_of(pid_t pid, const Folder& process) {
  struct stat folder{};
  if (fstatat(process.get(), "task", &folder, 0) == 0 && folder.st_nlink == 3) return {pid};
  return Folder(process, "task").numbers();
}

std::optional<Work> work_of(const std::filesystem::path& task) {
  Work work;
  std::istringstream fields = stat_from(task, 3);
  std::string word;
  work.runs = fields >> word && word == "R";
  for (int field = 4; field < 14; ++field) fields >> word;
  if (!(fields >> work.user_ticks >> work.system_ticks)) return std::nullopt;
  std::ifstream counts(task / "io");
  for (std::string name; counts >> name >> work.reads;) {
    if (name == "syscr:") return work;
  }
  return std::nullopt;
}

std::optional<int> cpu_of(const std::filesystem::path& task) {
  int cpu = 0;
  int priority = 0;
  return stat_from(task, 39) >> cpu >> priority && priority == 0 ? std::optional(cpu)
                                                                 : std::nullopt;
}

std::string stack_of_running(const std::filesystem::path& task) {
  const std::optional<int> cpu = cpu_of(task);
  cpu_set_t only{};
  CPU_SET(cpu.value_or(CPU_SETSIZE), &only);
  if (sched_setaffinity(0, sizeof only, &only) != 0) return "";
  const std::string switches = switches_of(task);
  const std::string stack = cpu_of(task) == cpu ? text_of(task / "stack") : "";
  // If it has run meanwhile, it is on another CPU or has left one.
  return cpu_of(task) == cpu && !switches.empty() && switches_of(task) == switches ? stack : "";
}

// A line is "[<0>] exit_aio+0xe6/0x120".
bool calls_any(std::string_view stack, std::initializer_list<std::string_view> functions) {
  return std::ranges::any_of(functions, [&](std::string_view function) {
    return stack.find(fmt::format("] {}", function)) != std::string_view::npos;
  });
}

}  // namespace tenure::procfs
