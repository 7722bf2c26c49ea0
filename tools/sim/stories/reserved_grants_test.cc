// A grant that a host keeps between the two QEMUs of a revert.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

class Revert : public LostStage {
 public:
  Revert() {
    wait(1min);
    kept = take({.image_disks = DiskSet(), .reserves = true, .is_invited = true});
    EXPECT_NE(kept, 0);
  }

  // 0 if it is refused.
  Generation take(AcquireRequest request) {
    request.lease = "vm";
    world.boot(kHolder)->daemon().process().run([&] {
      node(kHolder).acquire(request, [this](const auto& result) { last_ = result.generation; });
    });
    wait(20s);
    return std::exchange(last_, 0);
  }

  Generation kept = 0;

 private:
  Generation last_ = 0;
};

// T960.
TEST(ReservedGrants, PassOnlyToTheInvited) {
  Revert cluster;
  EXPECT_EQ(cluster.take({}), 0);
  EXPECT_EQ(cluster.take({.is_invited = true}), cluster.kept);
}

// T961.
TEST(ReservedGrants, AreLostWithTheirTakersImageDisks) {
  Revert cluster;
  ASSERT_TRUE(cluster.define(kHolder, "vm", "xml"));
  ASSERT_EQ(cluster.take({.image_disks = DiskSet().set(kB), .is_invited = true}), cluster.kept);
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.list(kWitness).at(0).image_disks, testing::ElementsAre(kB));
  EXPECT_EQ(cluster.body(kWitness, "vm"), "xml");
}

}  // namespace
}  // namespace tenure::sim
