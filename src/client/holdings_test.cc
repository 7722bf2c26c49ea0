#include "client/holdings.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <random>

namespace tenure {
namespace {

struct Model {
  uint32_t shares = 0;
  bool offered = false;
};

TEST(Holdings, CountsSharesAndOffersLikeAPlainMap) {
  std::mt19937 random(1);
  Holdings holdings;
  holdings.add("kept", {});
  std::map<std::string, Model> model;
  size_t refusals = 0;
  for (uint32_t step = 0; step < 30000; ++step) {
    // Mostly the oldest name that is held, so that few are left behind.
    const auto any_name = [&] {
      if (!model.empty() && random() % 2 == 0) return model.begin()->first;
      return fmt::format("lease-{:06}", step / 4 + random() % 3);
    };
    const std::vector<std::string> names{any_name(), any_name()};
    const uint32_t act = random() % 8;
    if (act == 0) {
      holdings.add(names[0], {.shared = true});
      ++model[names[0]].shares;
      continue;
    }
    const bool offers = act == 1;
    auto after = model;
    bool allowed = true;
    for (const std::string& name : names) {
      Model& lease = after[name];
      const bool closes = !offers && lease.offered;
      allowed = allowed && (closes || (lease.shares > 0 && !lease.offered));
      if (!closes) --lease.shares;
      lease.offered = offers;
      if (act % 2 == 1) break;  // This call names one lease.
    }
    const std::vector<std::string_view> views(names.begin(), names.end() - act % 2);
    ASSERT_EQ(offers ? holdings.offer({{names[0]}}).has_value()
                     : holdings.release({views}, Writes::kEnded).has_value(),
              allowed);
    if (allowed) model = std::move(after);
    refusals += allowed ? 0 : 1;
    std::erase_if(
        model, [](const auto& lease) { return lease.second.shares == 0 && !lease.second.offered; });

    std::vector<std::string> expected{"kept"};
    for (const auto& [name, lease] : model) expected.insert(expected.end(), lease.shares, name);
    std::vector<std::string> held = holdings.held();
    std::ranges::sort(held);
    ASSERT_EQ(held, expected) << "step " << step;
  }
  EXPECT_GT(refusals, 0);
}

// One thread has offered generation 5 of "vm".
class LateCalls : public testing::Test {
 protected:
  static constexpr Caller kGiver = 1;
  static constexpr Caller kOther = 2;

  void SetUp() override {
    holdings.add("vm", {.generation = 5, .caller = kGiver});
    ASSERT_TRUE(holdings.offer({{"vm"}, {}, kGiver}));
  }

  // Says what the daemon would be told.
  std::string end(Caller caller, Ends ends, Generations generation = {}) {
    Picks picks{{"vm"}, {}, caller};
    if (!generation.empty()) picks.generations = generation;
    const Expected<wire::Release> request = holdings.release(picks, Writes::kEnded, ends);
    if (!request) return "refused";
    return request->packed->size() > 0 ? "release" : request->offers.empty() ? "nothing" : "close";
  }

  Holdings holdings;
};

TEST_F(LateCalls, ClosingAnOfferSparesALaterGrant) {
  holdings.add("vm", {.generation = 6, .presented = 5, .caller = kGiver});
  EXPECT_EQ(end(kGiver, Ends::kOfferOnly), "nothing");
  EXPECT_EQ(end(kGiver, Ends::kOfferFirst), "release");
}

TEST_F(LateCalls, ClosingByNameSparesAnotherThreadsNewerOffer) {
  holdings.add("vm", {.generation = 6, .presented = 5, .caller = kOther});
  ASSERT_TRUE(holdings.offer({{"vm"}, {}, kOther}));
  EXPECT_EQ(end(kGiver, Ends::kOfferOnly), "nothing");
  EXPECT_EQ(end(kOther, Ends::kOfferOnly), "close");
}

TEST_F(LateCalls, AGiverThatReleasesByNameSparesAnotherThreadsNewerGrants) {
  for (const uint64_t generation : {9, 12}) {
    holdings.add("vm", {.generation = generation, .caller = kOther});
    EXPECT_EQ(end(kGiver, Ends::kOfferFirst), "refused");
    EXPECT_EQ(end(kOther, Ends::kOfferFirst), "release");
  }
}

TEST_F(LateCalls, AGiverThatHasClosedItsOfferMayEndAnyGrantByName) {
  holdings.add("vm", {.generation = 9, .caller = kOther});
  EXPECT_EQ(end(kOther, Ends::kOfferOnly, {5}), "nothing");
  EXPECT_EQ(end(kGiver, Ends::kOfferFirst), "release");
}

TEST_F(LateCalls, OneThreadMayTakeAnOfferBackForAnother) {
  holdings.add("vm", {.generation = 6, .presented = 5, .caller = kOther});
  ASSERT_TRUE(holdings.offer({{"vm"}, {}, kGiver}));
  EXPECT_EQ(end(kGiver, Ends::kOfferOnly), "close");

  holdings.add("vm", {.generation = 7, .caller = kGiver});
  ASSERT_TRUE(holdings.offer({{"vm"}, {}, kGiver}));
  holdings.add("vm", {.generation = 8, .presented = 7, .caller = kOther});
  EXPECT_EQ(end(kGiver, Ends::kOfferFirst), "release");
}

TEST_F(LateCalls, AGenerationMeansOneGrantOnAnyThread) {
  const Generations old{5};
  holdings.add("vm", {.generation = 6, .presented = 5, .caller = kGiver});
  EXPECT_EQ(end(kGiver, Ends::kGrantFirst, old), "refused");
  EXPECT_FALSE(holdings.offer({{"vm"}, old, kGiver}));
  EXPECT_FALSE(holdings.check_held("vm", 5));
  ASSERT_TRUE(holdings.offer({{"vm"}, {}, kGiver}));
  EXPECT_EQ(end(kGiver, Ends::kOfferOnly, old), "nothing");
  EXPECT_EQ(end(kOther, Ends::kOfferOnly, {6}), "close");
}

TEST_F(LateCalls, ABadCallChangesNothing) {
  EXPECT_EQ(end(kGiver, Ends::kOfferOnly, {5, 5}), "refused");
  EXPECT_EQ(holdings.release({{"vm", "vm\r"}}, Writes::kEnded, Ends::kOfferOnly).error().message,
            R"(the lease name "vm\x0d" holds a control character (U+000D))");
  EXPECT_EQ(end(kGiver, Ends::kOfferOnly), "close");
}

// A603. Each has a share of one generation, and a Guard.
class GuardedShares : public testing::Test {
 protected:
  static constexpr uint64_t kGeneration = 7;

