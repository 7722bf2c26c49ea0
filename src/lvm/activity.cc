#include "lvm/activity.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <functional>
#include <sstream>

#include "images/location.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure::lvm {
namespace {

namespace fs = std::filesystem;

// In ticks since the boot. Unset for a process that has ended.
std::optional<uint64_t> start_of(const fs::path& process) {
  constexpr int kFieldsFromStateToStart = 19;
  const std::string line = first_line(process / "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int i = 0; i < kFieldsFromStateToStart && fields >> field; ++i) {
    if (i == 0 && field == "Z") return std::nullopt;
  }
  uint64_t start = 0;
  return fields >> start ? std::optional(start) : std::nullopt;
}

// It has no arguments, and is connected to lvmlockd only during each command that is typed.
bool is_an_idle_shell(const fs::path& process) {
  const auto is_a_connection = [](const fs::path& descriptor) {
    std::error_code gone;
    return std::stoi(descriptor.filename()) > STDERR_FILENO &&
           read_symlink(descriptor, gone).native().starts_with("socket:");
  };
  const std::string words = first_line(process / "cmdline");
  return fs::path(words).filename() == std::string("lvm\0", 4) &&
         std::ranges::count(words, '\0') == 1 &&
         std::ranges::none_of(entries_of(process / "fd"), is_a_connection);
}

// Every command is a link to one program. dmeventd runs them inside itself, with a lock file open.
bool is_a_command(const fs::path& process) {
  std::error_code gone;
  const std::string program = read_symlink(process / "exe", gone).filename();
  if (!program.starts_with("dmeventd"))
    return (program == "lvm" || program == "lvm (deleted)") && !is_an_idle_shell(process);
  return std::ranges::any_of(entries_of(process / "fd"), [&](const fs::path& descriptor) {
    return read_symlink(descriptor, gone).native().starts_with("/run/lock/lvm/");
  });
}

// As in "lvs", however it was run. It is empty for a shell.
std::string name_of_command(const fs::path& process) {
  std::istringstream words(first_line(process / "cmdline"));
  std::string program;
  std::string argument;
  std::getline(std::getline(words, program, '\0'), argument, '\0');
  program = fs::path(program).filename();
  return program == "lvm" ? argument : program;
}

// Its name starts with its group's, in which each dash is doubled. lvmlockd cuts a long one short.
bool may_be_named_for(const std::string& group, const fs::path& device) {
  constexpr size_t kSurelyWhole = 40;
  std::string start;
  for (const char letter : group) start.append(letter == '-' ? 2 : 1, letter);
  const std::string name = first_line(device / "dm/name");
  return name.empty() || name.starts_with(group.size() < kSurelyWhole ? start + '-' : start);
}

bool is_a_report(const std::string& command) {
  constexpr std::array kReports = {"lvdisplay", "lvs", "pvdisplay", "pvs", "vgdisplay", "vgs"};
  return std::ranges::count(kReports, command) != 0;
}

// The names of those that may be asking for a volume's lock. A command has its group's lock file
// open by then. If none is seen to, as with another `locking_dir`, any may be asking.
std::vector<std::string> commands_at_work(const std::string& group) {
  std::vector<fs::path> commands = entries_of(system_root() / "proc");
  std::erase_if(commands, std::not_fn(is_a_command));
  const auto works_here = [&](const fs::path& process) {
    return std::ranges::any_of(entries_of(process / "fd"), [&](const fs::path& descriptor) {
      std::error_code gone;
      return read_symlink(descriptor, gone) == "/run/lock/lvm/V_" + group;
    });
  };
  if (std::ranges::any_of(commands, works_here)) std::erase_if(commands, std::not_fn(works_here));
  std::vector<std::string> names;
  for (const fs::path& process : commands) {
    std::string name = name_of_command(process);
    if (!is_a_report(name)) names.push_back(std::move(name));
  }
  return names;
}

bool only_changes_volumes(const std::string& command) {
  constexpr std::array kChanges = {"lvextend", "lvreduce", "lvremove", "lvrename", "lvresize"};
  return std::ranges::count(kChanges, command) != 0;
}

}  // namespace

