#include "protocol/io/pulses.h"

#include <algorithm>

#include "base/backoff.h"

namespace tenure {
namespace {

constexpr Duration kFirstRetry = 200ms;
constexpr Duration kLongestRetry = 800ms;
constexpr Duration kLeastSilence = 500ms;
// Pulses need two slots to take turns in. Of the other four, two may go at any pace.
constexpr size_t kLostBeforeRationing = 2;
constexpr int kRationedPauses = Layout::kPulseSlots - 2 - kLostBeforeRationing + 1;
// A crash during a late pulse costs two slots.
constexpr size_t kSpentBeforeRegaining = 3;
constexpr Duration kLongestWaitForAReadBack = 100ms;
constexpr Duration kTimeToConnect = 3s;
// A stall delays only a pulse or two, so it takes several such answers to make a disk slow.
constexpr Duration kSlowAnswer = 250ms;
constexpr int kSlowAnswersInARow = 3;
// Fewer pulses make a narrow array look quick, so hosts are in no hurry to believe that it is.
constexpr Duration kStaysSlowFor = 50s;
// The other slots are seldom written, so a bad one would stay, and put off this host's verdict.
constexpr int kRefreshesPerWholeCheck = 8;

template <typename Test>
Pulses::Slots slots_where(Test test) {
  Pulses::Slots slots;
  for (size_t slot = 0; slot < slots.size(); ++slot) slots[slot] = test(slot);
  return slots;
}

bool is_enough(Pulses::Slots covering, const Scheduler& scheduler) {
  return covering.count() >= 2 || !scheduler.defends("late-pulse-goes-to-two-slots");
}

std::optional<size_t> lowest(Pulses::Slots slots) {
  if (slots.none()) return std::nullopt;
  return std::countr_zero(slots.to_ulong());
}

}  // namespace

size_t Pulses::Progress::Disk::newest_slot() const {
  return std::ranges::max_element(slots, {}, &Slot::age) - slots.begin();
}

Pulses::Slots Pulses::Progress::Disk::since(Duration age) const {
  return slots_where([&](size_t slot) { return slots[slot].is_known() && slots[slot].age >= age; });
}

Pulses::Pulses(Disks& disks, HostId id, Source source)
    : disks_(disks), scheduler_(disks.scheduler()), id_(id), source_(std::move(source)) {
  disks.for_each_link(tasks_, [this](size_t place) {
    tasks_.spawn(keep_checking(place));
    tasks_.spawn(keep_up(place));
    tasks_.spawn(insist_on_labels(place));
  });
}

Pulses::Pasts Pulses::pasts() const {
  Pasts pasts;
  for (size_t place = 0; place < disks_.size(); ++place)
    pasts[place] = rings_[place].watch.past(disks_);
  return pasts;
}

void Pulses::resume(const Progress& progress, const Pasts& pasts, bool after_a_crash) {
  progress_ = progress;
  resumed_ = scheduler_.now();
  for (size_t place = 0; place < disks_.size(); ++place) {
    rings_[place].watch.resume(pasts[place]);
    // The expiry is running, and what the last daemon knew of the disk's pace is lost.
    disks_[place].queue().be_wary();
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      if (progress.disks[place].unended[slot]) disks_[place].assume_unended({sector(slot)});
    }
    if (after_a_crash && lost(place).count() >= kSpentBeforeRegaining &&
        scheduler_.defends("a-new-daemon-regains-its-slots"))
      tasks_.spawn(regain_slots(place));
  }
}

// The next crash would start the check again, so it has the widest rounds, and its end is noted at
// once. Unlike write errors, crashes seldom strike the whole fleet.
Task<> Pulses::regain_slots(size_t place) {
  Slots& spent = rings_[place].spent;
  spent = lost(place);
  disks_[place].drain_since(scheduler_.now(), Lane::kUrgent);
  co_await disks_.changed().until([&] { return (lost(place) & spent).none(); });
  progress_.disks[place].unended &= ~(std::exchange(spent, {}) & ended(place));
  source_.on_progress();
  disks_.changed().notify();
}

