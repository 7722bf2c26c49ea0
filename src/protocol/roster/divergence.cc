#include "protocol/roster/divergence.h"

#include <ranges>

#include "base/in_quotes.h"
#include "protocol/roster/hearing.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/roster.h"

namespace tenure {
namespace {

constexpr Duration kLookAgainEvery = 1s;
constexpr Duration kLongestSettling = 10s;
constexpr size_t kFewWitnesses = 16;

}  // namespace

Divergence::Divergence(Disks& disks, Roster& roster)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()) {
  disks.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(keep_examining(place)); });
  tasks_.spawn(keep_taking_sides());
}

void Divergence::resume(DiskSet disowned, HostId own_id) {
  inherited_ = disowned & disks_.all();
  for (const size_t place : places_in(inherited_)) {
    disks_[place].set_unshared_with("its peers");
    disks_[place].standing().note(&Standing::Split::disowned);
    tasks_.spawn(await_company(place, own_id));
  }
}

void Divergence::resume_desertion(DiskSet deserted, Generation split_by) {
  if (deserted.none()) return;
  split_by_.fill(split_by);
  disks_.set_deserted_before(deserted & disks_.all());
  tasks_.spawn(review_desertion());
}

// A look at every disk finds the split again, if it lasts. Short of one, only company will do.
Task<> Divergence::review_desertion() {
  const Range pulses{disks_.layout().pulse(1, 0), roster_.size()};
  for (; disks_.deserted_before().any(); co_await scheduler_.sleep(disks_.timers().refresh() / 4)) {
    const Reading reading = co_await roster_.read(pulses, From::kAll);
    co_await settle();
    const bool seen = disks_.is_everything(reading.answered()) && unexamined().none();
    const auto is_cleared = [&](size_t d) { return seen || shows_company(reading, d); };
    disks_.set_deserted_before(disks_.deserted_before() & ~disks_.where(is_cleared));
  }
}

// A snapshot contradicts nobody once the shared disks are out of reach. So it takes a peer's pulse
// that is seen to rise there.
Task<> Divergence::await_company(size_t place, HostId own_id) {
  Hearing hearing(disks_, roster_, place);
  for (std::map<HostId, Stamp> first_seen; inherited_[place];) {
    co_await scheduler_.sleep(disks_.timers().refresh() / 2);
    for (const auto& [id, pulse] : co_await hearing.listen(Lane::kHint)) {
      if (id == own_id) continue;
      const Stamp first = first_seen.try_emplace(id, pulse.stamp).first->second;
      if (pulse.stamp > first && !pulse.disowned[place]) inherited_.reset(place);
    }
  }
  share_if_agreed(place);
}

void Divergence::share_if_agreed(size_t place) {
  if (witnesses_[place].empty() && !inherited_[place] && disks_[place].unshared())
    disks_[place].set_unshared_with("");
  changed_.notify();
}

// A restored disk lacks the last pulses of hosts that have stopped, until their verdicts. A host
// that joins meanwhile may need it sooner. On a snapshot it would see some witness renew elsewhere.
Task<> Divergence::look_for_a_running_witness(size_t place) {
  const Timers& timers = disks_.timers();
  const auto none_runs = [&] {
    return std::ranges::all_of(witnesses_[place], [&](const auto& witness) {
      return roster_.silence(witness.first, scheduler_.now()) >
             (2 * timers.refresh() + timers.expiry) / 3;
    });
  };
  if (!disks_[place].standing().is_avoided() || !none_runs()) co_return;
  if (!roster_.live_ids().empty())
    co_await roster_.read(pulses_in_use(roster_, disks_.layout()), {From::kAll, Lane::kHint});
  if (none_runs()) disks_[place].standing().note(&Standing::Split::uncontested);
}

std::optional<Stamp> Divergence::claim(HostId id, size_t place, Slot slot) const {
  const Pulse& pulse = roster_.pulse(id);
  const uint8_t lag = slot == Slot::kAny && pulse.had_the_last[place] ? 1 : pulse.lags[place];
  if (lag == 0 || lag > pulse.stamp.count() || pulse.disowned[place] ||
      roster_.retired(id, pulse.stamp.epoch)) {
    return std::nullopt;
  }
  return Stamp{pulse.stamp.epoch, pulse.stamp.version - lag};
}

