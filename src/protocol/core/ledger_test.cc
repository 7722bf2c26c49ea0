#include "protocol/core/ledger.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/core/area.h"
#include "protocol/core/publisher.h"
#include "protocol/layout/layout.h"
#include "protocol/roster/filter_index.h"

namespace tenure {
namespace {

using Held = std::pair<EntryState, Generation>;

// What another host would read.
struct Published {
  explicit Published(Ledger& ledger) {
    const Layout layout{1};
    Bytes area;
    for (const Extent& extent : Publisher(1, layout, 1).publish(ledger, record, 0)) {
      if (extent.first >= layout.area(1))
        area.insert(area.end(), extent.data->begin(), extent.data->end());
    }
    EXPECT_EQ(area.size(), record.area_sectors * kSectorBytes);
    for (size_t index = 0; index < record.area_sectors; ++index) {
      std::vector<Entry> decoded;
      EXPECT_EQ(decode_entries(sector_at(area, index), decoded), record.floor);
      EXPECT_EQ(stamp_of(sector_at(area, index)), record.stamp);
      for (const Entry& entry : decoded) {
        entries.emplace(entry.lease, Held{entry.state, entry.generation});
        sectors.emplace(entry.lease, index);
      }
    }
  }

  bool filter_covers_entries() const {
    FilterIndex index(1);
    index.track(1, record.filter);
    return std::ranges::all_of(entries, [&](const auto& entry) {
      return index.matches(1, Filter::positions(LeaseKey::of(entry.first), entry.second.first));
    });
  }

  Record record{.stamp = {3, 4}};
  std::map<std::string, Held> entries;
  std::map<std::string, size_t> sectors;
};

std::string name(size_t number, size_t bytes) { return fmt::format("{:0{}}", number, bytes); }

TEST(Ledger, KeepsAGenerationWhoseEntryGoesBackToAnEarlierHolders) {
  Ledger ledger(5);
  ASSERT_TRUE(ledger.put({"vm", EntryState::kHeld, 9}));
  ASSERT_TRUE(ledger.put({"vm", EntryState::kHeld, 7}));
  EXPECT_EQ(Published(ledger).record.floor, 9);
}

TEST(Ledger, KnowsHowManyEntriesLikeItsOwnWillFit) {
  for (const size_t bytes : {10, 94, 100, 255}) {
    Ledger ledger(0);
    ledger.put({name(0, bytes), EntryState::kHeld, 1});
    const size_t foreseen = ledger.capacity();
    while (ledger.put({name(ledger.size(), bytes), EntryState::kHeld, 1})) continue;
    EXPECT_EQ(foreseen, ledger.size()) << bytes;
    EXPECT_EQ(ledger.capacity(), ledger.size()) << bytes;
  }
}

TEST(Ledger, PublishesItsEntriesAndNeverMovesOne) {
  std::mt19937 random;
  Ledger ledger(5);
  std::map<std::string, Held> expected;
  Generation floor = 5;
  Published before(ledger);
  for (Generation step = 1; step <= 2000; ++step) {
    const size_t number = random() % 64;
    const std::string lease = name(number, 3 + 4 * number);
    const auto old = expected.extract(lease);
    if (random() % 2 == 0) {
      expected[lease] = {static_cast<EntryState>(1 + random() % 3), step};
      ASSERT_TRUE(ledger.put({lease, expected[lease].first, step}));
    } else {
      ASSERT_EQ(ledger.drop(lease), !old.empty());
    }
    const bool held = expected.contains(lease) && expected[lease].first == EntryState::kHeld;
    if (old && old.mapped().first == EntryState::kHeld && !held) {
      floor = std::max(floor, old.mapped().second);
    }

    Published now(ledger);
    ASSERT_EQ(now.entries, expected);
    ASSERT_EQ(now.record.floor, floor);
    ASSERT_TRUE(now.filter_covers_entries());
    ASSERT_EQ(now.record.changes != before.record.changes, now.entries != before.entries);
    for (const auto& [name, sector] : now.sectors) {
      ASSERT_EQ(before.sectors.try_emplace(name, sector).first->second, sector);
    }
    before = std::move(now);
  }
}

// A disk that is sent only what each version changes, in a cluster with a cache.
struct Follower {
  // Returns whether any sector of the area was written.
  bool follow(Ledger& ledger) {
    Record next{.stamp = {1, record.stamp.version + 1}};
    const std::vector<Extent> extents = publisher.publish(ledger, next, Layout::kRows);
    record = decode_record(sector_at(*extents.front().data, 0));
    bool wrote = false;
    for (const Extent& extent : extents) {
      if (extent.first < layout.area(1) || extent.stamp() != record.stamp) continue;
      std::ranges::copy(*extent.data, &area[(extent.first - layout.area(1)) * kSectorBytes]);
      wrote = true;
    }
    return wrote;
  }

