#include "model/cache/trust.h"

#include <span>

#include "model/cache/cells.h"

namespace tenure::model::cache {

std::function<bool(DiskSet)> Trust::quorum() const {
  DiskSet trusted;
  for (int disk = 0; disk < kMostDisks; ++disk)
    trusted[disk] = trusted_[disk] == world_.disks[disk].session;
  if (!world_.keeps(Rule::kUntrustedReadsAll)) trusted.set();
  if (!world_.is_majority(trusted)) world_.reach("a read needed every disk");
  return [&world = world_, trusted](DiskSet answered) {
    return world.is_majority(answered & trusted) || world.is_everything(answered);
  };
}

Task<Record> Trust::prove(int id) {
  const auto read = [&](Link link) -> Task<bool> {
    std::optional<Record> record;
    Trip trip(link);
    trip.read(link.image.records[id], record);
    if (!co_await trip.finish()) co_return false;
    absorb(id, record);
    co_return record.has_value();
  };
  for (;;) {
    const auto counts = quorum();
    if (counts(disks_in(co_await gather(self_, read, counts)))) co_return roster_[id];
    co_await world_.time.sleep(world_.time.about(20ms));
  }
}

void Trust::absorb(int id, const std::optional<Record>& record) {
  if (record && record->stamp > roster_[id].stamp) roster_[id] = *record;
}

Task<> Trust::keep_auditing() {
  for (;;) {
    co_await world_.time.sleep(world_.time.about(30ms));
    bool wanted = false;
    for (int place = 0; place < world_.weather.disks; ++place) {
      const Disk& disk = world_.disks[place];
      trusted_[place] = std::max(trusted_[place], disk.vouched_for);
      wanted |= disk.vouched_for != disk.session;
    }
    if (wanted && world_.time.chance(0.3)) co_await audit();
  }
}

Task<> Trust::audit() {
  const ById<Saved> saved = world_.saved;
  const auto everything = [this](DiskSet disks) { return world_.is_everything(disks); };
  ByDisk<Survey> surveys;
  const auto read = [&](Link link) { return read_everything(link, surveys[link.disk]); };
  const auto sweep = [this](Link link) { return sweep_everything(link); };

  // A page that was seen here may never have had a flag. The sweep puts one after it.
  const bool sweeps_last = world_.keeps(Rule::kAuditSweepsLast);
  Sessions swept{};
  if (!sweeps_last) swept = co_await gather(self_, sweep, everything);
  const Sessions surveyed = co_await gather(self_, read, everything);
  const bool complete = everything(disks_in(surveyed));
  if (!world_.is_majority(disks_in(surveyed)) || !(complete || has_heard_from_all(saved))) co_return;
  if (sweeps_last) swept = co_await gather(self_, sweep, everything);
  const DiskSet passed = unbroken(surveyed, swept);

  Ids laggards;
  for (int id = 0; id < kIds; ++id) {
    DiskSet whole;
    for (int disk = 0; disk < kMostDisks; ++disk) whole[disk] = is_whole(surveys[disk], id);
    laggards[id] = !world_.is_majority(whole & passed) &&
                   !post_if_dead({roster_[id].stamp, roster_[id].highest});
  }
  if (world_.keeps(Rule::kLaggardsAreSuspects)) laggards_ = laggards;
  const bool sound = laggards.none() || !world_.keeps(Rule::kVouchWithoutLaggards);
  for (int place = 0; place < kMostDisks; ++place) {
    if (!passed[place]) continue;
    trusted_[place] = surveyed[place];
    Disk& disk = world_.disks[place];
    if (sound) disk.vouched_for = std::max(disk.vouched_for, surveyed[place]);
  }
  world_.reach(complete ? "an audit read every disk" : "an audit was blind");
  world_.reach(sound ? "an audit led to a voucher" : "an audit found laggards");
}

// It heeds no gates, as those may have been lost too. A disk with a bad record does not count.
Task<bool> Trust::read_everything(Link link, Survey& survey) {
  Trip trip(link);
  for (int id = 0; id < kIds; ++id) {
    trip.read(link.image.records[id], survey.records[id]);
    for (int row = 0; row < kRows; ++row) trip.read(link.image.pages[row][id], survey.pages[row][id]);
  }
  if (!co_await trip.finish()) co_return false;
  for (int id = 0; id < kIds; ++id) absorb(id, survey.records[id]);
  co_return std::ranges::all_of(survey.records, &std::optional<Record>::has_value);
}

Task<bool> Trust::sweep_everything(Link link) {
  if (!world_.keeps(Rule::kAuditSweepsEveryDisk) && trusted_[link.disk] == link.session)
    co_return true;
  for (int group = world_.weather.plain_groups; group < kGroups; ++group) {
    const auto records = std::span(roster_).subspan(group * kIdsInAGroup, kIdsInAGroup);
    if (std::ranges::count(records, Stamp(), &Record::stamp) == kIdsInAGroup) continue;
    Trip opening(link);
    for (int row = 0; row < kRows && world_.keeps(Rule::kAuditOpensGates); ++row)
      opening.write(link.image.gates[row][group], true);
    if (!co_await sweep(link, group) || !co_await opening.finish()) co_return false;
  }
  co_return true;
}

// Blind trust: the host has each record that a pulse names. For a dead host's, it stands in for the
// peer that reaches the other disks and posts.
bool Trust::has_heard_from_all(const ById<Saved>& saved) {
  for (int id = 0; id < kIds; ++id) {
    if (roster_[id].stamp < saved[id].stamp && !post_if_dead(saved[id])) return false;
  }
  return true;
}

bool Trust::is_whole(const Survey& survey, int id) const {
  const Record& newest = roster_[id];
  if (!survey.records[id] || survey.records[id]->stamp < newest.stamp) return false;
  if (world_.is_plain(id) || !world_.keeps(Rule::kAuditChecksPages)) return true;
  for (int row = 0; row < kRows; ++row) {
    const std::optional<Page>& page = survey.pages[row][id];
    if (!page || page->stamp < Stamp{newest.stamp.incarnation, newest.page_versions[row]})
      return false;
  }
  return true;
}

bool Trust::post_if_dead(Saved record) {
  if (world_.time.now() < world_.fates[record.stamp.incarnation].drained) return false;
  world_.posted_highest = std::max(world_.posted_highest, record.highest);
  return true;
}

}  // namespace tenure::model::cache
