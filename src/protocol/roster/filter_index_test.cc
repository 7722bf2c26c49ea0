#include "protocol/roster/filter_index.h"

#include <gmock/gmock.h>

#include <random>

namespace tenure {
namespace {

Filter::Positions lease(uint32_t number, EntryState state = EntryState::kHeld) {
  return Filter::positions(LeaseKey::of(fmt::format("vm-{}", number)), state);
}

bool covers(const Filter& filter, const Filter::Positions& positions) {
  return std::ranges::all_of(positions, [&](uint16_t bit) {
    return ((filter.words.at(bit / 64) >> (bit % 64)) & 1) != 0;
  });
}

// Theory gives 0.03% false matches for 128 entries, from which a host has pages too.
TEST(Filter, CoversItsEntriesAndFewOtherNamesOrStates) {
  Filter filter;
  for (uint32_t number = 0; number < 128; ++number) filter.add(lease(number));
  int false_matches = 0;
  for (uint32_t number = 0; number < 50'000; ++number) {
    const bool covered = covers(filter, lease(number));
    ASSERT_TRUE(covered || number >= 128);
    false_matches += covered && number >= 128 ? 1 : 0;
    false_matches += covers(filter, lease(number, EntryState::kClaiming)) ? 1 : 0;
  }
  EXPECT_LT(false_matches, 30);
}

TEST(FilterIndex, AgreesWithTestingEachFilter) {
  std::mt19937 random;
  for (const HostId ids : {1, 63, 64, 65, 200}) {
    FilterIndex index(ids);
    std::vector<Filter> filters(ids + 1);
    for (int round = 0; round < 1000; ++round) {
      const HostId changed = 1 + random() % ids;
      Filter filter = random() % 20 == 0 ? Filter::full() : Filter();
      for (uint32_t left = random() % 6; left > 0; --left) filter.add(lease(random() % 20));
      index.track(changed, filters[changed] = filter);

      const Filter::Positions wanted = lease(random() % 20);
      std::vector<HostId> matches;
      for (HostId id = 1; id <= ids; ++id) {
        ASSERT_EQ(index.matches(id, wanted), covers(filters[id], wanted));
        if (covers(filters[id], wanted)) matches.push_back(id);
      }
      // Enough lookups, now and then, for the index to transpose.
      for (int lookups = round % 10 == 0 ? 100 : 1; lookups > 0; --lookups) {
        ASSERT_EQ(index.matches(wanted), matches);
      }
    }
  }
}

}  // namespace
}  // namespace tenure
