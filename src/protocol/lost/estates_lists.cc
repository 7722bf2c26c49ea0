// Which of the estates' items are lost. Unlike a grant, this waits until its reads are sure.

#include "protocol/guests.h"
#include "protocol/lost/estates.h"

namespace tenure::wills {
namespace {

constexpr size_t kEstatesAtOnce = 8;
// A slot gets another item's receipt only after its host has reused it, died and had a verdict.
constexpr Duration kSlotsStandFor = 1s;

// A rescuer that died as it settled leaves two items of one generation. Its own is the later.
bool is_later(const Estates::Lost& one, const Estates::Lost& other) {
  return std::pair(one.lease.generation, one.item.generation) >
         std::pair(other.lease.generation, other.item.generation);
}

}  // namespace

// It is kStarting while a live host is rescuing it.
LostLease Estates::judge(HostId id, const Item& item, const Reading* slots) const {
  LostLease lease = item.as_lease(id, GuestState::kLost);
  const std::optional<Trial> trial =
      slots != nullptr ? last_trial(*slots, disks_.layout().will(id), item) : std::nullopt;
  if (!trial || trial->id == 0 || trial->id > roster_.size()) return lease;
  const bool is_open =
      !trial->given_back && !reader_.has_ended(trial->id, trial->revision, trial->epoch);
  if (is_open) lease.state = GuestState::kStarting;
  lease.parked_at = 0;  // Somebody has tried to start it.
  lease.generation = trial->generation;
  if (trial->given_back && trial->tries == 1 && trial->failure == kWasUnparked &&
      scheduler_.defends("an-unpark-is-no-try")) {
    lease.last_failure = kWasUnparked;
    return lease;
  }
  lease.host_id = trial->id;
  lease.host_name = trial->host_name;
  lease.tries = trial->tries - (is_open ? 1 : 0);
  lease.power_cuts = trial->power_cuts;
  lease.last_failure = trial->failure;
  lease.hosts_lost = trial->hosts_lost + (trial->given_back || is_open ? 0 : 1);
  if (trial->ends_definition && scheduler_.defends("a-grants-trial-ends-the-definition")) {
    lease.defined = Defined::kNone;
    lease.guest = {.caveat = item.defined == Defined::kNone ? item.guest.caveat : ""};
  }
  return lease;
}

// An estate's slots lie side by side, so rescues that come together share one request.
Task<Estates::Slots> Estates::read_slots(HostId id, std::span<const Item> items) {
  Known& known = known_.at(id);
  const auto read = [](WillReader& reader, Ranges slots) -> Task<Slots> {
    co_return std::make_shared<const Reading>(co_await reader.read_surely(slots, Lane::kBallot));
  };
  if (!known.slot_reads) {
    known.slot_reads = std::make_unique<Batcher<Slots>>(scheduler_, [=, this, &known] {
      return read(reader_,
                  slots_of(std::exchange(known.wanted_slots, {}), disks_.layout().will(id)));
    });
  }
  for (const Item& item : items)
    known.wanted_slots.push_back({.receipt = item.receipt, .trial = item.trial});
  co_return co_await known.slot_reads->next();
}

// Whether some receipt or trial is only on disks that await a sweep, and that some member lacks.
bool Estates::only_this_host_can_read(HostId id, std::span<const Item> items,
                                      const Reading& slots) const {
  const DiskSet unswept = reader_.awaiting_a_sweep();
  if (unswept.none() || !scheduler_.defends("newer-receipts-hold-a-list-back")) return false;
  Reading common = slots;
  for (const size_t place : places_in(unswept & roster_.use_of_disks().not_by_all))
    common.drop(place);
  const Range space = disks_.layout().will(id);
  return std::ranges::any_of(items, [&](const Item& item) {
    if (const DiskSet signed_on = with_receipt(slots, space, item); signed_on.any())
      return !disks_.is_majority(signed_on) && with_receipt(common, space, item).none();
    const std::optional<Trial> trial = last_trial(slots, space, item);
    return trial && last_trial(common, space, item).value_or(Trial()).order() < trial->order();
  });
}

Task<Estates::Checked> Estates::check(HostId id, Wanted wanted, bool reads_receipts) {
  Checked checked;
  const Time read_at = known_.at(id).read_at;
  std::optional<View> view = co_await open(id);
  if (!view) co_return checked;
  if (view->has_ended && co_await may_still_run(id, view->head)) view->has_ended = false;
  if (view->has_ended) checked.unlisted = view->head.unlisted;
  if (view->whole->packed.empty()) checked.unlisted += view->count().leases;
  std::vector<Item> items = wanted(*view);
  std::erase_if(items, [&](const Item& item) { return !view->lists(item); });

  const Range space = disks_.layout().will(id);
  Slots slots;
  if (reads_receipts && !items.empty()) {
    slots = co_await read_slots(id, items);
    while (only_this_host_can_read(id, items, *slots)) {
      co_await scheduler_.sleep(kReadAgainAfter);
      slots = co_await read_slots(id, items);
    }
    if (scheduler_.now() > read_at + kSlotsStandFor) {
      co_await read_head(id);
      view = co_await open(id);
    }
  }
  for (Item& item : items) {
    const auto is_it = [&](const Item& now) {
      return now.generation == item.generation && view->lists(now);
    };
    if (!view || std::ranges::none_of(view->items_of(item.lease), is_it)) continue;
    if (slots && with_receipt(*slots, space, item).any()) continue;
    checked.open.add(item);
    // So many bad copies could hide a receipt.
    if (slots &&
        !disks_.is_majority(reader_.sound(*slots, space.first + item.receipt, view->unfilled))) {
      ++checked.unlisted;
      continue;
    }
    LostLease lease = judge(id, item, slots.get());
    if (lease.state == GuestState::kLost) {
      item.defined = lease.defined;
      checked.lost.push_back({{id, std::move(item)}, std::move(lease)});
      continue;
    }
    const Trial open = last_trial(*slots, space, item).value();
    auto& rescuers = known_.at(id).rescuers;
    if (std::ranges::count(rescuers, std::pair(open.id, open.epoch)) == 0)
      rescuers.emplace_back(open.id, open.epoch);
    checked.starting.push_back({{id, std::move(item)}, std::move(lease)});
  }
  co_return checked;
}

Task<std::optional<Estates::Lost>> Estates::look_up(std::string lease) {
  co_await refresh();
  const Names::Hash name = Names::hash(lease);
  const Wanted named = [&](const View& view) {
    const std::span<const Item> items = view.items_of(lease);
    return std::vector(items.begin(), items.end());
  };
  std::optional<Lost> last;
  for (const auto& [id, known] : known_) {
    if (!may_have(known, name)) continue;
    for (Lost& lost : (co_await check(id, named, true)).lost) {
      if (!last || is_later(lost, *last)) last = std::move(lost);
    }
  }
  co_return last;
}

Task<Estates::Listed> Estates::list(LostQuery query, bool is_watching) {
  const auto is_unknown = [this](HostId id) { return !known_.contains(id); };
  if ((!query.unchecked && !is_watching) || query.estates.empty() ||
      std::ranges::any_of(query.estates, is_unknown))
    co_await read_verdicts();
  co_await refresh();
  const std::set<HostId> estates(query.estates.begin(), query.estates.end());
  const std::set<std::string> names(query.names.begin(), query.names.end());
  std::vector<Names::Hash> hashes;
  std::ranges::transform(names, std::back_inserter(hashes), Names::hash);
  const auto is_worth_reading = [&](HostId id, const Known& known) {
    if (!known.view || (!estates.empty() && !estates.contains(id))) return false;
    if (query.only_defined && known.view->count().defined == 0) return false;
    if (names.empty()) return known.view->count().leases > 0;
    return std::ranges::any_of(hashes, [&](Names::Hash name) { return may_have(known, name); });
  };
  const bool of_guests = query.scope != LostQuery::Scope::kLost;
  const Wanted matching = [&](const View& view) {
    std::vector<Item> items;
    std::ranges::copy_if(view.whole->index.items, std::back_inserter(items), [&](const Item& item) {
      return (names.empty() || names.contains(item.lease)) &&
             (!query.only_defined || item.defined != Defined::kNone) &&
             (!of_guests || is_guest(item.lease, item.defined));
    });
    return items;
  };

  Listed listed;
  LostList& list = listed.list;
  std::map<std::string, Lost> by_name;
  auto next = known_.begin();
  const auto check_some = [&]() -> Task<> {
    while (next != known_.end()) {
      const auto& [id, known] = *next++;
      if (!is_worth_reading(id, known)) continue;
      Checked checked = co_await check(id, matching, !query.unchecked);
      list.unlisted += checked.unlisted;
      if (of_guests) std::ranges::move(checked.starting, std::back_inserter(checked.lost));
      for (Lost& lost : checked.lost) {
        lost.item = {.generation = lost.item.generation, .trial = lost.item.trial};
        Lost& kept = by_name[lost.lease.name];
        if (is_later(lost, kept)) kept = std::move(lost);
      }
    }
  };
  std::vector<Task<>> checkers;
  std::generate_n(std::back_inserter(checkers), kEstatesAtOnce, std::ref(check_some));
  co_await run_together(scheduler_, std::move(checkers));
  list.leases.reserve(by_name.size());
  for (auto& [name, lost] : by_name) {
    if (of_guests && !is_guest(name, lost.lease.defined)) continue;
    if (lost.item.trial == kNoSlot) listed.without_trials.push_back(name);
    list.leases.push_back(std::move(lost.lease));
  }
  co_return listed;
}

Task<Estates::Size> Estates::count(HostId id) {
  co_await read_head(id);
  Size size{known_.at(id).ended};
  const Wanted all = [](const View& view) { return view.whole->index.items; };
  const Checked checked = co_await check(id, all, true);
  size.open = checked.open;
  for (const Lost& lost : checked.lost) {
    size.lost.add(lost.item);
    if (lost.lease.generation != lost.item.generation)
      size.last_trial = std::max(size.last_trial, lost.lease.generation);
  }
  co_return size;
}

}  // namespace tenure::wills
