// Q2. A host gains connections while it holds leases, and dies with all of them full.

#include "protocol/layout/notices.h"
#include "sim/stories/backlogs.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class GrownQueues : public testing::Test {
 protected:
  static constexpr uint32_t kDepth = 1024;

  GrownQueues() { cluster.hold_images_for(kDepth); }
  void grow() {
    cluster.set_depth(kHolder, kDepth);
    cluster.wait(2s);
  }

  Backlogs cluster;
  const SectorNo notices = cluster.layout().notice_page(1);
};

TEST_F(GrownQueues, AreOutlastedByATakeover) {
  grow();
  cluster.die_with_a_backlog();
  cluster.take_over();
  EXPECT_EQ(decode_deepest_queue(sector_at(*cluster.contents(kA).read(notices, 1), 0)), kDepth);
}

TEST_F(GrownQueues, AreOutlastedByAHostThatStartsAfterTheDeath) {
  cluster.kill_host(kRival);
  grow();
  cluster.die_with_a_backlog();
  cluster.world.start(kRival);
  cluster.take_over();
}

// No pulse names the depth here, so the rival can have it only from the notices.
TEST_F(GrownQueues, AreOutlastedByAHostThatHasOnlyReadTheVerdict) {
  for (const DiskNumber disk : {kA, kB, kC}) {
    ExtentBuilder out(cluster.world.boot(kRival)->daemon().node().vitals().cluster->id, notices);
    encode_notices({Notice{.highest = 1}}, out);
    encode_deepest_queue(kDepth, out);
    cluster.contents(disk).write(notices, *out.finish().data);
  }
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST_F(GrownQueues, BecomeTheBoundAtTheNextMaintenance) {
  grow();
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  Maintainer run(cluster.world, kRival, {});
  ASSERT_TRUE(run.await());
  EXPECT_EQ((*run.result())->cluster.queue_bound, kDepth);
}

}  // namespace
}  // namespace tenure::sim
