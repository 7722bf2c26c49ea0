#include "protocol/io/mirror.h"

#include <algorithm>

#include "protocol/io/reading.h"
#include "protocol/layout/cell.h"

namespace tenure {
namespace {

constexpr Duration kRetryAfter = 200ms;
constexpr Duration kLinger = 1ms;
constexpr Duration kBehindAfter = 500ms;

bool is_page(const Layout& layout, const Extent& extent) {
  return layout.pages().contains(extent.first);
}

// `range` must begin and end with an extent, and have no gap between them.
Extent join(std::span<const Extent> extents, Range range) {
  const auto first = std::ranges::lower_bound(extents, range.first, {}, &Extent::first);
  if (range_of(*first) == range) return *first;
  Bytes bytes;
  bytes.reserve(range.count * kSectorBytes);
  for (auto part = first; part != extents.end() && part->first < range.end(); ++part)
    bytes.insert(bytes.end(), part->data->begin(), part->data->end());
  return {range.first, std::make_shared<const Bytes>(std::move(bytes))};
}

}  // namespace

Mirror::Mirror(Disks& disks, Source source) : disks_(disks), source_(std::move(source)) {
  current_until_.fill(disks.scheduler().now());
  disks.for_each_link(tasks_, [this](size_t place) {
    tasks_.spawn(keep_up(place));
    tasks_.spawn(keep_checking(place));
  });
  tasks_.spawn(write_what_is_owed());
}

void Mirror::resume(const Progress& progress, const std::function<Extent(Version)>& first) {
  progress_ = progress;
  composed_ = progress.composed;
  // The disks count as holding nothing, but one that has less than it acknowledged is caught.
  for (size_t place = 0; place < disks_.size(); ++place)
    copies_[place].extents = {first(progress.acknowledged[place])};
  touch();
}

Mirror::Version Mirror::touch() {
  if (wanted_ <= composed_) disks_.changed().notify();
  return wanted_ = composed_ + 1;
}

void Mirror::touch_later() {
  owed_ = composed_ + 1;
  owes_.notify();
}

void Mirror::push() {
  if (std::exchange(pushed_, wanted_) != wanted_) pushes_.notify();
}

Lane Mirror::lane(size_t place) const {
  return copies_[place].version < pushed_ ? Lane::kUrgent : Lane::kBallot;
}

void Mirror::hurry() {
  urgent_ = wanted_;
  if (!hurry_ && saved_.version < urgent_) hurry_.emplace(disks_);
}

Task<> Mirror::write_what_is_owed() {
  for (;;) {
    co_await owes_.until([this] { return owed_ > wanted_; });
    const Version owed = owed_;
    co_await disks_.scheduler().sleep(kLinger);
    if (owed > wanted_) touch();
  }
}

bool Mirror::has(size_t place, Version version) const {
  return copies_[place].version >= version && copies_[place].session == disks_[place].session();
}

DiskSet Mirror::holders(Version version) const {
  return disks_.where(
      [&](size_t d) { return has(d, version) && disks_[d].admitted() && !disks_[d].disowned(); });
}

DiskSet Mirror::behind() const {
  const Time now = disks_.scheduler().now();
  return disks_.in_use() & disks_.where([&](size_t d) {
    return !has(d, composed_) && current_until_[d] + kBehindAfter + 2 * disks_[d].latency() < now;
  });
}

void Mirror::compose() {
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (has(place, composed_)) current_until_[place] = disks_.scheduler().now();
  }
  extents_ = source_.compose(composed_ = wanted_);
}

Task<bool> Mirror::await_majority(Version version, Time deadline) {
  return disks_.changed().until([this, version] { return disks_.is_majority(holders(version)); },
                                deadline);
}

bool Mirror::can_deliver(size_t place, uint64_t session) const {
  return disks_[place].session() == session && may_write(place);
}

Task<bool> Mirror::await_sent(size_t place, uint64_t session, Version version) {
  co_await disks_.changed().until(
      [&] { return sent_[place] >= std::pair(session, version) || !can_deliver(place, session); });
  co_return can_deliver(place, session);
}

Task<bool> Mirror::await_on(size_t place, uint64_t session, Version version) {
  co_await disks_.changed().until(
      [&] { return has(place, version) || !can_deliver(place, session); });
  co_return can_deliver(place, session);
}

Task<> Mirror::await_the_rest(Version version) {
  Scheduler& scheduler = disks_.scheduler();
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (!has(place, version) && !awaited_since_[place]) awaited_since_[place] = scheduler.now();
  }
  for (size_t place = 0; place < disks_.size(); ++place) {
    const Link& link = disks_[place];
    const auto is_done = [&] {
      const bool awaits_a_drain = link.has_stray_writes() && !source_.has_ended(place);
      return has(place, version) || !disks_.keeping_up()[place] || awaits_a_drain ||
             !may_write(place) || link.fault().value_or(Fault()).disables;
    };
    const Time since = awaited_since_[place].value_or(scheduler.now());
    co_await disks_.await_the_rest(is_done, since);
  }
}

