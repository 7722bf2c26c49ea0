// A grant that a host keeps between the two QEMUs of a revert.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

class Revert : public LostStage {
 public:
  explicit Revert(bool is_for_the_invited) {
    wait(1min);
    kept = take({.image_disks = DiskSet(), .reserves = true, .is_invited = is_for_the_invited});
    EXPECT_NE(kept, 0);
  }

  // 0 if it is refused.
  Generation take(AcquireRequest request) {
    request.lease = lease;
    world.boot(kHolder)->daemon().process().run([&] {
      node(kHolder).acquire(request, [this](const auto& result) { last_ = result.generation; });
    });
    wait(20s);
    return std::exchange(last_, 0);
  }

  const std::string lease = image_on(kB);
  Generation kept = 0;

 private:
  Generation last_ = 0;
};

// T960.
TEST(ReservedGrants, PassOnlyToTheInvited) {
  Revert cluster(true);
  EXPECT_EQ(cluster.take({}), 0);
  EXPECT_EQ(cluster.take({.is_invited = true}), cluster.kept);
}

// T961.
TEST(ReservedGrants, AreLostWithTheirTakersImageDisks) {
  Revert cluster(false);
  ASSERT_TRUE(cluster.define(kHolder, cluster.lease, "xml"));
  ASSERT_EQ(cluster.acquire(kHolder, cluster.lease).generation, cluster.kept);
  cluster.wait(1s);  // No grant waits for the will: see R401.
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.list(kWitness).at(0).image_disks, testing::ElementsAre(kB));
  EXPECT_EQ(cluster.body(kWitness, cluster.lease), "xml");
}

}  // namespace
}  // namespace tenure::sim
