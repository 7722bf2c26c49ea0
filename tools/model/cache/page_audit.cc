#include "model/cache/page_audit.h"

#include "model/cache/cells.h"
#include "model/cache/head.h"

namespace tenure::model::cache {
namespace {

// Finds the IDs of which the disk has that record or a later one, each page that it names, and
// an open gate.
Task<bool> survey(Link link, const ById<Record>& needed, Ids& whole) {
  ById<std::optional<Record>> records;
  ById<ByRow<std::optional<Page>>> pages;
  ByGroup<std::optional<bool>> gates;
  Trip trip(link);
  for (int group = 0; group < kGroups; ++group) trip.read(link.image.gates[group], gates[group]);
  for (int id = 0; id < kIds; ++id) {
    trip.read(link.image.records[id], records[id]);
    for (int row = 0; row < kRows; ++row) trip.read(link.image.pages[row][id], pages[id][row]);
  }
  if (!co_await trip.finish()) co_return false;
  for (int id = 0; id < kIds; ++id) {
    whole[id] = records[id] && records[id]->stamp >= needed[id].stamp;
    const bool closed = link.world.has_gate(group_of(id)) && !gates[group_of(id)].value_or(false);
    if (closed && link.world.keeps(Rule::kAuditChecksGates)) whole.reset(id);
    for (int row = 0; row < kRows && link.world.keeps(Rule::kAuditChecksPages); ++row) {
      const Stamp named{needed[id].stamp.incarnation, needed[id].page_versions[row]};
      if (named.version != 0 && !(pages[id][row] && pages[id][row]->stamp >= named))
        whole.reset(id);
    }
  }
  co_return true;
}

// What the survey saw may never have had a flag, even on a disk that lost nothing.
Task<bool> sweep_everything(Link link) {
  World& world = link.world;
  std::vector<Task<bool>> steps;
  if (world.keeps(Rule::kAuditSweepsEveryDisk) ||
      world.disks[link.disk].cache_vouched_for != link.session) {
    for (int group = 0; group < kGroups; ++group) steps.push_back(sweep(link, group));
    if (world.keeps(Rule::kAuditRefreshesTable)) steps.push_back(refresh_table(link));
  }
  return all_succeed(world, std::move(steps));
}

// A *laggard* is whole on too few disks. A live one will mend that. Returns whether it is dead.
bool post_laggard(World& world, int id, int incarnation) {
  if (world.fates[incarnation].verdict == Fate::kNoVerdict) return false;
  if (incarnation != 0 && world.keeps(Rule::kDeadLaggardIsPosted)) {
    world.reach("a dead laggard was posted");
    world.posted_laggards[id] = std::max(world.posted_laggards[id], incarnation);
  }
  return true;
}

Task<> audit(Self& self, Trust& trust) {
  World& world = self.world;
  Sessions began{};
  for (int disk = 0; disk < world.weather.disks; ++disk) began[disk] = Link(self, disk).session;
  ById<Record> needed;
  std::vector<Task<bool>> proofs;
  const auto prove = [&](int id) -> Task<bool> {
    needed[id] = co_await trust.prove(id);
    co_return true;
  };
  proofs.reserve(kIds);
  for (int id = 0; id < kIds; ++id) proofs.push_back(prove(id));
  co_await all_succeed(world, std::move(proofs));

  const auto everything = [&](DiskSet disks) { return world.is_everything(disks); };
  ByDisk<Ids> whole;
  const auto read = [&](Link link) { return survey(link, needed, whole[link.disk]); };
  std::array<std::function<Task<bool>(Link)>, 2> steps{read, sweep_everything};
  if (!world.keeps(Rule::kAuditSweepsLast)) std::ranges::reverse(steps);
  DiskSet passed = disks_in(began);
  for (const auto& step : steps) passed &= unbroken(began, co_await gather(self, step, everything));

  for (int id = 0; id < kIds; ++id) {
    DiskSet holders;
    for (int disk = 0; disk < kMostDisks; ++disk) holders[disk] = passed[disk] && whole[disk][id];
    if (world.is_majority(holders)) continue;
    if (!world.is_majority(passed) || !post_laggard(world, id, needed[id].stamp.incarnation))
      co_return;
  }
  world.reach("a cache was vouched for");
  for (int place = 0; place < kMostDisks; ++place) {
    int& vouched_for = world.disks[place].cache_vouched_for;
    if (passed[place]) vouched_for = std::max(vouched_for, began[place]);
  }
}

}  // namespace

Task<> keep_auditing_pages(Self& self, Trust& trust) {
  World& world = self.world;
  const auto is_unsound = [](const Disk& disk) { return disk.cache_vouched_for != disk.session; };
  for (;;) {
    co_await world.time.sleep(world.time.about(80ms));
    if (std::ranges::any_of(world.disks, is_unsound)) co_await audit(self, trust);
  }
}

}  // namespace tenure::model::cache
