#include "daemon/holders/unsent_bytes.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/tcp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "daemon/holders/networks.h"
#include "daemon/holders/procfs.h"
#include "daemon/holders/socket_diag.h"
#include "daemon/holders/storage_ports.h"
#include "platform/clock.h"
#include "platform/small_files.h"

namespace tenure::unsent_bytes {
namespace {

// The kernel's numbers for the states in which a socket can have data to send.
constexpr uint32_t kOpen = 1 << 1 | 1 << 8;              // ESTABLISHED, CLOSE_WAIT
constexpr uint32_t kClosed = 1 << 4 | 1 << 9 | 1 << 11;  // FIN_WAIT1, LAST_ACK, CLOSING

bool is_block_storage(uint16_t port) {
  return std::ranges::any_of(kStoragePorts, [&](StoragePorts ports) {
    return ports.serve_blocks && is_among(port, ports);
  });
}

bool is_storage(uint16_t port) {
  return std::ranges::any_of(kStoragePorts, std::bind_front(is_among, port));
}

struct Socket {
  std::string server;
  uint64_t delivered = 0;
  uint64_t written = 0;
};

// Which sockets count, beyond those to storage ports that are closed.
struct Scope {
  AlsoOpen also;
  std::vector<Server> servers;
  std::set<std::string> own_sockets;  // As /proc/self/fd names them.
  bool only_the_kernels = false;
  Cookies left_out;
};

using Sockets = std::map<uint64_t, Socket>;  // Those with bytes to deliver, by cookie.

struct Listing {
  const Scope& scope;
  Sockets sockets;
};

std::string address_of(const inet_diag_msg& socket) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(socket.idiag_family, socket.id.idiag_dst, text.data(), text.size());
  const std::string address = text.data();
  constexpr std::string_view kMappedIpv4 = "::ffff:";
  return address.starts_with(kMappedIpv4) ? address.substr(kMappedIpv4.size()) : address;
}

bool counts(const inet_diag_msg& socket, bool closed, const Scope& scope) {
  const uint16_t port = ntohs(socket.id.idiag_dport);
  if (scope.only_the_kernels) return closed && socket.idiag_uid == 0 && is_block_storage(port);
  // One that a process still has, and has only shut down, is no ended holder's. TCP would never
  // give up on it. The kernel's own are root's.
  const bool left_behind = socket.idiag_inode == 0 || socket.idiag_uid == 0;
  if (closed && left_behind && is_storage(port)) return true;
  if ((scope.also.nfs && port == kNfsPort) || (scope.also.ceph && is_among(port, kCephPorts)))
    return true;
  const auto leads_to = [&](const Server& server) {
    return (port == server.port || is_storage(port)) && address_of(socket) == server.address;
  };
  return std::ranges::any_of(scope.servers, leads_to) &&
         !scope.own_sockets.contains(fmt::format("socket:[{}]", socket.idiag_inode));
}

int take_info(const nlattr* attribute, void* info) {
  if (mnl_attr_get_type(attribute) == INET_DIAG_INFO) {
    std::memcpy(info, mnl_attr_get_payload(attribute),
                std::min<size_t>(sizeof(tcp_info), mnl_attr_get_payload_len(attribute)));
  }
  return MNL_CB_OK;
}

void take_socket(const nlmsghdr* message, Listing& listing) {
  const auto& socket = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(message));
  const bool closed = (kClosed >> socket.idiag_state & 1) != 0;
  // The FIN counts as a byte.
  if (socket.idiag_wqueue <= (closed ? 1 : 0)) return;
  if (!counts(socket, closed, listing.scope)) return;
  tcp_info info{};
  mnl_attr_parse(message, sizeof(socket), take_info, &info);
  listing.sockets[uint64_t{socket.id.idiag_cookie[1]} << 32 | socket.id.idiag_cookie[0]] = {
      fmt::format("port {} of {}", ntohs(socket.id.idiag_dport), address_of(socket)),
      info.tcpi_bytes_acked, info.tcpi_bytes_acked + socket.idiag_wqueue};
}

// Returns false with errno set.
bool list_family(uint8_t family, Listing& listing) {
  const inet_diag_req_v2 request{.sdiag_family = family,
                                 .sdiag_protocol = IPPROTO_TCP,
                                 .idiag_ext = 1 << (INET_DIAG_INFO - 1),
                                 .idiag_states = listing.scope.also.nfs || listing.scope.also.ceph
                                                     ? kClosed | kOpen
                                                     : kClosed};
  return socket_diag::list(std::as_bytes(std::span(&request, 1)),
                           [&](const nlmsghdr& message) { take_socket(&message, listing); });
}

