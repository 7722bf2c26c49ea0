#include "model/cache/finder.h"

namespace tenure::model::cache {

Task<std::optional<Sight>> Finder::announce_and_find(Sought sought) {
  const auto majority = [this](DiskSet disks) { return world_.is_majority(disks); };
  const Way first = world_.time.chance(world_.weather.calling) ? Way::kCall : Way::kFlagsWithPages;
  Search found;
  for (const Way way : {first, Way::kFlagsAfterPages}) {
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
  if (world_.is_plain(self_.id)) co_return co_await ledger_.await_on(link);
  const bool pages_first =
      way == Way::kFlagsAfterPages || (way == Way::kCall && world_.keeps(Rule::kCallAfterPages));
  if (pages_first && !co_await ledger_.await_on(link)) co_return false;

  const int own_group = group_of(self_.id);
  Flags flags;
  Trip trip(link);
  Trip unheeded(link);
  for (int row = 0; row < kRows; ++row) {
    if (sought[row].none()) continue;
    if (own_group >= world_.weather.open_groups) {
      (world_.keeps(Rule::kClaimOpensGate) ? trip : unheeded)
          .write(link.image.gates[row][own_group], true);
    }
    if (way == Way::kCall || !world_.keeps(Rule::kClaimRaisesFlag)) continue;
    flags[row] = {trip.write_nonce(link.image.flags[row][own_group])};
    Index& early = flags[row]->early;
    for (int group = 0; group < kGroups; ++group) {
      trip.read(link.image.notes[row][group], early.notes[group], Rule::kBadCellIsStale);
      if (!world_.keeps(Rule::kFlagsAfterClaim))
        trip.read(link.image.flags[row][group], early.flags[group]);
      if (!world_.keeps(Rule::kGatesAfterClaim))
        trip.read(link.image.gates[row][group], early.gates[group]);
    }
  }
  if (way == Way::kCall && !co_await call_for_a_sweep(link)) co_return false;
  if (!co_await trip.finish() || !co_await ledger_.await_on(link)) co_return false;
  acknowledged = flags;
  co_return true;
}

Task<Finder::Search> Finder::search(Sought sought, ByDisk<Flags>& flags) {
  Sight sight{trust_.laggards()};
  for (int id = 0; world_.is_plain(id); ++id) sight.suspects.set(id);
  const auto step = [&](Link link) -> Task<bool> {
    for (int row = 0; row < kRows; ++row) {
      std::optional<Flagged>& own = flags[link.disk][row];
      if (sought[row].any() && !co_await screen(link, row, sought[row], own ? &*own : nullptr, sight))
        co_return false;
    }
    co_return true;
  };
  const auto counts = trust_.quorum();
  const Sessions answered = co_await gather(self_, step, counts);
  sight.suspects.reset(self_.id);
  co_return Search{sight, answered, counts(disks_in(answered))};
}

}  // namespace tenure::model::cache
