// A ballot that uses the cache reads the records of only those groups that it points to.

#include "protocol/layout/cell.h"
#include "protocol/layout/record.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

const size_t kRow = row_of(LeaseKey::of("vm"));

std::vector<std::string> others_in_the_row(size_t count) {
  std::vector<std::string> names;
  for (int number = 0; names.size() < count; ++number) {
    std::string name = fmt::format("other-{}", number);
    if (row_of(LeaseKey::of(name)) == kRow) names.push_back(std::move(name));
  }
  return names;
}

// The holder shares a group with its neighbour, and the rival is in another. That one comes first,
// or the rival's read of the head and of its own group's records would pass over the holder's.
struct Searches : Stage, testing::Test {
  Searches() : Stage({.hosts = 12, .grouping = kTinyGroups}) {
    std::vector hosts = world.all_hosts();
    std::ranges::sort(hosts, std::greater(), [this](HostNumber host) { return id_of(host); });
    const auto pair =
        std::ranges::adjacent_find(hosts, {}, [this](HostNumber host) { return group_of(host); });
    std::tie(holder, neighbour, rival) = std::tuple(pair[0], pair[1], hosts.back());
    wait(1min);
    for (const HostNumber host : {holder, neighbour, rival}) take_and_release(host, "first");
  }

  bool reached(std::string_view branch) { return world.context().reached.contains(branch); }
  uint32_t group_of(HostNumber host) { return layout().group_of(*id_of(host)); }
  Range page_of(HostNumber host) { return {layout().page(*id_of(host), kRow)}; }
  Range record_of(HostNumber host) { return {layout().record(*id_of(host))}; }
  Range flag_of(HostNumber host) { return {layout().flag(kRow, group_of(host))}; }
  Range note_of(HostNumber host) { return {layout().note(kRow, group_of(host))}; }
  template <typename Decode>
  auto on_disk(SectorNo sector, Decode decode) {
    return decode(sector_at(*contents(kA).read(sector, 1), 0));
  }
  bool is_fresh(SectorNo flag, SectorNo note) {
    return on_disk(flag, nonce_of) == on_disk(note, nonce_of);
  }
  bool is_unpaged(HostNumber host) {
    return on_disk(layout().record(*id_of(host)), decode_record).unpaged;
  }
  void forge(DiskNumber disk, SectorNo sector, Flag flag) {
    const Label label = decode_headers(*contents(disk).read(Layout::kHeaders.first, 2));
    ExtentBuilder out(label.cluster.id, sector);
    encode_flag(flag, out);
    contents(disk).write(sector, *out.finish().data);
  }
  void corrupt_everywhere(Range sector) {
    for (const DiskNumber disk : world.all_disks()) corrupt(disk, sector.first);
  }

  Generation take_and_release(HostNumber host, const std::string& lease) {
    const AcquireResult result = await(ask(host, Ask{.lease = lease}));
    EXPECT_THAT(result, granted());
    EXPECT_TRUE(release(host, lease));
    wait(10ms);
    return result.generation;
  }
  // One more than a page has room for.
  std::vector<std::string> fill_the_row(HostNumber host) {
    const std::vector<std::string> leases = others_in_the_row(Page::kMostSlots + 1);
    for (const std::string& lease : leases) ask(host, Ask{.lease = lease});
    wait(100ms);
    EXPECT_TRUE(is_unpaged(host));
    return leases;
  }
  // With dense hosts about, a batch does better by the cache than by the table.
  void make_hosts_dense() {
    for (const HostNumber host : world.all_hosts()) {
      for (int number = 0; number < 600; ++number)
        ask(host, Ask{.lease = fmt::format("{}-{:0200}", host, number)});
    }
    wait(10s);
  }
  // Returns the last of the calls.
  const Call& ask_for_a_batch(HostNumber host, std::string_view stem, int size = 130) {
    for (int number = 1; number < size; ++number)
      ask(host, Ask{.lease = fmt::format("{}-{}", stem, number)});
    return ask(host, Ask{.lease = std::string(stem)});
  }
  // A record that lands first shows that its page is missing.
  void hold_up_the_claim(HostNumber host) {
    hold_up(host, Range::between(record_of(host).first, page_of(host).end()));
  }
  // Its flag lands, and then the neighbour's flag and note, all before its page.
  const Call& claim_and_be_overtaken(HostNumber host) {
    hold_up_the_claim(host);
    const Call& call = ask(host, "vm");
    wait(10ms);
    take_and_release(neighbour, others_in_the_row(1).front());
    return call;
  }

  HostNumber holder = 0;
  HostNumber neighbour = 0;
  HostNumber rival = 0;
};