  std::map<std::string, Held> read_for(const Record& known) const {
    Area read = Area::of(known);
    for (size_t index = 0; index < known.area_sectors; ++index)
      read.add(index, sector_at(area, index), known.area_stamp(index));
    std::map<std::string, Held> entries;
    for (const Entry& entry : read.entries)
      EXPECT_TRUE(entries.emplace(entry.lease, Held{entry.state, entry.generation}).second);
    return entries;
  }

  Layout layout{.host_ids = 1, .grouping = {.cache_above = 0}};
  Publisher publisher{1, layout, 1};
  Record record;
  Bytes area = Bytes(Layout::kAreaSectors * kSectorBytes);
};

TEST(Publisher, WritesNoSectorOfTheAreaForAGrantOrARelease) {
  Ledger ledger(0);
  Follower disk;
  ledger.put({"db", EntryState::kHeld, 1});
  ledger.put({"vm", EntryState::kClaiming, 2});
  EXPECT_TRUE(disk.follow(ledger));
  ledger.put({"vm", EntryState::kHeld, 2});
  EXPECT_FALSE(disk.follow(ledger));
  ledger.drop("vm");
  EXPECT_FALSE(disk.follow(ledger));

  const Record released = disk.record;
  ledger.put({"vm", EntryState::kClaiming, 3});
  EXPECT_TRUE(disk.follow(ledger));
  EXPECT_EQ(disk.read_for(released)["vm"], Held(EntryState::kClaiming, 3));
}

TEST(Publisher, SaysJustWhatTheLedgerHasHoweverFullItsFilter) {
  std::mt19937 random;
  for (const size_t names : {10, 300, 1500}) {
    Ledger ledger(0);
    Follower disk;
    std::map<std::string, Held> expected;
    for (size_t step = 1; step <= 3 * names + 1000; ++step) {
      const std::string lease = name(random() % names, 20);
      const Held held{static_cast<EntryState>(1 + random() % 7 / 3), 1 + random() % 8 / 7};
      if (random() % 3 != 0) {
        expected[lease] = held;
        ledger.put({lease, held.first, held.second});
      } else {
        expected.erase(lease);
        ledger.drop(lease);
      }
      if (step < 3 * names || random() % 4 == 0) continue;
      disk.follow(ledger);
      ASSERT_EQ(disk.read_for(disk.record), expected);
    }
  }
}

TEST(Ledger, HasRoomForTheLimitAndAgainAfterADrop) {
  for (const auto& [bytes, room] : {std::pair<size_t, size_t>{4, kMaxLeasesPerHost},
                                    {94, kMaxLeasesPerHost},
                                    {kMaxLeaseNameBytes, Layout::kAreaSectors}}) {
    Ledger ledger(0);
    while (ledger.put({name(ledger.size(), bytes)})) ASSERT_LE(ledger.size(), room);
    EXPECT_EQ(Published(ledger).entries.size(), room);
    EXPECT_TRUE(ledger.put({name(0, bytes), EntryState::kHeld}));
    ledger.drop(name(0, bytes));
    EXPECT_TRUE(ledger.put({name(room, bytes)}));
  }
}

TEST(Ledger, AValueMovesToWhereItFitsAndGoesWithItsEntry) {
  Ledger ledger(0);
  const std::string lease = name(0, 150);
  const std::string longest(kMaxValueBytes, 'v');
  const auto put_value = [&](std::string_view value) {
    return ledger.put({.lease = lease, .state = EntryState::kValue, .value = value});
  };
  ledger.put({.lease = lease, .state = EntryState::kHeld, .has_value = true});
  ASSERT_TRUE(put_value("short"));
  EXPECT_EQ(Published(ledger).record.area_sectors, 1);
  ASSERT_TRUE(put_value(longest));
  EXPECT_EQ(Published(ledger).record.area_sectors, 2);
  EXPECT_EQ(Published(ledger).sectors.at(lease), 0);
  EXPECT_EQ(ledger.size(), 1);
  ledger.put({lease, EntryState::kOffered});
  EXPECT_EQ(Published(ledger).record.area_sectors, 1);

  while (ledger.put({name(ledger.size(), kMaxLeaseNameBytes)})) continue;
  EXPECT_FALSE(put_value(longest));
}

TEST(Ledger, WritesNoAreaOnceEverythingIsDropped) {
  Ledger ledger(0);
  ledger.put({"vm"});
  ledger.drop("vm");
  EXPECT_EQ(Published(ledger).record.area_sectors, 0);
  EXPECT_TRUE(Published(ledger).record.filter.empty());
}

}  // namespace
}  // namespace tenure
