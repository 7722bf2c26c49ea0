#include "protocol/admin/cordons.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = Cordons::kTimeToHear - 1s;
constexpr Duration kRetryAfter = 20ms;
constexpr Duration kPatienceWithWrites = 10s;
constexpr Duration kPatienceAtFirst = 2s;
// About so many hosts mend a disk that has returned.
constexpr uint64_t kMenders = 16;

}  // namespace

Cordons::Cordons(Disks& disks, std::string own_name, std::function<bool()> may_write,
                 std::function<size_t()> count_hosts, std::function<void(bool)> on_news)
    : disks_(disks),
      own_name_(std::move(own_name)),
      may_write_(std::move(may_write)),
      count_hosts_(std::move(count_hosts)),
      on_news_(std::move(on_news)) {
  tasks_.spawn(follow());
}

Task<> Cordons::follow() {
  Scheduler& scheduler = disks_.scheduler();
  for (ReadOptions options = ReadOptions::patiently();; options = From::kMajority) {
    // Nobody may have mended this host's bucket while it was down.
    if (options.patience) options.patience = may_write_() ? Duration() : kPatienceAtFirst;
    co_await read({CordonList::sector_of(own_name_)}, options);
    if (may_write_() && has_a_new_disk() && scheduler.defends("a-returned-disk-gets-the-cordons") &&
        scheduler.random() % (count_hosts_() + 1) < kMenders)
      tasks_.spawn(read(Layout::kCordons, From::kEvery));
    // Now and then some host mends every bucket, so a new disk gets those of hosts that are down.
    if (scheduler.random() % disks_.layout().open_ids() == 0)
      tasks_.spawn(read(Layout::kCordons, From::kAll));
    co_await scheduler.sleep(kLookEvery);
  }
}

bool Cordons::has_a_new_disk() {
  const auto before = sessions_;
  for (const size_t place : places_in(disks_.taking_writes()))
    sessions_[place] = disks_[place].session();
  return sessions_ != before;
}

// Takes the newest copy of each bucket, and gives it to the disks whose copies are older or
// damaged.
Task<> Cordons::read(Range range, ReadOptions options) {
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

Task<> Cordons::copy_to(size_t place) {
  const auto copy = [&]() -> Task<bool> {
    co_await disks_.changed().until([&] { return disks_.taking_writes().test(place); });
    co_await read(Layout::kCordons, From::kAll);
    for (SectorNo sector = Layout::kCordons.first; sector < Layout::kCordons.end(); ++sector) {
      // A write is refused while the one that the read has begun is under way.
      while (list_.version(sector) != 0 && may_write_()) {
        std::vector<Extent> extents{list_.encode(sector)};
        if (co_await disks_[place].write(std::move(extents), Lane::kBallot)) break;
        co_await disks_.scheduler().sleep(kRetryAfter);
      }
    }
    co_return true;
  };
  Scheduler& scheduler = disks_.scheduler();
  if (scheduler.defends("a-repair-copies-the-cordons"))
    co_await with_deadline(scheduler, scheduler.now() + kPatienceWithWrites, copy());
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