RollCall Mirror::roll_call(Version version) {
  // A majority can also come about as a new disk is admitted, and every grant passes through here.
  note_saved();
  RollCall::Sessions sessions;
  for (size_t place = 0; place < kMaxDisks; ++place) sessions[place] = copies_[place].session;
  return {disks_, holders(version), sessions};
}

Task<> Mirror::await_durable(Version version) {
  // A new holder starts a new call, but an earlier one is likely to be answered first.
  std::vector<RollCall> calls;
  const auto answered = [&] { return std::ranges::any_of(calls, &RollCall::majority_answered); };
  while (!answered()) {
    co_await await_majority(version);
    calls.push_back(roll_call(version));
    calls.back().ask();
    co_await disks_.changed().until(
        [&] { return answered() || holders(version) != calls.back().holders(); });
  }
}

bool Mirror::may_write(size_t place) const {
  return disks_[place].session() != 0 && source_.may_write(place);
}

Task<> Mirror::keep_up(size_t place) {
  Link& link = disks_[place];
  const auto due = [&] {
    return wanted_ > 0 && !has(place, wanted_) && may_write(place) && source_.has_ended(place);
  };
  uint64_t checked_session = 0;
  // This waits for no drain check, or a disk that forgot would be shown as sound meanwhile.
  const auto returned = [&] { return link.session() != 0 && link.session() != checked_session; };
  // A write that failed gets one more try as soon as the disk answers, since the same bytes need
  // not wait for it to end. That spares its claims a drain check.
  std::optional<Copy> failed;
  uint64_t failed_after = 0;
  const auto may_resend = [&] {
    return failed && link.answered_after(failed_after) && may_write(place);
  };
  const auto has_drained = [&] { return progress_.unended[place] && source_.has_ended(place); };
  for (;;) {
    co_await disks_.changed().until(
        [&] { return returned() || has_drained() || due() || may_resend(); });
    if (returned()) {
      const uint64_t session = link.session();
      if (co_await check(place, next_to_check(place), Lane::kBallot)) checked_session = session;
    } else if (has_drained()) {
      failed.reset();
      note_progress(place);
    } else if (may_resend()) {
      disks_.scheduler().reached("mirror: resent a write that failed");
      co_await deliver(place, *std::exchange(failed, {}), Link::Contents::kSame);
    } else {
      // The version is chosen after the wait for a turn, so that it carries every change until
      // then.
      const Lane asked = lane(place);
      const auto admit = [&]() -> Task<> { co_await link.queue().admit(asked); };
      if (!co_await unless(pushes_, [&] { return lane(place) != asked; }, admit())) continue;
      if (returned() || !due()) continue;
      if (composed_ < wanted_) compose();
      Copy copy{.version = composed_, .extents = extents_, .newest_at = disks_.scheduler().now()};
      if (co_await deliver(place, copy, Link::Contents::kNew)) continue;
      failed = std::move(copy);
      failed_after = link.requests_sent();
      link.ping();
      // No drain check spaces out the tries if only the gate failed.
      if (sent_[place].first == link.session() && source_.has_ended(place))
        co_await disks_.scheduler().sleep(kRetryAfter);
    }
  }
}

// A new connection gets the whole area, which is one request. Pages are a request each. An audit
// sees to those that were announced, so they are sent again only once some sector is found lacking.
std::vector<Extent> Mirror::writes_for(size_t place, const Copy& copy) const {
  const Version last = damaged_[place] ? 0 : copies_[place].version;
  const bool is_new_connection = !has(place, last);
  const Layout& layout = disks_.cluster().layout;
  const Rows resent = is_new_connection && disks_.scheduler().defends("page-on-each-connection")
                          ? source_.unannounced()
                          : Rows();
  std::vector<Extent> pages;
  Ranges area;
  for (const Extent& extent : std::span(copy.extents).subspan(1)) {
    const bool has_changed = extent.stamp().version > last;
    if (is_page(layout, extent)) {
      const size_t row = (extent.first - layout.pages().first) / layout.host_ids;
      if (has_changed || resent[row]) pages.push_back(extent);
    } else if (has_changed || is_new_connection) {
      area.add(range_of(extent));
    }
  }
  std::vector<Extent> writes{copy.extents.front()};
  for (const Range range : area) writes.push_back(join(copy.extents, range));
  writes.insert(writes.end(), pages.begin(), pages.end());
  const HostId id = writes.front().first - layout.record(1) + 1;
  if (is_new_connection && layout.has_gate(id) && disks_.scheduler().defends("claim-opens-gate")) {
    ExtentBuilder gate(disks_.cluster().id, layout.gate(layout.gate_of(id)));
    encode_open_gate(gate);
    writes.push_back(gate.finish());
  }
  // A slow disk is sent a few at a time. If the record went first, that of a busy host would nearly
  // always name sectors that have yet to land, and no reader could ever rule that host out.
  if (disks_[place].queue().is_slow() && disks_.scheduler().defends("slow-disk-gets-record-last"))
    std::ranges::rotate(writes, writes.begin() + 1);
  return writes;
}