bool Pulses::is_regaining_slots() const {
  const DiskSet spent = disks_.where([this](size_t d) { return rings_[d].spent.any(); });
  if (spent.none() || disks_.is_majority(disks_.taking_writes() & ~spent)) return false;
  // Clients wait meanwhile, and a holder that hears nothing for an expiry gives its lease up.
  const Duration longest = disks_.timers().expiry / 2;
  if (disks_.timers().drain >= longest || scheduler_.now() > resumed_ + longest) return false;
  return disks_.is_majority(disks_.taking_writes()) || scheduler_.now() < resumed_ + kTimeToConnect;
}

void Pulses::send(Pulse pulse, Duration earned_fence) {
  if (newest_) {
    for (size_t place = 0; place < disks_.size(); ++place) {
      pulse.lags[place] = lag_of_first_slot(place, pulse.stamp.version);
      pulse.watched[place] = seconds_watched(place);
    }
    if (pulse.stamp.version == newest_->stamp.version + 1) pulse.had_the_last = holders();
    pulse.reach = {disks_.reached() | holders(), disks_.answering() | holders()};
    pulse.lacks |= disks_.all() & (~disks_.taking_writes() | disks_.disowned());
  }
  newest_ = pulse;
  earned_fence_ = earned_fence;
  newest_sent_ = scheduler_.now();
  for (size_t place = 0; place < disks_.size(); ++place) {
    Ring& ring = rings_[place];
    ring.sending_newest.reset();
    ring.skipped_since = pulse.skips[place] ? std::min(ring.skipped_since, newest_sent_) : kNever;
  }
  disks_.changed().notify();
}

// See Pulse::lags. `number` is that of the pulse which follows the newest.
uint8_t Pulses::lag_of_first_slot(size_t place, uint64_t number) const {
  const Progress::Slot& first = progress_.disks[place].slots[0];
  const Timers& timers = disks_.timers();
  // Each interval is a little longer than `renew`.
  const bool is_recent = first.age >= newest_->age - (timers.refresh() - timers.renew / 2);
  if (!is_recent || rings_[place].sessions[0] != disks_[place].session() ||
      disks_[place].session() == 0 || !disks_[place].admitted()) {
    return 0;
  }
  return number - first.number <= UINT8_MAX ? number - first.number : 0;
}

uint8_t Pulses::seconds_watched(size_t place) const {
  const Link& link = disks_[place];
  if (link.session() == 0 || link.stale()) return 0;
  const Duration time =
      rings_[place].watch.watched_for(link.session_opened(), scheduler_.now(), disks_.timers());
  return std::min<int64_t>(time / 1s, UINT8_MAX);
}

// A host that needs the new disk sends no next pulse until the repair has had this.
void Pulses::tell(Pulse::Word word) {
  if (std::exchange(word_, word) != word) disks_.changed().notify();
}

// The slots that have acknowledged the newest pulse in this session.
Pulses::Slots Pulses::with_newest(size_t place) const {
  const uint64_t session = disks_[place].session();
  if (!newest_ || session == 0) return {};
  return slots_where([&](size_t slot) {
    return rings_[place].sessions[slot] == session &&
           progress_.disks[place].slots[slot].number == newest_->stamp.version;
  });
}

// An earlier session's pulse will do, as a judge allows for its loss: see verdicts.cc.
Pulses::Slots Pulses::covering(size_t place) const {
  const Progress::Disk& noted = progress_.disks[place];
  const Duration least_age = newest_->age - disks_.cluster().timers.cover();
  return noted.since(least_age) & slots_where([&](size_t slot) {
           const Duration growth = earned_fence_ - noted.slots[slot].fence;
           return noted.slots[slot].age >= least_age + growth ||
                  !scheduler_.defends("longer-span-goes-to-two-slots");
         });
}

