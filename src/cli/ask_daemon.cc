#include "cli/ask_daemon.h"

#include <poll.h>

#include <array>
#include <cerrno>

#include "client/daemon_link.h"
#include "client/distinct_names.h"
#include "client/locations.h"
#include "platform/processes.h"

namespace tenure::cli {
namespace {

// The daemon itself gives the disks 3 s, or 14 s if they are slow.
constexpr int kStatusSeconds = 15;
// Within Prometheus's default timeout.
constexpr int kMetricsSeconds = 5;
constexpr int kRestartSeconds = 60;

// Counts polls, not the clock, so that time for which this process was frozen too is left out.
Result<wire::Reply> converse(const std::string& socket, const wire::Request& request, int seconds) {
  DaemonLink link;
  const Result<> sent = link.open(socket).and_then([&] { return link.send(request); });
  if (!sent) return tl::make_unexpected(sent.error());
  // A restart keeps the daemon's process, and systemd starts no other while a reload lasts.
  const bool watches = std::holds_alternative<wire::Restart>(request) && link.daemon() != 0;
  const FileDescriptor daemon(watches ? open_pidfd(link.daemon()) : -1);
  bool ended = watches && !daemon && errno == ESRCH;
  int silent = 0;
  while (silent < seconds) {
    if (ended) return failure("tenured at {} has ended", socket);
    std::array<pollfd, 2> ready{{{link.fd(), POLLIN, 0}, {daemon.get(), POLLIN, 0}}};
    if (poll(ready.data(), ready.size(), 1000) == 0) ++silent;
    ended = ready[1].revents != 0;
    auto reply = link.receive();
    if (!reply) return tl::make_unexpected(reply.error());
    if (*reply) return std::move(**reply);
  }
  return failure("tenured at {} did not answer for {} s", socket, silent);
}

template <typename Answer>
Expected<Answer> ask(const std::string& socket, const wire::Request& request, int seconds) {
  Result<wire::Reply> reply = converse(socket, request, seconds);
  if (!reply) return tl::make_unexpected(Error{ErrorCode::kDisconnected, reply.error()});
  if (auto* done = std::get_if<wire::Done>(&*reply); done != nullptr && done->error)
    return tl::make_unexpected(*done->error);
  if (auto* answer = std::get_if<Answer>(&*reply)) return std::move(*answer);
  const auto* goodbye = std::get_if<wire::Goodbye>(&*reply);
  return tl::make_unexpected(
      Error{ErrorCode::kDisconnected, goodbye != nullptr ? "tenured refused: " + goodbye->reason
                                                         : "tenured gave a wrong answer"});
}

}  // namespace

Expected<Status> ask_status(const std::string& socket, std::vector<std::string> leases,
                            uint32_t most_listed) {
  if (leases.size() > wire::kMaxLeasesPerCall) {
    return tl::make_unexpected(
        Error{ErrorCode::kRefused, fmt::format("name at most {} leases", wire::kMaxLeasesPerCall)});
  }
  const DistinctNames distinct(std::move(leases));
  const wire::AskStatus question{.id = 1,
                                 .leases = distinct.names(),
                                 .images = locate_names(distinct.names()),
                                 .most_listed = most_listed};
  return ask<wire::StatusReply>(socket, question, kStatusSeconds)
      .map([&](wire::StatusReply&& reply) { return distinct.spread(std::move(reply.status)); });
}

// To name a lease keeps the daemon from reading them all.
Expected<Status> ask_for_hosts(const std::string& socket) {
  Expected<Status> status = ask_status(socket, {"tenure: no lease"});
  if (status) status->leases.clear();
  return status;
}

Expected<wire::EventBatch> ask_for_events(const std::string& socket,
                                          const wire::AskEvents& question) {
  return ask<wire::EventBatch>(socket, question, kStatusSeconds);
}

Expected<> ask_to_restart(const std::string& socket) {
  return ask<wire::Done>(socket, wire::Restart{1}, kRestartSeconds).map([](const wire::Done&) {});
}

Expected<std::string> ask_metrics(const std::string& socket) {
  return ask<wire::MetricsReply>(socket, wire::AskMetrics{1}, kMetricsSeconds)
      .map([](wire::MetricsReply&& reply) { return std::move(reply.text); });
}

}  // namespace tenure::cli