// A device's UUID is "LVM-", the group's, the volume's, and perhaps the name of a layer.
std::optional<ActiveVolumes> ActiveVolumes::now(const std::string& group,
                                                const std::string& group_uuid) {
  constexpr size_t kUuid = 32;
  constexpr size_t kBefore = 4 + kUuid;
  const std::vector<fs::path> devices = entries_of(system_root() / "sys/block");
  if (devices.empty()) return std::nullopt;
  ActiveVolumes active;
  for (const fs::path& device : devices) {
    if (!device.filename().native().starts_with("dm-")) continue;
    std::string uuid;
    std::error_code unknown;
    if (!std::getline(std::ifstream(device / "dm/uuid"), uuid) &&
        (exists(device / "dm/uuid", unknown) || unknown))
      return std::nullopt;
    if (!uuid.starts_with("LVM-") || uuid.size() < kBefore + kUuid) continue;
    if (uuid.starts_with("LVM-" + group_uuid) || may_be_named_for(group, device))
      active.folders_[uuid.substr(kBefore, kUuid)].push_back(device);
  }
  return active;
}

std::vector<std::string> ActiveVolumes::devices_of(std::string uuid) const {
  std::erase(uuid, '-');
  const auto found = folders_.find(uuid);
  if (found == folders_.end()) return {};
  std::vector<std::string> devices = found->second;
  for (std::string& device : devices)
    device = "/dev/mapper/" + first_line(fs::path(device) / "dm/name");
  return devices;
}

std::set<fs::path> ActiveVolumes::devices_below() const {
  std::set<fs::path> below;
  for (const auto& [uuid, folders] : folders_) {
    for (const fs::path folder : folders) {
      for (const fs::path& link : entries_of(folder / "slaves")) {
        std::error_code gone;
        if (fs::path device = canonical(link, gone); !gone) below.insert(std::move(device));
      }
    }
  }
  return below;
}

void Commands::add_running() {
  const std::vector<fs::path> processes = entries_of(system_root() / "proc");
  are_unknown_ = processes.empty();
  for (const fs::path& process : processes) {
    if (const auto start = is_a_command(process) ? start_of(process) : std::nullopt)
      starts_[process] = *start;
  }
}

bool Commands::may_run() {
  if (are_unknown_) add_running();
  std::erase_if(starts_, [](const auto& each) {
    return start_of(each.first) != each.second || !is_a_command(each.first);
  });
  return are_unknown_ || !starts_.empty();
}

// A command locks this file after it has got lvmlockd's lock, and unlocks it first.
bool is_being_changed(const std::string& group) {
  const fs::path path = system_root() / "run/lock/lvm" / ("V_" + group);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file && flock(file.get(), LOCK_SH | LOCK_NB) != 0;
}

std::vector<fs::path> devices_of_commands() {
  std::vector<fs::path> devices;
  for (const fs::path& process : entries_of(system_root() / "proc")) {
    if (!is_a_command(process)) continue;
    for (const fs::path& descriptor : entries_of(process / "fd")) {
      std::error_code gone;
      const fs::path file = read_symlink(descriptor, gone);
      if (file.native().starts_with("/dev/")) devices.push_back(file);
    }
  }
  return devices;
}

bool commands_only_change_volumes(const std::string& group) {
  const std::vector<std::string> names = commands_at_work(group);
  return !names.empty() && std::ranges::all_of(names, only_changes_volumes);
}

bool commands_may_activate(const std::string& group) {
  return !std::ranges::all_of(commands_at_work(group), only_changes_volumes);
}

bool earlier_commands_run() {
  static std::atomic<bool> have_ended = false;
  if (have_ended) return false;
  const std::optional<uint64_t> own = start_of("/proc/self");
  const std::vector<fs::path> processes = entries_of(system_root() / "proc");
  const auto is_earlier = [&](const fs::path& process) {
    const auto start = is_a_command(process) ? start_of(process) : std::nullopt;
    return start && start <= own && !is_a_report(name_of_command(process));
  };
  if (!own || processes.empty() || std::ranges::any_of(processes, is_earlier)) return true;
  have_ended = true;
  return false;
}

}  // namespace tenure::lvm
