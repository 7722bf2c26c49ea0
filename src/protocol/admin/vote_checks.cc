#include "protocol/admin/vote_checks.h"

#include "protocol/admin/host_names.h"
#include "protocol/io/disk_status.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// Pulses take turns in these.
constexpr size_t kUsualSlots = 2;

template <typename... Arguments>
tl::unexpected<Setback> refuse(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return setback(Setback::kRefused, fmt::format(why, std::forward<Arguments>(arguments)...));
}

DiskSet used_by(const Pulse& pulse) { return pulse.reach->in_use & ~pulse.lacks; }

// The last pulse of a silent host may be of the fault that silenced it. A round waits for that
// host.
template <typename Test>
std::vector<HostId> running_hosts(const Disks& disks, const Roster& roster, Test test) {
  std::vector<HostId> ids = roster.live_ids();
  std::erase_if(ids, [&, now = disks.scheduler().now()](HostId id) {
    const Pulse& pulse = roster.pulse(id);
    return !pulse.reach || roster.silence(id, now) > roster.span(id).fence / 2 || !test(pulse);
  });
  return ids;
}

Chore<> check_majorities(const Disks& disks, const Roster& roster, DiskSet voters) {
  const std::vector<HostId> stranded = running_hosts(disks, roster, [&](const Pulse& pulse) {
    return !is_majority_of(voters, used_by(pulse) & ~pulse.slow);
  });
  if (stranded.empty() || !disks.scheduler().defends("a-step-strands-no-host")) return {};
  return refuse("that would leave these hosts without a majority of working disks: {}",
                names_of(roster, stranded));
}

std::string describe(const Disks& disks, size_t place) {
  return fmt::format("disk {} is not ok here: {}", place, status_of(disks, place).detail);
}

Chore<> check_levels(const Roster& roster) {
  const std::vector<HostId> older = hosts_of_a_lower_level(roster);
  if (older.empty()) return {};
  return refuse("these hosts know of no votes, so upgrade them first: {}", names_of(roster, older));
}

Chore<> check_sound(const Disks& disks, DiskSet places) {
  for (const size_t place : places_in(places & ~(disks.trusted() & disks.taking_writes())))
    return refuse("{}", describe(disks, place));
  return {};
}

// The joint step leaves one disk to spare at most, and each disk must hear of it.
Chore<> check_whole(const Disks& disks, const Roster& roster) {
  for (const size_t place : places_in(roster.board().marks().step.not_voting()))
    return refuse("disk {0} has no vote: first run `tenure disk add {0}`, or replace it", place);
  return check_levels(roster).and_then([&] { return check_sound(disks, disks.all()); });
}

}  // namespace

Task<> hear_every_host(Disks& disks, Roster& roster, Lane lane) {
  co_await roster.read(disks.layout().table(), {From::kMajority, lane});
  co_await hear_hosts(disks, roster, roster.live_ids(), lane);
}

Task<> hear_hosts(Disks& disks, Roster& roster, std::vector<HostId> ids, Lane lane) {
  Ranges rings(disks.layout().marks());
  add_rings(rings, disks.layout(), ids, kUsualSlots);
  co_await roster.read(rings, {From::kMajority, lane});
}

std::vector<HostId> hosts_that_use(const Disks& disks, const Roster& roster, size_t place) {
  return running_hosts(disks, roster,
                       [=](const Pulse& pulse) { return used_by(pulse).test(place); });
}

std::vector<HostId> hosts_that_lack(const Disks& disks, const Roster& roster, size_t place) {
  return running_hosts(disks, roster,
                       [=](const Pulse& pulse) { return !used_by(pulse).test(place); });
}

Chore<> check_removal(const Disks& disks, const Roster& roster, size_t place) {
  if (disks.all().count() == 1) return refuse("the only disk cannot be voted out");
  const DiskSet voters = disks.all().reset(place);
  if (const DiskSet other = roster.board().marks().step.not_voting() & voters; other.any()) {
    return refuse("only one disk can be out, and disk {0} is: first run `tenure disk add {0}`",
                  places_in(other).front());
  }
  if (Chore<> alike = check_levels(roster); !alike) return alike;
  if (!disks.timers().check_disks(voters.count()) && !hosts_that_use(disks, roster, place).empty())
    return refuse("these timers need three voting disks: first run `tenure timers set fast`");
  if (const DiskSet sound = disks.trusted() & disks.taking_writes(); !is_majority_of(voters, sound))
    return refuse("{}", describe(disks, places_in(voters & ~sound).front()));
  return check_majorities(disks, roster, voters);
}

Chore<> check_return(const Disks& disks, size_t place) {
  if (disks.taking_writes()[place]) return {};
  return refuse("{}", describe(disks, place));
}

Chore<> check_growth(const Disks& disks, const Roster& roster, size_t fresh) {
  if (disks.all().count() == kMaxDisks) return refuse("a cluster has at most {} disks", kMaxDisks);
  if (fresh != 2) return refuse("a cluster has 1, 3 or 5 disks, so add two at once");
  return check_whole(disks, roster);
}

Chore<> check_shrinking(const Disks& disks, const Roster& roster, DiskSet leaving) {
  if (disks.all().count() < kMaxDisks)
    return refuse("only a cluster of five disks can do without two. To change one, replace it");
  if (leaving.count() != 2) return refuse("a cluster has 1, 3 or 5 disks, so remove two at once");
  return check_whole(disks, roster);
}

Chore<> check_joint(const Disks& disks, const Roster& roster, const Step& joint) {
  for (const size_t place : places_in(joint.leaving ? DiskSet() : joint.moving)) {
    const std::vector<HostId> ids = hosts_that_lack(disks, roster, place);
    if (!ids.empty() && disks.scheduler().defends("a-step-strands-no-host"))
      return refuse("these hosts do not reach disk {}: {}", place, names_of(roster, ids));
  }
  return check_sound(disks, joint.moving).and_then([&] {
    return check_majorities(disks, roster, joint.voting(disks.cluster().disks));
  });
}

Chore<> check_spare_vote(const Disks& disks, const Roster& roster, size_t place) {
  const DiskSet off = roster.board().marks().step.not_voting() | (disks.all() & ~disks.voting());
  const DiskSet voters = disks.all() & ~off;
  if (off.none() || off[place] || is_majority_of(voters, DiskSet(voters).reset(place))) return {};
  return refuse(
      "every host needs disk {0} while disk {1} is out: first run `tenure disk add {1}`, or else "
      "stop every host and run `tenure maintain`",
      place, places_in(off).front());
}

}  // namespace tenure
