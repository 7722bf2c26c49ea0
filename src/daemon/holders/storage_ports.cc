#include "daemon/holders/storage_ports.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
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
  std::atomic<bool> has_a_unix_socket = false;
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

// The port follows `label`. Linux shows 0 for the usual one.
void note_port(std::string_view text, std::string_view label, bool serve_blocks) {
  const size_t place = label.empty() ? 0 : text.rfind(label);
  uint16_t port = 0;
  if (place != std::string_view::npos)
    std::from_chars(text.begin() + place + label.size(), text.end(), port);
  if (port == 0 || is_known(port, serve_blocks)) return;
  const std::scoped_lock lock(known().mutex);
  known().ports.push_back({port, port, serve_blocks});
}

}  // namespace

void note_ports_of_servers(const std::vector<std::string>& lock_disks,
                           const std::filesystem::path& root) {
  for (const std::string& address : lock_disks) {
    std::smatch parts;
    if (std::regex_search(address, parts, std::regex(R"(^nbd://[^/]*:(\d+)(/|$))")))
      note_port(parts[1].str(), "", true);
    if (address.starts_with("nbd+unix:")) known().has_a_unix_socket = true;
  }
  for (const auto& session : entries_of(root / "sys/class/iscsi_connection"))
    note_port(first_line(session / "persistent_port"), "", true);
  for (const auto& controller : entries_of(root / "sys/class/nvme"))
    note_port(first_line(controller / "address"), "trsvcid=", true);
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) note_port(line, ",port=", false);
}

bool is_a_lock_disk_behind_a_unix_socket() { return known().has_a_unix_socket; }

bool serves_storage(uint16_t port) { return is_among(port, kCephPorts) || is_known(port); }
bool serves_blocks(uint16_t port) { return is_among(port, kCephPorts) || is_known(port, true); }

// Many services use ports in Ceph's range, but a client of Ceph first connects to a monitor.
bool marks_a_storage_client(uint16_t port) {
  constexpr std::array<uint16_t, 2> kCephMonitors{3300, 6789};
  return std::ranges::count(kCephMonitors, port) != 0 || is_known(port);
}

}  // namespace tenure
