#include "protocol/vacancy.h"

#include "base/in_quotes.h"
#include "protocol/hosts/canvass.h"
#include "protocol/hosts/rings.h"
#include "protocol/leases/directory.h"
#include "protocol/repair.h"

namespace tenure {
namespace {

constexpr Duration kClocksDiffer = 1s;

bool uses(const Pulse& pulse, size_t place) {
  return pulse.acknowledged[place] || (pulse.reach && pulse.reach->in_use[place]);
}

// Names a host whose renewals show that it has written to the old disk since this host found the
// new one.
Task<std::optional<std::string>> find_laggard(Disks& disks, Roster& roster, size_t place) {
  const std::vector<HostId> ids = roster.live_ids();
  Ranges ranges;
  co_await roster.read(add_rings(ranges, disks.layout(), ids), From::kMajority);
  const Generation found = roster.clock().at(disks[place].label_changed() + kClocksDiffer);
  for (const HostId id : ids) {
    const Pulse& pulse = roster.pulse(id);
    if (uses(pulse, place) && pulse.clock > found + pulse.interval.count())
      co_return "host " + in_quotes(roster.record(id).host_name);
  }
  co_return std::nullopt;
}

// Status does not say where a claimant would write.
bool may_write_to(const LeaseStatus& status, size_t place) {
  return !status.lease.starts_with(kOwnLeasePrefix) &&
         ((status.image_disks | status.undrained)[place] || !status.claimants.empty());
}

Task<Chore<>> look_for_images(Disks& disks, Roster& roster, Areas& areas, size_t place,
                              Canvass& canvass) {
  co_await roster.read(disks.layout().table(), From::kMajority);
  // If the address is the same, the old disk has most likely gone for everybody. Hosts that also
  // lack another then have no majority, and must not wait two renewals for the repair.
  const bool same_address = disks[place].has_had_a_session();
  std::optional<std::string> host;
  if (same_address) host = co_await find_laggard(disks, roster, place);
  if (same_address && !host) co_return {};
  const std::vector<std::string> every_lease;
  const auto leases = co_await look_up_holders(disks, roster, areas, every_lease);
  if (!leases) co_return setback(Setback::kUnavailable, leases.error());
  const auto lease = std::ranges::find_if(
      *leases, [place](const LeaseStatus& status) { return may_write_to(status, place); });
  if (lease == leases->end()) co_return {};
  if (!host) host = co_await canvass.ask(roster.live_ids());
  if (!host) co_return {};
  co_return setback(
      Setback::kRefused,
      fmt::format("{} still reaches the old disk {}, and the image of {} may be on its array, "
                  "which no takeover would wait for after a repair. Move every image off that "
                  "array, and then add --vacated",
                  *host, place, in_quotes(lease->lease)));
}

}  // namespace

// A host that has fallen silent shows nothing about the old array, however long it is waited for.
Task<Chore<>> check_vacated(Disks& disks, Roster& roster, Areas& areas, size_t place) {
  const Timers& timers = disks.timers();
  const auto question = [place](const Pulse& pulse) { return uses(pulse, place); };
  Canvass canvass(disks, roster, question, 2 * timers.renew);
  const auto found = co_await with_deadline(
      disks.scheduler(), disks.scheduler().now() + timers.fence + 3 * timers.renew,
      look_for_images(disks, roster, areas, place, canvass));
  if (!found) co_return setback(Setback::kUnavailable, "no word from " + canvass.awaited());
  co_return *found;
}

}  // namespace tenure
