#include "protocol/io/link.h"

#include <algorithm>
#include <array>

#include "base/backoff.h"
#include "base/on_exit.h"
#include "protocol/io/other_data.h"

namespace tenure {
namespace {

constexpr Duration kSilenceIsTrouble = 3s;
// An array may queue larger writes apart from small ones, where probes would not overtake them.
constexpr uint32_t kLargestWrite = 64;
constexpr size_t kRoundForASlot = 2;
constexpr size_t kWideRound = 16;
constexpr Duration kSlowDelay = 150ms;
constexpr Duration kHeadStartForAPulse = 1ms;
constexpr Duration kFirstRetry = 200ms;
constexpr Duration kLongestRetry = 1s;
constexpr Duration kFirstLabelPatience = 4s;
constexpr Duration kLongestLabelPatience = 8s;
constexpr Duration kWorthResuming = 2s;
constexpr Duration kResumeWithin = 10s;
constexpr Duration kRereadWrongLabelEvery = 1s;
// The heap has smaller blocks at hand. A larger table has a cache, and is seldom read.
constexpr size_t kLeastKeptBytes = 128 << 10;
constexpr size_t kMostKeptBytes = 768 << 10;

// Room for a read that comes in parts, with contents left over from an earlier one. Faulting in
// fresh pages for a table takes longer than reading it, so one buffer is kept for each disk.
std::shared_ptr<Bytes> room_for(size_t bytes, size_t place) {
  thread_local std::array<std::shared_ptr<Bytes>, kMaxDisks> kept;
  if (bytes < kLeastKeptBytes || bytes > kMostKeptBytes) return std::make_shared<Bytes>(bytes);
  std::shared_ptr<Bytes>& room = kept.at(place);
  if (room.use_count() != 1 || room->capacity() < bytes) room = std::make_shared<Bytes>();
  room->resize(bytes);
  return room;
}

// The queue's windows count sectors of 512 bytes. Where each takes 4 KiB, and the windows have let
// the disk be overloaded, requests are cut to the bytes that the queue allows for a small one.
uint32_t largest_request(const Disk& disk, const IoQueue& queue, const Scheduler& scheduler) {
  if (disk.slot_bytes() == kSectorBytes || !queue.is_in_an_overload() ||
      !scheduler.defends("wide-sectors-go-in-small-requests"))
    return UINT32_MAX;
  return IoQueue::cost_of(1) * kSectorBytes / disk.slot_bytes();
}

Buffer unreadable(Range range) {
  return std::make_shared<const Bytes>(range.count * kSectorBytes, kUnreadableByte);
}

}  // namespace

// Collects the answers to the requests that one read or write was split into.
struct Link::Tally {
  explicit Tally(Scheduler& scheduler) : changed(scheduler) {}

  void end(bool succeeded) {
    ok = ok && succeeded;
    if (--pending == 0) changed.notify();
  }
  Task<bool> await() {
    co_await changed.until([this] { return pending == 0; });
    co_return ok;
  }
  void take(Range range, Buffer part, size_t place) {
    if (range.count == sectors) {
      data = std::move(part);
      return;
    }
    if (!joined) data = joined = room_for(sectors * kSectorBytes, place);
    std::ranges::copy(*part, joined->data() + ranges.before(range.first) * kSectorBytes);
  }

