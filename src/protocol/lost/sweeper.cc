#include "protocol/lost/sweeper.h"

#include <numeric>

#include "base/backoff.h"
#include "protocol/time_to_ripen.h"

namespace tenure::wills {
namespace {

constexpr size_t kIdsAtOnce = 128;
constexpr int kPeriodsEachFence = 36;
constexpr int kRoundTripsEachPeriod = 5;
constexpr int kPeriodsEachNote = 3;
constexpr Duration kLongestRest = 20s;

}  // namespace

Sweeper::Sweeper(Disks& disks, Roster& roster, WillReader& reader, Will& own, Pen& pen)
    : disks_(disks), roster_(roster), reader_(reader), own_(own), pen_(pen) {
  if (scheduler_.defends("wills-are-swept")) tasks_.spawn(keep_sweeping());
  if (scheduler_.defends("receipts-ripen")) tasks_.spawn(keep_looking_back());
}

void Sweeper::look_back_at(Estates::Found found) {
  unripe_[found.estate].push_back(std::move(found.item));
  written_.notify();
}

Task<> Sweeper::keep_looking_back() {
  for (;;) {
    co_await written_.until([this] { return !unripe_.empty(); });
    const auto estates = std::exchange(unripe_, {});
    co_await scheduler_.sleep(time_to_ripen(disks_.timers()));
    if (leaves_two_in_common(disks_, ~disks_.keeping_up())) continue;
    // If a disk fails meanwhile, its return brings a whole sweep.
    for (const auto& [id, items] : estates) co_await copy_slots(id, items, sides_now());
  }
}

Task<bool> Sweeper::carry() {
  const DiskSet voters = disks_.voting() & disks_.taking_writes();
  co_await reader_.read_sweep_note(Lane::kBallot);
  // Only the disk that leaves may have what another has lost, until a sweep has made that good.
  if (!disks_.is_majority(voters & reader_.swept())) co_return false;
  std::optional<std::vector<HostId>> pending = roster_.ids();
  while ((pending = co_await sweep_ids(*pending, {voters, voters})) && !pending->empty())
    co_await scheduler_.sleep(period());
  co_return pending.has_value();
}

Task<> Sweeper::keep_sweeping() {
  co_await disks_.changed().until([this] { return disks_.all().count() > 1; });
  // Each disk's session and count of losses.
  using Causes = std::array<std::pair<uint64_t, uint32_t>, kMaxDisks>;
  Causes covered{};
  const auto causes = [&] {
    Causes now = covered;
    for (size_t place = 0; place < disks_.size(); ++place) {
      if (const uint64_t session = disks_[place].session(); session != 0)
        now[place] = {session, roster_.board().marks().lost[place]};
    }
    return now;
  };
  // The grants of a host that lacks a disk wait for this.
  for (Backoff backoff(scheduler_, kSweepAfter, kLongestRest);;) {
    co_await disks_.changed().until([&] { return causes() != covered; });
    const Causes found = causes();
    co_await scheduler_.sleep(kSweepAfter);
    const Generation since = clock() - kSweepAfter.count() / 2;
    co_await await_turn();
    const Sides sides = sides_now();
    const bool done = co_await has_another_swept(since, sides.read) || co_await sweep(sides);
    for (const size_t place : places_in(done ? sides.read : DiskSet())) {
      if (sides.written[place]) covered[place] = found[place];
      reader_.note_swept(place, found[place].first);
    }
    if (covered == found) {
      backoff.reset();
    } else {
      const auto has_more_disks = [&] { return (disks_.answering() & ~sides.read).any(); };
      co_await disks_.changed().until(has_more_disks, scheduler_.now() + backoff.next());
    }
  }
}

Sweeper::Sides Sweeper::sides_now() const {
  const DiskSet read = disks_.answering();
  const bool spares = scheduler_.defends("a-sweep-only-reads-a-disk-that-takes-no-writes");
  return {read, spares ? read & disks_.taking_writes() : read};
}

// Whether copies from those disks have all that any of them has lost.
bool Sweeper::are_enough(DiskSet disks) const {
  return disks_.has_all_in_use(disks) || disks_.is_majority(disks & reader_.swept());
}

// Long enough for another host to write a note, and this one to read it.
Duration Sweeper::period() const {
  return disks_.timers().fence / kPeriodsEachFence + kRoundTripsEachPeriod * disks_.latency();
}

// The highest ID goes at once, as the lowest make the audits. Twice as many follow each period.
Task<> Sweeper::await_turn() {
  size_t rank =
      std::ranges::count_if(roster_.live_ids(), [&](HostId id) { return id > own_.id(); });
  for (; rank > 0; rank /= 2) co_await scheduler_.sleep(period());
}

// It waits for a sweep that is under way.
Task<bool> Sweeper::has_another_swept(Generation since, DiskSet disks) {
  for (bool has_had_its_turn = true;;) {
    const SweepNote note = co_await reader_.read_sweep_note();
    const bool covers = (disks & ~note.disks).none();
    if (covers && note.done && note.began >= since &&
        ((disks & ~reader_.swept()).none() || !are_enough(disks)))
      co_return true;
    const bool goes_on =
        covers && !note.done && clock() < note.heard + (4 * kPeriodsEachNote * period()).count();
    if (!goes_on && has_had_its_turn) co_return false;
    has_had_its_turn = !goes_on;
    if (goes_on) co_await scheduler_.sleep(kPeriodsEachNote * period());
    co_await await_turn();
  }
}

// A host may have died just as a disk forgot it, or have lacked that disk all along.
Task<> Sweeper::sweep_once_ended(std::vector<HostId> ids) {
  std::map<HostId, Epoch> pending;
  for (const HostId id : ids) pending[id] = reader_.ended(id);
  const auto has_ended = [this](const auto& one) { return reader_.ended(one.first) > one.second; };
  for (Backoff backoff(scheduler_, kSweepAfter, 2min); !pending.empty();) {
    co_await roster_.changed().until([&] { return std::ranges::any_of(pending, has_ended); });
    ids.clear();
    for (const auto& one : pending) {
      if (has_ended(one)) ids.push_back(one.first);
    }
    const Sides sides = sides_now();
    if (co_await sweep_ids(ids, sides) && sides.written == sides.read) {
      for (const HostId id : ids) pending.erase(id);
    } else {
      co_await scheduler_.sleep(backoff.next());
    }
  }
}

Task<bool> Sweeper::sweep(Sides sides) {
  const DiskSet disks = sides.read;
  SweepNote note{.began = clock(), .disks = disks, .losses = reader_.losses()};
  Tasks noting;
  noting.spawn(keep_noting(note, sides.written));
  // Of several that begin together, the last to say so goes on.
  co_await scheduler_.sleep(period());
  const SweepNote last = co_await reader_.read_sweep_note();
  if (last.heard > note.began && last.began != note.began && (disks & ~last.disks).none())
    co_return false;
  for (const size_t place : places_in(are_enough(disks) ? sides.written : DiskSet()))
    note.losses[place] = std::max(note.losses[place], roster_.board().marks().lost[place]);

  co_await roster_.read(disks_.layout().board(), {From::kAll, Lane::kHint});
  std::vector<HostId> ids(roster_.size());
  std::iota(ids.begin(), ids.end(), 1);
  const auto pending = co_await sweep_ids(std::move(ids), sides);
  if (!pending) co_return false;
  follow_up_.emplace(sweep_once_ended(*pending)).start();
  noting.cancel();
  note.heard = clock();
  note.done = true;
  co_return co_await write_note(note, sides.written);
}

Task<> Sweeper::keep_noting(SweepNote note, DiskSet to) {
  for (;;) {
    note.heard = clock();
    co_await write_note(note, to);
    co_await scheduler_.sleep(kPeriodsEachNote * period());
  }
}

Task<bool> Sweeper::write_note(SweepNote note, DiskSet to) {
  note.last_swept = reader_.last_swept();
  const Extent sector = encode_sweep_note(disks_.cluster(), note);
  DiskSet written;
  for (const size_t place : places_in(to))
    written[place] = co_await write(DiskSet().set(place), {sector});
  co_return reader_.reaches_every_host(written, to);
}

Task<std::optional<std::vector<HostId>>> Sweeper::sweep_ids(std::vector<HostId> ids, Sides sides) {
  std::vector<HostId> pending;
  for (std::span<const HostId> rest = ids; !rest.empty();) {
    const std::span<const HostId> some = rest.first(std::min(rest.size(), kIdsAtOnce));
    rest = rest.subspan(some.size());
    Ranges ranges;
    for (const HostId id : some) ranges.add(disks_.layout().will_heads(id));
    const std::optional<Reading> heads = co_await read_all(ranges, sides.read);
    if (!heads) co_return std::nullopt;
    for (const HostId id : some) {
      const FoundHead found = find_head(*heads, disks_.layout(), id);
      if (!found.head) continue;
      if (!reader_.has_ended(id, found.head->revision, found.head->epoch) &&
          (sides.read & ~found.written_to).any())
        pending.push_back(id);
      if (!co_await sweep_will(id, found, sides)) co_return std::nullopt;
    }
  }
  co_return pending;
}

// The head goes to the second of its two sectors, so that a late copy cannot undo its writer's
// next.
Task<bool> Sweeper::sweep_will(HostId id, FoundHead found, Sides sides) {
  const DiskSet disks = sides.written;
  Head& head = *found.head;
  const bool has_ended = reader_.has_ended(id, head.revision, head.epoch);
  const DiskSet lacking = has_ended ? disks & ~found.written_to : DiskSet();
  if (id == own_.id() && lacking.any()) {
    own_.inherit_now();
    co_return false;
  }
  bool is_whole = has_ended;
  if (lacking.any() || (has_ended ? head.listed : head.inherited).leases > 0) {
    const Extent sectors = (co_await reader_.read_blobs(id, {head.index}, Lane::kHint)).extents[0];
    const std::string packed = sectors.data ? decode_blob(head.index, *sectors.data) : "";
    std::optional<Index> index = decode_index(packed, head, disks_.layout());
    // Its live host has written a new one.
    if (!index && !has_ended) co_return false;
    is_whole = has_ended && (index || !scheduler_.defends("a-head-with-no-index-stays-bare"));
    std::vector<Item> items = index.value_or(Index()).items;
    std::erase_if(items, [&](const Item& item) { return !has_ended && !item.inherited; });
    if (!co_await copy_slots(id, items, sides)) co_return false;
    if (index && !co_await copy_blobs(id, sectors, items, lacking)) co_return false;
  }
  if (id == own_.id()) co_return true;
  ExtentBuilder out = build_at(disks_.cluster(), disks_.layout().will_heads(id).end() - 1);
  head.is_bare = !is_whole && scheduler_.defends("a-live-head-is-copied-as-bare");
  encode_head(head, out);
  co_return co_await write(disks & (~found.shown_by | (is_whole ? found.bare : DiskSet())),
                           {out.finish()});
}

// The index goes last, so a disk that has it has been swept before.
Task<bool> Sweeper::copy_blobs(HostId id, Extent index, std::vector<Item> items, DiskSet disks) {
  if (disks.none()) co_return true;
  const std::optional<Reading> there = co_await read_all(range_of(index), disks);
  if (!there) co_return false;
  const SectorNo last = range_of(index).end() - 1;
  for (const size_t place : places_in(disks)) {
    disks[place] =
        !std::ranges::equal(there->copy(place, last), sector_at(*index.data, last - index.first));
  }
  if (disks.none()) co_return true;
  scheduler_.reached("sweep: copied a dead host's will");
  std::vector<Blob> bodies;
  for (const Item& item : items) {
    if (item.body.bytes != 0 && std::ranges::count(bodies, item.body.tag, &Blob::tag) == 0)
      bodies.push_back(item.body);
  }
  std::vector<Extent> found = (co_await reader_.read_blobs(id, bodies, Lane::kHint)).extents;
  std::erase_if(found, [](const Extent& body) { return !body.data; });
  co_return co_await write(disks, std::move(found)) && co_await write(disks, {index});
}

Task<bool> Sweeper::copy_slots(HostId id, std::vector<Item> items, Sides sides) {
  if (items.empty()) co_return true;
  const Cluster& cluster = disks_.cluster();
  const Range space = cluster.layout.will(id);
  const std::optional<Reading> slots = co_await read_all(slots_of(items, space), sides.read);
  if (!slots) co_return false;
  for (const size_t place : places_in(sides.written)) {
    std::vector<Extent> lacking;
    const auto add_if_lacking = [&](Extent sector) {
      if (!std::ranges::equal(*sector.data, slots->copy(place, sector.first)))
        lacking.push_back(std::move(sector));
    };
    for (const Item& item : items) {
      if (with_receipt(*slots, space, item).any()) {
        add_if_lacking(encode_receipt(cluster, id, item));
      } else if (const std::optional<Trial> trial = last_trial(*slots, space, item)) {
        add_if_lacking(encode_trial(cluster, id, item, *trial));
      }
    }
    if (!lacking.empty()) scheduler_.reached("sweep: copied a receipt or a trial");
    if (!co_await write(DiskSet().set(place), std::move(lacking))) co_return false;
  }
  co_return true;
}

Task<std::optional<Reading>> Sweeper::read_all(Ranges ranges, DiskSet disks) {
  ReadOptions options = ReadOptions::patiently(Lane::kHint);
  options.passed_over = ~disks & ~disks_.voting();
  Reading reading = co_await read(disks_, std::move(ranges), options);
  co_return (disks & ~reading.answered()).none() ? std::optional(std::move(reading)) : std::nullopt;
}

Task<bool> Sweeper::write(DiskSet disks, std::vector<Extent> extents) {
  for (const size_t place : places_in(extents.empty() ? DiskSet() : disks)) {
    if (!co_await pen_.write(place, extents, Lane::kHint)) co_return false;
  }
  co_return true;
}

}  // namespace tenure::wills
