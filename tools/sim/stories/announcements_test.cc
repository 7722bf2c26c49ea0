// The writing side of flags and notes, on one disk. Each story holds up the one request whose order
// a rule is about, and then asks what the disk would show a rival.

#include "protocol/core/announcer.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using Way = Announcer::Way;

constexpr Grouping kOneGroup{.cache_above = 0};

size_t row_for(std::string_view lease) { return row_of(LeaseKey::of(lease)); }
Slot::Key key_for(std::string_view lease) {
  return Slot::key_of(LeaseKey::of(lease), Slot::Role::kAny);
}

// One disk's sectors, decoded.
struct Onlooker {
  template <typename Decode>
  auto read(SectorNo sector, Decode decode) const {
    return decode(sector_at(*storage.read(sector, 1), 0));
  }
  Record record(HostId id) const { return read(layout.record(id), decode_record); }
  Page page(HostId id, std::string_view lease) const {
    return read(layout.page(id, row_for(lease)), decode_page);
  }
  Note note(std::string_view lease) const {
    return read(layout.note(row_for(lease), 0), decode_note);
  }
  bool is_fresh(std::string_view lease) const {
    return note(lease).nonce == read(layout.flag(row_for(lease), 0), nonce_of);
  }
  bool may_be_unpaged(HostId id) const {
    const TableNote note = read(layout.table_note(), decode_table_note);
    return note.lists(id) || note.nonce != read(layout.table_flag(), nonce_of);
  }
  // Whether a search for the lease would come upon that ID of the first group.
  bool suspects(HostId id, std::string_view lease) const {
    const bool passes = is_fresh(lease) && !note(lease).matches(key_for(lease));
    return may_be_unpaged(id) ||
           (!passes && !page(id, lease).slots_of(LeaseKey::of(lease)).empty());
  }

  Storage& storage;
  Cluster cluster =
      decode_headers(*storage.read(Layout::kHeaders.first, Layout::kHeaders.count)).cluster;
  Layout layout = cluster.layout;
};

// The parts of a host that write its entries and announce them.
struct Writer {
  Writer(Runtime& runtime, const Cluster& cluster, HostId id)
      : id(id),
        disks(runtime.scheduler(), runtime.disks()),
        cluster((disks.expect(cluster), cluster)) {
    publisher.start_with_blank_pages();
    mirror.touch();
  }

  void put(const Entry& entry) {
    ledger.put(entry);
    mirror.touch();
  }
  void announce(std::string_view lease, Way way = Way::kFlagsAfterPages) {
    start(announcer.announce(0, Rows().set(row_for(lease)), way, mirror.newest()));
  }
  void claim(std::string_view lease, Way way = Way::kFlagsAfterPages) {
    put({lease});
    announce(lease, way);
  }
  void refresh(std::string_view lease) { start(cells.refresh(0, row_for(lease), 0)); }

  template <typename T>
  void start(Task<T> task) {
    succeeded.reset();
    tasks.spawn([](Task<T> task, std::optional<bool>& result) -> Task<> {
      result = static_cast<bool>(co_await task);
    }(std::move(task), succeeded));
  }

  std::vector<Extent> compose(Mirror::Version version) {
    Record record{.stamp = {1, version}};
    return publisher.publish(ledger, record, Layout::kRows);
  }

  HostId id;
  tenure::Disks disks;
  Cluster cluster;
  GenerationClock clock{disks.scheduler()};
  tenure::Ledger ledger{0};
  Publisher publisher{cluster.id, cluster.layout, id};
  Mirror mirror{disks,
                {.compose = [this](Mirror::Version version) { return compose(version); },
                 .may_write = [](size_t) { return true; },
                 .has_ended = [](size_t) { return true; },
                 .on_loss = [](size_t) {},
                 .unannounced = [this] { return ledger.rows_with_claims(); }}};
  Cells cells{disks, clock, [](size_t) { return true; }};
  Announcer announcer{disks, mirror, publisher, cells, id};
  std::optional<bool> succeeded;  // Of the last task that was started.
  Tasks tasks;
};

class Announcements : public testing::Test {
 protected:
  static constexpr HostId kIds = 70;