  Signal changed;
  size_t pending = 0;
  bool ok = true;
  // The rest is for reads.
  Ranges ranges;
  uint32_t sectors = 0;
  Buffer data;
  std::shared_ptr<Bytes> joined;  // The same, if it comes in parts.
  std::vector<Range> missing;
  Time progressed = kLongAgo;
};

Link::Link(Scheduler& scheduler, Disk& disk, size_t place, Signal& changed)
    : scheduler_(scheduler),
      disk_(disk),
      place_(place),
      changed_(changed),
      channel_(scheduler, disk, gate_, changed) {
  disk_.on_connection_change([this] { on_connection_change(); });
  tasks_.spawn(keep_reading_label());
  tasks_.spawn(keep_draining());
}

Link::~Link() {
  disk_.on_connection_change([] {});
}

void Link::expect(const Cluster& cluster) {
  cluster_ = cluster;
  keep_pace_with(cluster.timers);
  channel_.set_expendable(cluster.layout.events());
  const size_t bound =
      scheduler_.defends("drain-outlasts-the-queue-bound") ? cluster.queue_bound : kLeastQueueBound;
  for (const Backlog backlog : kBacklogs)
    drain(backlog).check = DrainCheck(cluster.timers.drain, backlog, bound);
  update_session();
}

void Link::follow(const Step& step) {
  step_ = step;
  const bool has_a_place = step.all(cluster_->disks)[place_];
  if (std::exchange(has_a_place_, has_a_place) == has_a_place) return;
  label_ = {};
  update_session();
}

void Link::keep_pace_with(const Timers& timers) {
  channel_.set_longest_stall(timers.fence);
  time_for_a_restore_ = time_for_a_restore(timers);
  queue().set_time_to_renew(timers.expiry - timers.slow_renew());
}

void Link::set_armed(bool armed) {
  armed_ = armed;
  if (armed && std::exchange(header_is_bad_, false)) ping();
}

void Link::set_unshared_with(std::string peer) {
  drain_asked_.notify();
  standing_.set_unshared_with(std::move(peer));
}

void Link::note_copies(uint32_t newest, uint32_t admitted) {
  if (newest <= newest_copy_ && admitted <= admitted_copy_) return;
  const bool was_admitted = this->admitted();
  newest_copy_ = std::max(newest_copy_, newest);
  admitted_copy_ = std::max(admitted_copy_, admitted);
  if (session_ != 0 && !was_admitted && this->admitted()) admitted_at_ = scheduler_.now();
  if (session_ != 0 && replaced()) {
    scheduler_.reached("link: dropped a disk that was replaced");
    update_session();
  }
  changed_.notify();
}

std::optional<std::string> Link::trouble() const {
  if (disk_.connection() == 0) return "not connected: " + disk_.connection_error();
  if (!label_error_.empty() && !label_aborted_ && !answered_after(label_asked_after_))
    return label_error_;
  const Duration silence = channel_.silence();
  if (silence < kSilenceIsTrouble + channel_.latency()) return std::nullopt;
  return fmt::format("no answer for {:.0f} s", to_seconds(silence));
}

bool Link::keeps_up() const {
  return session_ != 0 && !trouble() && scheduler_.now() >= lags_until_ &&
         !channel_.queue().is_far_behind() &&
         std::max(channel_.longest_wait(), latency()) < kLongestLag;
}

void Link::note_lag() {
  scheduler_.reached("link: passed over a disk that lags");
  lags_until_ = scheduler_.now() + cluster_->timers.refresh();
}

// On a slow disk a large read outlasts the calm between two bouts of errors. So one that has come
// some way keeps its parts, and asks again for only those that it lacks.
Task<Buffer> Link::read(Ranges ranges, Lane lane) {
  const uint64_t session = session_;
  const Time began = scheduler_.now();
  const auto tally = std::make_shared<Tally>(scheduler_);
  tally->sectors = ranges.sectors();
  tally->ranges = std::move(ranges);
  if (tally->sectors == 0) co_return std::make_shared<const Bytes>();
  const auto may_go_on = [&] {
    return session == session_ &&
           (tally->ok || (tally->progressed > began + kWorthResuming &&
                          scheduler_.now() < tally->progressed + kResumeWithin));
  };
  for (std::vector wanted(tally->ranges.begin(), tally->ranges.end());;) {
    for (Range rest : wanted) {
      while (rest.count > 0 && tally->ok) {
        uint32_t room = std::min(rest.count, largest_request(disk_, queue(), scheduler_));
        if (!is_cache(rest) || !queue().admits_a_page(lane, room))
          room = co_await queue().admit(lane, room);
        if (!may_go_on()) co_return nullptr;
        if (tally->ok) read_part(rest.take(room), lane, tally);
      }
      if (rest.count > 0) tally->missing.push_back(rest);
    }
    if (may_go_on()) co_await tally->await();
    if (!may_go_on()) co_return nullptr;
    if (tally->ok) co_return tally->data;
    scheduler_.reached("link: resumed a read");
    co_await scheduler_.sleep(kLongestRetry);
    wanted = std::exchange(tally->missing, {});
    tally->ok = true;
  }
}

void Link::read_part(Range range, Lane lane, const std::shared_ptr<Tally>& tally) {
  ++tally->pending;
  channel_.read(range, lane, [this, tally, range](Result<Buffer> data) {
    if (data) recognise(range.first, **data);
    if (!data && channel_.is_unreadable(range)) data = unreadable(range);
    if (data) {
      tally->take(range, std::move(*data), place_);
      tally->progressed = scheduler_.now();
    } else {
      tally->missing.push_back(range);
      // The label says whether the whole disk fails, or only those sectors.
      ping();
    }
    tally->end(data.has_value());
  });
}

bool Link::has_stray_writes(Range range) const {
  return std::ranges::any_of(strays_,
                             [range](const Stray& stray) { return stray.range.overlaps(range); });
}

bool Link::has_ended(Range range) const {
  if (is_cache(range)) return true;
  if (*raw_writes_ > 0) return false;
  return !channel_.is_writing(range) && !has_stray_writes(range);
}

std::function<void(bool)> Link::note_raw_write() {
  ++*raw_writes_;
  return [this, alive = std::weak_ptr(raw_writes_)](bool ok) {
    if (alive.expired()) return;
    if (!ok) assume_unended(Range::between(0, cluster_->layout.sectors()));
    if (--*raw_writes_ == 0 && session_ != 0) changed_.notify();
  };
}

Task<bool> Link::write(std::vector<Extent> extents, Lane lane, Contents contents) {
  const auto began = std::pair(session_, drops_);
  const auto tally = std::make_shared<Tally>(scheduler_);
  {
    ++queued_writes_;
    const OnExit sent([&] { queued_writes_ -= began.second == drops_ ? 1 : 0; });
    for (const Extent& extent : extents) {
      for (Range rest = range_of(extent); rest.count > 0 && tally->ok;) {
        uint32_t room = 1;
        const bool announces =
            cluster_ && (cluster_->layout.pages().overlaps(rest) || is_cache(rest));
        // A disk that has fallen behind is owed dozens of pages. If every host sent them urgently
        // while the fleet gives way, a late host's renewal would wait behind them all.
        if (announces && queue().yields() && queue().backlog(Lane::kBallot) > 0us &&
            scheduler_.defends("pages-go-singly-in-a-takeover"))
          co_await tally->await();
        if (!announces || rest.count > 1 || !queue().admits_a_page(lane)) {
          const uint32_t most = largest_request(disk_, queue(), scheduler_);
          room = co_await queue().admit(lane, std::min({rest.count, kLargestWrite, most}));
        }
        const Range range = rest.take(room);
        while (!is_cleared() && began.first == session_) co_await gate_.knock();
        // No caller knows what a repair has sent. Only its stray covers the signpost.
        const bool follows_a_repair = *raw_writes_ > 0 || has_stray_writes(Layout::kSignpost);
        tally->ok = tally->ok && began == std::pair(session_, drops_) && !follows_a_repair &&
                    (contents == Contents::kNew ? may_write(range) : session_ != 0);
        if (!tally->ok) break;
        ++tally->pending;
        send_write(part_of(extent, range), lane, [tally](bool ok) { tally->end(ok); });
        // Readers of a half-written area would wait for the rest.
        if (queue().is_takeover_on()) lane = std::min(lane, Lane::kUrgent);
      }
    }
  }
  co_return co_await tally->await() && began.first == session_;
}

void Link::drop_queued_writes() {
  ++drops_;
  queued_writes_ = 0;
}

void Link::send_pulse(const Extent& pulse, std::function<void(bool)> done) {
  send_write(pulse, Lane::kPulse, std::move(done));
}

void Link::send_write(const Extent& extent, Lane lane, std::function<void(bool)> done) {
  const Range range = range_of(extent);
  // A fleet that checked in full after each bout of errors would use up its spare slots.
  const bool few = is_slot(range) && channel_.requests_in_flight() < DrainCheck::kFewWrites;
  channel_.write(extent, lane, [this, range, few, done = std::move(done)](bool ok) {
    if (!ok) {
      scheduler_.reached("link: a write failed");
      if (!is_cache(range)) add_stray(range, few ? Backlog::kFew : Backlog::kOneSession);
      ping();
    }
    done(ok);
  });
}

void Link::add_stray(Range range, Backlog backlog) {
  // The new check must also do for an earlier write to those sectors.
  for (const Stray& stray : strays_) {
    if (stray.range == range) backlog = std::min(backlog, stray.backlog);
  }
  std::erase_if(strays_, [range](const Stray& stray) { return stray.range == range; });
  strays_.push_back({range, scheduler_.now(), backlog});
  ask_for(backlog, strays_.back().failed, is_slot(range) ? lane_for_slots() : Lane::kBallot);
}

size_t Link::free_slots() const {
  return Layout::kPulseSlots - std::ranges::count_if(strays_, [this](const Stray& stray) {
           return is_slot(stray.range);
         });
}

// Nothing waits for a slot of the ring while there are others, but a host needs two to renew.
Lane Link::lane_for_slots() const {
  if (free_slots() <= 2) return Lane::kUrgent;
  return free_slots() <= 4 ? Lane::kBallot : Lane::kHint;
}

bool Link::is_slot(Range range) const {
  return cluster_ && cluster_->layout.pulses().contains(range.first);
}

void Link::ping() {
  pinged_after_ = channel_.requests_sent();
  channel_.listen();
  label_wanted_.notify();
}

void Link::insist() {
  insists_ = true;
  label_wanted_.notify();
}

// On another LUN every sector is garbage, so the first of each read will do.
void Link::recognise(SectorNo sector, const Bytes& data) {
  if (!cluster_) return;
  if (is_intact(sector_at(data, 0), cluster_->id, sector)) {
    garbled_.erase(sector);
    return gate_.note_ours();
  }
  if (!cluster_->layout.front().contains(sector) || !garbled_.insert(sector).second) return;
  ++doubts_;
  ping();
}

void Link::on_connection_change() {
  for (Drain& drain : drains_) drain.check.restart();
  if (disk_.connection() == 0) channel_.note_disconnection();
  label_error_.clear();
  set_label({});
  label_wanted_.notify();
  changed_.notify();
}

bool Link::needs_label() const {
  return label_.kind == Label::Kind::kUnread || !label_error_.empty() ||
         label_asked_after_ < pinged_after_ || (session_ != 0 && gate_.is_asking());
}

// If an answer is lost, the channel gives up on it.
Task<> Link::keep_reading_label() {
  for (Backoff backoff(scheduler_, kFirstRetry, kLongestRetry);;) {
    co_await label_wanted_.until([this] { return disk_.connection() != 0 && has_a_place_; });
    const uint64_t connection = disk_.connection();
    const auto reconnected = [&] { return disk_.connection() != connection; };
    if (co_await insist_on_label() || reconnected()) {
      backoff.reset();
    } else {
      co_await label_wanted_.until(reconnected, scheduler_.now() + backoff.next());
    }
    const Time again = scheduler_.now() + kRereadWrongLabelEvery;
    while (!needs_label() && (session_ != 0 || scheduler_.now() < again))
      co_await label_wanted_.wait(session_ != 0 ? kNever : again);
  }
}

// No pulse can go until the label is known, and in a queue that is served in no order the first
// read may be unlucky.
Task<bool> Link::insist_on_label() {
  std::optional<bool> read;
  const auto ask = [&]() -> Task<> {
    read = co_await ask_for_label();
    label_wanted_.notify();
  };
  Tasks asking;
  Backoff patience(scheduler_, kFirstLabelPatience, kLongestLabelPatience);
  do {
    insists_ = false;
    asking.spawn(ask());
    co_await label_wanted_.until([&] { return read.has_value() || insists_; },
                                 session_ != 0 ? kNever : scheduler_.now() + patience.next());
  } while (!read.has_value());
  co_return *read;
}

Task<bool> Link::ask_for_label() {
  const Time sent = scheduler_.now();
  const uint64_t connection = disk_.connection();
  const uint64_t doubts = doubts_;
  label_asked_after_ = channel_.requests_sent();
  const auto send = [this](Range range, auto done) { channel_.read(range, Lane::kPulse, done); };
  const auto reading = co_await await_callback<Result<LabelReading>>(
      scheduler_, [&](auto done) { read_label(disk_, send, done); });
  if (connection != disk_.connection()) co_return false;
  doubts_settled_ = std::max(doubts_settled_, doubts);
  changed_.notify();
  label_error_ = reading ? "" : reading.error();
  label_aborted_ = channel_.aborted_for_an_error(label_asked_after_ + 1);
  // With both copies unreadable, only a host that has read them on this connection knows the disk.
  if (!reading && channel_.is_unreadable(Layout::kHeaders) && session_ != 0 &&
      label_.state == Label::State::kOpen) {
    mend_header(encode_headers(label_));
  }
  if (!reading) co_return false;
  set_label(reading->label);
  label_read_ = sent;
  if (reading->label.kind == Label::Kind::kTenure) gate_.note_ours();
  if (reading->mend) mend_header(*reading->mend);
  if (cluster_ && label_.state == Label::State::kOpen) co_await tell_header_of_the_disks();
  co_return true;
}

void Link::mend_header(const Extent& headers) {
  header_is_bad_ = !armed_;
  if (!armed_ || !may_write(Layout::kHeaders)) return;
  scheduler_.reached("link: mended a header");
  send_write(headers, Lane::kPulse, [](bool) {});
}

Label Link::with_the_present_disks() const {
  Label told = label_;
  // A host of release 0.5.0 goes by a header's vote as it boots. So one is replaced once it is out
  // of date, but none is put in a header that has the right places.
  const bool has_a_vote = session_ != 0 && told.step.not_voting().any();
  const bool is_outdated = step_.places.any() && (has_a_vote || !step_.is_seated_as(told.step));
  if (is_outdated && step_.follows(label_.step) && scheduler_.defends("headers-tell-of-the-places"))
    told.step = step_;
  // With the present count in its label, no maintenance with the old list can open it either.
  if (label_.cluster.disks < cluster_->disks) {
    told.state = Label::State::kClosed;
    told.cluster.disks = cluster_->disks;
  }
  return told;
}

// A host that boots with an old list goes by the headers, and a restored disk has an old one. That
// disk is told even if it is from before a maintenance or a repair, and so is of no use here.
// Any host's write may land late, and the next look mends that.
Task<> Link::tell_header_of_the_disks() {
  const Label found = label_;
  const Label told = with_the_present_disks();
  if (told == found) co_return;
  if (session_ != 0) co_return mend_header(encode_headers(told));

  const auto may_tell = [&] {
    const bool is_left_behind =
        found.predates(*cluster_) || (found.cluster == cluster_ && replaced());
    return is_left_behind && label_ == found && found.place == place_ && armed_ && has_a_place_ &&
           !has_other_data_ && *raw_writes_ == 0 && !channel_.is_writing(Layout::kHeaders) &&
           scheduler_.defends("unused-disks-hear-of-the-places");
  };
  if (!may_tell()) co_return;
  const uint64_t connection = disk_.connection();
  const auto start = co_await await_callback<Result<Buffer>>(
      scheduler_, [&](auto done) { channel_.read(kSignatures, Lane::kPulse, done); });
  if (connection != disk_.connection()) co_return;
  has_other_data_ = start && starts_with_other_data(**start);
  if (may_tell()) send_write(encode_headers(told), Lane::kPulse, [](bool) {});
}

void Link::set_label(const Label& label) {
  const auto identity = [](const Label& l) {
    return std::tuple(l.kind, l.cluster, l.place, l.copy, l.state == Label::State::kSealed, l.wwid);
  };
  if (identity(std::exchange(label_, label)) == identity(label)) return;
  update_session();
}

void Link::update_session() {
  const bool ours = has_a_place_ && label_.kind == Label::Kind::kTenure &&
                    label_.cluster == cluster_ && label_.place == place_ &&
                    disk_.size() >= cluster_->layout.sectors() &&
                    label_.state != Label::State::kSealed && !replaced() && !is_a_copy();
  if (label_.kind != Label::Kind::kUnread) {
    later_ = cluster_ && label_.cluster.follows(*cluster_);
  }
  has_other_data_ = false;
  heard_ = last_heard();
  if (ours && heard_ && *heard_ < scheduler_.now() - time_for_a_restore_)
    returned_ = scheduler_.now();
  session_ = ours ? ++sessions_ : 0;
  session_began_ = ours ? scheduler_.now() : kNever;
  if (ours && disk_.connection() != 0) {
    used_device_ = disk_.device();
    disk_.note_copy(label_.copy);
  }
  channel_.allow_probes(ours);
  label_wanted_.notify();
  drain_asked_.notify();
  standing_.start_again(ours);
}

bool Link::Wanted::add(Time time, Lane lane) {
  Time& wanted = since[static_cast<size_t>(lane)];
  return std::exchange(wanted, std::max(wanted, time)) < time;
}

void Link::ask_for(Backlog backlog, Time time, Lane lane) {
  if (drain(backlog).wanted.add(time, lane)) drain_asked_.notify();
}

void Link::drain_for_the_fleet(const Wanted& wanted) {
  if (std::exchange(for_the_fleet_, wanted) != wanted) drain_asked_.notify();
}

// The most urgent that has a check to finish.
std::optional<Link::DueDrain> Link::due_drain() const {
  for (const Lane lane : {Lane::kUrgent, Lane::kBallot, Lane::kHint}) {
    for (const Backlog backlog : kBacklogs) {
      const auto& [check, wanted] = drain(backlog);
      const Time since =
          std::max(wanted[lane], backlog == Backlog::kAHosts ? for_the_fleet_[lane] : kLongAgo);
      if (!check.drained_since(since)) return DueDrain{backlog, lane, since};
    }
  }
  return std::nullopt;
}

// A check on a disk that peers do not share would say nothing of theirs.
Task<> Link::keep_draining() {
  const auto due = [this] { return session_ != 0 && !unshared() && due_drain(); };
  for (Backoff backoff(scheduler_, kFirstRetry, kLongestRetry);;) {
    co_await drain_asked_.until(due);
    // Probes can go round a write that is stuck on this host, so they would prove nothing yet.
    if (disk_.has_orphaned_writes_here()) {
      co_await scheduler_.sleep(kFirstRetry);
      continue;
    }
    const uint64_t session = session_;
    const auto [backlog, lane, since] = *due_drain();
    const Time now = scheduler_.now();
    if (const Time next = drain(backlog).check.next_round(since); next > now) {
      co_await drain_asked_.wait(next);
      continue;
    }
    const size_t count = co_await await_room_for_a_round(*due_drain());
    while (count > 0 && session == session_ && !gate_.is_open()) co_await gate_.knock();
    if (count == 0 || session != session_ || !due()) continue;
    // The pulse that has waited for this session has no time left to queue behind a wide round.
    if (count >= kWideRound && queue().delay() > kSlowDelay &&
        now < session_began_ + kHeadStartForAPulse) {
      co_await scheduler_.sleep(kHeadStartForAPulse);
      continue;
    }
    if (co_await probe(count, lane)) {
      backoff.reset();
    } else {
      co_await scheduler_.sleep(backoff.next());
    }
  }
}

// Many hosts may be short of slots at once, and small rounds score more for each probe.
size_t Link::widest_round(DueDrain due) const {
  if (free_slots() <= 1 || due.backlog == Backlog::kAHosts) return SIZE_MAX;
  if (due.backlog == Backlog::kFew) return kRoundForASlot;
  return due.lane == Lane::kUrgent ? 2 * kRoundForASlot : SIZE_MAX;
}

// Returns how many probes to send, or 0 if a more urgent check has come up meanwhile.
Task<size_t> Link::await_room_for_a_round(DueDrain due) {
  const DrainCheck& check = drain(due.backlog).check;
  if (check.needs_a_sequel() && queue().backlog(due.lane) > 0us) co_return 1;
  const size_t most = std::min(check.round_size(), widest_round(due));
  // Others run before `unless` returns, and would be given the same room.
  uint32_t room = 0;
  IoQueue::Cost reserved = 0;
  const OnExit release([&] { queue().ended(due.lane, reserved); });
  const auto wait = [&]() -> Task<> {
    room = co_await queue().admit(due.lane, most * IoQueue::cost_of(1));
    queue().sent(due.lane, reserved = room);
  };
  const auto outranked = [&] { return due_drain().value_or(due).lane < due.lane; };
  if (!co_await unless(drain_asked_, outranked, wait())) co_return 0;
  co_return std::min(most, check.round_size(room / IoQueue::cost_of(1)));
}

Task<bool> Link::probe(size_t count, Lane lane) {
  const uint64_t session = session_;
  const auto tally = std::make_shared<Tally>(scheduler_);
  tally->pending = count;
  const Time sent = scheduler_.now();
  for (const Extent& probe : make_probes(scheduler_, Layout::scratch(), count))
    channel_.write(probe, lane, [tally](bool ok) { tally->end(ok); });
  if (!co_await tally->await() || session != session_ || unshared()) {
    for (Drain& drain : drains_) drain.check.failed();
    co_return false;
  }
  for (Drain& drain : drains_) drain.check.passed(count, sent, scheduler_.now());
  std::erase_if(strays_, [this](const Stray& stray) {
    return drain(stray.backlog).check.drained_since(stray.failed);
  });
  changed_.notify();
  co_return true;
}

}  // namespace tenure
