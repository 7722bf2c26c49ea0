#include "ha/rescues.h"

#include <algorithm>

#include "ha/insist.h"
#include "ha/wording.h"
#include "protocol/guests.h"
#include "wire/guest_leases.h"

namespace tenure::ha {
namespace {

constexpr Duration kLateAfterDrain = 500ms;
constexpr Duration kPatienceAfterDrain = 30s;
// A start that takes longer may be waiting for an array, so another may begin beside it.
constexpr Duration kSlowStart = 10s;
// A guest that outlives the command that was starting it by this long has nobody to speak for it,
// and is taken to run. libvirt's guests have the hook.
constexpr Duration kProofOfLife = 10s;
// For a guest to take its lease, once the command that started it has succeeded.
constexpr Duration kPatienceWithTakers = 30s;
constexpr Duration kWarnEvery = 1min;
constexpr Duration kFirstPoll = 10ms;
constexpr Duration kLongestPoll = 500ms;

// When a guest whose start has not succeeded counts as running all the same.
Time proved_alive(const std::string& lease, Time now) {
  return wire::is_guest_lease(lease) ? kNever : now + kProofOfLife;
}

}  // namespace

Rescues::Rescues(Scheduler& scheduler, LocalDaemon& daemon, Hypervisor& hypervisor, Placer& placer,
                 const HaConfig& config, std::function<void()> on_change)
    : scheduler_(scheduler),
      daemon_(daemon),
      hypervisor_(hypervisor),
      placer_(placer),
      config_(config),
      on_change_(std::move(on_change)) {
  tasks_.spawn(adopt_open_rescues());
}

void Rescues::begin(LostLease guest, bool has_room) {
  tasks_.spawn(rescue(std::move(guest), has_room));
}

void Rescues::record(LostLease guest, bool runs) {
  const auto ignoring = [](Task<Expected<>> call) -> Task<> { std::ignore = co_await call; };
  tasks_.spawn(ignoring(daemon_.record_rescue(std::move(guest), runs)));
}

size_t Rescues::starting() const {
  return std::ranges::count_if(rescues_, [now = scheduler_.now()](const auto& entry) {
    return entry.second.started != kNever && now < entry.second.started + kSlowStart;
  });
}

Means Rescues::means(const std::vector<LostLease>& here) const {
  Means means{.starts = config_.at_once - std::min<size_t>(config_.at_once, starting()),
              .late = late_,
              .has_a_suspect = scheduler_.now() < probation_ends_};
  uint64_t unclaimed = 0;
  for (const auto& [name, rescue] : rescues_) {
    unclaimed += rescue.guest.guest.memory_bytes;
    if (rescue.started == kNever) means.claims.push_back(arrays_of(rescue.guest));
    means.groups.insert(rescue.guest.guest.apart);
    means.has_a_suspect |= placer_.is_on_its_last_chance(rescue.guest);
  }
  uint64_t promised = unclaimed;
  for (const LostLease& guest : here) {
    if (rescues_.contains(guest.name)) continue;
    promised += guest.guest.memory_bytes;
    if (!guest.guest.apart.empty()) means.groups.insert(guest.guest.apart);
  }
  means.memory = hypervisor_.room(promised, unclaimed);
  return means;
}

// A claim counts only once it is late. Before that, the team may still be reading this host's
// offer.
uint64_t Rescues::hidden_memory(const std::vector<LostLease>& here) const {
  uint64_t memory = 0;
  for (const LostLease& guest : here)
    memory += guest.state == GuestState::kPaused ? guest.guest.memory_bytes : 0;
  for (const auto& [name, rescue] : rescues_)
    memory += rescue.is_late && !rescue.won ? rescue.guest.guest.memory_bytes : 0;
  return memory;
}

Task<> Rescues::rescue(LostLease guest, bool has_room) {
  Rescue& rescue = rescues_[guest.name] = {.guest = guest, .has_room = has_room};
  const std::string title = title_of(guest);
  const Expected<uint64_t> won = co_await win(rescue);
  bool runs = false;
  if (won) {
    rescue.won = true;
    const Result<Success> started = co_await start(rescue, *won);
    if (started) {
      // The next need not wait for the disks.
      rescue.started = kLongAgo;
      starts_changed_.notify();
    } else {
      scheduler_.log(LogLevel::kWarning, "failed to start {}: {}", title, started.error());
    }
    runs = co_await conclude(guest.name, *won, started);
    if (runs) scheduler_.log(LogLevel::kInfo, "started {}", title);
    if (runs) record(guest, true);
    if (started && !runs)
      scheduler_.log(LogLevel::kWarning, "failed to start {}: it ended at once", title);
    if (runs && placer_.is_on_its_last_chance(guest))
      probation_ends_ = scheduler_.now() + Placer::kProbation;
  } else {
    const ErrorCode code = won.error().code;
    const bool refused = code == ErrorCode::kUnavailable || code == ErrorCode::kRefused;
    was_refused_ |= refused;
    const bool warns = refused && scheduler_.now() >= warned_ + kWarnEvery;
    if (warns) warned_ = scheduler_.now();
    scheduler_.log(warns ? LogLevel::kWarning : LogLevel::kDebug, "cannot take {}: {}", title,
                   printable(won.error().message));
  }
  rescues_.erase(guest.name);
  using enum Placer::End;
  placer_.note_end(guest, runs ? kRuns : won ? kFailed : kNotWon, scheduler_.now());
  starts_changed_.notify();
  on_change_();
}

Task<Expected<uint64_t>> Rescues::win(Rescue& rescue) {
  LostLease guest = rescue.guest;
  guest.power_cuts = placer_.power_cuts_of(guest);
  const Duration drain = placer_.view().drain;
  const auto make_way = [&]() -> Task<> {
    co_await scheduler_.sleep(drain + kLateAfterDrain);
    rescue.is_late = true;
    late_.insert(arrays_of(guest));
    starts_changed_.notify();
    on_change_();
  };
  Tasks meanwhile;
  meanwhile.spawn(make_way());
  Expected<uint64_t> won = co_await daemon_.rescue(guest, drain + kPatienceAfterDrain);
  if (won) late_.erase(arrays_of(guest));
  co_return won;
}

Task<Result<Success>> Rescues::start(Rescue& rescue, uint64_t generation) {
  const auto goes_first = [&](const auto& other) {
    return (other.second.won || !other.second.is_late) && other.second.started == kNever &&
           other.second.guest.guest.priority > rescue.guest.guest.priority;
  };
  co_await starts_changed_.until(
      [&] { return starting() < config_.at_once && std::ranges::none_of(rescues_, goes_first); });
  starts_changed_.notify();
  rescue.started = scheduler_.now();
  const auto make_way = [this]() -> Task<> {
    co_await scheduler_.sleep(kSlowStart);
    starts_changed_.notify();
    on_change_();
  };
  Tasks meanwhile;
  meanwhile.spawn(make_way());

  // It is read under the lease, so no host can have changed it since.
  const std::string& lease = rescue.guest.name;
  Expected<Definition> definition = co_await daemon_.definition(lease, generation);
  if (!definition) co_return failure("{}", printable(definition.error().message));
  if (!rescue.has_room && !co_await has_room_for(rescue.guest))
    co_return failure("this host has filled up meanwhile");
  scheduler_.log(LogLevel::kInfo, "starting {}, which {} host {}", title_of(rescue.guest),
                 past_of(rescue.guest), in_quotes(rescue.guest.host_name));
  const bool is_at_home =
      rescue.guest.tries == 0 && rescue.guest.host_name == placer_.view().self.name;
  const std::optional<Result<>> started = co_await with_deadline(
      scheduler_, scheduler_.now() + std::chrono::seconds(config_.start_timeout),
      hypervisor_.start(lease, generation, std::move(*definition), is_at_home));
  if (!started) co_return failure("that took over {} s", config_.start_timeout);
  if (!*started) co_return failure("{}", started->error());
  const Success success{scheduler_.now(), hypervisor_.holds(rescue.guest.guest, generation)};
  if (!success.was_held && !co_await await_taker(lease, generation))
    co_return failure("its command succeeded, but nothing took its lease");
  co_return success;
}

// It had at the claim, but other guests may have come since. Those behind this one do not count.
Task<bool> Rescues::has_room_for(const LostLease& guest) {
  uint64_t promised = 0;
  for (const LostLease& other : co_await guests_here()) {
    const auto rescue = rescues_.find(other.name);
    const bool is_behind = rescue != rescues_.end() && !rescue->second.has_room;
    if (!is_behind) promised += other.guest.memory_bytes;
  }
  co_return rescues_.at(guest.name).has_room =
      guest.guest.memory_bytes <= hypervisor_.room(promised, 0);
}

Task<std::vector<LostLease>> Rescues::guests_here() {
  co_return co_await insist(scheduler_, "list this host's guests",
                            [&] { return daemon_.guests_here(); });
}

Task<std::optional<OpenRescue>> Rescues::find_open(std::string lease, uint64_t generation) {
  const std::vector<OpenRescue> open = co_await insist(scheduler_, "list this host's rescues",
                                                       [&] { return daemon_.open_rescues(); });
  for (const OpenRescue& rescue : open) {
    if (rescue.name == lease && rescue.generation == generation) co_return rescue;
  }
  co_return std::nullopt;
}

Task<bool> Rescues::await_taker(std::string lease, uint64_t generation) {
  const Time deadline = scheduler_.now() + kPatienceWithTakers;
  for (Duration rest = kFirstPoll; scheduler_.now() < deadline;
       rest = std::min(2 * rest, kLongestPoll)) {
    const std::optional<OpenRescue> open = co_await find_open(lease, generation);
    if (!open || open->taken) co_return true;
    co_await scheduler_.sleep(rest);
  }
  co_return false;
}

// Settles the rescue if a process holds its lease once the guest is up or has proved to run, and
// gives it back if none does. Returns whether the guest runs.
Task<bool> Rescues::conclude(std::string lease, uint64_t generation, Result<Success> start) {
  const Time proved = start ? start->at : proved_alive(lease, scheduler_.now());
  const Success success = start.value_or(Success());
  while (const std::optional<OpenRescue> open = co_await find_open(lease, generation)) {
    if (!open->taken) {
      // A QEMU that has ended leaves its grant for the next.
      if (success.was_held && co_await daemon_.settle(lease, generation, success)) co_return true;
      const std::string why = start ? "it ended at once" : start.error();
      if (co_await daemon_.give_back(lease, generation, why)) co_return false;
    } else if (scheduler_.now() >= proved) {
      if (co_await daemon_.settle(lease, generation, success)) co_return true;
    }
    co_await scheduler_.sleep(kLongestPoll);
  }
  // The guest has ended, or has settled it with a definition of its own.
  const std::vector<LostLease> here = co_await guests_here();
  const auto guest = std::ranges::find(here, lease, &LostLease::name);
  co_return guest != here.end() && guest->state != GuestState::kParked &&
      guest->state != GuestState::kLost;
}

// An earlier copy of this program was starting these when it ended.
Task<> Rescues::adopt_open_rescues() {
  const auto adopt = [](Rescues& self, OpenRescue open) -> Task<> {
    const Result<Success> unknown = failure("tenure-ha ended during its start");
    if (!co_await self.conclude(open.name, open.generation, unknown)) co_return;
    self.scheduler_.log(LogLevel::kInfo, "found that {} has started", in_quotes(open.name));
    self.record({.name = open.name, .generation = open.generation}, true);
  };
  const std::vector<OpenRescue> open = co_await insist(scheduler_, "list this host's rescues",
                                                       [&] { return daemon_.open_rescues(); });
  for (const OpenRescue& rescue : open) {
    if (rescue.taken && !rescues_.contains(rescue.name)) tasks_.spawn(adopt(*this, rescue));
  }
}

}  // namespace tenure::ha