void Divergence::look_at(const Reading& reading, HostId id) {
  if (!scheduler_.defends("snapshots-are-noticed")) return;
  const SectorNo sector = disks_.layout().pulse(id, 0);
  const SectorNo second = disks_.layout().pulse(id, 1);
  const DiskSet with_both = reading.contains(second) ? reading.intact(second) : DiskSet();
  for (const size_t place : places_in(reading.intact(sector))) {
    const auto claimed = claim(id, place, with_both[place] ? Slot::kAny : Slot::kFirst);
    if (!claimed || stamp_of(reading.copy(place, sector)) >= *claimed ||
        (with_both[place] && stamp_of(reading.copy(place, second)) >= *claimed)) {
      // Only the first witness is examined, and the rest must not count once they agree.
      std::map<HostId, Stamp>& witnesses = witnesses_[place];
      const auto found = witnesses.find(id);
      if (found != witnesses.end() && found != witnesses.begin() &&
          !roster_.pulse(id).disowned[place] && scheduler_.defends("agreed-witnesses-are-dropped"))
        witnesses.erase(found);
      continue;
    }
    // The pulse may be in another slot.
    const bool has_ring = reading.contains(disks_.layout().pulse(id, Layout::kPulseSlots - 1));
    if (has_ring && !rings_behind(reading, disks_.layout(), id, *claimed)[place]) continue;
    if (witnesses_[place].emplace(id, roster_.pulse(id).stamp).second) changed_.notify();
  }
}

DiskSet Divergence::unexamined() const {
  return disks_.where([this](size_t d) { return !witnesses_[d].empty() && !disks_[d].unshared(); });
}

Task<> Divergence::settle() {
  co_await changed_.until([this] { return unexamined().none(); },
                          scheduler_.now() + kLongestSettling);
}

// A witness that has fallen silent may have been switched off, and must then get its verdict. But
// not from the smaller side, which may just have lost sight of the larger.
bool Divergence::has_split_from_peers() const {
  if (disks_.could_be_a_majority(disks_.disowned())) return true;
  return disks_.could_be_a_majority(disks_.where([this](size_t d) {
    const bool outnumbered = are_most_hosts(witnesses_[d].size());
    const auto renews = [&](const auto& witness) {
      const auto& [id, first] = witness;
      return roster_.pulse(id).stamp > first &&
             (outnumbered || roster_.verdict_due(id) > scheduler_.now());
    };
    return disks_[d].unshared() && std::ranges::any_of(witnesses_[d], renews);
  }));
}

bool Divergence::are_most_hosts(size_t count) const {
  return 2 * count > roster_.live_ids().size();
}

Task<> Divergence::keep_taking_sides() {
  const auto undecided = [this] {
    return disks_.where([this](size_t d) { return disks_[d].unshared() && !disks_[d].disowned(); });
  };
  for (;;) {
    co_await changed_.until([&] { return undecided().any(); });
    co_await scheduler_.sleep(disks_.timers().refresh() / 2);
    if (undecided().any()) co_await take_sides();
  }
}

// A disk that was only restored has the next pulse of each host that reaches it, so a witness
// counts once that is missing too.
Task<> Divergence::take_sides() {
  const Layout& layout = disks_.layout();
  const Reading reading =
      co_await roster_.read(Range{layout.pulse(1, 0), roster_.size()}, {From::kAll, Lane::kHint});
  for (const size_t place : places_in(reading.answered() & ~disks_.disowned())) {
    if (shows_company(reading, place)) disks_[place].standing().note(&Standing::Split::has_company);
    const auto contradicts = [&](const auto& witness) {
      const auto& [id, first] = witness;
      const SectorNo sector = layout.pulse(id, 0);
      return claim(id, place, Slot::kFirst) >= first && reading.intact(sector)[place] &&
             !reading.at_least(sector, first)[place];
    };
    if (!are_most_hosts(std::ranges::count_if(witnesses_[place], contradicts))) continue;
    scheduler_.reached("divergence: disowned a disk");
    if (scheduler_.defends("stray-disowns-its-snapshots"))
      disks_[place].standing().note(&Standing::Split::disowned);
  }
}

bool Divergence::shows_company(const Reading& reading, size_t place) const {
  const auto has_renewed = [&](HostId id) {
    const SectorNo sector = disks_.layout().pulse(id, 0);
    return reading.intact(sector)[place] &&
           decode_pulse(reading.copy(place, sector)).clock >= split_by_[place];
  };
  return are_most_hosts(std::ranges::count_if(roster_.live_ids(), has_renewed));
}