  void take(const void* guard) {
    holdings.add("base", {.generation = kGeneration, .shared = true, .caller = this_caller()});
    if (guard != nullptr) holdings.add_guard("base", kGeneration, guard);
  }
  static Picks by(Caller caller, const void* guard = nullptr) {
    return {{"base"}, std::span(&kGeneration, 1), caller, guard != nullptr, guard};
  }
  // Returns how many offers that closes.
  size_t end(const void* guard) {
    return holdings.release(by(this_caller(), guard), Writes::kEnded, Ends::kGrantFirst)
        .value()
        .offers.size();
  }
  size_t shares() const { return holdings.held().size(); }

  Holdings holdings;
  const int outer = 0;
  const int inner = 0;
};

TEST_F(GuardedShares, OutlastAGuardWhoseOwnWasReleased) {
  for (const void* other : {static_cast<const void*>(nullptr), static_cast<const void*>(&outer)}) {
    const size_t before = shares();
    take(other);
    take(&inner);
    ASSERT_TRUE(holdings.release(by(this_caller()), Writes::kEnded));
    end(&inner);
    EXPECT_EQ(shares(), before + 1);
  }
  end(&outer);
  EXPECT_EQ(shares(), 1);
}

TEST_F(GuardedShares, OutlastAGuardWhoseOwnWasReleasedByAnotherThread) {
  take(&outer);
  take(&inner);
  ASSERT_TRUE(holdings.release(by(this_caller() + 1), Writes::kEnded));
  end(&inner);
  EXPECT_EQ(shares(), 1);
  end(&outer);
  EXPECT_EQ(shares(), 0);
}

TEST_F(GuardedShares, OutlastAGuardWhoseOwnWasOffered) {
  for (const bool closes : {false, true}) {
    take(&outer);
    take(&inner);
    ASSERT_TRUE(holdings.offer(by(this_caller())));
    if (closes) ASSERT_TRUE(holdings.release(by(this_caller()), Writes::kEnded, Ends::kOfferOnly));
    EXPECT_EQ(end(&inner), closes ? 0 : 1);
    EXPECT_EQ(shares(), 1);
    end(&outer);
  }
}

TEST_F(GuardedShares, OutlastAnOlderGuardWhoseOwnWasReleased) {
  take(&outer);
  take(&inner);
  ASSERT_TRUE(holdings.release(by(this_caller()), Writes::kEnded));
  end(&outer);
  EXPECT_EQ(shares(), 1);
  end(&inner);
  EXPECT_EQ(shares(), 0);
}

TEST_F(GuardedShares, EndThoughAnotherCameAndWentInTheirScope) {
  take(&outer);
  take(nullptr);
  ASSERT_TRUE(holdings.release(by(this_caller()), Writes::kEnded));
  end(&outer);
  EXPECT_EQ(shares(), 0);
}

TEST_F(GuardedShares, AreReleasedOnceTheyAreTakenBack) {
  take(&inner);
  ASSERT_TRUE(holdings.offer(by(this_caller())));
  holdings.add("base", {.generation = kGeneration, .shared = true, .presented = kGeneration});
  end(&inner);
  EXPECT_EQ(shares(), 0);
}

}  // namespace
}  // namespace tenure