TEST_F(Searches, ALoneAcquireTakesTwoRoundTripsAndReadsNoOtherGroupsRecord) {
  slow(world.all_disks(), {.latency = 4ms, .jitter = 0ms}, 1min);
  wait(3s);
  hold_up(rival, record_of(holder), Traffic::kAll);
  const Instant asked = now();
  const Call& call = ask(rival, Ask{.lease = "vm"});
  EXPECT_THAT(await(call), granted());
  EXPECT_LT(call.returned - asked, 3 * 4ms);
}

TEST_F(Searches, AClaimWhoseFlagWasOvertakenIsAnnouncedAgain) {
  const Call& call = claim_and_be_overtaken(holder);
  let_go(holder);
  ASSERT_THAT(await(call), granted());
  EXPECT_THAT(acquire(rival, "vm"), busy());
}

TEST_F(Searches, ARivalThatWinsBeforeTheSecondFlagIsFound) {
  const Call& call = claim_and_be_overtaken(holder);
  hold_up(holder, flag_of(holder));
  wait(10ms);
  ASSERT_THAT(acquire(rival, "vm"), granted());
  let_go(holder);
  EXPECT_THAT(await(call), busy());
}

TEST_F(Searches, AHolderThatWinsWhileTheClaimIsOnItsWayIsFound) {
  hold_up_the_claim(rival);
  const Call& call = ask(rival, "vm");
  wait(10ms);
  ASSERT_THAT(acquire(holder, "vm"), granted());
  let_go(rival);
  EXPECT_THAT(await(call), busy());
}

TEST_F(Searches, AnOldGuessIsRaisedAboveAGenerationThatOnlyAFloorShows) {
  for (const bool by_a_note : {false, true}) {
    cut({rival}, world.all_disks(), Cut::kHoldRequests, 100ms);
    const Call& call = ask(rival, Ask{.lease = "vm"});
    wait(30ms);
    const Generation earlier = take_and_release(holder, "vm");
    if (by_a_note) take_and_release(neighbour, others_in_the_row(1).front());
    EXPECT_GT(await(call).generation, earlier);
    ASSERT_TRUE(release(rival, "vm"));
    wait(1min);
  }
}

TEST_F(Searches, ALargeBatchFindsAHolderInItsOwnGroupByItsRecord) {
  make_hosts_dense();
  ASSERT_THAT(acquire(neighbour, "vm"), granted());
  for (int number = 0; number < 130; ++number) {
    const std::string lease = std::to_string(number);
    ask(holder, Ask{.lease = lease});
  }
  EXPECT_THAT(await(ask(holder, Ask{.lease = "vm"})), busy());
}

TEST_F(Searches, ALargeBatchFindsAHolderInEachOfItsSlices) {
  make_hosts_dense();
  for (int number = 0; number < 130; ++number) {
    const std::string lease = fmt::format("held-{}", number);
    if (row_of(LeaseKey::of(lease)) % 8 != 7) continue;
    ASSERT_THAT(acquire(holder, lease), granted());
    EXPECT_THAT(await(ask_for_a_batch(rival, lease)), busy());
  }
  EXPECT_TRUE(reached("search: read a further slice"));
}

TEST_F(Searches, ALargeBatchLetsASweepFinishAndReadsNoneOfItsPages) {
  make_hosts_dense();
  std::vector<std::pair<SectorNo, Buffer>> old_notes;
  for (size_t row = 0; row < Layout::kRows; ++row) {
    const SectorNo note = layout().note(row, group_of(holder));
    old_notes.emplace_back(note, contents(kA).read(note, 1));
  }
  const auto swap_notes = [&] {
    for (auto& [note, other] : old_notes)
      contents(kA).write(note, *std::exchange(other, contents(kA).read(note, 1)));
  };
  ASSERT_THAT(await(ask_for_a_batch(holder, "first")), granted());
  // One disk now looks as if the sweep's notes had yet to land.
  swap_notes();
  world.context().reached.clear();
  hold_up(rival, page_of(holder), Traffic::kAll);
  const Call& call = ask_for_a_batch(rival, "vm");
  world.run_until([&] { return reached("search: looked again for notes"); }, 500ms, 100us);
  swap_notes();
  wait(100ms);
  EXPECT_TRUE(call.granted());
}

TEST_F(Searches, ASlowSearchMendsNoCellWhoseFlagWasYoung) {
  make_hosts_dense();
  slow(world.all_disks(), {.latency = 40ms, .jitter = 0ms}, 1min);
  world.context().reached.clear();
  const Call& call = ask_for_a_batch(rival, "vm");
  ASSERT_TRUE(world.run_until([&] { return reached("search: read a further slice"); }, 10s));
  const SectorNo sector = flag_of(holder).first;
  Flag flag = on_disk(flag_of(rival).first, decode_flag);
  flag.date -= Duration(500ms).count();
  forge(kA, sector, flag);
  ASSERT_THAT(await(call), granted());
  wait(1s);
  EXPECT_EQ(on_disk(sector, nonce_of), flag.nonce);
}

