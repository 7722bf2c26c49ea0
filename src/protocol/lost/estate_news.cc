#include "protocol/lost/estate_news.h"

#include "base/on_exit.h"
#include "protocol/layout/filler.h"

namespace tenure::wills {
namespace {

// A takeover waits 2 s for the drain that follows a verdict, which leaves time to read and place.
constexpr Duration kListenEvery = 750ms;
constexpr Duration kTimeToPost = 50ms;
constexpr int kRoundTripsOfATakeover = 20;
constexpr Duration kCountAfter = 1s;
constexpr Duration kRemindAfter = 5s;
// A host that has taken so many at once counts at once, or others would come for them too.
constexpr uint64_t kManyWrites = 16;
// A bell may be missed, and whoever owes a count may die.
constexpr Duration kLookAnywayEvery = 30s;
// What all the hosts' reads of summaries may come to, in sectors.
constexpr int64_t kSectorsEachSecond = 200'000;
constexpr int64_t kSectorsEachRequest = 16;
constexpr Duration kRestEachEstate = 15ms;  // Each watcher is told of them all again.
constexpr int kRestsEachRead = 10;          // On busy disks.

uint64_t mix(uint64_t token, uint64_t more) { return scramble(token + more) | 1; }

}  // namespace

EstateNews::EstateNews(Disks& disks, Roster& roster, WillReader& reader, Estates& estates, Pen& pen)
    : disks_(disks),
      roster_(roster),
      reader_(reader),
      estates_(estates),
      hints_(disks, pen, Lane::kHint, kCountAfter) {
  tasks_.spawn(ring_for_verdicts());
}

void EstateNews::ring(Bell bell) {
  ExtentBuilder out = build_at(disks_.cluster(), disks_.layout().estate_bells().first + bell);
  hints_.post(out.begin_sector({0, scheduler_.random()}).finish());
}

// The second ring is for a disk that was slow to get the verdict.
Task<> EstateNews::ring_for_verdicts() {
  for (uint64_t rung = 0;;) {
    co_await roster_.changed().until([&] { return roster_.verdicts() != rung; });
    co_await scheduler_.sleep(kTimeToPost);
    rung = roster_.verdicts();
    ring(kVerdicts);
    const auto has_more = [&] { return roster_.verdicts() != rung; };
    if (!co_await roster_.changed().until(has_more, scheduler_.now() + kDrain / 2)) ring(kVerdicts);
  }
}

void EstateNews::note_write(HostId estate, bool gave_back) {
  Writes& writes = writes_[estate];
  writes.gave_back = writes.gave_back || gave_back;
  if (writes.count++ == 0) tasks_.spawn(count_if_last(estate));
}

void EstateNews::remind_watchers() {
  remind_at_ = std::min(remind_at_, scheduler_.now() + kRemindAfter);
}

Task<> EstateNews::count_if_last(HostId id) {
  const SectorNo sector = disks_.layout().estate_visit(id);
  Writes& writes = writes_.at(id);
  for (uint64_t covered = 0; covered < writes.count;) {
    co_await scheduler_.sleep(kTimeToPost + kRoundTripsOfATakeover * disks_.latency_in_a_crowd());
    const bool are_many = writes.count - std::exchange(covered, writes.count) >= kManyWrites;
    if (!std::exchange(writes.gave_back, false) && !are_many) {
      const Stamp visit{0, scheduler_.random()};
      hints_.post(build_at(disks_.cluster(), sector).begin_sector(visit).finish());
      co_await scheduler_.sleep(kCountAfter);
      if (covered < writes.count) continue;
      const Reading last = co_await read(disks_, sector, {From::kAll, Lane::kHint});
      const auto is_ours = [&](size_t d) { return stamp_of(last.copy(d, sector)) == visit; };
      if (covered < writes.count || std::ranges::none_of(places_in(last.intact(sector)), is_ours))
        continue;
    }
    co_await count(id);
  }
  writes_.erase(id);
}

Task<> EstateNews::count(HostId id) {
  const Stamp counted{disks_.cluster().revision, estates_.clock()};
  if (!is_watching()) co_await estates_.read_verdicts();
  const uint64_t known = verdicts();
  const Estates::Size size = co_await estates_.count(id);
  ExtentBuilder out = build_at(disks_.cluster(), disks_.layout().estate_summary(id));
  out.begin_sector(counted).put(known).put(size.ended).put(size.last_trial);
  for (const Head::Count& some : {size.lost, size.open}) out.put(some.leases).put(some.defined);
  co_await hints_.write({out.finish()});
  ring(kSummaries);
}

uint64_t EstateNews::verdicts() const {
  uint64_t sum = 0;
  for (HostId id = 1; id <= roster_.size(); ++id) sum += reader_.ended(id);
  return sum;
}

Task<tenure::Estates> EstateNews::await_change(uint64_t seen) {
  ++watchers_;
  const OnExit left([this] {
    --watchers_;
    watched_at_ = scheduler_.now();
  });
  if (std::exchange(watched_at_, scheduler_.now()) == kLongAgo) tasks_.spawn(keep_listening());
  co_await changed_.until([&] { return known_.token != 0 && known_.token != seen; });
  co_return known_;
}

Task<> EstateNews::keep_listening() {
  std::array<DiskSet, 2> rung;
  Time looked_at = kLongAgo;
  Time rests_until = kLongAgo;
  uint64_t summed_up = 0;  // As of so many verdicts.
  while (watchers_ > 0 || scheduler_.now() < watched_at_ + kWatchLinger) {
    std::ranges::transform(rung, co_await listen(), rung.begin(), std::bit_or<>());
    const bool is_due = scheduler_.now() >= looked_at + kLookAnywayEvery;
    if (is_due) rung.fill(disks_.all());
    const bool has_summaries = rung[kSummaries].any() && scheduler_.now() >= rests_until;
    const bool has_news = has_summaries || rung[kVerdicts].any() || verdicts() != summed_up;
    if (rung[kVerdicts].any()) {
      const From from = looked_at == kLongAgo ? From::kMajority : From::kOne;
      co_await roster_.read(disks_.layout().board(),
                            {from, Lane::kBallot, std::exchange(rung[kVerdicts], {})});
    }
    if (is_due) looked_at = scheduler_.now();
    if (has_news) {
      summed_up = verdicts();
      co_await estates_.refresh();
    }
    if (has_summaries) {
      const Time began = scheduler_.now();
      const Duration rest = co_await read_summaries(std::exchange(rung[kSummaries], {}));
      rests_until =
          scheduler_.now() +
          std::max(rest, std::min(kRestsEachRead * (scheduler_.now() - began), kLookAnywayEvery));
    }
    if (has_news || scheduler_.now() >= remind_at_) sum_up();
    for (const Estate& estate : is_due ? known_.estates : std::vector<Estate>()) {
      if (scheduler_.random() % (roster_.live_ids().size() + 1) == 0)
        note_write(estate.host_id, false);
    }
    co_await scheduler_.sleep(kListenEvery - scheduler_.random_up_to(kListenEvery / 8));
  }
  known_ = {};
  watched_at_ = kLongAgo;
}

// For each bell, the disk on which it has rung.
Task<std::array<DiskSet, 2>> EstateNews::listen() {
  const Range bells = disks_.layout().estate_bells();
  const Reading reading = co_await read(disks_, bells, {From::kOne, Lane::kHint});
  std::array<DiskSet, 2> rung;
  for (const Bell bell : {kVerdicts, kSummaries}) {
    for (const size_t place : places_in(reading.intact(bells.first + bell))) {
      const uint64_t nonce = stamp_of(reading.copy(place, bells.first + bell)).version;
      rung[bell][place] = std::ranges::count(heard_[bell], nonce) == 0;
      heard_[bell][place] = nonce;
    }
  }
  co_return rung;
}

// Returns how long to rest, so that all the hosts together keep to their budget.
Task<Duration> EstateNews::read_summaries(DiskSet preferred) {
  const std::map<HostId, Estates::Size> sizes = estates_.sizes();
  Ranges ranges;
  for (const auto& [id, size] : sizes) ranges.add({disks_.layout().estate_summary(id)});
  if (sizes.empty()) co_return Duration();
  const Reading reading = co_await read(disks_, ranges, {From::kOne, Lane::kHint, preferred});
  for (const auto& [id, size] : sizes) {
    const SectorNo sector = disks_.layout().estate_summary(id);
    for (const size_t place : places_in(reading.intact(sector))) {
      const SectorView copy = reading.copy(place, sector);
      const Stamp stamp = stamp_of(copy);
      if (is_filler(copy) || stamp <= Stamp{disks_.cluster().revision, summaries_[id].counted})
        continue;
      FieldReader fields(copy);
      Summary& summary = summaries_[id] = {
          stamp.version, fields.get<uint64_t>(), {fields.get<Epoch>(), fields.get<Generation>()}};
      for (Head::Count* some : {&summary.size.lost, &summary.size.open})
        *some = {fields.get<uint16_t>(), fields.get<uint16_t>()};
    }
  }
  const int64_t cost = ranges.sectors() + kSectorsEachRequest * std::ssize(ranges);
  const Duration share = Duration(1s) * cost * std::ssize(roster_.live_ids()) / kSectorsEachSecond;
  co_return std::max(share, kRestEachEstate * std::ssize(sizes));
}

void EstateNews::sum_up() {
  const std::map<HostId, Estates::Size> sizes = estates_.sizes();
  const uint64_t known = sizes.empty() ? 0 : verdicts();
  if (scheduler_.now() >= remind_at_) {
    remind_at_ = kNever;
    ++reminders_;
  }
  tenure::Estates all{.token = 1 + reminders_};
  for (const auto& [id, size] : sizes) {
    Head::Count count = size.lost;
    // A rescuer can die before it has counted.
    uint64_t news = size.dead_rescuers;
    if (const auto found = summaries_.find(id); found != summaries_.end() &&
                                                found->second.counted != 0 &&
                                                found->second.size.ended >= size.ended) {
      // A rescuer may have died since, or a later count been written over.
      const Summary& summary = found->second;
      const bool is_old =
          known > summary.verdicts || estates_.clock() > summary.counted + kLookAnywayEvery.count();
      count = is_old ? summary.size.open : summary.size.lost;
      all.rescues += summary.size.open.leases - count.leases;
      news += summary.size.last_trial + (count.leases > summary.size.lost.leases ? known : 0);
    }
    if (count.leases == 0) continue;
    const Estate& estate = all.estates.emplace_back(id, count.leases, count.defined,
                                                    mix(mix(id, size.ended), news), size.host_name);
    all.token =
        mix(mix(all.token, estate.token), uint64_t{id} << 32 | count.leases << 16 | count.defined);
  }
  if (std::exchange(known_, all).token != all.token) changed_.notify();
}

}  // namespace tenure::wills
