#include "model/cache/finder.h"

namespace tenure::model::cache {

Task<std::optional<Sight>> Finder::announce_and_find(Sought sought) {
  const auto majority = [this](DiskSet disks) { return world_.is_majority(disks); };
  Search found;
  for (const bool first : {true, false, false}) {
    if (!first && !found.counts)
      co_await world_.time.sleep(world_.time.about(world_.time.one_of({10ms, 150ms})));
    Way way = Way::kFlagsAfterPages;
    if (first && majority(world_.with_a_sound_cache())) way = Way::kFlagsWithPages;
    if (first && world_.time.chance(world_.weather.calling)) way = Way::kCall;
    if (!ledger_.has_pages()) way = Way::kTableFlag;
    ByDisk<Flags> flags;
    const auto step = [&](Link link) { return announce(link, sought, way, flags[link.disk]); };
    const Sessions announced = co_await gather(self_, step, majority);
    if (!majority(disks_in(announced))) continue;
    if (found.counts && !world_.keeps(Rule::kLookAfterSecondFlag)) co_return found.sight;

    found = co_await search(sought, flags);
    DiskSet holders = unbroken(announced, found.answered);
    // Such a flag may have landed before its page, and another host's flag and note in between.
    if (way == Way::kFlagsWithPages && world_.keeps(Rule::kFlagMustStand)) {
      const auto fell = [](const std::optional<Flagged>& flag) { return flag && !flag->stood; };
      for (int disk = 0; disk < kMostDisks; ++disk) {
        if (std::ranges::none_of(flags[disk], fell)) continue;
        if (holders[disk]) world_.reach("a flag did not stand");
        holders.reset(disk);
      }
    }
    if (found.counts && majority(holders)) co_return found.sight;
  }
  co_return std::nullopt;
}

Task<std::optional<Sight>> Finder::find(Sought sought) {
  ByDisk<Flags> none;
  const Search found = co_await search(sought, none);
  co_return found.counts ? std::optional(found.sight) : std::nullopt;
}

Task<bool> Finder::announce(Link link, Sought sought, Way way, Flags& acknowledged) {
  if (way == Way::kTableFlag) co_return co_await announce_unpaged(link);
  const bool pages_first =
      way == Way::kFlagsAfterPages || (way == Way::kCall && world_.keeps(Rule::kCallAfterPages));
  if (pages_first && !co_await ledger_.await_on(link)) co_return false;

  const int own_group = group_of(self_.id);
  Flags flags;
  Trip trip(link);
  for (int row = 0; row < kRows; ++row) {
    if (sought[row].none()) continue;
    if (way == Way::kCall || !world_.keeps(Rule::kClaimRaisesFlag)) continue;
    flags[row] = {trip.write_nonce(link.image.flags[row][own_group])};
    Index& early = flags[row]->early;
    for (int group = 0; group < kGroups; ++group) {
      trip.read(link.image.notes[row][group], early.notes[group], Rule::kBadCellIsStale);
      if (!world_.keeps(Rule::kFlagsAfterClaim))
        trip.read(link.image.flags[row][group], early.flags[group]);
    }
  }
  if (way == Way::kCall && !co_await call_for_a_sweep(link)) co_return false;
  if (!co_await trip.finish() || !co_await ledger_.await_on(link)) co_return false;
  acknowledged = flags;
  co_return true;
}

// Once is enough, for as long as the record says so and the connection lasts.
Task<bool> Finder::announce_unpaged(Link link) {
  const std::pair spell(link.session, ledger_.unpaged_since());
  if (world_.keeps(Rule::kTableFlagAfterRecord) && !co_await ledger_.await_on(link))
    co_return false;
  if (table_flagged_[link.disk] != spell) {
    Trip trip(link);
    trip.write_nonce(link.image.table_flag);
    if (!co_await trip.finish()) co_return false;
    table_flagged_[link.disk] = spell;
  }
  co_return co_await ledger_.await_on(link);
}

Task<Finder::Search> Finder::search(Sought sought, ByDisk<Flags>& flags) {
  const DiskSet sound = world_.with_a_sound_cache();
  if (!world_.is_majority(sound)) co_return co_await search_table();
  Sight sight{posted_laggards()};
  const Head assumed = known_;
  const auto step = [&](Link link) {
    std::vector<Task<bool>> reads;
    reads.push_back(read_head(link, assumed, known_, sight.suspects));
    for (int row = 0; row < kRows; ++row) {
      std::optional<Flagged>& own = flags[link.disk][row];
      if (sought[row].any())
        reads.push_back(screen(link, row, assumed.open, sought[row], own ? &*own : nullptr, sight));
    }
    return all_succeed(world_, std::move(reads));
  };
  const auto counts = [&](DiskSet answered) { return world_.is_majority(answered & sound); };
  const Sessions answered = co_await gather(self_, step, counts);
  sight.suspects.reset(self_.id);
  co_return Search{sight, answered, counts(disks_in(answered))};
}

// With nothing assumed, every ID behind an open gate is a suspect.
Task<Finder::Search> Finder::search_table() {
  world_.reach("a ballot did without the cache");
  Sight sight;
  const auto step = [&](Link link) { return read_head(link, {}, known_, sight.suspects); };
  const auto counts = trust_.quorum();
  const Sessions answered = co_await gather(self_, step, counts);
  sight.suspects.reset(self_.id);
  co_return Search{sight, answered, counts(disks_in(answered))};
}

// An heir that says that it is paged has announced all that it inherited.
Ids Finder::posted_laggards() const {
  Ids ids;
  for (int id = 0; id < kIds; ++id) {
    const Record& record = trust_.newest(id);
    const int posted = world_.posted_laggards[id];
    ids[id] = posted != 0 && (record.stamp.incarnation <= posted || record.unpaged);
  }
  return ids;
}

}  // namespace tenure::model::cache