TEST_F(Searches, ACallerInACrowdWaitsSecondsForItsSweeperAndThenSweeps) {
  make_hosts_dense();
  const SectorNo own = layout().call(group_of(rival));
  const Nonce earlier = on_disk(own, nonce_of);
  world.context().reached.clear();
  const Call& call = ask_for_a_batch(rival, "vm");
  ASSERT_TRUE(world.run_until([&] { return on_disk(own, nonce_of) != earlier; }, 1s, 100us));
  wait(1ms);
  // Every group now seems to have a later caller.
  const Flag later{.nonce = 1, .date = on_disk(own, decode_flag).date};
  for (const DiskNumber disk : world.all_disks()) {
    for (uint32_t group = 0; group < layout().groups(); ++group)
      forge(disk, layout().call(group), later);
  }
  wait(4s);
  EXPECT_FALSE(call.granted() || reached("calls: no reply came"));
  wait(8s);
  EXPECT_TRUE(reached("calls: no reply came"));
}

TEST_F(Searches, ABatchLooksBeforeItClaimsOnlyIfItsNamesAreInUse) {
  fill_the_row(holder);
  world.context().reached.clear();
  ASSERT_THAT(await(ask_for_a_batch(rival, "new", 12)), granted());
  EXPECT_FALSE(reached("scout: a batch's sample was in use"));
  EXPECT_THAT(await(ask_for_a_batch(neighbour, "new", 12)), busy());
  EXPECT_TRUE(reached("scout: a batch's sample was in use"));
}

TEST_F(Searches, AWriterFindsAReader) {
  ASSERT_THAT(await(ask(holder, Ask{.lease = "vm", .shared = true})), granted());
  EXPECT_THAT(acquire(rival, "vm"), busy());
}

TEST_F(Searches, ABadCellPassesNoGroup) {
  ASSERT_THAT(acquire(holder, "vm"), granted());
  wait(10ms);
  corrupt_everywhere(flag_of(holder));
  corrupt_everywhere(note_of(holder));
  EXPECT_THAT(acquire(rival, "vm"), busy());
}

TEST_F(Searches, ABadPageMakesASuspect) {
  ASSERT_THAT(acquire(holder, "vm"), granted());
  wait(10ms);
  corrupt_everywhere(page_of(holder));
  EXPECT_THAT(acquire(rival, "vm"), busy());
}

TEST_F(Searches, AHolderThatHasDroppedItsPagesSinceTheLastSearchIsFound) {
  fill_the_row(holder);
  ASSERT_THAT(acquire(holder, "vm"), granted());
  EXPECT_THAT(acquire(rival, "vm"), busy());
}

TEST_F(Searches, AHolderThatTakesUpPagesBetweenTheReadsOfTheRowAndTheHeadIsFound) {
  const std::vector<std::string> ballast = fill_the_row(holder);
  ASSERT_THAT(acquire(holder, "vm"), granted());
  take_and_release(rival, "first");
  // It has had no room in its page, and now cannot write that.
  hold_up(holder, page_of(holder));
  for (const std::string& lease : ballast) clients(holder).release(lease);
  const auto names_the_page = [&] {
    return on_disk(layout().record(*id_of(holder)), decode_record).page_stamp(kRow).has_value();
  };
  ASSERT_TRUE(world.run_until(names_the_page, 1min, 1ms));
  take_and_release(rival, "first");

  hold_up(rival, {layout().marks()}, Traffic::kAll);
  // A presenter goes straight to its ballot, and is told of a holder only if it finds one.
  const Call& call =
      ask(rival, Ask{.lease = "vm", .presents = holder_of("vm", neighbour)->generation});
  wait(10ms);
  let_go(holder);
  const auto is_unlisted = [&] {
    return is_fresh(layout().table_flag(), layout().table_note()) &&
           !on_disk(layout().table_note(), decode_table_note).lists(*id_of(holder));
  };
  ASSERT_TRUE(world.run_until(is_unlisted, 1s, 1ms));
  wait(10ms);
  let_go(rival);
  EXPECT_THAT(await(call), busy());
}

// Only the board then tells of the verdict on its predecessor, whose will a grant must answer.
TEST_F(Searches, TheFirstGrantAfterAnHeirHasJoinedWaitsForTheBoard) {
  const HostId id = *id_of(holder);
  reboot(holder, {.host_id = id});
  ASSERT_TRUE(joins(holder));
  wait(20s);
  ASSERT_FALSE(is_unpaged(holder));

  hold_up(rival, {layout().notice_page(id)}, Traffic::kAll);
  const Call& call = ask(rival, Ask{.lease = "vm"});
  wait(100ms);
  EXPECT_FALSE(call.result);
  let_go(rival);
  EXPECT_THAT(await(call), granted());
}

