#include "protocol/core/pulses.h"

#include "base/backoff.h"

namespace tenure {
namespace {

constexpr Duration kFirstRetry = 200ms;
constexpr Duration kLongestRetry = 800ms;
constexpr Duration kLeastSilence = 500ms;
// A host rides out errors for the expiry, less a renewal interval and this.
constexpr Duration kTimeToRecover = 3s;
// The other slots are seldom written, so a bad one would stay. It would hold up this host's
// verdict.
constexpr size_t kCheckWholeRingOneIn = 8;

}  // namespace

Pulses::Pulses(Disks& disks, HostId id, Source source)
    : disks_(disks), scheduler_(disks.scheduler()), id_(id), source_(std::move(source)) {
  for (size_t place = 0; place < disks.size(); ++place) {
    tasks_.spawn(keep_checking(place));
    tasks_.spawn(keep_up(place));
  }
}

void Pulses::resume(const Progress& progress) {
  progress_ = progress;
  for (size_t place = 0; place < disks_.size(); ++place) {
    // The expiry is running, and what the last daemon knew of the disk's pace is lost.
    disks_[place].queue().be_wary();
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      if (progress.disks[place].unended[slot]) disks_[place].assume_unended({sector(slot)});
    }
  }
}

void Pulses::send(Pulse pulse) {
  if (newest_) {
    pulse.acknowledged =
        holders() & disks_.where([this](size_t d) { return progress_.disks[d].slot == 0; });
    pulse.reach = {disks_.reached() | holders(), disks_.answering() | holders()};
    pulse.lacks = disks_.all() & (~disks_.taking_writes() | disks_.disowned());
  }
  newest_ = pulse;
  disks_.changed().notify();
}

// A host that needs the new disk sends no next pulse until the repair has had this.
void Pulses::tell(Pulse::Word word) {
  if (std::exchange(word_, word) != word) disks_.changed().notify();
}

bool Pulses::has_newest(size_t place) const {
  const Copy& copy = copies_[place];
  return newest_ && copy.number == newest_->stamp.version &&
         copy.session == disks_[place].session();
}

DiskSet Pulses::holders() const {
  return disks_.where([this](size_t d) { return has_newest(d) && disks_[d].admitted(); });
}

Task<bool> Pulses::await_majority() {
  return disks_.changed().until([this] { return is_saved(); }, source_.expiry());
}

// Peers must find the pulse. If too few of this host's disks are theirs, they read all of those.
bool Pulses::is_saved() const {
  const DiskSet shared = disks_.all() & ~disks_.deserted();
  return disks_.is_majority(holders() & shared) ||
         (disks_.is_majority(holders()) && (shared & ~holders()).none());
}

// Pulses on a disk that peers do not share would make them doubt their own. They go on only if
// this host may already be relying on it.
bool Pulses::may_write(size_t place) const {
  const Link& link = disks_[place];
  const bool avoided = link.is_avoided() && !copies_[place].number;
  return link.session() != 0 && !link.is_in_doubt() && !avoided && source_.may_write(place);
}

std::optional<size_t> Pulses::slot_to_write(size_t place) const {
  if (!newest_ || !may_write(place) || spares_last_slot_until(place)) return std::nullopt;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const bool wanted =
        !has_newest(place) || copies_[place].bad[slot] || copies_[place].word != word_;
    if (wanted && disks_[place].has_ended({sector(slot)})) return slot;
  }
  return std::nullopt;
}

// A slot whose pulse failed is lost until a drain check has passed. If that may outlast the ring,
// the last slot waits until any errors that the host must ride out are over.
std::optional<Time> Pulses::spares_last_slot_until(size_t place) const {
  const Timers& timers = disks_.timers();
  if (timers.drain <= std::max(kDrain, 2 * timers.renew)) return std::nullopt;
  size_t ended = 0;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
    ended += disks_[place].has_ended({sector(slot)}) ? 1 : 0;
  if (ended != 1) return std::nullopt;
  const Time bout_ends = copies_[place].lost_a_slot + timers.expiry - timers.renew;
  const Time until = std::min(source_.expiry(), bout_ends) - kTimeToRecover;
  return scheduler_.now() < until ? std::optional(until) : std::nullopt;
}

