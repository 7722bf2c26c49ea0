#include "model/cache/trust.h"

namespace tenure::model::cache {

std::function<bool(DiskSet)> Trust::quorum() const {
  DiskSet trusted;
  for (int disk = 0; disk < world_.weather.disks; ++disk)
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
  ByDisk<Table> tables;
  const auto read = [&](Link link) { return read_table(link, tables[link.disk]); };
  const Sessions surveyed = co_await gather(self_, read, everything);
  const bool complete = everything(disks_in(surveyed));
  if (!world_.is_majority(disks_in(surveyed)) || !(complete || has_heard_from_all(saved)))
    co_return;
  const auto open = [this](Link link) { return open_gates(link); };
  const DiskSet passed = unbroken(surveyed, co_await gather(self_, open, everything));

  bool sound = true;
  for (int id = 0; id < kIds; ++id) {
    const Record& record = roster_[id];
    DiskSet holders;
    for (int disk = 0; disk < kMostDisks; ++disk)
      holders[disk] = passed[disk] && tables[disk][id]->stamp >= record.stamp;
    sound &= world_.is_majority(holders) || post_if_dead({record.stamp, record.highest});
  }
  for (int place = 0; place < kMostDisks; ++place) {
    if (!passed[place]) continue;
    trusted_[place] = surveyed[place];
    Disk& disk = world_.disks[place];
    if (sound) disk.vouched_for = std::max(disk.vouched_for, surveyed[place]);
  }
  world_.reach(complete ? "an audit read every disk" : "an audit was blind");
}

// It heeds no gates, as those may have been lost too. A disk with a bad record does not count.
Task<bool> Trust::read_table(Link link, Table& table) {
  Trip trip(link);
  for (int id = 0; id < kIds; ++id) trip.read(link.image.records[id], table[id]);
  if (!co_await trip.finish()) co_return false;
  for (int id = 0; id < kIds; ++id) absorb(id, table[id]);
  co_return std::ranges::count(table, false, &std::optional<Record>::has_value) == 0;
}

Task<bool> Trust::open_gates(Link link) {
  Trip trip(link);
  for (int id = 0; id < kIds && world_.keeps(Rule::kAuditOpensGates); ++id) {
    if (roster_[id].stamp != Stamp() && world_.has_gate(group_of(id)))
      trip.write(link.image.gates[group_of(id)], true);
  }
  co_return co_await trip.finish();
}

// Blind trust: the host has each record that a pulse names. For a dead host's, it stands in for the
// peer that reaches the other disks and posts.
bool Trust::has_heard_from_all(const ById<Saved>& saved) {
  for (int id = 0; id < kIds; ++id) {
    if (roster_[id].stamp < saved[id].stamp && !post_if_dead(saved[id])) return false;
  }
  return true;
}

bool Trust::post_if_dead(Saved record) {
  if (world_.time.now() < world_.fates[record.stamp.incarnation].drained) return false;
  world_.posted_highest = std::max(world_.posted_highest, record.highest);
  return true;
}

}  // namespace tenure::model::cache
