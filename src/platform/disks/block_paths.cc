#include "platform/disks/block_paths.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

constexpr int kReconnectSeconds = 2;
constexpr std::array kUniqueKinds{"naa.", "eui.", "uuid."};

bool has(const fs::path& path) {
  std::error_code ignored;
  return exists(path, ignored);
}

// Empty if it leads nowhere. canonical() would make a system call for each part of each link, and
// every request to a disk waits for a look at its paths.
fs::path target_of(const fs::path& link) {
  const FileDescriptor target(open(link.c_str(), O_PATH | O_CLOEXEC));
  std::error_code ignored;
  return target ? fs::read_symlink(fmt::format("/proc/thread-self/fd/{}", target.get()), ignored)
                : "";
}

fs::path whole_device(const fs::path& folder) {
  const fs::path device = target_of(folder);
  return has(device / "partition") ? device.parent_path() : device;
}

// NVMe's own multipath hides its paths. That of nvme0n1 through controller nvme3 is nvme0c3n1.
void add_nvme_paths(const fs::path& device, std::vector<fs::path>& paths) {
  const std::string name = device.filename();
  if (!name.starts_with("nvme")) return;
  const size_t space = name.rfind('n');
  for (const fs::path& controller : entries_of(device / "device")) {
    const std::string entry = controller.filename();
    if (!entry.starts_with("nvme") || entry.rfind('n') != 0) continue;
    const fs::path path = controller / fmt::format("{}c{}{}", name.substr(0, space),
                                                   entry.substr(4), name.substr(space));
    if (has(path)) paths.push_back(path);
  }
}

std::vector<fs::path> own_paths_of(const fs::path& layer) {
  if (has(layer / "device/state")) return {layer};
  std::vector<fs::path> paths;
  add_nvme_paths(layer, paths);
  return paths;
}

std::string iscsi_port_of(const fs::path& path) {
  for (const fs::path& entry : entries_of(transport_of(path))) {
    if (entry.filename().string().starts_with("connection"))
      return first_line(entry / "iscsi_connection" / entry.filename() / "local_port");
  }
  return "";
}

bool set(const fs::path& setting, long value) {
  return static_cast<bool>(std::ofstream(setting) << value << std::flush);
}

}  // namespace

std::vector<fs::path> stack_of(const fs::path& device) {
  if (!has(device)) return {};
  std::vector<fs::path> stack{whole_device(device)};
  for (size_t i = 0; i < stack.size(); ++i) {
    for (const fs::path& below : entries_of(stack[i] / "slaves"))
      stack.push_back(whole_device(below));
  }
  return stack;
}

bool is_multipath(const fs::path& device) {
  return first_line(device / "dm/uuid").starts_with("mpath-");
}

std::string wwid_of(const fs::path& multipath) {
  const std::string uuid = first_line(multipath / "dm/uuid");
  return uuid.substr(uuid.find('-') + 1);
}

std::string wwid_of_lun(const fs::path& device) {
  const std::string nvme = first_line(device / "wwid");
  return nvme.empty() ? first_line(device / "device/wwid") : nvme;
}

std::string unique_wwid_of(const fs::path& device) {
  std::set<std::string> wwids;
  for (const fs::path& layer : stack_of(device)) {
    // kpartx names a partition "part2-mpath-...".
    if (first_line(layer / "dm/uuid").find("mpath-") != std::string::npos) continue;
    if (!entries_of(layer / "slaves").empty()) return "";
    wwids.insert(wwid_of_lun(layer));
  }
  wwids.erase("");  // A path that is down may not say.
  const auto is_kind = [&](const char* kind) { return wwids.begin()->starts_with(kind); };
  return wwids.size() == 1 && std::ranges::any_of(kUniqueKinds, is_kind) ? *wwids.begin() : "";
}

