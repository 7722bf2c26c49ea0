#include "daemon/holders/storage_ports.h"

#include <regex>

namespace tenure {
namespace {

std::vector<StoragePorts>& ports_of_lock_disks() {
  static auto& ports = *new std::vector<StoragePorts>();  // Threads may still use it at the exit.
  return ports;
}

}  // namespace

std::vector<StoragePorts> ports_of_storage_clients() {
  std::vector<StoragePorts> found = ports_of_lock_disks();
  found.insert(found.end(), kCephMonitorPorts.begin(), kCephMonitorPorts.end());
  for (const StoragePorts ports : kStoragePorts) {
    if (ports.first != kCephPorts.first) found.push_back(ports);
  }
  return found;
}

void note_ports_of_lock_disks(const std::vector<std::string>& addresses) {
  const std::regex with_port(R"(nbd://[^/]*:(\d{1,5})(/.*)?)");
  for (const std::string& address : addresses) {
    std::smatch parts;
    if (!std::regex_match(address, parts, with_port)) continue;
    const auto port = static_cast<uint16_t>(std::stoi(parts[1]));
    ports_of_lock_disks().push_back({port, port});
  }
}

}  // namespace tenure
