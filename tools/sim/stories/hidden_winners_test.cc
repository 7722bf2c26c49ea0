// A blind claimant freezes, and a host that reads a lost verdict claims the next epoch.

#include "sim/stories/repeated_epochs.h"

namespace tenure::sim {
namespace {

// I3. The rival's first write must not hide the winner's lease from a host that has lost A.
TEST(FrozenClaimants, HideNoLeaseOfTheWinner) {
  struct Story : RepeatedEpochs {
    Story(uint64_t seed, Point point) : RepeatedEpochs(seed), point(point) {}
    // The simulator objects if both are granted.
    void TestBody() override {
      overtake_the_rival_at(point, [&] {
        judge_the_holder();
        cluster.when(kRival, Moment::kReadServed, [this](DiskNumber) {
          cluster.hide(kHolder, {kA});
          cluster.world.start(kHolder, {.host_id = id + 1});
        });
      });
      cluster.wait(7980ms);
      cluster.ask(kWitness, lease, 0s);
      cluster.wait(50ms);
      cluster.acquire(kHolder, lease, 5s);
    }
    // That wait outlasts the freeze, and so keeps the two from meeting.
    void run_with_no_wait_to_join() {
      cluster.world.context().defences_off = {"idle-disks-may-hide-hosts", "no-claim-on-probation",
                                              "a-pioneer-says-where-it-is"};
      TestBody();
    }

    Point point;
  };
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    for (const Point point : every_step(12)) {
      if (!HasFailure()) Story(seed, point).TestBody();
      if (!HasFailure()) Story(seed, point).run_with_no_wait_to_join();
    }
  }
}

// I3. The rival wakes, and writes its first record and pulse.
TEST(FrozenClaimants, WriteNothingOverTheWinner) {
  struct Story : RepeatedEpochs {
    explicit Story(Point point) : RepeatedEpochs(1) { overtake_the_rival_at_once(point); }
    void TestBody() override {
      cluster.wait(15s);
      EXPECT_NE(cluster.state_of(kB, kWitness), DiskState::kStale);
    }
  };
  for (const Point point : every_step(12)) Story(point).TestBody();
}

}  // namespace
}  // namespace tenure::sim
