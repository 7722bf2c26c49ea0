// The operator thinks better of `disk gone` or `disk repair`, and presses Ctrl-C.

#include "protocol/layout/notices.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct Interrupted : testing::Test {
  Interrupted() { stage.wait(2min); }

  auto done() {
    return [this](Result<> ended) { result = std::move(ended); };
  }
  void expect_it_to_stop_within(Duration limit) {
    ASSERT_FALSE(result);
    stage.clients(kHolder).interrupt_commands();
    stage.wait(limit);
    EXPECT_TRUE(result && !*result);
    stage.wait(2min);
    const Buffer marks = stage.contents(kA).read(stage.layout().marks(), 1);
    EXPECT_EQ(decode_marks(sector_at(*marks, 0)).replacements(), 0);
  }
  void begin_a_repair() {
    stage.swap_disk(kC, stage.world.blank_disk());
    stage.wait(5s);
    stage.clients(kHolder).repair_disk(kC, done());
  }

  Stage stage{{.timers = kRareRenewals}};
  std::optional<Result<>> result;
};

TEST_F(Interrupted, NoArrayIsDeclaredGone) {
  stage.kill_disk(kC);
  stage.wait(1min);
  stage.clients(kHolder).declare_disk_gone(kC, done());
  stage.wait(5s);
  expect_it_to_stop_within(1s);
}

TEST_F(Interrupted, ARepairStopsInItsDrainCheck) {
  begin_a_repair();
  stage.wait(500ms);
  expect_it_to_stop_within(500ms);
  EXPECT_TRUE(stage.repair(kRival, kC));
}

TEST_F(Interrupted, ARepairStopsAsItFillsTheDisk) {
  begin_a_repair();
  stage.slow({kC}, {.latency = 200ms}, 10min);
  const auto is_filling = [&] {
    return !is_blank(*stage.contents(kC).read(stage.layout().area(1), 1));
  };
  ASSERT_TRUE(stage.world.run_until(is_filling, 5min, 10ms));
  expect_it_to_stop_within(2s);
  EXPECT_TRUE(stage.repair(kRival, kC));
}

}  // namespace
}  // namespace tenure::sim