  Announcements() { settle(); }
  ~Announcements() override { EXPECT_THAT(world.context().failures, testing::IsEmpty()); }

  void settle() { world.run_for(100ms); }
  bool succeeds(const Writer& writer) {
    world.run_until([&] { return writer.succeeded.has_value(); }, 5s, 100us);
    return writer.succeeded.value_or(false);
  }
  void hold_up(HostNumber host, Range sectors, Traffic traffic = Traffic::kWrites) {
    world.array(kA).hold_sectors(host, {sectors, traffic});
  }
  void let_go(HostNumber host) { hold_up(host, {0, 0}); }
  // The holder announces its claim while the neighbour's request is on the way.
  void overtake_the_neighbour() {
    settle();
    holder.claim("vm");
    ASSERT_TRUE(succeeds(holder));
    settle();
    let_go(kRival);
    settle();
  }
  // The holder's own request is on the way for a while.
  void claim_slowly(Way way) {
    holder.claim("vm", way);
    settle();
    let_go(kHolder);
    ASSERT_TRUE(succeeds(holder));
    settle();
  }

  World world{{.disks = 1, .grouping = kOneGroup, .ids = kIds}};
  Onlooker disk{world.array(kA).storage()};
  const Layout& layout = disk.layout;
  const SectorNo flag = layout.flag(row_for("vm"), 0);
  Writer holder{world.start_tool(kHolder), disk.cluster, 1};
  Writer neighbour{world.start_tool(kRival), disk.cluster, 2};
};