// The slots that wait for a drain check.
Pulses::Slots Pulses::lost(size_t place) const {
  return slots_where([&](size_t slot) { return disks_[place].has_stray_writes({sector(slot)}); });
}

// Those that may take new contents.
Pulses::Slots Pulses::ended(size_t place) const {
  return ~rings_[place].sending &
         slots_where([&](size_t slot) { return disks_[place].has_ended({sector(slot)}); });
}

DiskSet Pulses::holders() const {
  return disks_.where([this](size_t d) {
    return with_newest(d).any() && is_enough(covering(d), scheduler_) && disks_[d].admitted();
  });
}

DiskSet Pulses::with_a_pulse_after(uint64_t number) const {
  return disks_.where([&](size_t d) { return progress_.disks[d].acknowledged() > number; });
}

// Slow or rare pulses take too long to ripen. So they name no disks, unless there is no choice.
DiskSet Pulses::disks_to_renew_on() const {
  const DiskSet at_hand = disks_.voting() & disks_.taking_writes();
  if (at_hand.count() == disks_.majority()) return at_hand;
  const DiskSet quick =
      at_hand & ~slow() & disks_.where([this](size_t d) { return rings_[d].slow_answers == 0; });
  return disks_.is_majority(quick) && disks_.timers().alternates() ? at_hand : DiskSet();
}

Task<bool> Pulses::await_majority() {
  return disks_.changed().until([this] { return is_saved(); }, source_.expiry());
}

// Peers must find the pulse. If too few of this host's disks are theirs, they read all of those.
bool Pulses::is_saved() const {
  const DiskSet shared = disks_.all() & ~disks_.deserted();
  const DiskSet holders = this->holders();
  return disks_.is_majority(holders & shared) ||
         (disks_.is_majority(holders) && (shared & ~holders).none());
}

// Pulses give way to a takeover too, on a disk where other work does.
DiskSet Pulses::slow() const {
  return disks_.where([this](size_t d) {
    const IoQueue& queue = disks_[d].queue();
    return scheduler_.now() < rings_[d].slow_until ||
           (queue.is_takeover_on() && queue.was_slow_lately());
  });
}

bool Pulses::needs_a_slow_disk() const {
  return slow().any() && !disks_.is_majority(disks_.taking_writes() & ~slow());
}

// Pulses on a disk that peers do not share would make them doubt their own. They go on only if
// this host may already be relying on it.
bool Pulses::may_write(size_t place) const {
  const Link& link = disks_[place];
  const bool avoided = link.standing().is_avoided() && !rings_[place].is_used;
  return link.session() != 0 && !link.is_in_doubt() && !avoided && source_.may_write(place);
}

// The slot whose pulse will show whether the disk lost writes while its connection was broken. It
// is unset once that has been read.
std::optional<size_t> Pulses::slot_to_verify(size_t place) const {
  const Ring& ring = rings_[place];
  const uint64_t session = disks_[place].session();
  if (ring.checked_session == session || !scheduler_.defends("lost-pulses-are-not-covered-up"))
    return std::nullopt;
  const auto& slots = progress_.disks[place].slots;
  std::optional<size_t> newest;
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (!slots[slot].is_known() || ring.sessions[slot] == session) continue;
    if (!newest || slots[slot].age >= slots[*newest].age) newest = slot;
  }
  return newest;
}

// The lowest that may take new contents, and does not have the only copy of the last pulse.
std::optional<size_t> Pulses::next_slot(size_t place, Slots excluded) const {
  const Progress::Disk& noted = progress_.disks[place];
  const Slots last = noted.since(noted.slots[noted.newest_slot()].age);
  if (last.count() == 1 && scheduler_.defends("pulses-take-turns")) excluded |= last;
  Slots free = ended(place) & ~excluded;
  if (const auto kept = slot_to_verify(place); kept && free.count() > 1) free.reset(*kept);
  return lowest(free);
}

