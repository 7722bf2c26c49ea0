#include "protocol/hosts/roster.h"

#include <algorithm>

#include "base/in_quotes.h"

namespace tenure {
namespace {

// Calls `visit` for each host ID whose sector, in the region that starts at `first`, was read.
template <typename Visit>
void for_each_id(const Reading& reading, SectorNo first, HostId ids, Visit visit) {
  const SectorNo end = std::min(reading.range().end(), first + ids);
  for (SectorNo sector = std::max(reading.range().first, first); sector < end; ++sector) {
    visit(static_cast<HostId>(sector - first + 1));
  }
}

Epoch newest_door(const Reading& reading, Range doors, size_t place) {
  Epoch newest = 0;
  for (SectorNo door = doors.first; door < doors.end(); ++door) {
    if (reading.intact(door)[place])
      newest = std::max(newest, stamp_of(reading.copy(place, door)).epoch);
  }
  return newest;
}

}  // namespace

Roster::Roster(Disks& disks)
    : disks_(disks),
      scheduler_(disks.scheduler()),
      board_(disks, [this](HostId id) { note_news(id); }),
      drains_(disks, board_, [this](HostId id) { note_news(id); }),
      hosts_(size() + 1),
      filters_(size()),
      floor_(disks.cluster().floor) {}

// A disk that this very reading shows to be stale or replaced had no right to take part in it.
Task<Reading> Roster::read_past_new_marks(Range range, From from, DiskSet preferred) {
  for (;;) {
    const auto before = std::pair(board_.marks().lost, board_.marks().copies);
    Reading reading = co_await tenure::read(disks_, range, from, preferred);
    board_.absorb(reading);
    if (std::pair(board_.marks().lost, board_.marks().copies) == before) co_return reading;
    scheduler_.reached("roster: read again after a new mark");
  }
}

Task<Reading> Roster::read(Range range, From from, DiskSet preferred) {
  Reading reading = co_await read_past_new_marks(range, from, preferred);
  const Layout& layout = disks_.layout();
  const Time now = scheduler_.now();
  for_each_id(reading, layout.record(1), size(),
              [&](HostId id) { absorb_record(reading, id, now); });
  for (SectorNo door = range.first; door < range.end() && door < layout.board().first; door += 2) {
    absorb_doors(reading, (door - layout.doors(1).first) / 2 + 1, now);
  }
  // A grant that follows a death has a generation a fence time past the last renewal. It nearly
  // always would anyway, and those who present a dead host's offer rely on it.
  for_each_id(reading, layout.record(1), size(), [&](HostId id) {
    if (in_use(id) || record(id).stamp.epoch == 0) return;
    floor_ = std::max<Generation>(floor_, record(id).renewed + disks_.timers().fence.count());
  });
  clock_.observe(floor(), now);
  co_return reading;
}

void Roster::absorb_record(const Reading& reading, HostId id, Time now) {
  Host& host = hosts_[id];
  const auto sector = reading.newest(disks_.layout().record(id));
  if (!sector || stamp_of(*sector) <= host.record.stamp) return;
  Record record = decode_record(*sector);
  const Epoch epoch = record.stamp.epoch;
  const bool renewed = epoch != host.record.stamp.epoch || record.renewal != host.record.renewal;
  if (renewed && epoch >= host.watched) {
    const bool is_next =
        epoch == host.record.stamp.epoch && record.renewal == host.record.renewal + 1;
    host.previous_since = is_next ? host.since : kNever;
    host.watched = epoch;
    host.since = now;
  }
  if (record.filter.words != host.record.filter.words) filters_.track(id, host.record.filter);
  floor_ = std::max(floor_, record.floor);
  clock_.observe(record.highest, now);
  host.record = std::move(record);
  note_epoch(id, epoch);
  note_news(id);
}

// A claim that left no record is timed from when its door was seen closed on a majority: whoever
// still tries for that epoch started before then.
void Roster::absorb_doors(const Reading& reading, HostId id, Time now) {
  Host& host = hosts_[id];
  const Range doors = disks_.layout().doors(id);
  const auto door = [&](size_t d) { return newest_door(reading, doors, d); };
  for (size_t place = 0; place < disks_.size(); ++place) {
    host.door = std::max(host.door, door(place));
  }
  note_epoch(id, host.door);
  const DiskSet closed = disks_.where([&](size_t d) { return door(d) == host.door; });
  if (host.door > host.watched && disks_.is_majority(closed)) {
    host.watched = host.door;
    host.previous_since = kNever;
    host.since = now;
  }
}

// An epoch is claimed only once the one before it is retired.
void Roster::note_epoch(HostId id, Epoch epoch) {
  if (epoch > 1) board_.learn(id, {.retired = epoch - 1});
}

void Roster::note_news(HostId id) {
  listener_(id);
  live_ids_outdated_ = true;
  changed_.notify();
}

const std::vector<HostId>& Roster::live_ids() const {
  if (!std::exchange(live_ids_outdated_, false)) return live_ids_;
  live_ids_.clear();
  for (HostId id = 1; id <= size(); ++id) {
    if (in_use(id) && !record(id).left) live_ids_.push_back(id);
  }
  return live_ids_;
}

bool Roster::missed_a_replacement() const {
  for (HostId id = 1; !board_.has_joined() && id <= size(); ++id) {
    if (in_use(id) && board_.marks().is_behind(record(id).replacements)) return true;
  }
  return false;
}

Epoch Roster::newest_epoch(HostId id) const {
  return std::max(
      {hosts_[id].door, record(id).stamp.epoch, board_[id].retired, board_[id].claimed});
}

Time Roster::silent_since(HostId id) const {
  return retired(id, hosts_[id].watched) ? kNever
                                         : std::min(hosts_[id].since, hosts_[id].previous_since);
}

Time Roster::verdict_due(HostId id) const {
  const Time since = silent_since(id);
  return since == kNever ? kNever : since + disks_.timers().fence_with_drift();
}

void Roster::log_verdict(HostId id, Epoch epoch) {
  const Record& last = record(id);
  if (epoch != last.stamp.epoch || last.left) {
    return scheduler_.log(LogLevel::kInfo, "verdict: host ID {}, epoch {}, is free again", id,
                          epoch);
  }
  ++verdicts_;
  scheduler_.log(LogLevel::kWarning,
                 "verdict: host {} (ID {}, epoch {}) is dead, as it was silent for the fence time "
                 "after renewal {}",
                 in_quotes(last.host_name), id, epoch, last.renewal);
}

void Roster::retire(HostId id) {
  const Epoch epoch = hosts_[id].watched;
  scheduler_.reached(epoch == record(id).stamp.epoch ? "roster: retired a silent host"
                                                     : "roster: retired a claim with no record");
  log_verdict(id, epoch);
  board_.post(id, {.retired = epoch, .highest = record(id).highest});
  drain_for(id, disks_.all());
}

void Roster::drain_for(HostId id, DiskSet wanted) {
  const DiskSet undrained = wanted & disks_.all() & ~board_[id].drained;
  if (undrained.none() || board_[id].retired == 0 || missed_a_replacement()) return;
  drains_.start(id, undrained);
}

std::vector<HostStatus> Roster::hosts() const {
  using State = HostStatus::State;
  const Time now = scheduler_.now();
  std::vector<HostStatus> hosts;
  for (HostId id = 1; id <= size(); ++id) {
    const Record& host = record(id);
    if (host.stamp.epoch == 0) continue;
    const State state = host.left ? State::kLeft : in_use(id) ? State::kLive : State::kDead;
    const Duration by_clock(static_cast<int64_t>(clock_.at(now) - host.renewed));
    const Duration watched = now - std::min(now, hosts_[id].since);
    hosts.push_back({id, host.stamp.epoch, host.host_name, state, std::max(by_clock, watched)});
  }
  return hosts;
}

}  // namespace tenure
