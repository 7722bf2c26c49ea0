#include "daemon/holders/unsent_bytes.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "daemon/holders/close_dates.h"
#include "daemon/holders/networks.h"
#include "daemon/holders/shared_wait.h"
#include "daemon/holders/socket_diag.h"
#include "daemon/holders/storage_ports.h"
#include "platform/clock.h"
#include "platform/small_files.h"

namespace tenure::unsent_bytes {
namespace {

// The kernel's numbers for the states in which a socket can have data to send.
constexpr uint32_t kOpen = 1 << 1 | 1 << 8;              // ESTABLISHED, CLOSE_WAIT
constexpr uint32_t kClosed = 1 << 4 | 1 << 9 | 1 << 11;  // FIN_WAIT1, LAST_ACK, CLOSING

struct Socket {
  std::string address;
  uint16_t port = 0;
  bool is_closed = false;
  std::optional<Duration> closed;  // When, or a later time, by CLOCK_MONOTONIC.
  uid_t user = 0;
  uint32_t inode = 0;
  uint64_t delivered = 0;
  uint64_t written = 0;
};

// Which sockets count, beyond those to storage ports that are closed.
struct Scope {
  AlsoOpen also;
  std::vector<Server> servers;
  std::set<std::string> own_sockets;  // As /proc/self/fd names them.
  bool only_the_kernels = false;
  Duration granted{};
};

using Sockets = std::map<uint64_t, Socket>;  // Those with bytes to deliver, by cookie.

std::string address_of(const inet_diag_msg& socket) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(socket.idiag_family, socket.id.idiag_dst, text.data(), text.size());
  const std::string address = text.data();
  constexpr std::string_view kMappedIpv4 = "::ffff:";
  return address.starts_with(kMappedIpv4) ? address.substr(kMappedIpv4.size()) : address;
}

bool counts(const Socket& socket, const Scope& scope) {
  const uint16_t port = socket.port;
  if (socket.is_closed && socket.closed && *socket.closed < scope.granted) return false;
  if (scope.only_the_kernels) return socket.is_closed && socket.user == 0 && serves_blocks(port);
  // One that a process still has, and has only shut down, is no ended holder's. TCP would never
  // give up on it. The kernel's own are root's.
  const bool left_behind = socket.inode == 0 || socket.user == 0;
  if (socket.is_closed && left_behind && serves_storage(port)) return true;
  if ((scope.also.nfs && port == kNfsPort) || (scope.also.ceph && is_among(port, kCephPorts)))
    return true;
  const auto leads_to = [&](const Server& server) {
    return (port == server.port || serves_storage(port)) && socket.address == server.address;
  };
  return std::ranges::any_of(scope.servers, leads_to) &&
         !scope.own_sockets.contains(fmt::format("socket:[{}]", socket.inode));
}

int take_date(const nlattr* attribute, void* socket) {
  if (mnl_attr_get_type(attribute) != SK_DIAG_BPF_STORAGE_MAP_VALUE) return MNL_CB_OK;
  // It is 0 while the tracer is between making it and filling it in.
  if (const uint64_t nanoseconds = mnl_attr_get_u64(attribute); nanoseconds != 0)
    static_cast<Socket*>(socket)->closed = Duration(nanoseconds / 1000);
  return MNL_CB_OK;
}

int take_storage(const nlattr* attribute, void* socket) {
  const bool is_one = mnl_attr_get_type(attribute) == SK_DIAG_BPF_STORAGE;
  return is_one ? mnl_attr_parse_nested(attribute, take_date, socket) : MNL_CB_OK;
}

int take_attribute(const nlattr* attribute, void* socket) {
  if (mnl_attr_get_type(attribute) == INET_DIAG_SK_BPF_STORAGES)
    return mnl_attr_parse_nested(attribute, take_storage, socket);
  if (mnl_attr_get_type(attribute) == INET_DIAG_INFO) {
    tcp_info info{};
    std::memcpy(&info, mnl_attr_get_payload(attribute),
                std::min<size_t>(sizeof info, mnl_attr_get_payload_len(attribute)));
    static_cast<Socket*>(socket)->delivered = info.tcpi_bytes_acked;
  }
  return MNL_CB_OK;
}

void take_socket(Sockets& sockets, const nlmsghdr& message) {
  const auto& shown = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&message));
  const bool is_closed = (kClosed >> shown.idiag_state & 1) != 0;
  // The FIN counts as a byte.
  if (shown.idiag_wqueue <= (is_closed ? 1 : 0)) return;
  Socket socket{.address = address_of(shown),
                .port = ntohs(shown.id.idiag_dport),
                .is_closed = is_closed,
                .user = shown.idiag_uid,
                .inode = shown.idiag_inode};
  mnl_attr_parse(&message, sizeof shown, take_attribute, &socket);
  socket.written = socket.delivered + shown.idiag_wqueue;
  const uint64_t cookie = uint64_t{shown.id.idiag_cookie[1]} << 32 | shown.id.idiag_cookie[0];
  if (is_closed && !socket.closed) socket.closed = close_dates::spare_date_of(cookie);
  sockets[cookie] = std::move(socket);
}