std::optional<Pulses::Write> Pulses::next_write(size_t place) const {
  const Ring& ring = rings_[place];
  const Slots awaited = ring.sending & ~ring.sending_a_copy;
  if (!newest_ || (awaited & ~ring.sending_newest).any()) return std::nullopt;
  const auto to = [&](std::optional<size_t> slot, bool is_a_copy = false) -> std::optional<Write> {
    if (!slot || !may_write(place)) return std::nullopt;
    return Write{*slot, is_a_copy};
  };
  const Slots sent = with_newest(place) | awaited;
  if (sent.none()) return to(next_slot(place, {}));
  if (!is_enough(covering(place) | sent, scheduler_))
    return awaited.any() && rations_slots(place) ? std::nullopt : to(next_slot(place, sent));

  if (ring.sending.any()) return std::nullopt;
  if (ring.word != word_) return to(next_slot(place, {}));
  if (ring.bad.any() && (ring.bad & ended(place)).any()) return to(lowest(ring.bad & ended(place)));
  // With a copy elsewhere, the next pulse can go to the first slot too.
  if (!disks_.timers().alternates() && sent.count() == 1 && lost(place).none() &&
      !slot_to_verify(place) && !ring.copy_unchecked)
    return to(next_slot(place, sent), true);
  return std::nullopt;
}

// With a long drain, errors that come and go could use up the ring before any slot comes back.
bool Pulses::rations_slots(size_t place) const {
  return disks_.timers().drain > kDrain && lost(place).count() >= kLostBeforeRationing &&
         scheduler_.defends("slots-are-rationed");
}

// Rationed slots go so far apart that two outlast the longest errors that a host must ride out.
Duration Pulses::rationed_pause() const {
  const Timers& timers = disks_.timers();
  return timers.drain > kDrain ? timers.ride_out() / kRationedPauses : 0s;
}

bool Pulses::may_soon_ration() const {
  if (rationed_pause() == 0s) return false;
  const DiskSet whole = disks_.where([this](size_t d) { return lost(d).none(); });
  return !disks_.is_majority(disks_.taking_writes() & whole);
}

// Each crash or error during a pulse costs a slot, which a slow disk takes long to give back. So a
// ring's last two are kept for a time when the host cannot do without that disk.
bool Pulses::is_in_reserve(size_t place) const {
  const auto is_short = [this](size_t d) {
    return disks_[d].has_stray_writes() && (~lost(d)).count() <= 2;
  };
  if (!is_short(place) || !scheduler_.defends("last-slots-are-kept")) return false;
  // A new daemon has yet to hear from its slower disks.
  const DiskSet unheard = disks_.where([this](size_t d) {
    return disks_[d].label().kind == Label::Kind::kUnread && !disks_[d].trouble();
  });
  return disks_.is_majority((disks_.taking_writes() | unheard) & ~disks_.where(is_short));
}

// A slow disk gets few pulses, for as long as the others do without it.
Time Pulses::held_back_until(size_t place) const {
  const Timers& timers = disks_.timers();
  const Ring& ring = rings_[place];
  if (rations_slots(place))
    return std::min(ring.lost_a_slot + rationed_pause(), source_.expiry() - kTimeToRecover);
  if (is_in_reserve(place))
    return is_saved() ? source_.expiry() : newest_sent_ + (source_.expiry() - newest_sent_) / 4;
  if (!slow()[place] || !timers.alternates() || needs_a_slow_disk()) return kLongAgo;
  const Time rested = ring.last_sent + timers.slow_renew();
  return is_saved() ? rested : std::min(rested, newest_sent_ + kSlowAnswer);
}

