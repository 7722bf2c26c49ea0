// The faults that only seeds with a cache draw.

#include "sim/seed/strikes.h"

namespace tenure::sim {

std::vector<Strikes::Kind> Strikes::cache_kinds() {
  return {{"bad cells", &Strikes::bad_cells}, {"late cells", &Strikes::late_cells}};
}

// Nothing is lost with these, however many go bad, and on however many disks.
void Strikes::bad_cells(Target target) {
  if (!contents_.idle()) return;
  const Layout layout = world_.setup().layout();
  const Range region =
      random_.pick({layout.cells(), layout.cells(), layout.calls(), Range{layout.table_note(), 2}});
  const double share = random_.pick({0.3, 0.7, 1.0});
  for (const DiskNumber disk : disks_around(target.disk)) {
    // On a disk that has yet to be added, that would be somebody else's data.
    const Buffer header = world_.array(disk).storage().read(Layout::kHeaders.first, 1);
    if (world_.setup().kept.any() && !world_.setup().kept[disk] && is_blank(*header)) continue;
    world_.context().trace("FAULT {:.0f}% of sectors {}+{} of disk {} are corrupted", 100 * share,
                           region.first, region.count, disk);
    for (SectorNo sector = region.first; sector < region.end(); ++sector) {
      if (random_.chance(share)) world_.array(disk).storage().corrupt(sector, random_);
    }
  }
}

// The host's other requests overtake those for one part of the cache.
void Strikes::late_cells(Target target) {
  const Layout layout = world_.setup().layout();
  const Range region =
      random_.pick({layout.cells(), layout.cells(), layout.pages(), layout.calls(), layout.head()});
  const Duration span = random_.chance(0.7) ? random_.any_scale(2ms, 1s) : length();
  faults_.hold_sectors(target.host, disks_around(target.disk),
                       {region, any_traffic(), random_.chance(0.3)}, span);
}

}  // namespace tenure::sim
