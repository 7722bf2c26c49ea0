#include "protocol/layout/page.h"

#include <gmock/gmock.h>

namespace tenure {
namespace {

TEST(Page, AFullOneComesBackAsWrittenAndFindsEachName) {
  Page page{.stamp = {3, 4}, .floor = 5};
  const auto key = [](size_t number) { return LeaseKey::of(std::to_string(number)); };
  for (size_t number = 0; number < Page::kMostSlots; ++number)
    page.slots.push_back(Slot::of({}, key(number), Layout::kAreaSectors - 1 - number));
  std::ranges::sort(page.slots);
  ExtentBuilder out(1, 0);
  encode_page(page, out);
  const Page read = decode_page(sector_at(*out.finish().data, 0));
  EXPECT_EQ(read.stamp, page.stamp);
  EXPECT_EQ(read.floor, page.floor);
  for (size_t number = 0; number < Page::kMostSlots; ++number) {
    ASSERT_EQ(read.slots_of(key(number)).size(), 1);
    EXPECT_EQ(read.slots_of(key(number))[0].sector(), Layout::kAreaSectors - 1 - number);
    EXPECT_FALSE(read.may_show(key(1000 + number), EntryState::kHeld));
  }
}

TEST(Page, ShowsAnEntryInEveryStateThatAFilterDoes) {
  using enum EntryState;
  constexpr std::array kStates{kClaiming,      kHeld,          kWaiting,       kOffered,
                               kClosing,       kSpent,         kClaimingShare, kSharing,
                               kAwaitingShare, kOfferingShare, kAwaitingDrain};
  const LeaseKey key = LeaseKey::of("vm");
  const auto check = [&](const Entry& entry) {
    Filter filter;
    add_to_filter(entry, key, filter);
    const Page page{.slots = {Slot::of(entry, key, 0)}};
    for (const EntryState asked : kStates) {
      EXPECT_GE(page.may_show(key, asked), filter.matches(Filter::positions(key, asked)))
          << name_of(entry.state) << " as " << name_of(asked);
    }
  };
  for (const EntryState state : kStates) {
    check({.state = state, .taken = 7});
    for (const Phase phase : {Phase::kGranted, Phase::kTaking, Phase::kEnding, Phase::kAbandoned})
      check({.state = state, .phase = phase});
  }
}

}  // namespace
}  // namespace tenure