TEST_F(Announcements, AClaimMakesItsCellStaleAndItsNoteMakesItFresh) {
  EXPECT_FALSE(disk.suspects(holder.id, "vm"));
  holder.claim("vm");
  ASSERT_TRUE(succeeds(holder));
  ASSERT_TRUE(disk.suspects(holder.id, "vm"));
  holder.cells.note_later(
      {0, holder.disks[0].session(), row_for("vm"), 0, disk.read(flag, nonce_of)});
  settle();
  EXPECT_TRUE(disk.is_fresh("vm"));
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST_F(Announcements, ARefreshWhoseFlagIsLateHidesNoClaim) {
  hold_up(kRival, {flag});
  neighbour.refresh("vm");
  overtake_the_neighbour();
  EXPECT_TRUE(disk.is_fresh("vm"));
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST_F(Announcements, ANeighbourThatFindsAnotherFlagSendsNoNote) {
  hold_up(kRival, {flag}, Traffic::kAll);
  neighbour.cells.note_later({0, neighbour.disks[0].session(), row_for("vm"), 0, 1});
  overtake_the_neighbour();
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST_F(Announcements, AFlagThatFailedGetsNoNoteAndOwesNoDrain) {
  world.array(kA).fail_sectors(kRival, {flag}, Traffic::kWrites, world.now() + 400us);
  neighbour.refresh("vm");
  EXPECT_FALSE(succeeds(neighbour));
  EXPECT_EQ(disk.note("vm").nonce, 0);
  EXPECT_FALSE(neighbour.disks[0].has_stray_writes());
  neighbour.refresh("vm");
  EXPECT_TRUE(succeeds(neighbour));
}

TEST_F(Announcements, ANoteOverABadPageMatchesItsKeys) {
  holder.claim("vm");
  ASSERT_TRUE(succeeds(holder));
  disk.storage.corrupt(layout.page(holder.id, row_for("vm")), world.context().random);
  neighbour.refresh("vm");
  ASSERT_TRUE(succeeds(neighbour));
  EXPECT_TRUE(disk.note("vm").matches(key_for("vm")));
}

TEST_F(Announcements, ANoteThatDropsAKeyCoversItsGeneration) {
  holder.put({"vm", EntryState::kHeld, 77});
  settle();
  holder.ledger.drop("vm");
  holder.mirror.touch();
  settle();
  neighbour.refresh("vm");
  ASSERT_TRUE(succeeds(neighbour));
  EXPECT_FALSE(disk.note("vm").matches(key_for("vm")));
  EXPECT_EQ(disk.note("vm").floor, 77);
}

TEST_F(Announcements, ATakenOfferAndABequestHaveKeysThatEveryBallotSeeks) {
  holder.put({.lease = "vm", .state = EntryState::kSharing, .taken = 5});
  holder.put({.lease = "db", .state = EntryState::kValue, .pid = 1});
  settle();
  neighbour.start(neighbour.cells.sweep(0, 0, Lane::kBallot));
  ASSERT_TRUE(succeeds(neighbour));
  EXPECT_TRUE(disk.note("vm").matches(key_for("vm")));
  EXPECT_TRUE(disk.note("db").matches(key_for("db")));
}

TEST_F(Announcements, APageThatIsLostBeforeItsFlagIsWrittenAgain) {
  // A new connection reads back one page, by turns.
  const auto [lost, other] = std::ranges::minmax({"vm", "db"}, {}, row_for);
  const SectorNo page = layout.page(holder.id, row_for(lost));
  const Buffer blank = disk.storage.read(page, 1);
  holder.put({other});
  holder.put({lost});
  settle();
  disk.storage.write(page, *blank);
  holder.disks[0].restart_session();
  holder.announce(lost);
  ASSERT_TRUE(succeeds(holder));
  EXPECT_TRUE(disk.suspects(holder.id, lost));
}

TEST_F(Announcements, TheFirstRecordBehindAGateOpensIt) {
  const SectorNo gate = layout.gate(layout.gate_of(kIds));
  ASSERT_FALSE(disk.read(gate, is_open_gate));
  const Writer last(world.start_tool(kWitness), disk.cluster, kIds);
  settle();
  EXPECT_TRUE(disk.read(gate, is_open_gate));
}

TEST_F(Announcements, OfTwoThatCallTogetherOneSweeps) {
  world.array(kA).take_io();
  holder.claim("vm", Way::kCall);
  neighbour.claim("db", Way::kCall);
  ASSERT_TRUE(succeeds(holder) && succeeds(neighbour));
  EXPECT_TRUE(disk.is_fresh("vm") && disk.suspects(holder.id, "vm"));
  EXPECT_TRUE(disk.is_fresh("db") && disk.suspects(neighbour.id, "db"));
  EXPECT_LT(world.array(kA).take_io().written_bytes / kSectorBytes, 3 * Layout::kRows);
}

TEST_F(Announcements, ACallWaitsForAPageThatIsLate) {
  hold_up(kHolder, layout.pages());
  claim_slowly(Way::kCall);
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST_F(Announcements, ACallThatIsLateSweepsForThoseThatOvertookIt) {
  for (int round = 0; round < 40; ++round) {
    const std::string lease = fmt::format("vm-{}", round);
    const Nonce earlier = disk.read(layout.call(0), nonce_of);
    hold_up(kRival, layout.calls());
    neighbour.claim("db", Way::kCall);
    settle();
    holder.claim(lease, Way::kCall);
    world.run_until([&] { return disk.read(layout.call(0), nonce_of) != earlier; }, 1s, 100us);
    let_go(kRival);
    ASSERT_TRUE(succeeds(holder));
    EXPECT_TRUE(disk.suspects(holder.id, lease));
    settle();
  }
}

TEST_F(Announcements, ACallerWhoseSweeperIsStuckRaisesItsOwnFlags) {
  neighbour.claim("earlier", Way::kCall);
  ASSERT_TRUE(succeeds(neighbour));
  settle();
  const Nonce earlier = disk.read(layout.call(0), nonce_of);
  hold_up(kRival, layout.calls());
  neighbour.claim("db", Way::kCall);
  holder.claim("vm", Way::kCall);
  world.run_until([&] { return disk.read(layout.call(0), nonce_of) != earlier; }, 1s, 100us);
  hold_up(kRival, layout.cells());
  world.run_for(20ms);
  ASSERT_FALSE(holder.succeeded);
  ASSERT_TRUE(succeeds(holder));
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST_F(Announcements, TheTablesFlagWaitsForARecordThatIsLate) {
  holder.publisher.hold_back_pages(true);
  hold_up(kHolder, {layout.record(holder.id)});
  claim_slowly(Way::kFlagsWithPages);
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
  EXPECT_FALSE(disk.may_be_unpaged(neighbour.id));
}

TEST_F(Announcements, ASlowRefreshOfTheTableHidesNoHostWithoutPages) {
  neighbour.start(neighbour.cells.refresh_table(0));
  world.run_until([&] { return disk.read(layout.table_flag(), nonce_of) != 0; }, 1s, 100us);
  hold_up(kRival, layout.head());
  holder.publisher.hold_back_pages(true);
  overtake_the_neighbour();
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST_F(Announcements, TheTablesNoteListsABadRecord) {
  disk.storage.corrupt(layout.record(holder.id), world.context().random);
  neighbour.start(neighbour.cells.refresh_table(0));
  ASSERT_TRUE(succeeds(neighbour));
  EXPECT_TRUE(disk.may_be_unpaged(holder.id));
  EXPECT_FALSE(disk.may_be_unpaged(neighbour.id));
}

TEST_F(Announcements, AHostWithAFullRowIsListedUntilItHasTakenUpPagesAgain) {
  std::vector<std::string> leases;
  for (int number = 0; leases.size() < Page::kMostSlots; ++number) {
    if (row_for(std::to_string(number)) != row_for("vm")) continue;
    holder.put({leases.emplace_back(std::to_string(number))});
  }
  holder.claim("vm");
  ASSERT_TRUE(succeeds(holder));
  settle();
  EXPECT_TRUE(disk.may_be_unpaged(holder.id));

  holder.ledger.drop(leases.front());
  holder.mirror.touch();
  settle();
  EXPECT_FALSE(disk.may_be_unpaged(holder.id));
  EXPECT_TRUE(disk.suspects(holder.id, "vm"));
}

TEST(Cells, OneOnItsWayHoldsUpNoRecord) {
  Stage cluster({.grouping = kOneGroup});
  const Onlooker disk{cluster.contents(kA)};
  cluster.hold_up(kHolder, disk.layout.cells());
  for (const char* lease : {"vm", "db"}) {
    cluster.clients(kHolder).watch(lease);
    cluster.wait(100ms);
    EXPECT_EQ(disk.page(*cluster.id_of(kHolder), lease).slots_of(LeaseKey::of(lease)).size(), 1);
  }
}

TEST(Cells, OfADiskThatMissedAGrantShowItBeforeAnotherLosesItInSilence) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Stage cluster({.seed = seed, .grouping = kTinyGroups});
    // With a sharp filter, the rival would know of the holder from its record.
    for (int number = 0; number < 600; ++number)
      cluster.ask(kHolder, Ask{.lease = std::to_string(number)});
    cluster.wait(2min);
    cluster.hide(kRival, {kB});
    cluster.cut({kHolder}, {kC}, Cut::kErrors, 10500ms);
    cluster.wait(10s);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(10min);
    cluster.wait_for_renewal(kRival);
    cluster.begin_doubt(kA);
    cluster.contents(kA) = old;
    EXPECT_THAT(cluster.acquire(kRival, "vm"), busy()) << seed;
  }
}

class HeirsPages : public testing::Test {
 protected:
  HeirsPages() {
    EXPECT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(10s);
    deadline = disk.record(id).deadline();
    table_flag = disk.read(disk.layout.table_flag(), nonce_of);
    cluster.reboot(kHolder, {.host_id = id});
  }

  Stage cluster{{.grouping = kOneGroup}};
  Onlooker disk{cluster.contents(kA)};
  const HostId id = cluster.id_of(kHolder).value();
  Generation deadline = 0;
  Nonce table_flag = 0;
};

TEST_F(HeirsPages, FollowTheTablesFlagByTwoSeconds) {
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(1900ms);
  EXPECT_NE(disk.read(disk.layout.table_flag(), nonce_of), table_flag);
  EXPECT_TRUE(disk.record(id).unpaged);
  EXPECT_EQ(disk.page(id, "vm").stamp.epoch, 1);
}

TEST_F(HeirsPages, DropThePredecessorsKeysWithAFloorPastItsDeadline) {
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(10s);
  EXPECT_FALSE(disk.suspects(id, "vm"));
  EXPECT_GE(disk.page(id, "vm").floor, deadline);
  // The predecessor's pulses may have put its deadline later than its record says.
  EXPECT_GE(disk.note("vm").floor, deadline + Duration(5s).count());
}

}  // namespace
}  // namespace tenure::sim
