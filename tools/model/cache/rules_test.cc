#include <gtest/gtest.h>

#include "model/cache/ballots.h"
#include "model/cache/instant_rival.h"
#include "model/cache/run.h"

namespace tenure::model::cache {
namespace {

TEST(FlagsAndNotes, KeepEveryPromiseInEverySituation) {
  Tally reached;
  for (uint64_t seed = 0; seed < 3000; ++seed)
    ASSERT_EQ(run(seed, Rule::kNone, reached), "") << "seed " << seed;
  for (const std::string_view situation : {"a lease was granted",
                                           "a share was granted",
                                           "a guess was too low",
                                           "a grant waited for a drain",
                                           "an offer was taken",
                                           "a debt was forgotten",
                                           "a floor told of a giver's death",
                                           "an ID was used again",
                                           "a note passed a group",
                                           "a closed gate passed a group",
                                           "a stale group was read",
                                           "a flag did not stand",
                                           "one host swept for another",
                                           "a host took up pages",
                                           "a disk forgot",
                                           "two of five disks forgot",
                                           "a read needed every disk",
                                           "a ballot did without the cache",
                                           "an audit read every disk",
                                           "an audit was blind",
                                           "a cache was vouched for",
                                           "a dead laggard was posted"})
    EXPECT_GE(reached[situation], 10) << situation;
}

// Where to begin the search for rules that few runs need. It only saves time: after a change to the
// model, `tenure-cache-model --stop --count 100000 --without RULE` finds the new seed.
uint64_t first_seed(Rule rule) {
  static const std::map<Rule, uint64_t> kSeeds{
      {Rule::kLookAfterSecondFlag, 1082}, {Rule::kPagesAfterFlag, 586},
      {Rule::kNoteKeepsTheDead, 577},     {Rule::kBequestHasSlot, 2469},
      {Rule::kHeirRaisesFloor, 429},      {Rule::kSweepAfterCall, 1341},
      {Rule::kReplyAfterFlags, 1006},     {Rule::kTableNoteFirst, 7102},
      {Rule::kAuditChecksGates, 20573},   {Rule::kDeadLaggardIsPosted, 1486},
      {Rule::kAuditSweepsLast, 3548},     {Rule::kAuditRefreshesTable, 1992},
      {Rule::kCallTimesOut, 744}};
  return kSeeds.contains(rule) ? kSeeds.at(rule) : 0;
}

TEST(FlagsAndNotes, BreakWithoutAnyOneRule) {
  for (size_t index = 0; index < kRuleNames.size(); ++index) {
    const auto rule = static_cast<Rule>(index);
    if (rule == Rule::kPageOnEachConnection) continue;  // The next test has it.
    SCOPED_TRACE(kRuleNames[index]);
    Tally reached;
    uint64_t seed = first_seed(rule);
    while (run(seed, rule, reached).empty()) ASSERT_LT(++seed, first_seed(rule) + 2000);
    EXPECT_EQ(run(seed, Rule::kNone, reached), "") << "seed " << seed;
  }
}

// A claim reaches only disk 0. That forgets it, and is found sound, as no disk shows the claim. The
// host then reaches disks 0 and 1. Random runs all but never bring that about.
std::string_view lose_an_open_claim(uint64_t seed, Rule without) {
  World world(seed, without);
  if (world.weather.disks != 3) return "";
  Self self{.world = world, .id = 0, .incarnation = 1, .cut_off = 0b110};
  world.fates.emplace_back();
  Ledger ledger(self);
  Trust trust(self);
  Finder finder(self, ledger, trust);
  Ballots ballots(self, ledger, trust, finder);
  ledger.inherit({});
  Task<std::vector<Grant>> ballot = ballots.attempt({Grant()});
  ballot.start();

  Disk& disk = world.disks[0];
  world.time.run_until([] { return false; }, 20ms);
  disk = {.session = 2, .vouched_for = 2, .cache_vouched_for = 2};
  self.cut_off = 0b100;
  world.time.run_until([&] { return ballot.done(); }, 10s);
  check_nothing_is_hidden(world);
  return world.judge.breach();
}

TEST(FlagsAndNotes, NeedAnOpenClaimsPageOnEachConnection) {
  int broken = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    EXPECT_EQ(lose_an_open_claim(seed, Rule::kNone), "") << "seed " << seed;
    broken += lose_an_open_claim(seed, Rule::kPageOnEachConnection) == "a holder was hidden";
  }
  EXPECT_GT(broken, 0);
}

}  // namespace
}  // namespace tenure::model::cache