Task<> Pulses::await_a_slot(size_t place) {
  for (;;) {
    const std::optional<Time> spared = spares_last_slot_until(place);
    if (!spared && slot_to_write(place)) co_return;
    if (spared) scheduler_.reached("pulses: spared the last slot");
    co_await disks_.changed().wait(spared.value_or(kNever));
  }
}

Task<> Pulses::keep_up(size_t place) {
  Link& link = disks_[place];
  Progress::Disk& noted = progress_.disks[place];
  for (;;) {
    // It goes by the clock, so a second look could find that the host has expired.
    std::optional<size_t> due;
    while (!(due = slot_to_write(place)) || !link.gate().is_open()) {
      if (due) co_await link.gate().knock();
      co_await await_a_slot(place);
    }
    const size_t slot = *due;
    if (slot > 0) scheduler_.reached("pulses: used a spare slot");
    // It may vouch only for the connection that it is first sent on.
    Pulse pulse = *newest_;
    pulse.vouches = link.vouched_for();
    pulse.vouches_fully = link.vouched_for_fully();
    pulse.word = word_;
    ExtentBuilder out(disks_.cluster().id, sector(slot));
    encode_pulse(pulse, out);

    noted.unended.set(slot);
    source_.on_progress();
    const std::optional<uint64_t> session = co_await deliver(place, out.finish());
    copies_[place].bad.reset(slot);
    if (!link.has_ended({sector(slot)})) copies_[place].lost_a_slot = scheduler_.now();
    if (session != link.session()) continue;

    copies_[place].number = pulse.stamp.version;
    copies_[place].session = *session;
    copies_[place].word = pulse.word;
    noted = {{}, pulse.stamp.version, static_cast<uint32_t>(slot), link.label().copy};
    for (size_t other = 0; other < Layout::kPulseSlots; ++other)
      noted.unended[other] = !link.has_ended({sector(other)});
    source_.on_progress();
    disks_.changed().notify();
  }
}

// Returns the session in which a copy was acknowledged.
Task<std::optional<uint64_t>> Pulses::deliver(size_t place, Extent pulse) {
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
  co_return replies->session;
}

// Silence is most likely a stall, after which the disk must serve every copy. But the pulse may
// have been lost, so the copies close in on the last moment from which one could be in time.
Time Pulses::resend_at(size_t place) const {
  const Time now = scheduler_.now();
  return now + std::max(kLeastSilence, (source_.expiry() - disks_[place].latency() - now) / 2);
}

void Pulses::read_back() {
  for (Copy& copy : copies_) copy.unchecked = true;
  disks_.changed().notify();
}

// A new connection is checked at once, before a pulse can cover up what the disk lost.
Task<> Pulses::keep_checking(size_t place) {
  const Link& link = disks_[place];
  for (uint64_t checked = 0;;) {
    co_await disks_.changed().until([&] {
      return link.session() != 0 && (copies_[place].unchecked || link.session() != checked);
    });
    checked = link.session();
    copies_[place].unchecked = false;
    co_await check(place);
  }
}

Task<> Pulses::check(size_t place) {
  Link& link = disks_[place];
  const Progress::Disk noted = progress_.disks[place];
  // A new disk has not lost what the one that it replaced acknowledged.
  if (!newest_ || noted.acknowledged == 0 || link.label().copy > noted.copy) co_return;
  const bool whole_ring = ++copies_[place].checks % kCheckWholeRingOneIn == 1;
  for (size_t turn = 0; turn < (whole_ring ? Layout::kPulseSlots : 1); ++turn) {
    const size_t slot = (noted.slot + turn) % Layout::kPulseSlots;
    const Buffer found = co_await link.read(Range{sector(slot)}, Lane::kHint);
    if (!found) {
      copies_[place].checks = 0;  // By the next, the link knows which slots are unreadable.
      co_return;
    }
    if (!is_intact(sector_at(*found, 0), disks_.cluster().id, sector(slot))) {
      scheduler_.reached("pulses: mended a slot");
      copies_[place].bad.set(slot);
      // It may stay bad, and be all that this disk has of this epoch.
      if (turn == 0) copies_[place].bad.set((slot + 1) % Layout::kPulseSlots);
      disks_.changed().notify();
    } else if (turn == 0 &&
               stamp_of(sector_at(*found, 0)) < Stamp{newest_->stamp.epoch, noted.acknowledged}) {
      progress_.disks[place].acknowledged = 0;
      co_return source_.on_loss(place);
    }
  }
}

}  // namespace tenure
