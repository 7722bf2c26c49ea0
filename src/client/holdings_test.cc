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

// Enough names come and go that the table grows, and is swept, many times.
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
    ASSERT_EQ(offers ? holdings.offer({names[0]}).has_value()
                     : holdings.release(views, Writes::kEnded).has_value(),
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

TEST(Holdings, ClosingAnOfferSparesALaterGrant) {
  Holdings holdings;
  holdings.add("back", {});
  holdings.add("away", {});
  ASSERT_TRUE(holdings.offer({"back", "away"}));
  holdings.add("back", {.presents = true});

  const std::vector<std::string_view> names{"back", "away", "unknown"};
  const wire::Release request = holdings.release(names, Writes::kEnded, Ends::kOfferOnly).value();
  EXPECT_THAT(request.offers, testing::ElementsAre("away"));
  EXPECT_EQ(request.packed->size(), 0);
  EXPECT_THAT(holdings.held(), testing::ElementsAre("back"));
}

}  // namespace
}  // namespace tenure
