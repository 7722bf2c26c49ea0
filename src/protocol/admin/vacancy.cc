#include "protocol/admin/vacancy.h"

#include "base/in_quotes.h"
#include "protocol/core/doubts.h"
#include "protocol/requests/directory.h"
#include "protocol/trust/canvass.h"

namespace tenure {
namespace {

constexpr Duration kTimeForAPulse = 5s;
constexpr size_t kHostsAtOnce = 16;

// Only a host that gets answers at that address, and does not use them, has the new LUN there.
bool may_have_the_old_disk(const Pulse& pulse, size_t place) {
  return !pulse.reach || pulse.reach->in_use[place] || !pulse.reach->answering[place];
}

// Whether the ID's record covers a holder that was not drained on that disk, and whose host can no
// longer say where its address led.
bool has_unheard_holder(const Roster& roster, HostId id, size_t place) {
  const Record& record = roster.record(id);
  if (!has_held(record.filter)) return false;
  const bool undrained = !roster.drained(id)[place];
  return roster.in_use(id) ? record.left || (record.inherited && undrained) : undrained;
}

// Whether some earlier holder may be in no record that this host goes by.
bool may_miss_a_holder(const Disks& disks, const Roster& roster, size_t place) {
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (has_held(roster.strays().filter(id)) && !roster.strays().drained(id)[place] &&
        disks.scheduler().defends("repair-minds-a-stray"))
      return true;
  }
  return !disks.drained_since(disks.blind_since())[place] || !roster.hidden().ids().empty();
}

bool is_undrained_for_a_host_in_doubt(const Disks& disks, const Roster& roster, size_t place) {
  const auto has_not_drained = [&](HostId id) {
    return undrained_in_doubt(disks, roster, id).test(place);
  };
  return std::ranges::any_of(hosts_in_doubt(disks, roster, disks.answering() & disks.trusted()),
                             has_not_drained) &&
         disks.scheduler().defends("repair-minds-a-doubt");
}

std::optional<std::string> find_unheard_holder(const Disks& disks, const Roster& roster,
                                               size_t place) {
  for (HostId id = 1; id <= roster.size(); ++id) {
    if (!has_unheard_holder(roster, id, place)) continue;
    const Record& record = roster.record(id);
    return record.inherited || record.area_sectors == 0 ? "an earlier holder"
                                                        : "host " + in_quotes(record.host_name);
  }
  if (may_miss_a_holder(disks, roster, place)) return "an earlier holder";
  return std::nullopt;
}

// Hosts read and write the same whether an array has come back blank with its images, or another
// stands in its stead. Only the address tells them apart, as a label can be copied.
bool may_be_another_array(Disks& disks, Roster& roster, size_t place) {
  const Marks& marks = roster.board().marks();
  // No host renews on a disk that is gone, so no pulse would tell that its array is back.
  if (marks.gone(place)) return true;
  return !disks[place].is_where_it_was();
}

// Whose image may be on that disk's array, if anybody's.
Task<Chore<std::optional<std::string>>> find_image(Disks& disks, Roster& roster, Areas& areas,
                                                   size_t place) {
  const std::vector<std::string> every_lease;
  const auto ids = co_await hosts_concerned(disks, roster, areas, every_lease, false);
  std::optional<std::string> lease;
  // One is enough, and a busy fleet's areas take minutes to read.
  for (std::span rest(ids); !lease && !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kHostsAtOnce));
    rest = rest.subspan(some.size());
    const auto leases =
        co_await read_directory(disks, roster, areas, every_lease, {some.begin(), some.end()});
    if (!leases) co_return setback(Setback::kUnavailable, leases.error());
    lease = leases->writer_to(place);
  }
  if (!lease && !may_miss_a_holder(disks, roster, place) &&
      !is_undrained_for_a_host_in_doubt(disks, roster, place))
    co_return std::nullopt;
  co_return lease.value_or("").empty() ? "an earlier holder" : in_quotes(*lease);
}

