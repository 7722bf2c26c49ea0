#include "model/cache/losses.h"

namespace tenure::model::cache {
namespace {

template <typename T>
void put_back(VirtualTime& dice, double share, T& sectors, const T& old) {
  if constexpr (std::ranges::range<T>) {
    for (size_t index = 0; index < old.size(); ++index)
      put_back(dice, share, sectors[index], old[index]);
  } else if (dice.chance(share)) {
    sectors = old;
  }
}

void restore(VirtualTime& dice, Image& image, const Image& old) {
  const bool torn = dice.chance(0.6);
  const auto region = [&](auto Image::* sectors) {
    put_back(dice, torn ? dice.one_of({0., 0.5, 1.}) : 1, image.*sectors, old.*sectors);
  };
  region(&Image::records);
  region(&Image::pages);
  region(&Image::gates);
  region(&Image::table_flag);
  region(&Image::table_note);
  region(&Image::flags);
  region(&Image::notes);
  region(&Image::calls);
  region(&Image::replies);
}

}  // namespace

Task<> keep_losing_writes(World& world) {
  for (;;) {
    const int place = world.time.below(world.weather.disks);
    Disk& disk = world.disks[place];
    const Image old = world.time.chance(0.4) ? Image() : disk.image;
    co_await world.time.sleep(world.time.about(150ms));
    DiskSet unsound;
    for (int other = 0; other < kMostDisks; ++other)
      unsound[other] = world.disks[other].vouched_for != world.disks[other].session;
    if (world.is_majority(unsound.set(place))) continue;
    world.reach(unsound.count() > 1 ? "two of five disks forgot" : "a disk forgot");
    restore(world.time, disk.image, old);
    ++disk.session;
  }
}

}  // namespace tenure::model::cache
