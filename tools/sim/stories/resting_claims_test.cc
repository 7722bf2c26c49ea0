// A ballot that gives way to a takeover must not keep its claim open meanwhile.

#include "sim/stories/takeover_stage.h"

namespace tenure::sim {
namespace {

TEST(RestingClaims, HoldUpNoHandover) {
  // Any quick answer ends the rest, so it tries several moments.
  for (Duration later = 0s; later < 5s; later += 500ms)
    DuringATakeover(later).expect_a_prompt_handover_past_a_claim({Moment::kWriteSent, 1});
}

}  // namespace
}  // namespace tenure::sim