// Returns false with errno set.
bool list_family(uint8_t family, uint32_t states, Sockets& sockets) {
  const struct {
    inet_diag_req_v2 head;
    nlattr maps{2 * sizeof(nlattr) + sizeof(int), INET_DIAG_REQ_SK_BPF_STORAGES | NLA_F_NESTED};
    nlattr map{sizeof(nlattr) + sizeof(int), SK_DIAG_BPF_STORAGE_REQ_MAP_FD};
    int dates = close_dates::map().get();
  } request{{.sdiag_family = family,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_ext = 1 << (INET_DIAG_INFO - 1),
             .idiag_states = states}};
  const auto bytes = std::as_bytes(std::span(&request, 1));
  return socket_diag::list(close_dates::map() ? bytes : bytes.first(sizeof request.head),
                           std::bind_front(take_socket, std::ref(sockets)));
}

Result<Sockets> list_networks(uint32_t states) try {
  Sockets sockets;
  const auto add_network = [&]() -> Result<> {
    if (list_family(AF_INET, states, sockets) && list_family(AF_INET6, states, sockets)) return {};
    return failure("cannot list this host's TCP sockets, for which it needs tcp_diag: {}",
                   std::strerror(errno));
  };
  return networks::visit_each(add_network).map([&] { return std::move(sockets); });
} catch (const std::system_error& error) {
  return failure("{}", error.what());
}

close_dates::Cookies undated_among(const Sockets& sockets) {
  close_dates::Cookies undated;
  for (const auto& [cookie, socket] : sockets) {
    if (socket.is_closed && !socket.closed) undated.insert(cookie);
  }
  return undated;
}

// So that they hold up no lease that is granted from now on.
Result<> date_the_rest(const Sockets& sockets) {
  return close_dates::date(undated_among(sockets),
                           [] { return list_networks(kClosed).map(undated_among); });
}

// Hundreds of holders can end at once, so those that ask together share a listing.
class Lister {
 public:
  explicit Lister(uint32_t states) : states_(states) {}

  Result<Sockets> list() {
    return shared_([](const std::string&) {}).map([this] {
      const std::scoped_lock lock(mutex_);
      return last_;
    });
  }

 private:
  Result<> list_afresh() try {
    return list_networks(states_).and_then([this](Sockets sockets) {
      if (!sockets.empty()) note_ports_of_servers({});
      return date_the_rest(sockets).map([&] {
        const std::scoped_lock lock(mutex_);
        last_ = std::move(sockets);
      });
    });
  } catch (const std::system_error& error) {
    return failure("{}", error.what());
  }

  const uint32_t states_;
  SharedWait shared_{[this](const Delay&) { return list_afresh(); }};
  std::mutex mutex_;
  Sockets last_;
};

Result<Sockets> list(const Scope& scope) {
  // Threads may still use them at the exit.
  static Lister& closed = *new Lister(kClosed);
  static Lister& all = *new Lister(kClosed | kOpen);
  return (scope.also.nfs || scope.also.ceph ? all : closed).list().map([&](Sockets sockets) {
    std::erase_if(sockets, [&](const auto& socket) { return !counts(socket.second, scope); });
    return sockets;
  });
}

// Returns whether they have delivered what they have now, or given up, by the deadline.
Result<bool> await(const Scope& scope, Time deadline, const Delay& delay) {
  Result<Sockets> awaited = list(scope);
  while (awaited && !awaited->empty() && host_now() < deadline) {
    const Socket& first = awaited->begin()->second;
    delay(fmt::format("TCP to deliver what it has for port {} of {}", first.port, first.address));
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

}  // namespace

void start_dating() {
  close_dates::catch_up([] { return list_networks(kClosed).and_then(date_the_rest); });
}

Result<> check_visible() {
  return list({}).map([](const auto&) {});
}

Result<> await_delivery(AlsoOpen also, Duration granted, const Delay& delay) {
  return await({.also = also, .granted = granted}, kNever, delay).map([](bool) {});
}

Result<> await_kernels_delivery(Duration granted, const Delay& delay) {
  return await({.only_the_kernels = true, .granted = granted}, kNever, delay).map([](bool) {});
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
