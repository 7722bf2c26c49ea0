// A host asks again for a lease whose offer it has just taken and released.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SettledDebts, HideNoProcessIdEvenIfTheyEndDuringAClaim) {
  Stage stage;
  const Generation generation = stage.acquire(kHolder, "vm").generation;
  stage.clients(kHolder).offer("vm", [](const std::optional<Ask>&) {});
  ASSERT_THAT(stage.await(stage.ask(kRival, {.lease = "vm", .wait = 10s, .presents = generation})),
              granted());
  stage.clients(kHolder).close_offer("vm");
  stage.release(kRival, "vm");

  stage.hold_up(kRival, {stage.layout().record(stage.id_of(kRival).value())});
  const Story::Call& again = stage.ask(kRival, {.lease = "vm", .wait = 1min, .pid = 17});
  stage.wait(2500ms);
  stage.let_go(kRival);
  ASSERT_THAT(stage.await(again), granted());
  stage.wait(20s);
  EXPECT_EQ(stage.holder_of("vm", kHolder).value().pid, 17);
}

}  // namespace
}  // namespace tenure::sim
