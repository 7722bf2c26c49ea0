// The heads and indexes of estates, and what a grant looks for in them.

#include "protocol/lost/estates.h"

#include "base/on_exit.h"

namespace tenure::wills {
namespace {

constexpr Duration kKeepIndexesFor = 20s;
// Not at once, since a takeover may need the disks.
constexpr Duration kRefreshWithin = 20s;
constexpr size_t kMostCleared = 4096;

}  // namespace

Ranges slots_of(std::span<const Item> items, Range space) {
  std::vector<Range> slots;
  for (const Item& item : items) {
    slots.push_back({space.first + item.receipt});
    if (item.trial != kNoSlot) slots.push_back({space.first + item.trial});
  }
  return in_order(std::move(slots));
}

DiskSet with_receipt(const Reading& slots, Range space, const Item& item) {
  const SectorNo sector = space.first + item.receipt;
  DiskSet disks = slots.intact(sector);
  for (const size_t place : places_in(disks))
    disks[place] = is_receipt(slots.copy(place, sector), item);
  return disks;
}

std::optional<Trial> last_trial(const Reading& slots, Range space, const Item& item) {
  std::optional<Trial> last;
  if (item.trial == kNoSlot) return last;
  const SectorNo sector = space.first + item.trial;
  for (const size_t place : places_in(slots.intact(sector))) {
    std::optional<Trial> trial = decode_trial(slots.copy(place, sector), item);
    if (trial && (!last || trial->order() > last->order())) last = std::move(trial);
  }
  return last;
}

bool Estates::View::lists(const Item& item) const {
  return (has_ended || item.inherited) && item.sure && item.state == Item::State::kListed;
}

// Another reader may see a version on either side of this one.
bool Estates::View::may_list(const Item& item) const {
  return (has_ended || item.inherited) && (item.state == Item::State::kListed || !is_on_a_majority);
}

std::span<const Item> Estates::View::items_of(const std::string& lease) const {
  const std::vector<Item>& items = whole->index.items;
  return {std::ranges::lower_bound(items, lease, {}, &Item::lease),
          std::ranges::upper_bound(items, lease, {}, &Item::lease)};
}

// A blind host can outlive a verdict on its epoch: see StrayRecords. These change when it ends.
std::pair<uint32_t, bool> Estates::strays_of(HostId id) const {
  const Notice& notice = roster_.board()[id];
  return {notice.named,
          roster_.strays().may_run(id) ||
              (roster_.in_use(id) && roster_.incarnation(id).epoch <= notice.retired)};
}

Task<bool> Estates::may_still_run(HostId id, Head head) {
  const Incarnation writer{head.epoch, head.salt};
  if (!writer.is_blind() || head.revision < disks_.cluster().revision ||
      roster_.board()[id].has_verdict_on(writer) ||
      !scheduler_.defends("a-running-stray-has-no-estate"))
    co_return false;
  co_await roster_.read(disks_.layout().record(id), From::kWhole);
  co_return strays_of(id).second;
}

Task<> Estates::follow_verdicts() {
  for (;;) {
    co_await refreshes_for_grants_.next();
    co_await roster_.changed().wait();
    co_await scheduler_.sleep(kRefreshWithin / 2 + scheduler_.random_up_to(kRefreshWithin / 2));
  }
}

// An ID that was only ever tried for has no will. A host that has just won a ballot knows which
// those are, unless it is blind.
Task<bool> Estates::read_new_heads(bool for_grants) {
  // Or both would read the same heads, which after a power cut are all of them.
  if (!for_grants) co_await refreshes_for_grants_.next();
  const bool knows_records = for_grants && disks_.blind_since() == kLongAgo;
  const DiskSet in_a_sweep = for_grants ? co_await find_disks_in_a_sweep() : DiskSet();
  std::vector<HostId> ids;
  auto known = known_.begin();
  for (HostId id = 1; id <= roster_.size(); ++id) {
    const Epoch ended = reader_.ended(id);
    if (known != known_.end() && known->first == id) {
      const Known& last = (known++)->second;
      if (last.ended < ended || last.strays != strays_of(id) ||
          (for_grants && may_be_outdated(last, in_a_sweep)))
        ids.push_back(id);
    } else if ((ended > 0 && !(knows_records && roster_.is_only_a_lost_claim(id))) ||
               disks_.cluster().revision > 0) {
      ids.push_back(id);
    }
  }
  co_await read_heads(std::move(ids));
  if (!for_grants) co_await await_sweep_of_heads();
  co_return true;
}

// After a restore, the only copy of a dead host's last will may be on a disk that a member lacks:
//
//     R, on disks B and C            F, on every disk
//     reads the old will, keeps it
//                                    joins, finds the newer will on A, and holds its list back
//                                    says in the note that it sweeps A, and copies the will
//                                    lists it
//     sees the note, reads again
//
// This is R's part. It costs a read only while R keeps heads that it has read without some disk.
Task<DiskSet> Estates::find_disks_in_a_sweep() {
  if (std::ranges::all_of(known_, [](const auto& one) { return one.second.unseen.none(); }))
    co_return DiskSet();
  const SweepNote note = co_await reader_.read_sweep_note(lane());
  const bool goes_on = !note.done && clock() < note.heard + disks_.timers().fence.count();
  co_return goes_on ? note.disks : DiskSet();
}

bool Estates::may_be_outdated(const Known& known, DiskSet in_a_sweep) const {
  const DiskSet swept =
      disks_.where([&](size_t d) { return reader_.last_swept()[d] > known.last_swept[d]; });
  return (known.unseen & (swept | in_a_sweep | disks_.answering())).any() &&
         scheduler_.defends("a-sweep-outdates-kept-heads");
}

// This is F's part. A sweep needs only the disks that answer, so it ends with an array down too.
Task<> Estates::await_sweep_of_heads() {
  for (Duration rest = 0s; reader_.awaiting_a_sweep().any(); rest = kReadAgainAfter) {
    std::vector<HostId> ids;
    for (const auto& [id, known] : known_) {
      if (known.view && known.view->has_ended && !known.view->is_on_a_majority) ids.push_back(id);
    }
    if (ids.empty() || !scheduler_.defends("newer-wills-hold-a-list-back")) break;
    scheduler_.reached("estates: held a list back for a sweep");
    co_await scheduler_.sleep(rest);
    co_await read_heads(std::move(ids));
  }
}

Task<> Estates::read_head(HostId id) {
  wanted_heads_.insert(id);
  co_await head_reads_.next();
}

Task<bool> Estates::read_wanted_heads() {
  const std::set<HostId> ids = std::exchange(wanted_heads_, {});
  co_await read_heads({ids.begin(), ids.end()});
  co_return true;
}

Task<> Estates::read_heads(std::vector<HostId> ids) {
  if (ids.empty()) co_return;
  Ranges ranges;
  std::map<HostId, Known> before;
  for (const HostId id : ids) {
    ranges.add(disks_.layout().will_heads(id));
    before[id] = {
        .ended = reader_.ended(id), .last_swept = reader_.last_swept(), .strays = strays_of(id)};
  }
  const Reading reading = co_await reader_.read_surely(ranges, lane(), true);
  for (const auto& [id, then] : before) {
    const FoundHead found = find_head(reading, disks_.layout(), id);
    Known& known = known_[id];
    if (then.ended < known.ended) continue;
    const bool is_news = known.unseen.any() && found.head &&
                         (!known.view || found.head->order() != known.view->head.order());
    known.unseen = disks_.all() & ~reading.answered() & ~disks_.answering();
    known.last_swept = then.last_swept;
    if (is_news) known.cleared.clear();
    if (then.ended > known.ended || then.strays != known.strays) {
      known.cleared.clear();
      known.receipts.clear();
    }
    if (then.ended > known.ended) known.rescuers.clear();
    const std::shared_ptr<View> old = std::exchange(known.view, nullptr);
    std::tie(known.ended, known.strays, known.read_at) =
        std::tuple(then.ended, then.strays, reading.started());
    if (!found.head) continue;
    const bool is_same = old && old->head.order() == found.head->order();
    known.view = is_same ? old : std::make_shared<View>(*found.head);
    const Head& head = known.view->head;
    known.view->has_ended = head.revision < disks_.cluster().revision || head.epoch <= then.ended;
    known.view->unfilled = found.unfilled;
    known.view->is_on_a_majority =
        disks_.is_majority(found.shown_by) || !scheduler_.defends("will-drops-in-two-steps");
  }
}

// Returns whether every disk was asked in vain.
Task<bool> Estates::read_index(HostId id) {
  const std::shared_ptr<View> view = known_.at(id).view;
  if (!view || view->whole) co_return false;
  const Head& head = view->head;
  const WillReader::Blobs found = co_await reader_.read_blobs(id, {head.index}, lane());
  const Buffer& sectors = found.extents.front().data;
  std::string packed = sectors ? decode_blob(head.index, *sectors) : "";
  std::optional<Index> index = decode_index(packed, head, disks_.layout());
  if (!index) co_return found.heard_every_disk || sectors;
  view->whole = std::make_shared<const Whole>(head, std::move(packed), std::move(*index));
  tasks_.spawn(forget_index_later(view));
  co_return false;
}

// The last view, with its index. A live host may have written over that, and then has a new head.
Task<std::optional<Estates::View>> Estates::open(HostId id) {
  Known& known = known_.at(id);
  if (!known.index_reads) {
    known.index_reads =
        std::make_unique<Batcher<bool>>(scheduler_, [this, id] { return read_index(id); });
  }
  for (;;) {
    const std::shared_ptr<View> view = known.view;
    if (!view) co_return std::nullopt;
    const bool is_nowhere = !view->whole && co_await known.index_reads->next();
    if (view->whole) co_return *view;
    if (known.view == view) co_await read_head(id);
    if (known.view != view || view->whole) continue;
    if (is_nowhere) {
      scheduler_.log(LogLevel::kWarning, "no disk has the list of what host ID {} held", id);
      view->whole = std::make_shared<const Whole>(view->head);
      tasks_.spawn(forget_index_later(view));
    } else {
      co_await scheduler_.sleep(kReadAgainAfter);
    }
  }
}

Task<> Estates::forget_index_later(std::weak_ptr<View> view) {
  co_await scheduler_.sleep(kKeepIndexesFor);
  if (const auto still = view.lock()) still->whole = nullptr;
}

Task<std::optional<Estates::Whole>> Estates::read_whole(HostId id) {
  co_await read_head(id);
  const std::optional<View> view = co_await open(id);
  co_return view ? std::optional(*view->whole) : std::nullopt;
}

bool Estates::may_have(const Known& known, Names::Hash name) const {
  const View* view = known.view.get();
  return view != nullptr && (view->count().leases > 0 || !view->is_on_a_majority) &&
         view->head.names.may_have(name) && std::ranges::count(known.cleared, name) == 0;
}

Task<std::vector<Estates::Found>> Estates::find(std::string lease) {
  ++winners_;
  const OnExit ended([this] { --winners_; });
  co_await refreshes_for_grants_.next();
  const Names::Hash name = Names::hash(lease);
  std::vector<Found> found;
  for (auto& [id, known] : known_) {
    if (!may_have(known, name)) continue;
    // The slot of an item that has long had its receipt may be another's by now.
    if (scheduler_.now() > known.read_at + disks_.timers().fence / 2) {
      co_await read_head(id);
      if (!may_have(known, name)) continue;
    }
    const std::optional<View> view = co_await open(id);
    const size_t before = found.size();
    for (const Item& item : view ? view->items_of(lease) : std::span<const Item>()) {
      if (view->may_list(item) &&
          std::ranges::count(known.receipts, std::pair(item.receipt, item.generation)) == 0)
        found.push_back({id, item});
    }
    if (known.cleared.size() == kMostCleared) known.cleared.clear();
    if (found.size() == before) known.cleared.push_back(name);
  }
  co_return found;
}

void Estates::note_receipt(const Found& found) {
  if (const auto known = known_.find(found.estate); known != known_.end())
    known->second.receipts.emplace_back(found.item.receipt, found.item.generation);
}

Task<std::vector<Slot>> Estates::find_receipts(HostId id, std::vector<Item> items) {
  std::vector<Slot> found;
  if (items.empty()) co_return found;
  const Range space = disks_.layout().will(id);
  const Reading slots = co_await read(disks_, slots_of(items, space), {From::kOne, Lane::kHint});
  for (const Item& item : items) {
    if (with_receipt(slots, space, item).any()) found.push_back(item.receipt);
  }
  co_return found;
}

std::map<HostId, Estates::Size> Estates::sizes() const {
  std::map<HostId, Size> sizes;
  for (const auto& [id, known] : known_) {
    const View* view = known.view.get();
    if (view == nullptr || view->count().leases == 0) continue;
    const Head& head = view->head;
    const bool has_own = view->has_ended && head.listed.leases > head.inherited.leases;
    sizes[id] = {known.ended, 0, view->count(), view->count(),
                 has_own ? head.writer : head.forebear};
    for (const auto& [rescuer, epoch] : known.rescuers) {
      if (reader_.ended(rescuer) >= epoch && scheduler_.defends("a-rescuers-death-is-news"))
        ++sizes[id].dead_rescuers;
    }
  }
  return sizes;
}

}  // namespace tenure::wills
