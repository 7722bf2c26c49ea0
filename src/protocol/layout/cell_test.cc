#include "protocol/layout/cell.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

Slot slot_of(int number) {
  const std::string lease = std::to_string(number);
  return Slot::of({.lease = lease}, LeaseKey::of(lease), 0);
}

Page page_of(int first, int count, Generation floor) {
  Page page{.floor = floor};
  for (int number = first; number < first + count; ++number) page.slots.push_back(slot_of(number));
  return page;
}

Note stored(const Note& note) {
  ExtentBuilder out(0, 0);
  encode_note(note, out);
  return decode_note(sector_at(*out.finish().data, 0));
}

int matches_among(const Note& note, int first, int count) {
  int matches = 0;
  for (int number = first; number < first + count; ++number)
    matches += note.matches(slot_of(number).key()) ? 1 : 0;
  return matches;
}

TEST(Note, HasEveryKeyAndTheHighestFloorAndFewOtherKeys) {
  const std::vector<std::optional<Page>> pages{page_of(0, 100, 9), page_of(100, 100, 4), Page()};
  const Note note = stored(Note::of(7, pages));
  EXPECT_EQ(note.nonce, 7);
  EXPECT_EQ(note.floor, 9);
  EXPECT_EQ(matches_among(note, 0, 200), 200);
  EXPECT_LT(matches_among(note, 200, 100'000), 50);
}

TEST(Note, OverABadPageMatchesEveryKey) {
  const std::vector<std::optional<Page>> pages{page_of(0, 1, 0), std::nullopt};
  EXPECT_EQ(matches_among(stored(Note::of(7, pages)), 0, 1000), 1000);
}

TEST(Cell, OfANewDiskIsFreshAndEmptyAndItsGateIsClosed) {
  const Extent blank = ExtentBuilder(0, 0).begin_sector().finish();
  const SectorView sector = sector_at(*blank.data, 0);
  EXPECT_EQ(decode_note(sector).nonce, decode_flag(sector).nonce);
  EXPECT_EQ(matches_among(decode_note(sector), 0, 1000), 0);
  EXPECT_FALSE(decode_table_note(sector).lists(1));
  EXPECT_FALSE(is_open_gate(sector));
}

TEST(TableNote, ListsAnyId) {
  TableNote note{5};
  note.list(kMaxHostIds);
  ExtentBuilder out(0, 0);
  encode_table_note(note, out);
  note = decode_table_note(sector_at(*out.finish().data, 0));
  EXPECT_EQ(note.nonce, 5);
  EXPECT_TRUE(note.lists(kMaxHostIds));
  EXPECT_FALSE(note.lists(kMaxHostIds - 1));
}

}  // namespace
}  // namespace tenure
