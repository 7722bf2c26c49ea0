// T721. A maintenance brings restored disks up to date with all that outlives it.

#include "protocol/events/event_page.h"
#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

const MaintenanceOptions kKeepLost{.keep_lost = true};

class Backup : public LostStage {
 public:
  void take() { copies_ = {contents(kA), contents(kB)}; }
  void stop_all() {
    wait(5s);
    for (const HostNumber host : world.all_hosts()) kill_host(host);
    wait(5s);
  }
  void restore() {
    stop_all();
    for (const DiskNumber disk : {kA, kB}) swap_disk(disk, copies_[disk]);
    wait(1s);
  }
  bool maintain(MaintenanceOptions options = kKeepLost) {
    return Maintainer(world, kWitness, std::move(options)).await();
  }
  std::string refusal(MaintenanceOptions options = kKeepLost) {
    Maintainer run(world, kWitness, std::move(options));
    return run.await() ? "none" : run.result()->error().reason;
  }
  void start_without_c() {
    kill_disk(kC);
    ASSERT_TRUE(start_all());
  }

 private:
  std::vector<Storage> copies_;
};

TEST(RestoredWills, AreBroughtUpToDateByAMaintenance) {
  for (const bool missed_one : {false, true}) {
    SCOPED_TRACE(missed_one);
    Backup cluster;
    cluster.take();
    if (missed_one) {
      cluster.stop_all();
      ASSERT_TRUE(cluster.maintain() && cluster.start_all());
    }
    cluster.run_guest(kHolder, "db", "x");
    cluster.restore();
    ASSERT_TRUE(cluster.maintain());

    cluster.start_without_c();
    EXPECT_THAT(cluster.names(kRival), testing::ElementsAre("db"));
    EXPECT_EQ(cluster.body(kRival, "db"), "x");
  }
}

TEST(RestoredWills, GetTheirReceiptsWhereverTheRunIsKilled) {
  bool was_killed = true;
  for (uint32_t nth = 1; was_killed; nth += 3) {
    SCOPED_TRACE(nth);
    Backup cluster;
    for (const char* guest : {"db", "found"}) cluster.run_guest(kHolder, guest, "x");
    cluster.bury(kHolder);
    cluster.take();
    ASSERT_THAT(cluster.acquire(kRival, "found", 1min), granted());
    ASSERT_TRUE(cluster.define(kRival, "found", "y"));
    ASSERT_TRUE(cluster.release(kRival, "found"));
    cluster.run_guest(kRival, "web", "z");
    cluster.restore();
    {
      Maintainer run(cluster.world, kWitness, kKeepLost);
      was_killed =
          run.upon_write(nth, [&] { run.kill(); }, [](DiskNumber) { return Layout::scratch(); });
    }
    ASSERT_TRUE(cluster.maintain());

    cluster.start_without_c();
    EXPECT_THAT(cluster.names(kWitness), testing::UnorderedElementsAre("db", "web"));
  }
}

// T783.
TEST(RestoredWills, AreNotKeptIfAHostLackedTheDiskThatWasNotRestored) {
  for (const bool has_a_verdict : {false, true}) {
    SCOPED_TRACE(has_a_verdict);
    Backup cluster;
    cluster.run_guest(kHolder, image_on(kA), "x");
    cluster.wait(5s);
    cluster.take();
    cluster.lose_sight(kHolder, kC);
    ASSERT_TRUE(cluster.release(kHolder, image_on(kA)));
    cluster.wait(10s);
    if (has_a_verdict) cluster.bury(kHolder);
    cluster.restore();
    EXPECT_THAT(cluster.refusal(), HasSubstr("from a backup"));
  }
}

// T843.
TEST(RestoredWills, NorIfThatDiskNeverSawTheHost) {
  Backup cluster;
  cluster.hide(kHolder, {kC});
  cluster.reboot(kHolder, {.host_id = cluster.unused_id()});
  cluster.run_guest(kHolder, image_on(kA), "x");
  cluster.wait(1min);
  cluster.take();
  ASSERT_TRUE(cluster.release(kHolder, image_on(kA)));
  cluster.wait(1min);
  cluster.restore();
  EXPECT_THAT(cluster.refusal(), HasSubstr("from a backup"));
}

TEST(RestoredWills, ButAreIfThatDiskSawTheHostToItsEnd) {
  Backup cluster;
  cluster.take();
  cluster.run_guest(kHolder, "db", "x");
  cluster.bury(kHolder);
  cluster.restore();
  EXPECT_EQ(cluster.refusal(), "none");
}