// One witness is enough, so the next is asked only once the first is satisfied.
Task<> Divergence::keep_examining(size_t place) {
  Link& link = disks_[place];
  std::map<HostId, Stamp>& witnesses = witnesses_[place];
  for (size_t unexplained = 0;;) {
    unexplained = std::min(unexplained, witnesses.size());
    co_await changed_.until([&] { return !witnesses.empty(); });
    const HostId id = witnesses.begin()->first;
    // The verdict may come during this read.
    const bool claimed = claim(id, place).has_value();
    const auto is_withdrawn = [&] { return claimed && !claim(id, place); };
    const bool lacks = co_await lacks_what_is_claimed(id, place);
    // Once the peer has a verdict the disk votes again, though it may lack that peer's record.
    if (lacks) roster_.hidden().note_bad_record();
    const bool is_dead = claimed && !roster_.pulse(id).disowned[place] &&
                         roster_.retired(id, roster_.pulse(id).stamp.epoch) &&
                         scheduler_.defends("a-dead-host-is-no-witness");
    if (lacks && !is_dead) {
      scheduler_.reached("divergence: a disk lacks a peer's pulse");
      if (!link.unshared()) split_by_[place] = roster_.pulse(id).clock;
      link.set_unshared_with(
          fmt::format("host {} (ID {})", in_quotes(roster_.record(id).host_name), id));
      changed_.notify();
      roster_.changed().notify();
      co_await unless(roster_.changed(), is_withdrawn, look_for_a_running_witness(place));
      co_await roster_.changed().until(is_withdrawn, scheduler_.now() + kLookAgainEvery);
      continue;
    }
    std::erase_if(witnesses, [&](const auto& witness) {
      const HostId other = witness.first;
      return other == id || (!claim(other, place) && !roster_.pulse(other).disowned[place]);
    });
    share_if_agreed(place);
    if (witnesses.size() > 2 * unexplained + kFewWitnesses &&
        scheduler_.defends("false-witnesses-share-a-read")) {
      co_await look_again(place);
      unexplained = witnesses.size();
    }
  }
}

// If one disk answers a read seconds after another, its pulses claim what the first did not yet
// have. That can make a witness of every host, and one more read of the first disk clears them all.
Task<> Divergence::look_again(size_t place) {
  // As in an inquiry, only claims from before the read count.
  std::map<HostId, Stamp> claims;
  for (const auto& [id, first] : witnesses_[place]) {
    if (const std::optional<Stamp> claimed = claim(id, place)) claims.emplace(id, *claimed);
  }
  const auto ids = std::views::keys(claims);
  Ranges slots;
  add_rings(slots, disks_.layout(), std::vector(ids.begin(), ids.end()), 2);
  if (claims.empty() || disks_[place].session() == 0) co_return;
  Reading reading(disks_.cluster(), slots, scheduler_.now());
  Buffer found = co_await disks_[place].read(slots, Lane::kHint);
  if (!found) co_return;
  reading.add(place, std::move(found));
  for (const auto& [id, claimed] : claims) {
    const DiskSet showing = reading.at_least(disks_.layout().pulse(id, 0), claimed) |
                            reading.at_least(disks_.layout().pulse(id, 1), claimed);
    if (showing[place] && !roster_.pulse(id).disowned[place]) witnesses_[place].erase(id);
  }
  share_if_agreed(place);
}

// The claim must have been read before the read of the disk starts. A disk that gives no answer
// stays as it was.
Task<bool> Divergence::lacks_what_is_claimed(HostId id, size_t place) {
  const std::optional<Stamp> claimed = claim(id, place);
  if (!claimed && !roster_.pulse(id).disowned[place]) co_return false;
  Ranges ranges;
  add_notices(ranges, disks_.layout(), std::array{id});
  add_records(ranges, disks_.layout(), std::array{id});
  add_rings(ranges, disks_.layout(), std::array{id});
  const Reading reading = co_await roster_.read(ranges, {From::kAll, Lane::kHint});
  // Ballots may miss what that host last wrote, unless the roster has it.
  if (!claimed) {
    const DiskSet shared = reading.intact(disks_.layout().record(id)) & ~roster_.pulse(id).disowned;
    co_return shared.none() && disks_[place].unshared();
  }
  if (!whole_rings(reading, disks_.layout(), id)[place]) co_return disks_[place].unshared();
  co_return rings_behind(reading, disks_.layout(), id, *claimed)[place];
}

}  // namespace tenure
