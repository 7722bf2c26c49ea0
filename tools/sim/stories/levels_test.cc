// What this release does with the room that format 3 leaves for later ones.

#include "protocol/core/levels.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/reseal.h"
#include "sim/stories/rings.h"
#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class LaterRelease : public Stage {
 public:
  Label label(DiskNumber disk) { return decode_headers(*headers(disk)); }
  Buffer headers(DiskNumber disk) { return contents(disk).read(Layout::kHeaders.first, 2); }
  Marks marks(DiskNumber disk) {
    return decode_marks(sector_at(*contents(disk).read(layout().marks(), 1), 0));
  }
  void post(const Marks& news) {
    for (const DiskNumber disk : {kA, kB, kC}) {
      Marks merged = marks(disk);
      merged.merge(news);
      ExtentBuilder out(label(disk).cluster.id, layout().marks());
      encode_marks(merged, out);
      contents(disk).write(layout().marks(), *out.finish().data);
    }
  }
};

TEST(Levels, AHostDoesNotJoinAClusterThatHasRaisedItsLevel) {
  LaterRelease cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.post({.level = kFeatureLevel + 1});
  Boot& boot = cluster.world.start(kRival);
  EXPECT_FALSE(cluster.joins(kRival));
  EXPECT_THAT(boot.daemon().fatal_error(), HasSubstr("upgrade Tenure"));
  Maintainer run(cluster.world, kWitness, {});
  ASSERT_FALSE(run.await());
  EXPECT_THAT(run.result()->error().reason, HasSubstr("upgrade Tenure"));
}

TEST(Levels, NorOneWhoseHeadersHaveAHigherOne) {
  LaterRelease cluster;
  Label label = cluster.label(kA);
  ++label.cluster.level;
  EXPECT_EQ(decode_headers(*encode_headers(label).data).kind, Label::Kind::kOtherVersion);
}

TEST(Levels, HostsKeepTheSpareMarksWhenTheyPost) {
  LaterRelease cluster;
  cluster.post({.spare = {0, 77}});
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kHolder, kC, true));
  cluster.wait(3min);
  for (const DiskNumber disk : {kA, kB, kC}) {
    EXPECT_GT(cluster.marks(disk).copies[kC], 0);
    EXPECT_EQ(cluster.marks(disk).spare[1], 77);
  }
}

TEST(Levels, AndTheEndOfAHeaderThatTheyMend) {
  LaterRelease cluster;
  Bytes later = *cluster.headers(kA);
  later[kSectorBytes - 1] = 77;
  cluster.contents(kA).write(Layout::kHeaders.first,
                             *reseal(sector_at(later, 0), 0, Layout::kHeaders.first));
  cluster.corrupt(kA, Layout::kHeaders.first + 1);
  cluster.reboot(kRival);
  cluster.wait(3min);
  EXPECT_FALSE(has_bad_header(*cluster.headers(kA)));
  EXPECT_EQ(cluster.headers(kA)->back(), 77);
}

// T801. Release 0.4 has level 0, and would join beside the host that has the head start.
TEST(Levels, OfANewRevisionKeepOutHostsThatDoNotWait) {
  LaterRelease cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB, kC}) {
    Label label = cluster.label(disk);
    EXPECT_GT(std::exchange(label.cluster.level, 0), 0);
    cluster.contents(disk).write(Layout::kHeaders.first, *encode_headers(label).data);
  }
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
  for (const DiskNumber disk : {kA, kB, kC}) EXPECT_GT(cluster.label(disk).cluster.level, 0);
}

// Disks that release 0.4.0 formatted, on which nobody has posted a level.
class OlderCluster : public LaterRelease {
 public:
  OlderCluster() {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
    wait(5s);
    for (const DiskNumber disk : {kA, kB, kC}) {
      Label old = label(disk);
      old.cluster.level = 0;
      contents(disk).write(Layout::kHeaders.first, *encode_headers(old).data);
    }
  }

  // From now on the rival passes for a host of that release.
  void age_the_rival() {
    when(kRival, Moment::kWriteLanded, [this](DiskNumber disk) {
      for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
        const SectorNo sector = slot_of(*this, kRival, slot);
        Pulse pulse = pulse_at(*this, disk, sector);
        pulse.level = 0;
        ExtentBuilder out(cluster_id(*this), sector);
        encode_pulse(pulse, out);
        contents(disk).write(sector, *out.finish().data);
      }
      Marks unraised = marks(disk);
      unraised.level = 0;
      ExtentBuilder out(cluster_id(*this), layout().marks());
      encode_marks(unraised, out);
      contents(disk).write(layout().marks(), *out.finish().data);
      age_the_rival();
    });
  }
};

// R448.
TEST(Levels, KeepOlderHostsFromJoiningThisRelease) {
  OlderCluster cluster;
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(5s);
  for (const DiskNumber disk : {kA, kB, kC}) EXPECT_EQ(cluster.marks(disk).level, kOldestPeerLevel);
}

TEST(Levels, AndThisReleaseFromJoiningOneThatRuns) {
  for (const bool runs : {true, false}) {
    OlderCluster cluster;
    cluster.world.start(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    cluster.age_the_rival();
    cluster.wait(1min);
    if (!runs) cluster.kill_host(kRival);
    Boot& boot = cluster.world.start(kHolder);
    ASSERT_EQ(cluster.joins(kHolder), !runs);
    if (runs) EXPECT_THAT(boot.daemon().fatal_error(), HasSubstr("to 0.4.1 first"));
  }
}

}  // namespace
}  // namespace tenure::sim
