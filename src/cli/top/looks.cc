#include "cli/top/looks.h"

#include "cli/ask_daemon.h"
#include "platform/clock.h"

namespace tenure::cli {
namespace {

constexpr Duration kShortestRest = 2s;
constexpr Duration kRestEachHost = 5ms;
constexpr Duration kListEachHost = 100ms;
constexpr Duration kSoonestListEachHost = 10ms;

}  // namespace

FleetLook Looks::next(bool reads_all) {
  const Time began = host_now();
  FleetLook look{.status = ask_for_hosts(config_.socket), .hosts_read = began};
  rest_ = std::max(rest_, kShortestRest);
  if (!look.status) {
    listed_ = kLongAgo;
    look.guests = tl::unexpected(look.status.error());
    return look;
  }
  const Status& status = *look.status;
  const auto hosts = std::ssize(status.hosts);
  look.health = ask_health(config_.socket, status);

  Outline outline{{}, look.health.guests_down};
  for (const Status::Host& host : status.hosts)
    outline.first.emplace_back(host.id, host.epoch, has_id(host));
  const bool is_outdated = !list_ || outline != outline_;
  // The last list may be long out of date by now, and cannot be judged without the hosts.
  const bool is_cut_off = !status.host_id || look.health.word == "unavailable";
  if (reads_all || is_cut_off ||
      began >= listed_ + hosts * (is_outdated ? kSoonestListEachHost : kListEachHost)) {
    outline_ = std::move(outline);
    listed_ = began;
    list_ = ask_for_the_fleets_guests(config_.socket, status);
  }
  look.guests = list_.map(
      [&](const auto& list) { return report_on(list, status, config_.ha.give_up_after); });
  look.guests_read = listed_;
  // Slow disks get as long a rest as they took.
  rest_ = std::max({kShortestRest, hosts * kRestEachHost, host_now() - began});
  return look;
}

}  // namespace tenure::cli
