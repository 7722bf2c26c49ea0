#include "protocol/lost/will_reader.h"

#include "base/backoff.h"
#include "base/on_exit.h"
#include "protocol/io/unused.h"
#include "protocol/layout/filler.h"
#include "protocol/trust/vouching.h"

namespace tenure::wills {
namespace {

constexpr Duration kLongestRest = 2s;
constexpr Duration kQuick = 50ms;

// A disk that holds writes may answer reads at once, and yet give them no turn behind those writes.
DiskSet quick_to_read(const Disks& disks) {
  const Time lately = disks.scheduler().now() - disks.timers().fence / 2;
  return disks.usable() & disks.where([&](size_t d) {
    return disks[d].last_answer() > lately && disks[d].latency() < kQuick &&
           disks.scheduler().defends("a-disk-that-holds-writes-is-read");
  });
}

}  // namespace

Buffer find_blob(const Reading& reading, Range space, const Blob& blob) {
  const Range range = blob.in(space);
  Bytes bytes;
  for (SectorNo sector = range.first; sector < range.end(); ++sector) {
    const std::vector<uint32_t> places = places_in(reading.intact(sector));
    const auto place = std::ranges::find_if(
        places, [&](size_t d) { return stamp_of(reading.copy(d, sector)).version == blob.tag; });
    if (place == places.end()) return nullptr;
    std::ranges::copy(reading.copy(*place, sector), std::back_inserter(bytes));
  }
  return std::make_shared<const Bytes>(std::move(bytes));
}

Extent encode_sweep_note(const Cluster& cluster, const SweepNote& note) {
  ExtentBuilder out = build_at(cluster, cluster.layout.sweep_note());
  out.begin_sector({cluster.revision, note.began}).put(note.heard);
  out.put<uint8_t>(note.done).put_disks(note.disks);
  for (const uint32_t count : note.losses) out.put(count);
  for (const Generation heard : note.last_swept) out.put(heard);
  return out.finish();
}

Ranges in_order(std::vector<Range> ranges) {
  std::ranges::sort(ranges, {}, &Range::first);
  Ranges merged;
  for (const Range range : ranges) merged.add(range);
  return merged;
}

// An epoch is claimed only after the verdict on the one before.
Epoch WillReader::ended(HostId id) const {
  return std::max(roster_.board()[id].retired + 1, roster_.newest_epoch(id)) - 1;
}

DiskSet WillReader::swept() const {
  return disks_.where([this](size_t d) { return losses_[d] >= roster_.board().marks().lost[d]; });
}

DiskSet WillReader::awaiting_a_sweep() const {
  return disks_.answering() &
         disks_.where([this](size_t d) { return swept_in_[d] != disks_[d].session(); });
}

Task<SweepNote> WillReader::read_sweep_note(Lane lane) {
  const SectorNo sector = disks_.layout().sweep_note();
  const Reading reading =
      co_await read(disks_, sector, {lane == Lane::kHint ? From::kAll : From::kMajority, lane});
  SweepNote newest;
  DiskSet shown_by;
  for (const size_t place : places_in(reading.intact(sector))) {
    const SectorView copy = reading.copy(place, sector);
    if (is_filler(copy) || stamp_of(copy).epoch != disks_.cluster().revision) continue;
    FieldReader fields(copy);
    const SweepNote note{stamp_of(copy).version, fields.get<Generation>(),
                         fields.get<uint8_t>() != 0, fields.get_disks()};
    for (uint32_t& count : losses_) count = std::max(count, fields.get<uint32_t>());
    for (size_t swept = 0; swept < kMaxDisks; ++swept) {
      last_swept_[swept] = std::max(
          {last_swept_[swept], fields.get<Generation>(), note.disks[swept] ? note.heard : 0});
    }
    if (note.done && note.began > roster_.clock().at(joined_ - disks_.timers().fence))
      lately_swept_ |= note.disks;
    if (note.heard > newest.heard) std::tie(newest, shown_by) = std::pair(note, DiskSet());
    shown_by[place] = note.heard == newest.heard;
  }
  newest.done = newest.done && reaches_every_host(shown_by, newest.disks & reading.answered());
  co_return newest;
}

bool WillReader::reaches_every_host(DiskSet written, DiskSet meant) const {
  if (!disks_.scheduler().defends("a-sweeps-note-reaches-every-host")) return written.any();
  return disks_.is_majority(written) || (meant & ~written).none();
}

// A loss breaks every connection, and each host that connects again sees to a sweep. That has had a
// fence time by when the disk is settled. If the loss was caught, the sweep must also have ended.
bool WillReader::is_sure(const Reading& reading, DiskSet good) const {
  if (disks_.has_all_in_use(reading.answered(), reading.started())) return true;
  // The only copy that is left may be on a disk that was passed over.
  const DiskSet unseen = disks_.in_use(reading.started()) & ~reading.answered() & ~lately_swept_;
  // A connection can last while its disk answers nothing.
  const DiskSet within_reach = disks_.usable() & disks_.where([this](size_t d) {
    return disks_.answering()[d] || disks_[d].last_answer() >= joined_ ||
           !disks_.scheduler().defends("no-sweep-is-awaited-for-a-silent-disk");
  });
  if (unseen.any() && !has_had_a_sweeper() &&
      (unseen & (within_reach | roster_.use_of_disks().by_some)).any())
    return false;
  good &= disks_.trusted();
  if (disks_.scheduler().defends("lost-list-waits-for-a-sweep"))
    good &= (reading.settled() | settled_for_peers(reading.started())) & swept();
  return disks_.is_majority(good);
}

// A disk may have missed the filling of a spare ID's will. It then has blanks there. But they
// are no proof against a damaged copy on a disk that was filled.
DiskSet WillReader::sound(const Reading& reading, SectorNo sector, DiskSet unfilled) const {
  const Layout& layout = disks_.layout();
  if (sector < layout.will(layout.ungated_ids()).end() ||
      !disks_.scheduler().defends("a-spare-will-may-be-unfilled"))
    return reading.intact(sector);
  const bool is_damaged = (reading.answered() & ~reading.intact(sector) & ~unfilled).any() &&
                          disks_.scheduler().defends("zeros-in-a-filled-will-are-damage");
  return reading.intact(sector) | (is_damaged ? DiskSet() : unused_on(reading, sector));
}

// Only members sweep. After a power loss, the first fence time passes before there is any.
bool WillReader::has_had_a_sweeper() const {
  const Duration fence = disks_.timers().fence;
  const Time now = disks_.scheduler().now();
  const auto is_old = [&](HostId id) {
    return roster_.pulse(id).age >= fence && roster_.silence(id, now) < fence;
  };
  return now >= joined_ + fence || std::ranges::any_of(roster_.live_ids(), is_old) ||
         !disks_.scheduler().defends("a-new-fleet-awaits-its-first-sweep");
}

DiskSet WillReader::settled_for_peers(Time by) const {
  if (!disks_.scheduler().defends("a-peers-connection-settles-wills")) return {};
  return disks_.settled_for_peers(by);
}

// A voucher usually brings that word. A host that made its own audit has had none.
void WillReader::ask_peers() {
  for (const size_t place :
       places_in(disks_.trusted() & ~disks_.settled(disks_.scheduler().now()))) {
    const uint64_t session = disks_[place].session();
    if (std::exchange(asked_in_[place], session) != session)
      tasks_.spawn(hear_a_peer(place, session));
  }
}

Task<> WillReader::hear_a_peer(size_t place, uint64_t session) {
  Scheduler& scheduler = disks_.scheduler();
  const auto is_needless = [&] {
    return disks_[place].session() != session || disks_.settled(scheduler.now())[place];
  };
  co_await unless(disks_.changed(), is_needless, await_a_settled_peer(disks_, roster_, place));
}

Task<Reading> WillReader::read_surely(Ranges ranges, Lane lane, bool pairs) {
  const auto is_all_sure = [&](const Reading& reading) {
    const SectorNo step = pairs ? 2 : 1;
    return std::ranges::all_of(ranges, [&](Range range) {
      for (SectorNo sector = range.first; sector < range.end(); sector += step) {
        if (!is_sure(reading, sound(reading, sector) | sound(reading, sector + step - 1)))
          return false;
      }
      return true;
    });
  };
  Backoff backoff(disks_.scheduler(), kReadAgainAfter, kLongestRest);
  bool is_in_vain = false;
  DiskSet unheard;
  const OnExit ended([&] { reads_in_vain_ -= is_in_vain ? 1 : 0; });
  for (From from = From::kWhole;; from = From::kEvery) {
    ReadOptions options(from, lane);
    options.unpaced = unheard;
    if (unheard.any()) options.patience = Link::kLongestLag;
    Reading reading = co_await read(disks_, ranges, options);
    unheard = quick_to_read(disks_) & ~reading.answered();
    if (is_all_sure(reading)) co_return reading;
    if (!pairs && from == From::kEvery && is_sure(reading, reading.answered()) &&
        disks_.scheduler().defends("a-damaged-slot-holds-up-no-lease"))
      co_return reading;
    if (!disks_.has_all_in_use(disks_.answering()) || from == From::kEvery) ask_peers();
    if (swept() != disks_.all() || !has_had_a_sweeper()) co_await read_sweep_note();
    if (from != From::kEvery) continue;
    if (!std::exchange(is_in_vain, true)) ++reads_in_vain_;
    co_await disks_.scheduler().sleep(backoff.next());
  }
}

bool WillReader::lacks_a_peers_disk() const {
  return reads_in_vain_ > 0 &&
         (roster_.use_of_disks().by_some & disks_.in_use() & ~disks_.answering()).any();
}

// A live host's version can be swept before it is durable. If the only disk that had its index then
// forgets, the version before it stands.
FoundHead find_head(const Reading& reading, const Layout& layout, HostId id) {
  struct Copy {
    size_t place;
    SectorNo sector;
    Head head;
  };
  const Range pair = layout.will_heads(id);
  std::vector<Copy> copies;
  DiskSet bare;
  for (SectorNo sector = pair.first; sector < pair.end(); ++sector) {
    for (const size_t place : places_in(reading.intact(sector))) {
      std::optional<Head> head = decode_head(reading.copy(place, sector), layout);
      if (!head) continue;
      if (head->is_bare) bare.set(place);
      copies.push_back({place, sector, std::move(*head)});
    }
  }
  const auto names_nothing = [&](const Head& head) {
    return head.is_bare && reading.is_exhaustive(pair.first) &&
           reading.is_exhaustive(pair.first + 1) &&
           std::ranges::none_of(copies, [&](const Copy& other) {
             return !other.head.is_bare && other.head.index.tag == head.index.tag;
           });
  };
  FoundHead found{.good = reading.intact(pair.first) | reading.intact(pair.first + 1),
                  .bare = bare};
  for (const auto& [place, sector, head] : copies) {
    if (names_nothing(head) || (found.head && head.order() < found.head->order())) continue;
    if (!found.head || head.order() > found.head->order())
      found = {.head = head, .good = found.good, .bare = bare};
    found.head->is_bare = false;
    found.shown_by.set(place);
    if (sector == pair.first) found.written_to.set(place);
  }
  found.unfilled = reading.intact(pair.first);
  for (const auto& [place, sector, head] : copies) {
    if (sector == pair.first && head.is_filled) found.unfilled.reset(place);
  }
  return found;
}

Task<WillReader::Blobs> WillReader::read_blobs(HostId id, std::vector<Blob> blobs, Lane lane) {
  const Range space = disks_.layout().will(id);
  Blobs found{std::vector<Extent>(blobs.size())};
  for (const From from : {From::kOne, From::kAll, From::kEvery}) {
    std::vector<Range> missing;
    for (size_t i = 0; i < blobs.size(); ++i) {
      if (!found.extents[i].data) missing.push_back(blobs[i].in(space));
    }
    if (missing.empty()) break;
    const Reading reading = co_await read(disks_, in_order(missing), {from, lane});
    found.heard_every_disk = disks_.is_everything(reading.answered());
    for (size_t i = 0; i < blobs.size(); ++i) {
      if (!found.extents[i].data)
        found.extents[i] = {blobs[i].in(space).first, find_blob(reading, space, blobs[i])};
    }
  }
  co_return found;
}

Task<Buffer> WillReader::read_blob(HostId id, Blob blob) {
  BlobReads& reads = blob_reads_[id];
  const auto share = [](Task<Blobs> read) -> Task<std::shared_ptr<const Blobs>> {
    co_return std::make_shared<const Blobs>(co_await read);
  };
  if (!reads.batcher) {
    reads.batcher.emplace(disks_.scheduler(), [=, this, &reads] {
      return share(read_blobs(id, std::exchange(reads.wanted, {}), Lane::kBallot));
    });
  }
  const size_t place = reads.wanted.size();
  reads.wanted.push_back(blob);
  co_return (co_await reads.batcher->next())->extents[place].data;
}

Task<std::optional<std::string>> WillReader::read_body(HostId id, Blob body) {
  const Buffer sectors = co_await read_blob(id, body);
  co_return sectors ? decompress(decode_blob(body, *sectors)) : std::nullopt;
}

}  // namespace tenure::wills