TEST_F(Searches, ACellWhoseNoteNeverCameIsMended) {
  hold_up(holder, note_of(holder));
  ASSERT_THAT(acquire(holder, others_in_the_row(1).front()), granted());
  kill_host(holder);
  wait(1100ms);
  const auto is_mended = [&] {
    return is_fresh(flag_of(neighbour).first, note_of(neighbour).first);
  };
  ASSERT_FALSE(is_mended());
  take_and_release(rival, "vm");
  EXPECT_TRUE(is_mended());
}

TEST_F(Searches, ANoteLosesANameThatHasMovedOn) {
  const auto has_the_name = [&] {
    return on_disk(note_of(holder).first, decode_note)
        .matches(Slot::key_of(LeaseKey::of("vm"), Slot::Role::kAny));
  };
  take_and_release(holder, "vm");
  ASSERT_TRUE(has_the_name());
  take_and_release(rival, "vm");
  EXPECT_FALSE(has_the_name());
}

TEST_F(Searches, ASlotThatOutlastsAReleaseInACrowdKeepsNobodyOut) {
  hold_up(rival, note_of(rival));
  take_and_release(rival, others_in_the_row(1).front());
  const Generation earlier = take_and_release(holder, "vm");
  let_go(rival);
  ASSERT_THAT(on_disk(page_of(holder).first, decode_page).slots, testing::SizeIs(1));

  EXPECT_FALSE(holder_of("vm", neighbour));
  EXPECT_GT(take_and_release(rival, "vm"), earlier);
}

TEST_F(Searches, AHostThatKeepsAskingAgainLetsAWaiterIn) {
  slow(world.all_disks(), {.latency = 50us, .jitter = 0us}, 1min);
  const Ask turn{.lease = "vm", .wait = 1min, .hold = 200ms};
  ASSERT_THAT(await(ask(holder, turn)), granted());
  wait(50ms);
  const Call& waiter = ask(rival, turn);
  for (int turns = 0; turns < 5; ++turns) {
    wait(50ms);
    ASSERT_THAT(await(ask(holder, turn)), granted());
  }
  EXPECT_TRUE(waiter.granted());
}

// That floor is all that a later presenter need see of the death.
TEST_F(Searches, AReceiverThatForgetsADeadGiversOfferLeavesAFloorPastItsDeadline) {
  const Generation generation = acquire(holder, "vm").generation;
  const SectorNo givers_record = layout().record(*id_of(holder));
  clients(holder).offer("vm", [](const auto& offer) { EXPECT_TRUE(offer); });
  wait(20ms);
  ASSERT_THAT(await(ask(rival, Ask{.lease = "vm", .presents = generation})), granted());
  kill_host(holder);
  ASSERT_TRUE(release(rival, "vm"));
  wait(2min);

  const Page page = on_disk(page_of(rival).first, decode_page);
  ASSERT_THAT(page.slots, testing::IsEmpty());
  EXPECT_GE(page.floor, on_disk(givers_record, decode_record).deadline());
}

// Only A still shows the dead holder's claim. The rival wins blind, by the caches of B and C, and
// an audit then ends its duty to drain for the unknown.
TEST(BlindSearch, IsFollowedByADrainForAHolderThatAnAuditReveals) {
  Stage cluster({.hosts = 2, .hostility = kHostile, .grouping = kTinyGroups});
  const std::string image = image_on(kA);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  const Storage old_b = cluster.contents(kB);
  cluster.cut({kHolder}, {kC}, Cut::kErrors, kForGood);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.hide(kRival, {kA}, 5min);
  cluster.cut({kRival}, {kA}, Cut::kErrors, kForGood, Traffic::kWrites);
  cluster.fail_sectors({kRival}, {kA}, cluster.layout().cells(), kForGood, Traffic::kAll);
  cluster.world.start(kRival);
  cluster.wait(5min - 1s);

  Array& a = cluster.world.array(kA);
  a.hold_sectors(kRival, {cluster.layout().doors(1), Traffic::kAll});
  a.take_io();
  ASSERT_TRUE(cluster.world.run_until([&] { return a.take_io().reads > 0; }, 1min, 1ms));
  cluster.wait(5ms);
  const Story::Call& call = cluster.ask(kRival, image, 1min);
  cluster.wait(20ms);
  a.hold_sectors(kRival, {});
  EXPECT_THAT(cluster.await(call), testing::Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
