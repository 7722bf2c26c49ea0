#include "protocol/admin/cordons.h"

#include "protocol/layout/filter.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = Cordons::kTimeToHear - 1s;
constexpr Duration kPatienceWithWrites = 10s;
constexpr size_t kMostInABucket = (kPayloadBytes - 1) / sizeof(uint64_t);

size_t bucket_of(const LeaseKey& host) { return host.high % Layout::kCordons.count; }
SectorNo sector_of(const LeaseKey& host) { return Layout::kCordons.first + bucket_of(host); }

}  // namespace

Cordons::Cordons(Disks& disks, std::string own_name, std::function<bool()> may_write,
                 std::function<void(bool)> on_news)
    : disks_(disks),
      own_name_(std::move(own_name)),
      may_write_(std::move(may_write)),
      on_news_(std::move(on_news)) {
  tasks_.spawn(follow());
}

bool Cordons::has(std::string_view host) const {
  const LeaseKey key = LeaseKey::of(host);
  return buckets_[bucket_of(key)].hosts.contains(key.low);
}

Task<> Cordons::follow() {
  Scheduler& scheduler = disks_.scheduler();
  for (;;) {
    co_await read({sector_of(LeaseKey::of(own_name_))}, From::kMajority);
    // Now and then some host mends every bucket, so a new disk gets those of hosts that are down.
    if (scheduler.random() % disks_.layout().host_ids == 0)
      tasks_.spawn(read(Layout::kCordons, From::kAll));
    co_await scheduler.sleep(kLookEvery);
  }
}

// Takes the newest copy of each bucket, and gives it to the disks that are behind.
Task<> Cordons::read(Range range, From from) {
  ReadOptions options(from);
  options.takes_any_copy = true;
  const Reading reading = co_await tenure::read(disks_, range, options);
  for (SectorNo sector = range.first; sector < range.end(); ++sector) {
    std::array<Generation, kMaxDisks> versions{};
    for (const size_t place : places_in(reading.answered())) {
      const SectorView copy = reading.copy(place, sector);
      if (is_intact(copy, disks_.cluster().origin, sector))
        versions[place] = stamp_of(copy).version;
      if (versions[place] <= at(sector).version) continue;
      at(sector) = {versions[place]};
      FieldReader fields(copy);
      for (auto left = fields.get<uint8_t>(); left > 0; --left)
        at(sector).hosts.insert(fields.get<uint64_t>());
    }
    for (const size_t place : places_in(reading.answered() & disks_.taking_writes())) {
      if (versions[place] < at(sector).version) tasks_.spawn(write(sector, place));
    }
  }
  if (range.contains(sector_of(LeaseKey::of(own_name_)))) on_news_(has(own_name_));
}

Task<> Cordons::write(SectorNo sector, size_t place) {
  if (!may_write_()) co_return;
  const Generation version = at(sector).version;
  ExtentBuilder out(disks_.cluster().origin, sector);
  out.begin_sector({0, version}).put<uint8_t>(at(sector).hosts.size());
  for (const uint64_t host : at(sector).hosts) out.put(host);
  std::vector<Extent> extents{out.finish()};
  const bool written = co_await disks_[place].write(std::move(extents), Lane::kBallot);
  if (written && at(sector).version == version) at(sector).written.set(place);
  wrote_.notify();
}

Task<Chore<>> Cordons::set(std::string host, bool cordoned, Generation generation) {
  const LeaseKey key = LeaseKey::of(host);
  const SectorNo sector = sector_of(key);
  co_await read({sector}, From::kAll);
  std::set<uint64_t> hosts = at(sector).hosts;
  hosts.erase(key.low);
  if (cordoned) hosts.insert(key.low);
  if (hosts.size() > kMostInABucket)
    co_return setback(Setback::kRefused, "too many hosts are cordoned already");
  at(sector) = {generation, std::move(hosts)};
  for (const size_t place : places_in(disks_.usable())) tasks_.spawn(write(sector, place));
  const auto is_durable = [&] { return disks_.is_majority(at(sector).written); };
  if (co_await wrote_.until(is_durable, disks_.scheduler().now() + kPatienceWithWrites))
    co_return {};
  co_return setback(Setback::kUnavailable,
                    "too few disks took the change, which may yet take effect: try again");
}

}  // namespace tenure
