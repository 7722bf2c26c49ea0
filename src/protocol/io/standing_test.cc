#include "protocol/io/standing.h"

#include <gtest/gtest.h>

#include "base/test_env.h"

namespace tenure {
namespace {

using enum Standing::State;

struct ADisk : testing::Test {
  ADisk() {
    standing.start_again(true);
    standing.take_voucher(true);
    standing.vouch_for_cache({Voucher::kFull});
  }

  TestEnv env;
  Signal changed{env.scheduler()};
  Standing standing{env.scheduler(), changed};
};

TEST_F(ADisk, KeepsItsStateThroughALesserWord) {
  standing.vouch_for_cache({Voucher::kBlind});
  standing.pass_audit(true);
  standing.vouch(false);
  EXPECT_EQ(standing.state(), kCached);
  EXPECT_EQ(standing.voucher(), Voucher::kFull);
}

TEST_F(ADisk, LosesBothVouchersWithItsConnection) {
  standing.start_again(true);
  EXPECT_EQ(standing.state(), kUnverified);
  standing.pass_audit(true);
  EXPECT_EQ(standing.state(), kTrusted);
  EXPECT_EQ(standing.voucher(), Voucher::kNone);
}

TEST_F(ADisk, StartsAgainOnceItHasCaughtUp) {
  standing.set_stale(true);
  standing.pass_audit(true);
  EXPECT_EQ(standing.state(), kStale);
  const uint64_t era = standing.era();
  standing.set_stale(false);
  EXPECT_EQ(standing.state(), kUnverified);
  EXPECT_GT(standing.era(), era);
}

TEST_F(ADisk, IsWhereItWasOnceItIsSharedAgain) {
  standing.set_unshared_with("a peer");
  standing.note(&Standing::Split::disowned);
  EXPECT_EQ(standing.state(), kUnshared);
  EXPECT_EQ(standing.voucher(), Voucher::kNone);
  standing.set_unshared_with("");
  EXPECT_EQ(standing.state(), kCached);
  EXPECT_FALSE(standing.split().disowned);
}

}  // namespace
}  // namespace tenure