std::vector<fs::path> paths_of(const fs::path& device) {
  std::vector<fs::path> paths;
  for (const fs::path& layer : stack_of(device))
    std::ranges::copy(own_paths_of(layer), std::back_inserter(paths));
  return paths;
}

fs::path transport_of(const fs::path& path) {
  return target_of(path / "device").parent_path().parent_path();
}

bool is_iscsi(const fs::path& path) { return has(path / "device/../../iscsi_session"); }

bool is_up(const fs::path& path) {
  const std::string state = first_line(path / "device/state");
  return state == "running" || state == "live";
}

fs::path adapter_of(const fs::path& path) {
  std::error_code ignored;
  fs::path device = canonical(path / "device", ignored);
  if (has(device / "queue_count")) return device;
  for (fs::path above = device; above.has_relative_path(); above = above.parent_path()) {
    if (has(above / "scsi_host")) return above;
  }
  return {};
}

// One of an NVMe controller's queues takes no I/O.
size_t limit_of(const fs::path& adapter) {
  if (const size_t queues = count_in(adapter / "queue_count"); queues > 0)
    return count_in(adapter / "sqsize") * (queues - 1);
  return count_in(adapter / "scsi_host" / adapter.filename() / "can_queue");
}

PathStates::PathStates(const fs::path& device) {
  // A multipath device comes before its paths.
  for (const fs::path& layer : stack_of(device)) {
    for (const fs::path& path : is_multipath(layer) ? paths_of(layer) : own_paths_of(layer)) {
      if (!states_.contains(path)) (states_[path] = state_of(path)).lun = layer;
    }
  }
}

bool PathStates::lost_a_write_since(const PathStates& before) const {
  for (const auto& [path, state] : before.states_) {
    if (!states_.contains(path)) return true;
  }
  return std::ranges::any_of(states_, [&](const auto& now) {
    const auto then = before.states_.find(now.first);
    // A new path starts up, and with nothing counted.
    return lost_a_write(then != before.states_.end()
                            ? then->second
                            : State{.up = true, .controller = now.second.controller},
                        now.second);
  });
}

PathStates::State PathStates::state_of(const fs::path& path) {
  State state;
  state.up = is_up(path);
  const std::string access = first_line(path / "ana_state");
  state.accessible = access != "inaccessible" && access != "persistent-loss";
  state.controller = first_line(path / "device/cntlid");
  if (is_iscsi(path)) state.port = iscsi_port_of(path);
  if (long delay = 0; std::ifstream(path / "device/reconnect_delay") >> delay)
    state.shortest_outage = std::chrono::seconds(std::max(delay, 1L));
  std::ifstream(path / "device/ioerr_cnt") >> state.errors;
  state.counts_writes = first_line(path / "queue/iostats") != "0";
  std::ifstream counts(path / "stat");
  for (int field = 0; field < 5; ++field) counts >> state.writes;
  return state;
}

// A path that was down all along, or that fails only multipathd's checks, has had no write.
bool PathStates::lost_a_write(const State& before, const State& after) {
  if ((before.up && !after.up) || before.controller != after.controller) return true;
  const bool carried = before.writes != after.writes;
  return (carried && !after.up) ||
         ((carried || !after.counts_writes) && before.errors != after.errors);
}

void hasten_reconnects(const fs::path& device) {
  for (const fs::path& path : paths_of(device)) {
    const fs::path controller = path / "device";
    long delay = 0;
    std::ifstream(controller / "reconnect_delay") >> delay;
    if (delay <= kReconnectSeconds) continue;
    // The kernel keeps ctrl_loss_tmo as a number of tries, so that must grow first. Otherwise the
    // images on this controller would get errors sooner.
    long loss = 0;
    const bool limited = static_cast<bool>(std::ifstream(controller / "ctrl_loss_tmo") >> loss);
    if (limited && !set(controller / "ctrl_loss_tmo", loss * delay / kReconnectSeconds)) continue;
    set(controller / "reconnect_delay", kReconnectSeconds);
  }
}

}  // namespace tenure