// Why the new disk may be on another array than the old, going by this host and by `laggard`.
std::optional<std::string> find_doubt(Disks& disks, Roster& roster, size_t place,
                                      std::optional<std::string> laggard) {
  if (!laggard) laggard = find_unheard_holder(disks, roster, place);
  if (laggard) return fmt::format("{} may still have the old disk {}", *laggard, place);
  if (!may_be_another_array(disks, roster, place)) return std::nullopt;
  return fmt::format("this daemon has not used disk {} where the new one is", place);
}

// Only to name it in a refusal: its last pulse may be out of date.
Task<std::optional<std::string>> find_user(Disks& disks, Roster& roster, size_t place) {
  co_await roster.read(disks.layout().pulses(), From::kMajority);
  for (const HostId id : roster.live_ids()) {
    if (roster.pulse(id).reach.value_or(Pulse::Reach()).in_use[place])
      co_return "host " + in_quotes(roster.record(id).host_name);
  }
  co_return std::nullopt;
}

// The hosts are waited for only if there is an image to lose.
Task<Chore<Vacancy>> look_for_images(Disks& disks, Roster& roster, Areas& areas, size_t place,
                                     bool moves) {
  co_await prove_records(disks, roster, disks.layout().table());
  std::optional<std::string> doubt = find_doubt(disks, roster, place, std::nullopt);
  const auto image = co_await find_image(disks, roster, areas, place);
  if (image && !*image) co_return Vacancy::kNoImageYet;
  if (moves && disks.scheduler().defends("a-new-address-may-be-another-array")) {
    doubt = "the new disk is at another address";
  } else if (doubt) {
    const std::optional<std::string> user = co_await find_user(disks, roster, place);
    doubt = find_doubt(disks, roster, place, user).value_or(*doubt);
  } else {
    Canvass canvass(
        disks, roster, [place](const Pulse& pulse) { return may_have_the_old_disk(pulse, place); },
        Summons(disks, roster, place));
    const Time deadline = disks.scheduler().now() + 2 * disks.timers().refresh() + kTimeForAPulse;
    const auto heard =
        co_await with_deadline(disks.scheduler(), deadline, canvass.ask(roster.live_ids()));
    // A host that has ended meanwhile was not waited for.
    co_await prove_records(disks, roster, disks.layout().table());
    doubt = find_doubt(disks, roster, place, heard.value_or(canvass.awaited()));
  }
  if (!doubt) co_return Vacancy::kSameArray;
  if (!image) co_return tl::unexpected(image.error());
  co_return setback(
      Setback::kRefused,
      fmt::format("{}, and the image of {} may be on the old array, which no takeover would wait "
                  "for after a repair. If the new LUN is on the same array, or once every image "
                  "has left the old one, add --vacated",
                  *doubt, **image));
}

}  // namespace

Task<Chore<>> check_no_image(Disks& disks, Roster& roster, Areas& areas, size_t place) {
  co_await prove_records(disks, roster, disks.layout().table());
  const auto image = co_await find_image(disks, roster, areas, place);
  if (!image) co_return tl::unexpected(image.error());
  if (!*image) co_return {};
  co_return setback(Setback::kRefused,
                    fmt::format("the image of {} may be on the array of disk {}, which no takeover "
                                "would wait for. Once every image has left it, add --vacated",
                                **image, place));
}

Task<Chore<Vacancy>> check_vacated(Disks& disks, Roster& roster, Areas& areas, size_t place,
                                   bool moves) {
  // A fence time for the reads, and as long again for the hosts' word.
  const Time deadline = disks.scheduler().now() + 2 * disks.timers().fence;
  const auto found = co_await with_deadline(disks.scheduler(), deadline,
                                            look_for_images(disks, roster, areas, place, moves));
  if (!found) co_return setback(Setback::kUnavailable, "no word from the other disks or hosts");
  co_return *found;
}

}  // namespace tenure
