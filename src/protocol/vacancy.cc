#include "protocol/vacancy.h"

#include "base/in_quotes.h"
#include "protocol/hosts/rings.h"
#include "protocol/leases/directory.h"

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

// A host that trusts its disks blind cannot know of every earlier holder.
bool may_miss_a_holder(const Disks& disks, const Roster& roster, size_t place) {
  return !disks.drained_since(disks.blind_since())[place] || !roster.hidden().ids().empty();
}

// Hosts read and write the same whether an array has come back blank with its images, or another
// stands in its stead. Only the address, or a label that no repair has outdated, tells them apart.
bool may_be_another_array(Disks& disks, Roster& roster, size_t place) {
  const Marks& marks = roster.board().marks();
  const Label::Kind kind = disks[place].label().kind;
  const auto uses_another = [&](HostId id) { return uses(roster.pulse(id), place); };
  const bool missed_maintenance =
      (kind == Label::Kind::kTenure || kind == Label::Kind::kVersion1) &&
      disks[place].label().copy >= marks.copies[place] &&
      std::ranges::none_of(roster.live_ids(), uses_another);
  return !disks[place].is_where_it_was() && !missed_maintenance && !marks.gone(place);
}

Task<Chore<>> look_for_images(Disks& disks, Roster& roster, Areas& areas, size_t place) {
  co_await roster.read(disks.layout().table(), From::kMajority);
  std::string doubt;
  if (const std::optional<std::string> host = co_await find_laggard(disks, roster, place)) {
    doubt = fmt::format("{} still reaches the old disk {}", *host, place);
  } else if (may_be_another_array(disks, roster, place)) {
    doubt = fmt::format("this daemon has not used disk {} where the new one is", place);
  } else {
    co_return {};
  }
  const std::vector<std::string> every_lease;
  const auto leases = co_await read_directory(disks, roster, areas, every_lease);
  if (!leases) co_return setback(Setback::kUnavailable, leases.error());
  const std::optional<std::string> lease = leases->writer_to(place);
  if (!lease && !may_miss_a_holder(disks, roster, place)) co_return {};
  co_return setback(
      Setback::kRefused,
      fmt::format("{}, and the image of {} may be on the old array, which no takeover would wait "
                  "for after a repair. If the new LUN is on the same array, or once every image "
                  "has left the old one, add --vacated",
                  doubt, lease.value_or("").empty() ? "an earlier holder" : in_quotes(*lease)));
}

}  // namespace

Task<Chore<>> check_vacated(Disks& disks, Roster& roster, Areas& areas, size_t place) {
  const auto found =
      co_await with_deadline(disks.scheduler(), disks.scheduler().now() + disks.timers().fence,
                             look_for_images(disks, roster, areas, place));
  if (!found) co_return setback(Setback::kUnavailable, "no word from the other disks");
  co_return *found;
}

}  // namespace tenure
