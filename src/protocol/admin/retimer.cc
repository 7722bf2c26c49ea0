#include "protocol/admin/retimer.h"

#include <fmt/ranges.h>

#include "base/in_quotes.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 1s;
// How often some host of the fleet takes a census: in case a proposer has died, and in case the
// hosts that needed a long span have gone.
constexpr Duration kStandInEvery = 10s;
constexpr Duration kReviewEvery = 5min;
// Beyond the time in which each host's span has shrunk, or the host has had its verdict.
constexpr Duration kPatience = 15s;
constexpr size_t kMostNamed = 20;
// Two hosts must not give one number to different settings.
constexpr uint64_t kLongestStep = uint64_t{1} << 24;
// An operator's setting must outrank those that hosts propose for their own needs meanwhile.
constexpr uint64_t kOperatorsLead = 16 * kLongestStep;
// It must also outrank any earlier one that only a minority has. So its number follows the
// generation clock, which at this rate gains that lead in a second.
constexpr uint64_t kNumbersInATick = 256;
constexpr Generation kLastTick = UINT64_MAX / kNumbersInATick / 16 * 15;

}  // namespace

Retimer::Retimer(Disks& disks, Roster& roster, Membership& member)
    : disks_(disks), roster_(roster), member_(member), scheduler_(disks.scheduler()) {
  tasks_.spawn(keep_up());
}

DiskSet Retimer::missing_disks() const {
  if (!scheduler_.defends("proposals-reach-every-disk")) return {};
  return disks_.all() & ~disks_.gone() & ~(disks_.taking_writes() & disks_.trusted());
}

void Retimer::post(TimerSetting next, uint64_t lead) {
  posted_ = next.number = setting().number + lead + 1 + scheduler_.random() % kLongestStep;
  posted_at_ = scheduler_.now();
  roster_.board().post(Marks{.setting = next});
  member_.mirror().touch();
}

void Retimer::propose(Tenths ride_out, Duration longest, uint64_t lead) {
  const Tenths wanted = bound(longest) > bound({}) ? in_tenths(longest) : Tenths();
  post({.ride_out = ride_out,
        .wanted = wanted,
        .awaited = std::max(setting().awaited, wanted),
        .allowed = std::min(setting().allowed, wanted)},
       lead);
}

// Reads every host's pulse, and takes the step that they call for, if any.
Task<> Retimer::take_census(Lane lane) {
  const TimerSetting proposal = setting();
  const DiskSet every_disk = disks_.taking_writes() | missing_disks();
  bool is_everywhere = false;
  if (!proposal.is_agreed() && missing_disks().none()) {
    const Mirror::Version version = member_.mirror().touch();
    is_everywhere = co_await disks_.changed().until(
        [&] { return (every_disk & ~member_.mirror().holders(version)).none(); },
        scheduler_.now() + kStandInEvery);
  }
  const Layout& layout = disks_.layout();
  const Reading census = co_await roster_.read(
      Ranges(layout.table()).add({layout.pulse(1, 0), roster_.size()}), {From::kEvery, lane});
  if (setting() != proposal) co_return;

  Duration needed{};
  Duration in_use{};
  bool is_adopted = census.proves(layout.table()) && roster_.hidden().ids().empty();
  for (HostId id = 1; id <= roster_.size(); ++id) is_adopted &= !roster_.strays().may_run(id);
  for (const HostId id : roster_.live_ids()) {
    const Pulse& pulse = roster_.pulse(id);
    const bool repeats_it =
        pulse.setting == proposal && pulse.stamp.incarnation() == roster_.incarnation(id);
    if (repeats_it) needed = std::max<Duration>(needed, pulse.needs);
    in_use = std::max(in_use, pulse.span.fence);
    is_adopted &= repeats_it || !scheduler_.defends("every-host-adopts-a-proposal");
  }
  const Duration wanted = bound(proposal.wanted);
  // Without every disk, a bound that was lowered could not be raised again.
  if (needed > wanted || (is_adopted && bound(needed) < wanted && missing_disks().none())) {
    propose(proposal.ride_out, needed);
  } else if (is_adopted && is_everywhere && in_use <= in_tenths(wanted)) {
    scheduler_.reached("timers: changed the longest span");
    scheduler_.log(LogLevel::kInfo, "no host's fence time may now be over {} s",
                   to_seconds(wanted));
    post({0, proposal.ride_out, proposal.wanted, proposal.wanted, proposal.wanted});
  }
}

Duration Retimer::rest_before_a_census() const {
  if (!setting().is_agreed() && setting().number == posted_)
    return std::min((scheduler_.now() - posted_at_) / 4, kStandInEvery);
  const Duration period = setting().is_agreed() ? kReviewEvery : kStandInEvery;
  const auto hosts = static_cast<int64_t>(roster_.hosts_without_verdict());
  return period + scheduler_.random_up_to(2 * hosts * period);
}