Result<Sockets> list(const Scope& scope) try {
  Listing listing{scope};
  const auto add_network = [&]() -> Result<> {
    if (list_family(AF_INET, listing) && list_family(AF_INET6, listing)) return {};
    return failure("cannot list this host's TCP sockets, for which it needs tcp_diag: {}",
                   std::strerror(errno));
  };
  return networks::visit_each(add_network).map([&] { return std::move(listing.sockets); });
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

// Returns whether they have delivered what they have now, or given up, by the deadline.
Result<bool> await(const Scope& scope, Time deadline, const Delay& delay) {
  Result<Sockets> awaited = list(scope);
  for (const uint64_t cookie : awaited ? scope.left_out : Cookies()) awaited->erase(cookie);
  while (awaited && !awaited->empty() && host_now() < deadline) {
    delay("TCP to deliver what it has for " + awaited->begin()->second.server);
    std::this_thread::sleep_for(50ms);
    const Result<Sockets> now = list(scope);
    if (!now) return failure("{}", now.error());
    std::erase_if(*awaited, [&](const auto& socket) {
      const auto found = now->find(socket.first);
      return found == now->end() || found->second.delivered >= socket.second.written;
    });
  }
  return awaited.map([](const Sockets& left) { return left.empty(); });
}

// A grant's own note is the first to begin after it. So a socket that only a later note found is
// dated after that grant, and any other before it.
struct Notes {
  size_t orphans = 0;  // At the last note. Only its thread uses this.
  std::mutex mutex;
  Duration last_began = read_clock(CLOCK_MONOTONIC);  // No earlier daemon's grant has had a note.
  std::map<uint64_t, Duration> closed;  // By cookie: when the last note that lacked it began.
};
Notes& notes() {
  static Notes& all = *new Notes();  // Threads may still use it at the exit.
  return all;
}

// Linux counts those of every namespace. It is 0 if that cannot be read.
size_t count_orphans() try {
  constexpr std::string_view kWord = " orphan ";
  const std::string text = procfs::text_of("/proc/net/sockstat");
  const size_t place = text.find(kWord);
  return place == std::string::npos ? 0 : std::strtoul(&text[place + kWord.size()], nullptr, 10);
} catch (const std::system_error&) {
  return 0;
}

}  // namespace

void note_closed() {
  Notes& all = notes();
  const Duration began = read_clock(CLOCK_MONOTONIC);
  // A listing takes longer than a ballot, and one orphan can stay for minutes.
  const size_t orphans = count_orphans();
  const bool has_changed = std::exchange(all.orphans, orphans) != orphans;
  const Sockets found = has_changed && orphans > 0 ? list({}).value_or(Sockets()) : Sockets();
  const std::scoped_lock lock(all.mutex);
  if (has_changed)
    std::erase_if(all.closed, [&](const auto& socket) { return !found.contains(socket.first); });
  for (const auto& [cookie, socket] : found) all.closed.try_emplace(cookie, all.last_began);
  all.last_began = began;
}

Cookies closed_before(Duration granted) {
  const std::scoped_lock lock(notes().mutex);
  Cookies older;
  for (const auto& [cookie, absent] : notes().closed) {
    if (absent < granted) older.insert(cookie);
  }
  return older;
}

Result<> check_visible() {
  return list({}).map([](const auto&) {});
}

Result<> await_delivery(AlsoOpen also, Cookies left_out, const Delay& delay) {
  return await({.also = also, .left_out = std::move(left_out)}, kNever, delay).map([](bool) {});
}

Result<> await_kernels_delivery(const Delay& delay) {
  return await({.only_the_kernels = true}, kNever, delay).map([](bool) {});
}

bool delivered_within(Duration patience, const std::vector<Server>& servers) {
  Scope scope{.also = {.nfs = true}, .servers = servers};
  for (const std::filesystem::path& descriptor : entries_of("/proc/self/fd")) {
    std::error_code closed_meanwhile;
    scope.own_sockets.insert(read_symlink(descriptor, closed_meanwhile));
  }
  return await(scope, host_now() + patience, [](const std::string&) {}).value_or(false);
}

}  // namespace tenure::unsent_bytes
