#include "protocol/admin/retimer.h"

#include "protocol/admin/host_names.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 1s;
// How often some host of the fleet takes a census: in case a proposer has died, and in case the
// hosts that needed a long span have gone.
constexpr Duration kStandInEvery = 10s;
constexpr Duration kReviewEvery = 5min;
// Beyond the time in which each host's span has shrunk, or the host has had its verdict.
constexpr Duration kPatience = 15s;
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
  return disks_.in_use() & ~disks_.gone() & ~(disks_.taking_writes() & disks_.trusted());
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

Task<Reading> Retimer::read_every_host(Lane lane) {
  const Layout& layout = disks_.layout();
  return roster_.read(Ranges(layout.table()).add({layout.pulse(1, 0), roster_.size()}),
                      {From::kEvery, lane});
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
  const Reading census = co_await read_every_host(lane);
  if (setting() != proposal) co_return;

  Duration needed{};
  Duration in_use{};
  bool is_adopted = census.proves(disks_.layout().table()) && roster_.hidden().ids().empty();
  for (HostId id = 1; id <= roster_.size(); ++id) is_adopted &= !roster_.strays().may_run(id);
  if (is_adopted && missing_disks().none()) confirm_limit();
  for (const HostId id : roster_.live_ids()) {
    const Pulse& pulse = roster_.pulse(id);
    const bool repeats_it =
        pulse.setting == proposal && pulse.stamp.incarnation() == roster_.incarnation(id);
    if (repeats_it) needed = std::max<Duration>(needed, pulse.needs);
    in_use = std::max(in_use, pulse.span.fence);
    is_adopted &= repeats_it || !scheduler_.defends("every-host-adopts-a-proposal");
  }
  // A host that joined as the limit was lowered may not have heard of that yet.
  needed = std::min<Duration>(needed, disks_.lowered_limit().allowed);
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

// Call it after a census that has missed no host. One that joins later can take a longer span only
// after a census of its own or another's, which finds the limit in these pulses.
void Retimer::confirm_limit() {
  const auto [allowed, awaited] = disks_.lowered_limit();
  const auto has_promised = [&, limit = allowed](HostId id) {
    const Pulse& pulse = roster_.pulse(id);
    return (pulse.limit.allowed <= limit && pulse.stamp.incarnation() == roster_.incarnation(id)) ||
           !scheduler_.defends("every-host-promises-a-lower-limit");
  };
  if (allowed < awaited && setting().awaited <= allowed &&
      std::ranges::all_of(roster_.live_ids(), has_promised)) {
    scheduler_.reached("timers: lowered the limit");
    roster_.board().post(Marks{.limit = {allowed, allowed}});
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
    // Until then a sign of a restore would cost this host the whole limit. With a cache the first
    // hosts are enrolled by their audits, and the rest can take their word.
    const bool should_enrol =
        !disks_.layout().has_cache() || (needed > bound({}) && setting().wanted > 0s);
    if (should_enrol && !roster_.is_enrolled())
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
      timers.and_then([&](auto chosen) { return chosen.check_disks(disks_.voting().count()); });
  if (!valid) co_return as(Setback::kRefused, valid);
  if (!co_await with_deadline(scheduler_, scheduler_.now() + kPatience,
                              roster_.read(disks_.layout().table(), From::kMajority)))
    co_return setback(Setback::kUnavailable, "nothing was changed, as too few disks answer");

  const Duration needed = timers->span_for(member_.span_choice().equipment()).fence;
  if (needed > disks_.fence_limit()) {
    co_return setback(
        Setback::kRefused,
        fmt::format(
            "those timers need a fence time of {} s here, and this cluster's limit is {} s. "
            "Only `tenure format --timers-limit` can give a cluster a higher one",
            to_seconds(needed), to_seconds(disks_.fence_limit())));
  }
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

Chore<> Retimer::check_limit(Duration limit) const {
  const auto refuse = [](const std::string& why) { return setback(Setback::kRefused, why); };
  if (limit > disks_.fence_limit()) {
    return refuse(
        fmt::format("the limit is {} s, and can only be lowered. Those timers can need {} s",
                    to_seconds(disks_.fence_limit()), to_seconds(limit)));
  }
  if (limit < std::min(disks_.timers().longest_fence(), disks_.fence_limit()))
    return refuse("the cluster's timers are longer than that: run `tenure timers set` first");
  if (limit < disks_.claim_span().fence) {
    return refuse(fmt::format(
        "hosts join with the fence time of {} s that the disks were given: `tenure maintain` "
        "shortens that to the present timers'",
        to_seconds(disks_.claim_span().fence)));
  }
  const std::vector<HostId> older = hosts_of_a_lower_level(roster_);
  if (!older.empty())
    return refuse("these hosts would not keep to it, so upgrade them first: " +
                  names_of(roster_, older));
  if (missing_disks().none()) return {};
  return setback(Setback::kUnavailable,
                 fmt::format("nothing was changed: a lower limit needs every disk, and disk {} is "
                             "not ok",
                             places_in(missing_disks()).front()));
}

Task<Chore<>> Retimer::lower_limit(Duration ride_out, events::Chronicle& chronicle) {
  const Result<Tenths> limit = disks_.timers().longest_fence_for(ride_out).map(in_tenths);
  if (!limit) co_return setback(Setback::kRefused, limit.error());
  if (!co_await with_deadline(scheduler_, scheduler_.now() + kPatience,
                              read_every_host(Lane::kBallot)))
    co_return setback(Setback::kUnavailable, "nothing was changed, as too few disks answer");
  if (Chore<> fits = check_limit(*limit); !fits) co_return fits;

  // The level keeps out a daemon that knows of no limit.
  roster_.board().post(Marks{.level = kFeatureLevel, .limit = {.allowed = *limit}});
  const std::string news = fmt::format("limited to a fence time of {} s", to_seconds(*limit));
  scheduler_.log(LogLevel::kWarning, "the timers are {}", news);
  chronicle.record({"timers", "", news});

  // The outcome goes in the marks and in the next pulse, where a newcomer finds it.
  const auto await_outcome = [&]() -> Task<bool> {
    while (roster_.pulse(member_.id()).limit.awaited > *limit) {
      co_await scheduler_.sleep(kLookEvery);
      co_await take_census(Lane::kBallot);
    }
    co_return true;
  };
  const Duration patience = disks_.time_to_settle() + 4 * disks_.timers().renew + kPatience;
  if (co_await with_deadline(scheduler_, scheduler_.now() + patience, await_outcome()))
    co_return {};
  std::vector<HostId> deaf = roster_.live_ids();
  std::erase_if(deaf, [&](HostId id) { return roster_.pulse(id).limit.allowed <= *limit; });
  co_return setback(
      Setback::kUnavailable,
      fmt::format("hosts still wait for the old limit after a power loss. Run this again once {}",
                  deaf.empty() ? "every disk is ok" : "these renew: " + names_of(roster_, deaf)));
}

// Hosts that have not heard of a change hold up the rest, so only they are named, if there are any.
Setback Retimer::blame(const std::vector<HostId>& laggards) const {
  std::vector<HostId> deaf = laggards;
  std::erase_if(deaf, [this](HostId id) { return roster_.pulse(id).setting == setting(); });
  const auto is_at_the_limit = [this](HostId id) {
    return roster_.pulse(id).needs >= disks_.fence_limit();
  };
  const char* cause = missing_disks().any() ? ". Longer timers need every disk"
                      : deaf.empty() && std::ranges::any_of(laggards, is_at_the_limit)
                          ? ". Their watchdogs or transports need a fence time over the limit"
                          : "";
  return {Setback::kUnavailable,
          fmt::format("the timers are set, but these hosts have yet to adopt them: {}{}",
                      names_of(roster_, deaf.empty() ? laggards : deaf), cause)};
}

}  // namespace tenure