// It goes by the clock, so a second look could find that the host has expired.
Task<Pulses::Write> Pulses::await_a_write(size_t place) {
  WriteGate& gate = disks_[place].gate();
  for (;;) {
    const std::optional<Write> next = next_write(place);
    if (!next) {
      co_await disks_.changed().wait(kNever);
    } else if (const Time verified = disks_[place].session_opened() + kSlowAnswer;
               slot_to_verify(place).value_or(next->slot) < next->slot && next->slot > 1 &&
               verified > scheduler_.now() && verified < source_.expiry() - kTimeToRecover) {
      // One read's time is cheaper than a spare slot, which few hosts watch.
      co_await disks_.changed().wait(verified);
    } else if (const auto [slot, given_until] = rings_[place].being_read;
               slot == next->slot && given_until > scheduler_.now() && lacks_a_disk()) {
      co_await disks_.changed().wait(given_until);
    } else if (const Time until = held_back_until(place); until > scheduler_.now()) {
      scheduler_.reached(rations_slots(place) ? "pulses: rationed the slots"
                                              : "pulses: spared a slow disk");
      co_await disks_.changed().wait(until);
    } else if (!gate.is_open()) {
      co_await gate.knock();
    } else {
      co_return *next;
    }
  }
}

Task<> Pulses::keep_up(size_t place) {
  for (Tasks writes;;) writes.spawn(write(place, co_await await_a_write(place)));
}

Task<> Pulses::write(size_t place, Write write) {
  Link& link = disks_[place];
  Ring& ring = rings_[place];
  Progress::Disk& noted = progress_.disks[place];
  const size_t slot = write.slot;
  if (slot > 1) scheduler_.reached("pulses: used a spare slot");
  // It may vouch only for the connection that it is first sent on.
  Pulse pulse = *newest_;
  const Duration earned_fence = earned_fence_;
  pulse.vouches = link.standing().voucher() != Voucher::kNone;
  pulse.vouches_fully = link.standing().voucher() == Voucher::kFull;
  pulse.has_served = pulse.votes;
  pulse.votes = pulse.votes && disks_.is_majority(disks_.trusted());
  pulse.has_settled =
      disks_.settled(scheduler_.now())[place] || disks_.settled_for_peers(scheduler_.now())[place];
  pulse.word = word_;
  pulse.cache = link.standing().cache_voucher();
  ExtentBuilder out(disks_.cluster().id, sector(slot));
  encode_pulse(pulse, out);

  const Time sent = ring.last_sent = scheduler_.now();
  ring.sending[slot] = ring.sending_newest[slot] = noted.unended[slot] = true;
  ring.sending_a_copy[slot] = write.is_a_copy;
  source_.on_progress();
  const uint64_t session = co_await deliver(place, out.finish());
  ring.sending[slot] = ring.bad[slot] = false;
  if (link.has_ended({sector(slot)})) {
    note_answer(place, scheduler_.now() - sent);
  } else {
    ring.lost_a_slot = std::max(ring.lost_a_slot, sent);
  }
  if (session == link.session()) {
    const Slots earlier = slots_where([&](size_t other) {
      return ring.sessions[other] == session && noted.slots[other].number != pulse.stamp.version;
    });
    if (earlier.none()) ring.watch.start(scheduler_.now(), disks_);
    ring.watch.note_written(sent);
    if (ring.sessions[slot] != session || noted.slots[slot].number != pulse.stamp.version)
      ring.written[slot] = {sent, scheduler_.now()};
    // That pulse may have covered up a loss that came just after its read-back. On a slow disk,
    // looking for that would put the copy off until the next pulse.
    ring.copy_unchecked |= !disks_.timers().alternates() && slot == 0 && !write.is_a_copy &&
                           ring.sessions[1] == session && ring.slow_answers == 0 &&
                           !slow()[place] && scheduler_.defends("the-copy-is-read-back");
    ring.is_used = true;
    ring.sessions[slot] = session;
    ring.word = pulse.word;
    if (noted.copy != link.label().copy) noted = {.copy = link.label().copy};
    noted.slots[slot] = {pulse.stamp.version, pulse.age, earned_fence};
    noted.unended = ~ended(place);
    source_.on_progress();
  }
  disks_.changed().notify();
}

