#pragma once

// What stories need beyond a TestCluster: the disks' contents, and faults at every step.

#include <ostream>

#include "protocol/io/link.h"
#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"
#include "sim/test_cluster.h"

namespace tenure::sim {

using testing::HasSubstr;
using DiskState = DiskStatus::State;

inline constexpr DiskNumber kA = 0;
inline constexpr DiskNumber kB = 1;
inline constexpr DiskNumber kC = 2;
inline constexpr HostNumber kHolder = 0;
inline constexpr HostNumber kRival = 1;
inline constexpr HostNumber kWitness = 2;
inline constexpr Duration kForGood = 10h;
// Abandoned writes land at the last moment, and holders write until their host is reset.
inline constexpr Hostility kHostile{.lingering = 1, .stubborn_holders = true};

MATCHER_P(has_outcome, outcome, "") {
  *result_listener << "with the reason: " << arg.reason;
  return arg.outcome == outcome;
}
inline auto granted() { return has_outcome(Outcome::kGranted); }
inline auto busy() { return has_outcome(Outcome::kBusy); }

// A lease whose image is on that disk, of three.
inline std::string image_on(DiskNumber disk) {
  for (int number = 0;; ++number) {
    std::string name = fmt::format("vm-{}", number);
    if (judge::image_disk(name, 3) == disk) return name;
  }
}

// A host's Nth next moment of some kind.
struct Point {
  Moment moment;
  uint32_t nth;

  friend std::ostream& operator<<(std::ostream& out, Point point) {
    return out << name_of(point.moment) << " #" << point.nth;
  }
};

// Before and after each of a host's next reads and writes.
inline std::vector<Point> every_step(uint32_t count = 8) {
  std::vector<Point> points;
  for (const Moment moment :
       {Moment::kWriteSent, Moment::kWriteLanded, Moment::kReadSent, Moment::kReadServed}) {
    for (uint32_t nth = 1; nth <= count; ++nth) points.push_back({moment, nth});
  }
  return points;
}

class Stage : public TestCluster {
 public:
  using TestCluster::TestCluster;

  // Runs `action` at that point, and returns once it has run.
  void upon(HostNumber host, Point point, Step action) {
    const auto sprung = std::make_shared<bool>(false);
    when(host, point.moment, [=](DiskNumber) { action(), *sprung = true; }, point.nth);
    EXPECT_TRUE(world.run_until([&] { return *sprung; }, 10min, 100us)) << point;
  }
  void freeze_at(HostNumber host, Point point, Duration length) {
    upon(host, point, [=, this] { freeze(host, Part::kWholeHost, length); });
  }

  Clients& clients(HostNumber host) { return world.boots(host).back().clients(); }
  void reboot(HostNumber host, BootOptions options = {}) {
    kill_host(host);
    world.start(host, std::move(options));
  }
  bool joins(HostNumber host, Duration limit = 5min) {
    return world.run_until([&] { return id_of(host).has_value(); }, limit);
  }
  void hide(HostNumber host, const Disks& disks, Duration length = kForGood) {
    cut({host}, disks, Cut::kLoseRequests, length);
  }
  // The host's requests for those sectors reach no disk until `let_go`. Its others overtake them.
  void hold_up(HostNumber host, Range sectors, Traffic traffic = Traffic::kWrites) {
    for (const DiskNumber disk : world.all_disks())
      world.array(disk).hold_sectors(host, {sectors, traffic});
  }
  void let_go(HostNumber host) { hold_up(host, {0, 0}); }

  Layout layout() const { return world.setup().layout(); }
  Storage& contents(DiskNumber disk) { return world.array(disk).storage(); }
  void corrupt(DiskNumber disk, SectorNo sector) {
    contents(disk).corrupt(sector, world.context().random);
  }
  // Requests now reach a LUN that is full of `byte`, on the same connections. Returns a copy of it.
  Storage move_lun(DiskNumber disk, uint8_t byte) {
    contents(disk).write(0, Bytes(layout().bells().end() * kSectorBytes, byte));
    return contents(disk);
  }
  // Among those that hosts may write.
  std::optional<SectorNo> first_blank_sector(DiskNumber disk, const Layout& layout) {
    for (SectorNo sector = Layout::scratch().first; sector < layout.bells().end(); ++sector) {
      if (is_blank(*contents(disk).read(sector, 1))) return sector;
    }
    return std::nullopt;
  }
  // The disk crashes, and comes back with those contents.
  void swap_disk(DiskNumber disk, Storage replacement, Duration away = 10ms) {
    begin_doubt(disk);
    crash_disk(disk, 1ms, away);
    contents(disk) = std::move(replacement);
  }
  Result<> repair(HostNumber host, DiskNumber disk, bool vacated = false) {
    const auto result = std::make_shared<std::optional<Result<>>>();
    clients(host).repair_disk(
        disk, [result](Result<> repaired) { *result = std::move(repaired); }, vacated);
    world.run_until([&] { return result->has_value(); }, 10min);
    return result->value_or(failure("the repair did not return"));
  }
  Result<> declare_gone(HostNumber host, DiskNumber disk) {
    return command([&](auto done) { clients(host).declare_disk_gone(disk, done); });
  }
  Result<> remove_disk(HostNumber host, DiskNumber disk, bool keep_out = false) {
    return command([&](auto done) { clients(host).remove_disk(disk, keep_out, done); });
  }
  Result<> add_disk(HostNumber host, DiskNumber disk) {
    return command([&](auto done) { clients(host).add_disk(disk, done); });
  }
  Result<> command(const std::function<void(std::function<void(Result<>)>)>& give) {
    const auto result = std::make_shared<std::optional<Result<>>>();
    give([result](Result<> done) { *result = std::move(done); });
    world.run_until([&] { return result->has_value(); }, 10min);
    return result->value_or(failure("the command did not return"));
  }

  // What the host's status says.
  ClusterStatus view(HostNumber host, std::vector<std::string> leases = {}) {
    return status(host, std::move(leases)).value();
  }
  DiskState state_of(DiskNumber disk, HostNumber host) { return view(host).disks.at(disk).state; }
  std::optional<Holder> holder_of(const std::string& lease, HostNumber host) {
    return view(host, {lease}).leases.at(0).holder;
  }
};

}  // namespace tenure::sim
