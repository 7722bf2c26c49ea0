#include "protocol/vacancy.h"

#include "base/in_quotes.h"
#include "protocol/hosts/canvass.h"
#include "protocol/leases/directory.h"

namespace tenure {
namespace {

constexpr Duration kClocksDiffer = 1s;

bool uses(const Pulse& pulse, size_t place) {
  return pulse.acknowledged[place] || (pulse.reach && pulse.reach->in_use[place]);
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
  const bool is_labelled = kind == Label::Kind::kTenure || kind == Label::Kind::kVersion1;
  const bool missed_maintenance = is_labelled && disks[place].label().copy >= marks.copies[place] &&
                                  std::ranges::none_of(roster.live_ids(), uses_another);
  // No host renews on a disk that is gone, so no pulse would tell that its array is back.
  if (marks.gone(place) && !is_labelled) return true;
  return !disks[place].is_where_it_was() && !missed_maintenance;
}

// Whose image may be on that disk's array, if anybody's.
Task<Chore<std::optional<std::string>>> find_image(Disks& disks, Roster& roster, Areas& areas,
                                                   size_t place) {
  const std::vector<std::string> every_lease;
  const auto leases = co_await read_directory(disks, roster, areas, every_lease);
  if (!leases) co_return setback(Setback::kUnavailable, leases.error());
  const std::optional<std::string> lease = leases->writer_to(place);
  if (!lease && !may_miss_a_holder(disks, roster, place)) co_return std::nullopt;
  co_return lease.value_or("").empty() ? "an earlier holder" : in_quotes(*lease);
}

// The hosts are waited for only if there is an image to lose.
Task<Chore<>> look_for_images(Disks& disks, Roster& roster, Areas& areas, size_t place) {
  co_await roster.read(disks.layout().table(), From::kMajority);
  Canvass canvass(
      disks, roster, [place](const Pulse& pulse) { return uses(pulse, place); },
      roster.clock().at(disks[place].label_changed() + kClocksDiffer));
  std::optional<std::string> laggard = co_await canvass.glance(roster.live_ids());
  const bool is_elsewhere = may_be_another_array(disks, roster, place);
  if (!laggard && !is_elsewhere && canvass.is_complete()) co_return {};

  const auto image = co_await find_image(disks, roster, areas, place);
  if (!image) co_return tl::unexpected(image.error());
  if (!*image) co_return {};
  if (!laggard && !is_elsewhere) laggard = co_await canvass.ask(roster.live_ids());
  if (!laggard && !is_elsewhere) co_return {};
  const std::string doubt =
      laggard ? fmt::format("{} still reaches the old disk {}", *laggard, place)
              : fmt::format("this daemon has not used disk {} where the new one is", place);
  co_return setback(
      Setback::kRefused,
      fmt::format("{}, and the image of {} may be on the old array, which no takeover would wait "
                  "for after a repair. If the new LUN is on the same array, or once every image "
                  "has left the old one, add --vacated",
                  doubt, **image));
}

}  // namespace

Task<Chore<>> check_vacated(Disks& disks, Roster& roster, Areas& areas, size_t place) {
  // A fence time for the reads, and another for a silent host's verdict.
  const Time deadline = disks.scheduler().now() + 2 * disks.timers().fence;
  const auto found = co_await with_deadline(disks.scheduler(), deadline,
                                            look_for_images(disks, roster, areas, place));
  if (!found) co_return setback(Setback::kUnavailable, "no word from the other disks or hosts");
  co_return *found;
}

}  // namespace tenure
