#include "protocol/layout/layout.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/layout/entry.h"
#include "protocol/layout/header.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/record.h"

namespace tenure {
namespace {

constexpr ClusterId kCluster = 0xfeed;
constexpr int kRounds = 300;

class LayoutTest : public testing::Test {
 protected:
  uint32_t below(uint32_t limit) { return random() % limit; }
  uint32_t word() { return random(); }
  std::string text(size_t bytes) {
    std::string text(bytes, ' ');
    std::ranges::generate(text, [this] { return static_cast<char>(random()); });
    return text;
  }
  // From few values, so that ties are common.
  Notice small_notice() {
    return {below(3), below(32), below(3), below(3), below(2), static_cast<uint8_t>(below(2))};
  }
  SectorView finish() {
    extent = std::exchange(out, {kCluster, 9}).finish();
    EXPECT_EQ(extent.data->size(), kSectorBytes);
    return sector_at(*extent.data, 0);
  }

  std::mt19937_64 random;
  ExtentBuilder out{kCluster, 9};
  Extent extent;
};

Cluster sound_cluster() { return {kCluster, 3, *Timers::profile("fast"), {40}}; }

TEST_F(LayoutTest, NoTwoThingsShareASectorAndNoneIsWasted) {
  for (const HostId ids : {1U, 27U, 28U, 29U, 57U, kMaxHostIds}) {
    const Layout layout{ids};
    std::vector<Range> parts{Layout::kSignpost,
                             Layout::kPorch,
                             Layout::kCordons,
                             Layout::kHeaders,
                             {layout.marks()},
                             Layout::scratch(),
                             Layout::kAddresses,
                             layout.bells(),
                             {layout.sectors() - Layout::kMargin, Layout::kMargin}};
    parts.insert(parts.end(), {{layout.table_note()}, {layout.table_flag()}});
    for (uint32_t gate = 0; gate < Layout::kGates; ++gate) parts.push_back({layout.gate(gate)});
    for (uint32_t group = 0; group < layout.groups(); ++group) {
      parts.insert(parts.end(), {{layout.call(group)}, {layout.reply(group)}});
      for (size_t row = 0; row < Layout::kRows; ++row)
        parts.insert(parts.end(), {{layout.flag(row, group)}, {layout.note(row, group)}});
    }
    for (HostId id = 1; id <= ids; ++id) {
      EXPECT_TRUE(layout.pages(7, layout.group_of(id)).contains(layout.page(id, 7)));
      parts.insert(parts.end(), {{layout.nonce(id)},
                                 {layout.door(id, 1)},
                                 {layout.door(id, 2)},
                                 {layout.record(id)},
                                 {layout.area(id), Layout::kAreaSectors}});
      for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot)
        parts.push_back({layout.pulse(id, slot)});
      for (size_t row = 0; row < Layout::kRows; ++row) parts.push_back({layout.page(id, row)});
      if (id % Layout::kNoticesPerPage == 1) parts.push_back({layout.notice_page(id)});
      EXPECT_TRUE(layout.board().contains(layout.notice_page(id)));
      EXPECT_TRUE(layout.table().contains(layout.record(id)));
      EXPECT_TRUE(layout.open_doors().contains(layout.door(id, id)));
    }
    std::ranges::sort(parts, {}, &Range::first);
    SectorNo end = 0;
    for (const Range part : parts) ASSERT_EQ(part.first, std::exchange(end, part.end()));
    EXPECT_EQ(end, layout.sectors());
  }
}

TEST_F(LayoutTest, ASectorIsIntactOnlyUnchangedInItsPlaceAndCluster) {
  out.begin_sector({1, 2}).put_text(text(255));
  const SectorView sector = finish();
  EXPECT_TRUE(is_intact(sector, kCluster, 9));
  EXPECT_FALSE(is_intact(sector, kCluster + 1, 9));
  EXPECT_FALSE(is_intact(sector, kCluster, 10));
  EXPECT_FALSE(is_intact(sector_at(Bytes(kSectorBytes), 0), kCluster, 9));
  for (size_t bit = 0; bit < 8 * kSectorBytes; ++bit) {
    Bytes flipped = *extent.data;
    flipped[bit / 8] ^= 1 << (bit % 8);
    ASSERT_FALSE(is_intact(sector_at(flipped, 0), kCluster, 9)) << bit;
  }
}

TEST_F(LayoutTest, RecordsComeBackAsWritten) {
  const auto fields = [](const Record& r) {
    return std::tie(r.stamp, r.renewal, r.left, r.inherited, r.area_sectors, r.changes, r.floor,
                    r.highest, r.renewed, r.vouched, r.stripe_ages, r.page_ages, r.filter.words,
                    r.host_name);
  };
  for (int round = 0; round < kRounds; ++round) {
    Record record{.stamp = {word(), random()},
                  .renewal = word() & UINT16_MAX,
                  .left = below(2) == 0,
                  .inherited = below(2) == 0,
                  .area_sectors = static_cast<uint16_t>(below(Layout::kAreaSectors + 1)),
                  .changes = word(),
                  .floor = random(),
                  .highest = random(),
                  .renewed = random(),
                  .vouched = random(),
                  .host_name = text(round % (kMaxHostNameBytes + 1))};
    std::ranges::generate(record.stripe_ages, std::ref(random));
    std::ranges::generate(record.page_ages, std::ref(random));
    std::ranges::generate(record.filter.words, std::ref(random));
    encode_record(record, out);
    ASSERT_TRUE(fields(decode_record(finish())) == fields(record)) << round;
  }
}

TEST_F(LayoutTest, ARecordCannotPointPastItsArea) {
  encode_record({.area_sectors = 0xffff}, out);
  EXPECT_EQ(decode_record(finish()).area_sectors, Layout::kAreaSectors);
}

TEST_F(LayoutTest, EntriesThatFillASectorComeBackAsWritten) {
  const auto fields = [](const Entry& e) {
    return std::tie(e.lease, e.state, e.generation, e.ticket, e.taken, e.has_value, e.value,
                    e.offered_by, e.drained, e.phase, e.image_disks, e.pid, e.undrained,
                    e.connected, e.covers);
  };
  for (int round = 0; round < kRounds; ++round) {
    const std::string names = text(kMaxLeaseNameBytes);
    std::vector<Entry> entries;
    for (size_t room = kEntryBytesPerSector; room > Entry().bytes();) {
      const size_t length = std::min<size_t>(1 + below(1 + round), room - Entry().bytes());
      entries.push_back({std::string_view(names).substr(0, length),
                         static_cast<EntryState>(1 + below(10)), random(), random() >> 8, random(),
                         below(2) == 0});
      entries.back().image_disks = word();
      if (const size_t left = room - entries.back().bytes(); left > 0 && below(4) == 0) {
        entries.back().state = EntryState::kValue;
        entries.back().value = std::string_view(names).substr(0, below(left));
      }
      if (Entry& offer = entries.back(); offer.is_open_offer()) {
        offer.ticket = offer.generation;
        offer.offered_by = word();
        offer.drained = word();
      }
      Entry& last = entries.back();
      if (below(2) == 0) {
        last.taken = 0;
        last.pid = word();
      }
      if (last.state == EntryState::kHeld || last.state == EntryState::kSharing)
        last.phase = static_cast<Phase>(below(4));
      if (last.state == EntryState::kClaiming) last.covers = static_cast<Covers>(round % 3);
      if (last.state == EntryState::kHeld) last.covers = static_cast<Covers>(round % 2);
      if (last.is_abandoned()) {
        last.ticket = last.generation;
        last.undrained = word();
        last.connected = word();
      }
      room -= last.bytes();
    }
    const Generation floor = random();
    begin_entry_sector({}, floor, entries.size(), out);
    for (const Entry& entry : entries) encode_entry(entry, out);

    std::vector<Entry> decoded;
    ASSERT_EQ(decode_entries(finish(), decoded), floor);
    ASSERT_TRUE(std::ranges::equal(decoded, entries, {}, fields, fields)) << round;
  }
}

TEST_F(LayoutTest, NoticesAndMarksComeBackAsWritten) {
  NoticePage page;
  for (Notice& notice : page)
    notice = {word(), below(32), word(), random(), below(1 << 24), static_cast<uint8_t>(word())};
  encode_notices(page, out);
  EXPECT_EQ(decode_notices(finish()), page);

  Marks marks;
  std::ranges::generate(marks.lost, [this] { return word(); });
  std::ranges::generate(marks.healed, [this] { return word(); });
  encode_marks(marks, out);
  EXPECT_EQ(decode_marks(finish()), marks);
}

// Copies of the board are read in any order, and again and again.
TEST_F(LayoutTest, NoticesMergeAlikeInAnyOrder) {
  const auto merged = [](Notice one, const Notice& other) {
    one.merge(other);
    return one;
  };
  for (int round = 0; round < 10 * kRounds; ++round) {
    const std::array n{small_notice(), small_notice(), small_notice()};
    ASSERT_EQ(merged(n[0], n[0]), n[0]);
    ASSERT_EQ(merged(n[0], n[1]), merged(n[1], n[0]));
    ASSERT_EQ(merged(merged(n[0], n[1]), n[2]), merged(n[0], merged(n[1], n[2])));
  }
  EXPECT_EQ(merged({.retired = 1, .drained = 0b111}, {.retired = 2, .drained = 0b001}).drained, 1);
}

TEST_F(LayoutTest, AVerdictOnABlindHostTakesNoDrainOfAnotherVerdict) {
  const Incarnation host = Incarnation::draw(1, random(), /*blind=*/true);
  const Notice own{.retired = 1, .drained = 0b100, .highest = 9, .named = host.salt};
  for (const Epoch epoch : {1, 2}) {
    const Notice stray{.retired = epoch, .drained = 0b011, .highest = 5};
    for (auto [merged, other] : {std::pair(own, stray), std::pair(stray, own)}) {
      merged.merge(other);
      EXPECT_EQ(merged.drained, epoch == 1 ? own.drained : stray.drained);
      EXPECT_EQ(merged.has_verdict_on(host), epoch == 1);
      merged.merge(merged.next_verdict(host.epoch));
      EXPECT_EQ(merged.drained, DiskSet());
      EXPECT_EQ(merged.retired, epoch);
    }
  }
}

TEST_F(LayoutTest, EitherCopyOfTheHeaderNamesTheDisk) {
  const Label label{Label::Kind::kTenure, sound_cluster(), 2};
  for (const size_t first : {0, 1}) {
    Bytes bytes = *encode_headers(label.cluster, label.place).data;
    bytes[first * kSectorBytes + 30] ^= 1;
    EXPECT_EQ(decode_headers(bytes), label);
    bytes[(1 - first) * kSectorBytes + 30] ^= 1;
    EXPECT_EQ(decode_headers(bytes).kind, Label::Kind::kOtherData);
  }
  EXPECT_EQ(decode_headers(Bytes(2 * kSectorBytes)).kind, Label::Kind::kBlank);
}

TEST_F(LayoutTest, AHeaderThatNoFormatCouldWriteIsOtherData) {
  std::vector<Cluster> unsound(6, sound_cluster());
  unsound[0].disks = 4;
  unsound[1].disks = 7;
  unsound[2].disks = 1;
  unsound[3].layout.host_ids = 0;
  unsound[4].layout.host_ids = kMaxHostIds + 1;
  unsound[5].timers.expiry = unsound[5].timers.fence;
  for (const Cluster& cluster : unsound) {
    EXPECT_EQ(decode_headers(*encode_headers(cluster, 2).data).kind, Label::Kind::kOtherData);
  }
}

TEST(Filter, KeepsAClaimantsMarkWhetherOrNotItIsFull) {
  Filter sparse;
  sparse.add(Filter::positions(LeaseKey::of("vm"), EntryState::kHeld));
  for (Filter filter : {sparse, Filter::full()}) {
    filter.rule_out(EntryState::kOffered);
    EXPECT_FALSE(filter.stems_from_a_claimant());
    filter.note_claimant();
    EXPECT_TRUE(filter.stems_from_a_claimant());
  }
}

}  // namespace
}  // namespace tenure
