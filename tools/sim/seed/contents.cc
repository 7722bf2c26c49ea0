#include "sim/seed/contents.h"

#include "protocol/layout/layout.h"

#include "protocol/admin/format.h"
#include "sim/world/luns.h"

namespace tenure::sim {
namespace {

constexpr Duration kWatchEvery = 25ms;

}  // namespace

Storage with_cache_of(Storage disk, Storage& other, const Layout& layout, Random& random) {
  for (const Range region : {layout.head(), layout.pages(), layout.cells(), layout.calls()}) {
    const double share = random.pick({0.0, 0.5, 1.0, 1.0});
    for (SectorNo sector = region.first; sector < region.end(); ++sector) {
      if (random.chance(share)) disk.write(sector, *other.read(sector, 1));
    }
  }
  return disk;
}

// Crashes the disk, and starts it with other contents. `returned` runs once all hosts can know.
void ContentFaults::replace(DiskNumber disk, Storage contents, Step returned) {
  const Duration notice = context_.random.any_scale(1ms, 3s);
  const Duration away = context_.random.any_scale(1ms, 3s);
  faults_.crash_disk(disk, notice, away);
  world_.array(disk).storage() = std::move(contents);
  context_.timeline.after(std::max(notice, away) + 1ms, std::move(returned));
}

void ContentFaults::wrong_disk(DiskNumber disk, Duration length) {
  const uint32_t disks = world_.setup().disks;
  if (busy_ || world_.setup().formatted() == 1 || may_have_no_place(disk)) return;
  busy_ = true;
  const bool foreign = context_.random.chance(0.5);
  const DiskNumber twin = (disk + context_.random.between(1, disks - 1)) % disks;
  const Storage wrong = foreign ? world_.foreign_disk(disk) : world_.array(twin).storage();
  const Storage right = world_.array(disk).storage();
  context_.trace("FAULT disk {} is swapped for {}", disk,
                 foreign ? "another cluster's" : fmt::format("a copy of disk {}", twin));
  faults_.begin_doubt(disk);
  replace(disk, wrong, [] {});
  context_.timeline.after(length, [=, this] {
    if (!world_.array(disk).storage().same_contents(wrong)) {
      context_.fail("a host wrote to the wrong disk in place {}", disk);
    }
    context_.trace("disk {} is swapped back", disk);
    replace(disk, right, [this, disk] { finish({disk}); });
  });
}

void ContentFaults::wrong_path(const Hosts& hosts, DiskNumber disk, Duration length) {
  // The operator may be about to repair whatever a host has in that place.
  if ((watch_ && watch_->follows(disk)) || may_have_no_place(disk)) return;
  context_.reach("sim: some hosts have the wrong disk");
  // Not another cluster's disk: a host that had a majority of those would rightly join that
  // cluster.
  const DiskNumber twin = (disk + 1) % world_.setup().disks;
  const bool blank = twin == disk || busy_ || context_.random.chance(0.7);
  const Storage wrong = blank ? world_.blank_disk() : world_.array(twin).storage();
  const std::shared_ptr<const Storage> used = faults_.divert(hosts, disk, wrong, length);
  context_.timeline.after(length, [=, this] {
    if (!used->same_contents(wrong))
      context_.fail("a host wrote to the wrong disk in place {}", disk);
  });
}

void ContentFaults::replace_disk(DiskNumber disk, const Hosts& laggards, Duration length) {
  if (!may_forget(disk)) return;
  context_.reach("sim: some hosts keep a disk that is replaced");
  faults_.divert(laggards, disk, world_.array(disk).storage(), length);
  empty_disk(disk);
}

void ContentFaults::move_disk(DiskNumber disk, bool is_lost) {
  if (!may_forget(disk)) return;
  context_.trace("FAULT disk {} is to move, and the old one {}", disk,
                 is_lost ? "is lost" : "works");
  context_.reach("sim: a disk moves");
  faults_.crash_disk(disk, 1ms, 1ms);
  add_lun(context_, world_.array(disk), world_.setup().hosts, world_.blank_disk());
  if (is_lost) *context_.retired_luns[disk].back() = world_.blank_disk();
  keep_moving(disk, context_.retired_luns[disk].size());
  follow(disk, true);
}

// The operator gives the command again and again, until some host uses the new disk.
void ContentFaults::keep_moving(DiskNumber disk, size_t lun) {
  context_.timeline.after(context_.random.any_scale(1s, world_.setup().timers.fence), [=, this] {
    if (returned_ || !watch_ || context_.retired_luns[disk].size() != lun) return;
    returned_ = !members_with_the_right(disk).empty() && !world_.array(disk).storage().blank();
    if (returned_) return;
    keep_moving(disk, lun);
    if (has_no_header(disk)) return wipe(disk);
    if (world_.members().empty()) return;
    Clients& clients = world_.boot(context_.random.pick(world_.members()))->clients();
    clients.replace_disk(disk, newest_address(context_, disk), true, [](Result<>) {});
  });
}

// The operator here looks after disks that are the cluster's. Resizing restores the others.
bool ContentFaults::may_have_no_place(DiskNumber disk) const {
  return world_.setup().kept.any() && !world_.setup().kept[disk];
}

bool ContentFaults::may_forget(DiskNumber disk) {
  return !busy_ && !may_have_no_place(disk) && MinorityWatch(world_, {disk}).assumption_holds();
}

// The cache may go back without the rest, or stay without it.
Storage ContentFaults::torn(DiskNumber disk, Storage old) {
  const Layout layout = world_.setup().layout();
  Storage& now = world_.array(disk).storage();
  Random& random = context_.random;
  if (!layout.has_cache() || now.label() != old.label() || random.chance(0.3)) return old;
  context_.reach("sim: a restore is torn");
  return random.chance(0.6) ? with_cache_of(now, old, layout, random)
                            : with_cache_of(std::move(old), now, layout, random);
}

void ContentFaults::old_disk(DiskNumber disk, Duration age) {
  if (!may_forget(disk)) return;
  busy_ = true;
  context_.trace("disk {} is copied", disk);
  context_.timeline.after(age, [this, disk, copy = world_.array(disk).storage()] {
    busy_ = false;
    if (!may_forget(disk)) return;
    context_.trace("FAULT disk {} is restored from the copy", disk);
    context_.reach("sim: a disk comes back old");
    replace(disk, torn(disk, copy), [this] { returned_ = true; });
    follow(disk, true);
  });
}

void ContentFaults::two_old_disks(DiskNumber first, DiskNumber second, Duration age, Duration gap) {
  if (!may_forget(first)) return;
  old_disk(first, age);
  context_.timeline.after(age + gap, [=, this, copy = world_.array(second).storage()] {
    if (!watch_ || watch_->disks() != Disks{first} || !returned_ || progress_waived_) return;
    if (world_.array(second).storage().label() != copy.label()) return;
    if (!MinorityWatch(world_, {first, second}).assumption_holds()) return;
    context_.trace("FAULT disk {} is restored from a copy as old", second);
    context_.reach("sim: two disks come back old");
    watch_.emplace(world_, Disks{first, second});
    faults_.begin_doubt(second);
    returned_ = false;
    replace(second, torn(second, copy), [this] { returned_ = true; });
  });
}

void ContentFaults::restore(DiskNumber disk, const Storage& copy, const Faults::Notice& notice) {
  if (busy_ || !MinorityWatch(world_, {disk}).assumption_holds()) return;
  faults_.restore_disk(disk, torn(disk, copy), notice);
  returned_ = true;
  follow(disk, true);
}

void ContentFaults::empty_disk(DiskNumber disk) {
  if (!may_forget(disk)) return;
  context_.trace("FAULT disk {} is wiped", disk);
  context_.reach("sim: a disk comes back empty");
  replace(disk, world_.blank_disk(), [this, disk] { operate(disk); });
  follow(disk, true);
}

// Most pages and cells stay as they were formatted, and nobody reads those.
SectorNo ContentFaults::any_sector(Storage& storage) {
  const Layout layout = world_.setup().layout();
  for (;;) {
    const SectorNo sector = storage.any_sector(context_.random);
    if (!Range::between(layout.pages().first, layout.calls().end()).contains(sector) ||
        stamp_of(sector_at(*storage.read(sector, 1), 0)) != Stamp() || context_.random.chance(0.01))
      return sector;
  }
}

void ContentFaults::corrupt_sector(DiskNumber disk) {
  if (!may_forget(disk) && !context_.random.chance(0.2)) return;
  Storage& storage = world_.array(disk).storage();
  if (busy_ && !catching_up()) return;
  if (storage.blank() || may_have_no_place(disk)) return;
  const SectorNo sector =
      context_.random.chance(0.6) ? storage.last_written() : any_sector(storage);
  context_.trace("FAULT sector {} of disk {} is corrupted", sector, disk);
  context_.reach("sim: a sector is corrupted");
  storage.corrupt(sector, context_.random);
  if (sector % 3 == 0) storage.spoil(sector);
  const Layout layout = world_.setup().layout();
  if (sector >= layout.doors(1).first && sector < layout.doors(layout.host_ids).end())
    bad_doors_.emplace_back(disk, sector, *storage.read(sector, 1));
  // Outages end, so only damage to the sole disk, or to a second one, may be beyond mending.
  if (world_.setup().minority() == 0 || (watch_ && watch_->disks() != Disks{disk})) {
    return waive_progress(disk, sector);
  }
  if (watch_) {
    watch_.emplace(world_, Disks{disk});
    return;
  }
  operate(disk);
  follow(disk, false);
}

std::vector<HostId> ContentFaults::ids_with_bad_doors() const {
  const Layout layout = world_.setup().layout();
  std::vector<HostId> ids;
  for (const auto& [disk, sector, damaged] : bad_doors_) {
    if (*world_.array(disk).storage().read(sector, 1) == damaged)
      ids.push_back((sector - layout.doors(1).first) / 2 + 1);
  }
  return ids;
}

void ContentFaults::follow(DiskNumber disk, bool lost_writes) {
  if (!watch_) {
    busy_ = true;
    watch_.emplace(world_, Disks{disk});
    faults_.begin_doubt(disk);
  }
  if ((lost_writes || wiped_ || watch_->disks().size() > 1) && !watch_->assumption_holds()) {
    context_.trace("the run ends here: the Minority assumption no longer holds");
    context_.reach("sim: cut short by the Minority assumption");
    return world_.halt();
  }
  if (returned_ && has_no_header(disk)) {
    returned_ = false;
    operate(disk);
  }
  if (returned_ && watch_->caught_up()) return finish(Disks(watch_->disks()));
  context_.timeline.after(kWatchEvery, [=, this] { follow(disk, lost_writes); });
}

// Looks at the status until the disk is back in the cluster, and repairs it if that is asked for.
void ContentFaults::operate(DiskNumber disk) {
  context_.timeline.after(context_.random.between(500ms, 3s), [this, disk] {
    if (returned_ || !watch_) return;
    operate(disk);
    if (has_no_header(disk)) return wipe(disk);
    const Hosts members = members_with_the_right(disk);
    if (members.empty()) return;
    Clients& clients = world_.boot(context_.random.pick(members))->clients();
    const uint32_t label = world_.array(disk).storage().label();
    clients.status({}, [this, &clients, disk, label](const ClusterStatus& status) {
      const Storage& storage = world_.array(disk).storage();
      if (!watch_ || storage.label() != label) return;
      const DiskStatus::State state = status.disks.at(disk).state;
      // No image is on the disk that laggards keep, and a repair under them is the harder case.
      const bool vacated = members_with_the_right(disk) != world_.members();
      if (state == DiskStatus::State::kEmpty) {
        vacated ? clients.repair_disk(
                      disk, [](Result<>) {}, true)
                : clients.repair_disk_of_same_array(disk, [](Result<>) {});
      }
      if (status.disks.at(disk).is_usable() || state == DiskStatus::State::kStale) {
        returned_ = !storage.blank();
      }
    });
  });
}

Hosts ContentFaults::members_with_the_right(DiskNumber disk) {
  Hosts hosts = world_.members();
  std::erase_if(hosts, [&](HostNumber host) {
    return world_.array(disk).diversion(host) ||
           world_.boot(host)->daemon().connection(disk).diverted();
  });
  return hosts;
}

bool ContentFaults::has_no_header(DiskNumber disk) {
  Storage& storage = world_.array(disk).storage();
  const Buffer headers = storage.read(Layout::kHeaders.first, Layout::kHeaders.count);
  const Buffer signpost = storage.read(Layout::kSignpost.first, Layout::kSignpost.count);
  return with_signpost(decode_headers(*headers), *signpost).kind == Label::Kind::kOtherData;
}

// With no good header a damaged disk may be somebody else's, so the operator empties it.
void ContentFaults::wipe(DiskNumber disk) {
  if (context_.now() <= faults_.calm_at() || !watch_->assumption_holds()) return;
  context_.trace("disk {} has no header left, and is wiped", disk);
  wiped_ = true;
  replace(disk, world_.blank_disk(), [] {});
}

void ContentFaults::waive_progress(DiskNumber disk, SectorNo sector) {
  context_.trace("disk {} may never be mended, so progress is no longer demanded", disk);
  progress_waived_ = true;
  context_.reach("sim: corruption beyond a minority");
  // Renewals need no other sector that they do not rewrite.
  if (Layout::kHeaders.contains(sector)) faults_.doubt_for_good(disk);
}

void ContentFaults::finish(const Disks& disks) {
  for (const DiskNumber disk : disks) {
    context_.trace("disk {} counts as sound again", disk);
    faults_.end_doubt(disk);
  }
  watch_.reset();
  returned_ = false;
  wiped_ = false;
  busy_ = false;
}

}  // namespace tenure::sim
