#include "cli/ask_daemon.h"

#include <poll.h>

#include <array>
#include <cerrno>
#include <random>

#include "client/daemon_link.h"
#include "client/distinct_names.h"
#include "client/locations.h"
#include "libvirt/releases.h"
#include "platform/processes.h"
#include "protocol/api.h"

namespace tenure::cli {
namespace {

// The daemon itself gives the disks 3 s, or 14 s if they are slow.
constexpr int kStatusSeconds = 15;
// Within Prometheus's default timeout.
constexpr int kMetricsSeconds = 5;
constexpr int kGuestsSeconds = 30;  // The daemon gives the disks 25 s.
constexpr int kRestartSeconds = 60;
// Nobody should wait long to hear more of a cluster that is known to be in trouble.
constexpr int kSecondsInTrouble = 2;
// A list reads two sectors for each lease from each disk, and every host may be asked at once.
constexpr size_t kMostLostToList = 2000;
constexpr size_t kFewHosts = 16;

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

Expected<LostList> ask_for_guests(const std::string& socket, LostQuery::Scope scope, int seconds) {
  const wire::AboutLost question{.id = 1, .query = {.scope = scope}};
  Expected<wire::LostReply> reply = ask<wire::LostReply>(socket, question, seconds);
  if (!reply) return tl::unexpected(reply.error());
  // Release 0.4.1 lists the lost leases whatever it is asked, which will do for a count.
  if (reply->list.scope == scope || scope == LostQuery::Scope::kGuestsDown)
    return std::move(reply->list);
  return tl::unexpected(
      Error{ErrorCode::kUnavailable, "tenured is too old to list guests: run `tenure restart`"});
}

Expected<std::shared_ptr<const LostList>> ask_for_the_fleets_guests(const std::string& socket,
                                                                    const Status& hosts) {
  if (!hosts.host_id)
    return tl::unexpected(Error{ErrorCode::kUnavailable, "this host has not joined"});
  if (!hosts.problem.empty()) return tl::unexpected(Error{ErrorCode::kUnavailable, hosts.problem});
  return ask_for_guests(socket, LostQuery::Scope::kGuests, kGuestsSeconds).map([](LostList&& list) {
    return std::make_shared<const LostList>(std::move(list));
  });
}

Expected<GuestReport> ask_for_guest_report(const Config& config, const Status& hosts) {
  return ask_for_the_fleets_guests(config.socket, hosts).map([&](const auto& list) {
    return report_on(list, hosts, config.ha.give_up_after);
  });
}

Expected<GuestsDown> ask_for_guests_down(const std::string& socket, int seconds) {
  const Expected<LostList> reply = ask_for_guests(socket, LostQuery::Scope::kGuestsDown, seconds);
  // Disks that have no room for wills keep no guests.
  if (!reply && reply.error().message == kNoRoomForWills) return GuestsDown();
  return reply.map([](const auto& lost) { return GuestsDown::among(lost.leases); });
}

Expected<GuestsDown> ask_cheaply_for_guests_down(const std::string& socket, int seconds,
                                                 bool insists) {
  const wire::AboutLost question{.id = 1, .action = wire::AboutLost::Action::kWatch};
  const Expected<wire::LostReply> reply = ask<wire::LostReply>(socket, question, seconds);
  if (!reply && reply.error().code != ErrorCode::kRefused) return tl::unexpected(reply.error());
  if (!reply) return ask_for_guests_down(socket, seconds);
  size_t leases = reply->estates.rescues;
  GuestsDown most{.count = leases};
  for (const Estate& estate : reply->estates.estates) {
    leases += estate.leases;
    most.count += estate.defined;
  }
  if (leases == 0 || (leases > kMostLostToList && most.count > 0)) return most;
  if (!insists && std::random_device()() % leases >= kMostLostToList)
    return tl::unexpected(Error{ErrorCode::kUnavailable, "too many leases are lost to list them"});
  return ask_for_guests_down(socket, seconds);
}

Health ask_health(const std::string& socket, const Status& status) {
  Health health = health_of(status);
  if (status.state != "joined" || health.word == "unavailable") return health;
  if (const auto obstacle = libvirt::obstacle_to_starts())
    health = {"degraded", health.why + "; this host's " + obstacle->what + ": see `tenure doctor`"};
  const int seconds = health.word == "healthy" ? kStatusSeconds : kSecondsInTrouble;
  return with_guests(std::move(health), status.hosts.size() > kFewHosts
                                            ? ask_cheaply_for_guests_down(socket, seconds, true)
                                            : ask_for_guests_down(socket, seconds));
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