void Pulses::note_answer(size_t place, Duration took) {
  Ring& ring = rings_[place];
  ring.slow_answers = took > kSlowAnswer ? ring.slow_answers + 1 : 0;
  if (!scheduler_.defends("slow-disks-get-fewer-pulses")) return;
  if (ring.slow_answers >= (slow()[place] ? 1 : kSlowAnswersInARow))
    ring.slow_until = scheduler_.now() + kStaysSlowFor + scheduler_.random_up_to(kStaysSlowFor / 5);
}

// Returns the session in which a copy was acknowledged.
Task<uint64_t> Pulses::deliver(size_t place, Extent pulse) {
  struct Replies {
    Signal arrived;
    size_t pending = 0;
    std::optional<uint64_t> session;
  };
  const auto replies = std::make_shared<Replies>(scheduler_);
  Link& link = disks_[place];
  for (Backoff backoff(scheduler_, kFirstRetry, kLongestRetry); !replies->session;) {
    ++replies->pending;
    link.send_pulse(pulse, [replies, session = link.session()](bool ok) {
      --replies->pending;
      if (ok) replies->session = session;
      replies->arrived.notify();
    });
    const size_t pending = replies->pending;
    const auto acknowledged = [&] { return replies->session.has_value(); };
    const bool replied = co_await replies->arrived.until([&] { return replies->pending < pending; },
                                                         resend_at(place));
    if (replied) co_await replies->arrived.until(acknowledged, scheduler_.now() + backoff.next());
    if (acknowledged()) break;
    scheduler_.reached(replied ? "pulses: resent after an error" : "pulses: resent after silence");
    do {
      if (!link.gate().is_open()) co_await link.gate().knock();
      co_await disks_.changed().until([&] { return may_write(place); });
    } while (!acknowledged() && !link.gate().is_open());
  }
  co_return *replies->session;
}

// Silence is most likely a stall, after which the disk must serve every copy. But the pulse may
// have been lost, so the copies close in on the last moment from which one could be in time.
Time Pulses::resend_at(size_t place) const {
  const Time now = scheduler_.now();
  const Link& link = disks_[place];
  // On a disk that is working off a queue, more copies would only hold up the next pulse.
  const bool is_at_work = link.last_answer() > now - link.latency() &&
                          scheduler_.defends("copies-of-a-pulse-keep-the-disks-pace");
  return now + std::max({kLeastSilence, is_at_work ? link.latency() : 0us,
                         (source_.expiry() - link.latency() - now) / 2});
}

// On a new connection no pulse goes until the label has been read, and that may be lost just as
// well.
Task<> Pulses::insist_on_labels(size_t place) {
  Link& link = disks_[place];
  const auto waits = [&] {
    return link.label().kind == Label::Kind::kUnread && newest_ && !is_saved() &&
           scheduler_.defends("labels-close-in-on-the-expiry");
  };
  for (;;) {
    co_await disks_.changed().until(waits);
    if (!co_await disks_.changed().until(std::not_fn(waits), resend_at(place))) link.insist();
  }
}

// A read-back that is overtaken leaves a gap, which holds up the claims of such a host.
bool Pulses::lacks_a_disk() const { return !disks_.has_all_in_use(disks_.taking_writes()); }

void Pulses::read_back() {
  const Time refreshed = scheduler_.now() - disks_.timers().refresh() + disks_.timers().renew;
  for (size_t place = 0; place < disks_.size(); ++place) {
    Ring& ring = rings_[place];
    // A pulse's second copy may end long after its first. Unless that is noted, a crash would cost
    // its slot until a drain check, which a slow disk may never pass.
    progress_.disks[place].unended &= ~ended(place);
    ring.unchecked |= ring.checked <= refreshed || !slow()[place];
  }
  disks_.changed().notify();
}

