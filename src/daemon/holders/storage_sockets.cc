#include "daemon/holders/storage_sockets.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <sstream>

#include "daemon/holders/storage_ports.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

// As their links name them. Unset if there are too many descriptors for grants to wait for.
std::optional<std::set<std::string>> sockets_of(const std::vector<pid_t>& processes) {
  constexpr size_t kMostDescriptors = 64 << 10;
  std::set<std::string> sockets;
  size_t descriptors = 0;
  for (const pid_t pid : processes) {
    for (const std::filesystem::path& link : procfs::listing_of(fmt::format("/proc/{}/fd", pid))) {
      if (++descriptors > kMostDescriptors) return std::nullopt;
      std::error_code closed;
      std::string target = read_symlink(link, closed);
      if (target.starts_with("socket:")) sockets.insert(std::move(target));
    }
  }
  return sockets;
}

// The seventh word of a line is the inode.
void leave_out_unix_sockets(const std::string& table, std::set<std::string>& sockets) {
  std::istringstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string inode;
    for (int word = 0; word < 7; ++word) words >> inode;
    sockets.erase(fmt::format("socket:[{}]", inode));
  }
}

// A line is "0: 0100007F:C350 0100007F:2A39 01 0:0 0:0 0 0 0 4711 ...". The third word ends with
// the server's port, and the tenth is the inode.
void add_ports(const std::string& table, const std::set<std::string>& sockets,
               std::set<uint16_t>& ports) {
  std::istringstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::array<std::string, 10> fields;
    for (std::string& field : fields) words >> field;
    if (!sockets.contains(fmt::format("socket:[{}]", fields[9]))) continue;
    ports.insert(std::stoul(fields[2].substr(fields[2].find(':') + 1), nullptr, 16));
  }
}

}  // namespace

std::optional<std::set<uint16_t>> ports_connected_to(const std::vector<pid_t>& processes,
                                                     pid_t holder) try {
  std::optional<std::set<std::string>> sockets = sockets_of(processes);
  if (!sockets) return std::nullopt;
  const std::filesystem::path network = fmt::format("/proc/{}/net", holder);
  std::set<uint16_t> ports;
  // Most clients have only their connection to the daemon.
  if (sockets->size() <= 1) return ports;
  // TCP's tables are slow to read, however short they are, and other first grants wait meanwhile.
  leave_out_unix_sockets(procfs::text_of(network / "unix"), *sockets);
  if (sockets->empty()) return ports;
  for (const char* table : {"tcp", "tcp6"})
    add_ports(procfs::text_of(network / table), *sockets, ports);
  // A server has thousands, which are its clients', and each would slow every look at its ledger.
  constexpr size_t kMostPorts = 64;
  if (ports.size() > kMostPorts) std::erase_if(ports, std::not_fn(marks_a_storage_client));
  return ports;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace tenure
