#include "daemon/holders/storage_ports.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <regex>

#include "platform/small_files.h"

namespace tenure {
namespace {

struct Known {
  std::mutex mutex;
  // The usual ones of iSCSI, NVMe, NBD, NFS, and SMB twice. Ceph's are kept apart.
  std::vector<StoragePorts> ports{{3260, 3260, true},   {4420, 4420, true}, {10809, 10809, true},
                                  {kNfsPort, kNfsPort}, {139, 139},         {445, 445}};
};

Known& known() {
  static Known& all = *new Known;  // Threads may still use it at the exit.
  return all;
}

bool is_known(uint16_t port, bool only_blocks = false) {
  const std::scoped_lock lock(known().mutex);
  return std::ranges::any_of(known().ports, [&](StoragePorts ports) {
    return is_among(port, ports) && (ports.serve_blocks || !only_blocks);
  });
}

// The pattern's one group is the port. Linux shows 0 for the usual one.
void note_match(const std::string& text, const char* pattern, bool serve_blocks) {
  std::smatch parts;
  if (!std::regex_search(text, parts, std::regex(pattern))) return;
  const auto port = static_cast<uint16_t>(std::stoi(parts[1]));
  const std::scoped_lock lock(known().mutex);
  if (port != 0) known().ports.push_back({port, port, serve_blocks});
}

}  // namespace

void note_ports_of_servers(const std::vector<std::string>& lock_disks,
                           const std::filesystem::path& root) {
  for (const std::string& address : lock_disks)
    note_match(address, R"(^nbd://[^/]*:(\d{1,5})(?:/|$))", true);
  for (const auto& session : entries_of(root / "sys/class/iscsi_connection"))
    note_match(first_line(session / "persistent_port"), R"(^(\d{1,5})$)", true);
  for (const auto& controller : entries_of(root / "sys/class/nvme"))
    note_match(first_line(controller / "address"), R"(trsvcid=(\d{1,5}))", true);
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (const size_t option = line.rfind(",port="); option != std::string::npos)
      note_match(line.substr(option), R"(^,port=(\d{1,5}))", false);
  }
}

bool serves_storage(uint16_t port) { return is_among(port, kCephPorts) || is_known(port); }
bool serves_blocks(uint16_t port) { return is_among(port, kCephPorts) || is_known(port, true); }

// Many services use ports in Ceph's range, but a client of Ceph first connects to a monitor.
bool marks_a_storage_client(uint16_t port) {
  constexpr std::array<uint16_t, 2> kCephMonitors{3300, 6789};
  return std::ranges::count(kCephMonitors, port) != 0 || is_known(port);
}

}  // namespace tenure
