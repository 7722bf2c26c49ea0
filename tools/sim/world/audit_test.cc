// Each test does behind the record's back what a broken protocol would, and expects a complaint.

#include "sim/world/audit.h"

#include <gmock/gmock.h>

#include "sim/story.h"

namespace tenure::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Audit : public testing::Test {
 protected:
  Audit() {
    story.start_all();
    story.wait(2min);
  }

  World world{sim::Setup{}};
  Story story{world};
};

TEST_F(Audit, FindsAResetThatNoFaultExplains) {
  story.stall({0, 1, 2}, 25s);
  world.boot(1)->daemon().kill();
  story.wait(1min);
  EXPECT_THAT(story.failures(), Contains(HasSubstr("host 1 was reset")));
}

TEST_F(Audit, ExcusesAResetAfterALongStall) {
  story.stall({0, 1, 2}, 45s);
  story.wait(1min);
  EXPECT_EQ(story.resets(), 3);
  EXPECT_THAT(story.failures(), testing::IsEmpty());
}

TEST_F(Audit, FindsTwoHolders) {
  const judge::ResultRecord forged{story.now(), 0, story.now(), 1, 1, "vm"};
  world.context().history.add(forged);
  story.acquire(0, "vm");
  EXPECT_THAT(story.failures(), Contains(HasSubstr("promise 1")));
}

TEST_F(Audit, FindsARunningHostThatIsCalledDead) {
  ClusterStatus status = *story.status(0);
  status.hosts.at(0).state = HostStatus::State::kDead;
  audit_status(world, story.now(), status);
  EXPECT_THAT(story.failures(), Contains(HasSubstr("is gone, but it runs")));
}

TEST_F(Audit, ExpectsAStatusToShowOnlyTheHoldersThatItWasAskedAbout) {
  story.acquire(0, "named");
  story.acquire(0, "other");
  const ClusterStatus status = *story.status(1, {"named"});
  audit_holders(world, held_now(world, {"named"}), status);
  EXPECT_THAT(story.failures(), testing::IsEmpty());
  audit_holders(world, held_now(world, {"other"}), status);
  EXPECT_THAT(story.failures(), Contains(HasSubstr("misses that host 0 holds other")));
}

}  // namespace
}  // namespace tenure::sim
