#include "protocol/admin/cordons.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = Cordons::kTimeToHear - 1s;
constexpr Duration kPatienceWithWrites = 10s;

}  // namespace

Cordons::Cordons(Disks& disks, std::string own_name, std::function<bool()> may_write,
                 std::function<void(bool)> on_news)
    : disks_(disks),
      own_name_(std::move(own_name)),
      may_write_(std::move(may_write)),
      on_news_(std::move(on_news)) {
  tasks_.spawn(follow());
}

Task<> Cordons::follow() {
  Scheduler& scheduler = disks_.scheduler();
  for (;;) {
    co_await read({CordonList::sector_of(own_name_)}, From::kMajority);
    // Now and then some host mends every bucket, so a new disk gets those of hosts that are down.
    if (scheduler.random() % disks_.layout().open_ids() == 0)
      tasks_.spawn(read(Layout::kCordons, From::kAll));
    co_await scheduler.sleep(kLookEvery);
  }
}

// Takes the newest copy of each bucket, and gives it to the disks whose copies are older or
// damaged.
Task<> Cordons::read(Range range, From from) {
  ReadOptions options(from);
  options.takes_any_copy = true;
  const Reading reading = co_await tenure::read(disks_, range, options);
  for (SectorNo sector = range.first; sector < range.end(); ++sector) {
    std::array<std::optional<Generation>, kMaxDisks> versions;
    for (const size_t place : places_in(reading.answered()))
      versions[place] = list_.absorb(sector, reading.copy(place, sector));
    for (const size_t place : places_in(reading.answered() & disks_.taking_writes())) {
      if (versions[place] < list_.version(sector)) tasks_.spawn(write(sector, place));
    }
  }
  if (range.contains(CordonList::sector_of(own_name_))) on_news_(has(own_name_));
}

Task<> Cordons::write(SectorNo sector, size_t place) {
  if (!may_write_()) co_return;
  const Generation version = list_.version(sector);
  std::vector<Extent> extents{list_.encode(sector)};
  const bool written = co_await disks_[place].write(std::move(extents), Lane::kBallot);
  if (written && version == last_change_) have_last_change_.set(place);
  wrote_.notify();
}

Task<Chore<>> Cordons::set(std::string host, bool cordoned, Generation generation) {
  const SectorNo sector = CordonList::sector_of(host);
  co_await read({sector}, From::kAll);
  if (!list_.set(host, cordoned, generation))
    co_return setback(Setback::kRefused, "too many hosts are cordoned already");
  last_change_ = generation;
  have_last_change_.reset();
  for (const size_t place : places_in(disks_.usable())) tasks_.spawn(write(sector, place));
  const auto is_durable = [&] { return disks_.is_majority(have_last_change_); };
  if (co_await wrote_.until(is_durable, disks_.scheduler().now() + kPatienceWithWrites))
    co_return {};
  co_return setback(Setback::kUnavailable,
                    "too few disks took the change, which may yet take effect: try again");
}

}  // namespace tenure
