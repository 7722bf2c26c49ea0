// M6: the hidden record could cover any name, and C never drained for its host.

#include "sim/stories/unsaved_record.h"

namespace tenure::sim {
namespace {

TEST_F(UnsavedRecord, HoldsUpNoNewName) {
  leave_it_and_lose_c(30s);
  EXPECT_THAT(stage.await(stage.ask(kRival, {.lease = "new", .names_disk = false})), granted());
}

}  // namespace
}  // namespace tenure::sim