Task<> Retimer::keep_up() {
  Time due = kNever;
  for (TimerSetting seen;;) {
    co_await scheduler_.sleep(kLookEvery);
    const Duration needed = member_.span_choice().needed();
    if (needed > bound({}) && setting().wanted > 0s && !roster_.is_enrolled())
      co_await roster_.read(disks_.layout().table(), {From::kMajority, Lane::kHint});
    if (needed > bound(setting().wanted) && missing_disks().none())
      propose(setting().ride_out, needed);

    if (setting().awaited == 0s || missing_disks().any()) {
      due = kNever;
    } else if (std::exchange(seen, setting()) != setting() || due == kNever) {
      due = scheduler_.now() + rest_before_a_census();
    } else if (scheduler_.now() >= due) {
      co_await take_census(Lane::kHint);
      due = scheduler_.now() + rest_before_a_census();
    }
  }
}

Task<Chore<>> Retimer::set(Duration ride_out, events::Chronicle& chronicle) {
  const Result<Timers> timers = Timers::riding_out(ride_out, disks_.timers().renew);
  const Result<> valid =
      timers.and_then([&](auto chosen) { return chosen.check_disks(disks_.size()); });
  if (!valid) co_return as(Setback::kRefused, valid);
  if (!co_await with_deadline(scheduler_, scheduler_.now() + kPatience,
                              roster_.read(disks_.layout().table(), From::kMajority)))
    co_return setback(Setback::kUnavailable, "nothing was changed, as too few disks answer");

  const Duration needed = timers->span_for(member_.span_choice().equipment()).fence;
  if (needed > bound(setting().allowed) && missing_disks().any()) {
    co_return setback(
        Setback::kUnavailable,
        fmt::format("nothing was changed: longer timers need every disk, and disk {} is not ok",
                    places_in(missing_disks()).front()));
  }
  // Only a census can tell that no host needs the old bound any more.
  const uint64_t dated = scheduler_.defends("settings-are-dated")
                             ? std::min(roster_.clock().next(), kLastTick) * kNumbersInATick
                             : 0;
  propose(in_tenths(ride_out), std::max<Duration>(needed, setting().wanted),
          std::max(setting().number + kOperatorsLead, dated) - setting().number);
  scheduler_.log(LogLevel::kWarning, "the timers are set to ride out {} s",
                 to_seconds(setting().ride_out));
  chronicle.record(
      {"timers", "", fmt::format("set to ride out {} s", to_seconds(setting().ride_out))});

  std::vector<HostId> laggards = roster_.live_ids();
  const Time deadline = scheduler_.now() + disks_.time_to_settle() + 4 * timers->renew + kPatience;
  const std::optional<bool> adopted =
      co_await with_deadline(scheduler_, deadline, await_adoption(laggards));
  if (!adopted) co_return tl::unexpected(blame(laggards));
  co_return *adopted ? Chore<>() : setback(Setback::kBusy, "another command has set other timers");
}

// Returns false if the setting has given way to another operator's.
Task<bool> Retimer::await_adoption(std::vector<HostId>& laggards) {
  for (const TimerSetting own = setting(); !laggards.empty();) {
    co_await scheduler_.sleep(kLookEvery);
    co_await take_census(Lane::kBallot);
    if (setting().ride_out != own.ride_out) co_return false;
    laggards = roster_.live_ids();
    std::erase_if(laggards, [&](HostId id) {
      const Pulse& pulse = roster_.pulse(id);
      return pulse.setting >= own && pulse.setting.ride_out == own.ride_out && pulse.has_its_span;
    });
  }
  co_return true;
}

// Hosts that have not heard of a change hold up the rest, so only they are named, if there are any.
Setback Retimer::blame(const std::vector<HostId>& laggards) const {
  const auto is_deaf = [this](HostId id) { return roster_.pulse(id).setting != setting(); };
  const bool some_are_deaf = std::ranges::any_of(laggards, is_deaf);
  std::vector<std::string> names;
  for (const HostId id : laggards) {
    if (is_deaf(id) || !some_are_deaf) names.push_back(in_quotes(roster_.record(id).host_name));
  }
  if (const size_t count = names.size(); count > kMostNamed) {
    names.resize(kMostNamed);
    names.push_back(fmt::format("and {} more", count - kMostNamed));
  }
  return {Setback::kUnavailable,
          fmt::format("the timers are set, but these hosts have yet to adopt them: {}{}",
                      fmt::join(names, ", "),
                      missing_disks().any() ? ". Longer timers need every disk" : "")};
}

}  // namespace tenure
