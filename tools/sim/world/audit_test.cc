// Each test does behind the record's back what a broken protocol would, and expects a complaint.

#include "sim/world/audit.h"

#include <gmock/gmock.h>

#include "protocol/layout/layout.h"
#include "sim/story.h"

namespace tenure::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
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

TEST_F(Audit, FindsAGrantThatNoWriteCouldHaveEarned) {
  story.cut({1}, {1, 2}, Cut::kHoldRequests, 1s);
  const Instant asked = story.now();
  story.wait(500ms);
  story.cut({1}, {0, 1, 2}, Cut::kErrors, 5s, Traffic::kWrites);
  story.wait(1s);
  world.context().history.add(judge::ResultRecord{story.now(), 0, asked, 1, 1, "vm"});
  EXPECT_THAT(story.failures(), Contains(HasSubstr("promise 5")));
}

TEST_F(Audit, PassesAGrantWhoseClaimLandedWhileItsRepliesWereHeld) {
  // The replies come between two pulses. A pulse that failed first would abort their connections.
  story.wait_for_renewal(1);
  story.cut({1}, {1, 2}, Cut::kHoldReplies, 750ms);
  const Story::Call& call = story.ask(1, {.lease = "the-lease", .wait = 1min});
  story.wait(500ms);
  ASSERT_FALSE(call.granted());
  story.cut({1}, {0, 1, 2}, Cut::kErrors, 5s, Traffic::kWrites);
  story.wait(1s);
  ASSERT_TRUE(call.granted());
  EXPECT_THAT(story.failures(), testing::IsEmpty());

  const Layout layout{host_ids_for(world.setup().hosts)};
  for (const DiskNumber disk : {0, 1, 2}) {
    const Buffer area = world.array(disk).storage().read(layout.area(*story.id_of(1)), 1);
    EXPECT_THAT(std::string(area->begin(), area->end()), HasSubstr("the-lease"));
  }
}

class Refusals : public Audit {
 protected:
  Refusals() : generation(story.acquire(0, "held").generation) {}

  void forge_release_of(const std::string& lease) {
    world.context().ledger.released[{lease, generation}] = story.now();
    story.wait(1s);
  }
  std::vector<std::string> failures_of_asking_together(const std::string& first,
                                                       const std::string& second) {
    world.boot(1)->clients().acquire_all({{.lease = first}, {.lease = second}});
    story.wait(1s);
    return story.failures();
  }

  const Generation generation;
};

TEST_F(Refusals, AreFoundToNameAGenerationThatWasReleased) {
  forge_release_of("held");
  story.acquire(1, "held");
  EXPECT_THAT(story.failures(), ElementsAre(HasSubstr("refused held for generation")));
}

TEST_F(Refusals, AreFoundToForTheFirstOfSeveralLeases) {
  forge_release_of("held");
  EXPECT_THAT(failures_of_asking_together("held", "free"),
              ElementsAre(HasSubstr("refused held for generation")));
}

TEST_F(Refusals, AreFoundToForTheLastOfSeveralLeases) {
  forge_release_of("held");
  EXPECT_THAT(failures_of_asking_together("free", "held"),
              ElementsAre(HasSubstr("refused held for generation")));
}

TEST_F(Refusals, SayNothingOfTheOtherLeasesOfTheirCall) {
  forge_release_of("free");
  EXPECT_THAT(failures_of_asking_together("free", "held"), testing::IsEmpty());
  EXPECT_THAT(failures_of_asking_together("held", "free"), testing::IsEmpty());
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