// A spare slot may next be read back days after the disk has caught up, and would show the same
// loss as a new one.
void Pulses::forget_slots_from_before_a_loss(size_t place) {
  if (with_newest(place).none() || !scheduler_.defends("a-loss-is-reported-once")) return;
  const Slots needed = covering(place);
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    if (!needed[slot] && rings_[place].sessions[slot] != disks_[place].session())
      progress_.disks[place].slots[slot] = {};
  }
}

// Every pulse is read back before it is overwritten, so none covers up the loss of another.
// A new connection is checked at once.
Task<> Pulses::keep_checking(size_t place) {
  const Link& link = disks_[place];
  Ring& ring = rings_[place];
  for (uint64_t checked = 0;;) {
    co_await disks_.changed().until([&] {
      return link.session() != 0 &&
             (ring.unchecked || ring.copy_unchecked || link.session() != checked);
    });
    if (ring.copy_unchecked && link.session() == checked) {
      co_await check(place, 1);
      ring.copy_unchecked = false;
      disks_.changed().notify();
      continue;
    }
    if (link.stale()) forget_slots_from_before_a_loss(place);
    const Progress::Disk& noted = progress_.disks[place];
    const size_t next = next_slot(place, {}).value_or(0);
    const bool is_routine = link.session() == checked && noted.slots[next].is_known();
    checked = link.session();
    ring.unchecked = false;
    ring.checked = scheduler_.now();
    co_await check(place, is_routine ? next : slot_to_verify(place).value_or(noted.newest_slot()));
    if (std::exchange(ring.checked_session, checked) != checked) disks_.changed().notify();
  }
}

// Now and then it goes on to the rest of the ring.
Task<> Pulses::check(size_t place, size_t first_slot) {
  Link& link = disks_[place];
  Ring& ring = rings_[place];
  Progress::Disk& noted = progress_.disks[place];
  // A new disk has not lost what the one that it replaced acknowledged.
  if (!newest_ || link.label().copy > noted.copy || !noted.slots[first_slot].is_known()) co_return;
  const Time now = scheduler_.now();
  const bool whole = ring.checked_whole < now - kRefreshesPerWholeCheck * disks_.timers().refresh();
  if (whole) ring.checked_whole = now;
  for (size_t turn = 0; turn < (whole ? Layout::kPulseSlots : 1); ++turn) {
    const size_t slot = (first_slot + turn) % Layout::kPulseSlots;
    const Stamp acknowledged{newest_->stamp.epoch, noted.slots[slot].number};
    const auto [sent, written] = ring.written[slot];
    const bool is_of_this_session = ring.sessions[slot] == link.session();
    const Time read = scheduler_.now();
    if (turn == 0) ring.being_read = {slot, read + kLongestWaitForAReadBack};
    const Buffer found = co_await link.read(Range{sector(slot)}, Lane::kHint);
    ring.being_read.second = kLongAgo;
    if (lacks_a_disk()) disks_.changed().notify();
    if (!found) {
      ring.checked_whole = kLongAgo;  // By the next, the link knows which slots are unreadable.
      co_return;
    }
    if (!is_intact(sector_at(*found, 0), disks_.cluster().id, sector(slot))) {
      scheduler_.reached("pulses: mended a slot");
      ring.bad.set(slot);
      disks_.changed().notify();
    } else if (turn == 0 && stamp_of(sector_at(*found, 0)) < acknowledged) {
      noted.slots = {};
      co_return source_.on_loss(place);
    } else if (turn == 0 && is_of_this_session &&
               stamp_of(sector_at(*found, 0)).version == acknowledged.version) {
      ring.watch.note_intact(sent, written, read, disks_);
    }
  }
}

}  // namespace tenure