// T784.
TEST(RestoredWills, DoNotComeFromADiskThatWasLeftSealed) {
  Backup cluster;
  cluster.run_guest(kHolder, "db", "x");
  cluster.stop_all();
  {
    const Maintainer run(cluster.world, kWitness, kKeepLost);
    const auto is_sealed = [&] {
      const Buffer headers = cluster.contents(kC).read(Layout::kHeaders.first, 2);
      return decode_headers(*headers).state == Label::State::kSealed;
    };
    cluster.world.run_until(is_sealed, 2min, 500ms);
    ASSERT_TRUE(is_sealed());
  }
  ASSERT_TRUE(cluster.maintain({.forget_lost = true, .without = DiskSet().set(kC)}));
  ASSERT_TRUE(cluster.maintain() && cluster.start_all());
  EXPECT_THAT(cluster.names(kRival), testing::IsEmpty());
}

// T788.
TEST(RestoredWills, OfAHistoryThatWasGivenUpHideNoGuestFromAChangeOfSize) {
  Backup cluster;
  cluster.take();
  const auto run_guest = [&](const std::string& name) {
    cluster.world.start(kHolder, {.host_id = 2});
    cluster.run_guest(kHolder, name, "x");
  };
  cluster.stop_all();
  ASSERT_TRUE(cluster.maintain() && cluster.maintain());
  run_guest("old");
  ASSERT_TRUE(cluster.release(kHolder, "old"));
  cluster.restore();
  ASSERT_TRUE(cluster.maintain({.keep_lost = true, .without = DiskSet().set(kC)}));
  run_guest(image_on(kB));
  cluster.stop_all();
  EXPECT_THAT(cluster.refusal({.hosts = 2, .keep_lost = true}), HasSubstr("a change of size"));
}

// T792.
TEST(RestoredWills, AreNotSuspectedOfDisksThatWereOnlyReplaced) {
  Backup cluster;
  const Generation noted = cluster.node(kWitness).vitals().clock;
  cluster.wait(5s);
  cluster.bury(kWitness);
  for (const DiskNumber disk : {kA, kB, kC}) {
    cluster.swap_disk(disk, cluster.world.blank_disk());
    cluster.wait(5s);
    ASSERT_TRUE(cluster.repair(kRival, disk, true));
    cluster.wait(2min);
  }
  cluster.run_guest(kHolder, "db", "x");
  cluster.stop_all();
  EXPECT_EQ(
      cluster.refusal({.keep_lost = true, .last_renewal = [=](const Cluster&) { return noted; }}),
      "none");
}

TEST(RestoredWills, AMaintenanceMendsHeadsThatCannotBeRead) {
  Backup cluster;
  cluster.run_guest(kHolder, "db", "x");
  const Layout layout = cluster.full_layout(kHolder);
  const std::array bad{layout.will_heads(cluster.unused_id()).first, layout.event_head(1),
                       layout.will_heads(cluster.id_of(kHolder).value()).first};
  cluster.stop_all();
  Storage spoilt = cluster.contents(kB);
  for (const SectorNo sector : bad) spoilt.spoil(sector);
  cluster.swap_disk(kB, spoilt);
  cluster.wait(1s);
  const Range all = Range::between(layout.wills().first, layout.events().end());
  ASSERT_FALSE(cluster.contents(kB).can_read(all));
  ASSERT_TRUE(cluster.maintain());
  EXPECT_TRUE(cluster.contents(kB).can_read(all));
  cluster.start_without_c();
  EXPECT_THAT(cluster.names(kRival), testing::ElementsAre("db"));
}

TEST(RestoredWills, SoAreCordonsAndEvents) {
  Backup cluster;
  cluster.take();
  cluster.reboot(kRival, {.follows_cordons = true});
  ASSERT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  const Cluster shape = cluster.node(kRival).vitals().cluster.value();
  const std::string name = cluster.view(kRival).hosts.at(0).name;
  Daemon& daemon = cluster.world.boot(kRival)->daemon();
  daemon.process().run(
      [&] { daemon.node().set_cordon(name, true, [] { return true; }, [](const auto&) {}); });
  cluster.restore();
  // Simulated hosts keep no events.
  Storage with_events = cluster.contents(kC);
  events::EventPage head;
  for (int count = 0; count < 100; ++count) {
    if (const auto full = append_to(head, {"join", "a", "joined"}, shape, 1))
      with_events.write(full->first, *full->data);
  }
  const Range log{shape.layout.event_head(1)};
  with_events.write(log.first, *encode_page(head, shape, log.first).data);
  cluster.swap_disk(kC, with_events);
  cluster.wait(1s);

  const auto agree = [&](Range range) {
    const auto on = [&](DiskNumber disk) {
      return *cluster.contents(disk).read(range.first, range.count);
    };
    return on(kA) == on(kC) && on(kB) == on(kC);
  };
  const std::array ranges{Layout::kCordons, log, shape.layout.event_ring(1)};
  ASSERT_TRUE(std::ranges::none_of(ranges, agree));
  ASSERT_TRUE(cluster.maintain());
  EXPECT_TRUE(std::ranges::all_of(ranges, agree));
}

}  // namespace
}  // namespace tenure::sim