Task<bool> Mirror::deliver(size_t place, Copy copy, Link::Contents contents) {
  Link& link = disks_[place];
  const bool mends = damaged_[place];
  copy.session = link.session();
  progress_.composed = composed_;
  progress_.unended.set(place);
  source_.on_progress();
  sent_[place] = {copy.session, copy.version};
  if (disks_.cluster().layout.has_cache()) disks_.changed().notify();
  if (!co_await link.write(writes_for(place, copy), lane(place), contents)) co_return false;

  if (mends) damaged_.reset(place);
  progress_.acknowledged[place] = copy.version;
  progress_.acknowledged_by[place] = link.label().copy;
  current_until_[place] = copy.newest_at;
  copies_[place] = std::move(copy);
  awaited_since_[place].reset();
  note_saved();
  note_progress(place);
  co_return true;
}

// An acknowledged resend ends only itself.
void Mirror::note_progress(size_t place) {
  progress_.unended[place] = !source_.has_ended(place);
  source_.on_progress();
  disks_.changed().notify();
}

void Mirror::note_saved() {
  for (const Copy& copy : copies_) {
    if (copy.version > saved_.version && disks_.is_majority(holders(copy.version))) saved_ = copy;
  }
  if (saved_.version >= urgent_) hurry_.reset();
}

void Mirror::read_back_record() {
  record_unchecked_ = disks_.all();
  disks_.changed().notify();
}

void Mirror::read_back() {
  unchecked_ = disks_.all();
  read_back_record();
}

void Mirror::read_back_pages() {
  pages_unchecked_ = disks_.answering() & ~disks_.slow();
  read_back();
}

Task<> Mirror::keep_checking(size_t place) {
  for (;;) {
    co_await disks_.changed().until(
        [&] { return record_unchecked_[place] && disks_[place].session(); });
    std::vector<Extent> extents =
        unchecked_[place] ? next_to_check(place) : std::vector{copies_[place].extents.front()};
    unchecked_[place] = record_unchecked_[place] = false;
    co_await check(place, std::move(extents), Lane::kHint);
  }
}

// The record, the area, and one page by turns.
std::vector<Extent> Mirror::next_to_check(size_t place) {
  std::vector<Extent> extents = copies_[place].extents;
  if (pages_unchecked_[place]) {
    pages_unchecked_.reset(place);
    return extents;
  }
  const size_t turn = checks_[place]++ % Layout::kRows;
  size_t pages = 0;
  std::erase_if(extents, [&](const Extent& extent) {
    return is_page(disks_.layout(), extent) && pages++ != turn;
  });
  return extents;
}

// Returns whether the disk answered.
Task<bool> Mirror::check(size_t place, std::vector<Extent> acknowledged, Lane lane) {
  Link& link = disks_[place];
  if (!acknowledged.front().data) co_return true;
  // A new disk has not lost what the one that it replaced acknowledged.
  if (link.label().copy > progress_.acknowledged_by[place]) {
    damaged_.set(place);
    co_return true;
  }
  Ranges ranges;
  for (const Extent& extent : acknowledged) ranges.add(range_of(extent));
  Reading reading(disks_.cluster(), ranges, disks_.scheduler().now());
  Buffer found = co_await link.read(std::move(ranges), lane);
  if (!found) {
    co_await disks_.scheduler().sleep(kRetryAfter);
    co_return false;
  }
  reading.add(place, std::move(found));

  for (const Extent& extent : acknowledged) {
    for (SectorNo sector = extent.first; sector < range_of(extent).end(); ++sector) {
      if (reading.as_new_as(sector, extent.stamp())) continue;
      damaged_.set(place);
      // Another incarnation has written there. While its record stands too, it may still be
      // running.
      const bool is_outranked = reading.at_least(sector, extent.stamp())[place];
      if (is_outranked && sector == acknowledged.front().first) co_return true;
      if (!is_outranked && reading.intact(sector)[place] && !is_page(disks_.layout(), extent)) {
        copies_[place] = {};
        source_.on_loss(place);
        co_return true;
      }
      // Readers that found it bad are waiting for a new version.
      disks_.scheduler().reached("mirror: mended a sector");
      touch();
    }
  }
  co_return true;
}

}  // namespace tenure
