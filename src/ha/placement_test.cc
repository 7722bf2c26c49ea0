// Labels, groups and tight fits, and whether a Forecast foresees what the real services then do.

#include <gtest/gtest.h>

#include <random>

#include "ha/forecast.h"
#include "ha/test_fleet.h"

namespace tenure::ha {
namespace {

using Guest = TestFleet::Guest;
using Names = std::set<std::string>;

// The services read their labels as they start, and then say what they can take.
void publish(TestFleet& fleet) {
  for (const TestFleet::Host& host : fleet.hosts) {
    fleet.stop_service(host.id);
    fleet.boot(host.id);
  }
  fleet.env.run_for(10s);
}

// Host 1 has those guests, and the others have that much room. All are in GiB.
void fill(TestFleet& fleet, const std::vector<uint64_t>& guests,
          const std::vector<uint64_t>& room) {
  for (const uint64_t size : guests) fleet.add_guest(1, 0, size * kGiB);
  for (size_t index = 0; index < room.size(); ++index)
    fleet.hosts[index + 1].memory = room[index] * kGiB;
}

// Their verdicts come within `spread`.
void kill_together(TestFleet& fleet, const std::vector<HostId>& hosts, Duration spread = {}) {
  for (const HostId id : hosts) {
    fleet.stop_service(id);
    fleet.host(id).is_silent = true;
  }
  for (const HostId id : hosts) {
    fleet.kill(id);
    fleet.env.run_for(spread / hosts.size());
  }
}

Names lost_in(const TestFleet& fleet) {
  Names lost;
  for (const Guest& guest : fleet.guests) {
    if (guest.state > Guest::kStopped) lost.insert(guest.lease.name);
  }
  return lost;
}

struct Foreseen {
  Names down;
  Names certain;  // Among those.
  std::string first_reason;
};

Foreseen foresee(TestFleet& fleet, const std::vector<HostId>& hosts) {
  const LostList list = fleet.list_guests();
  Foreseen foreseen;
  for (const auto& each : Forecast(fleet.host(1).status_now(true), list, 3).lose(hosts)) {
    if (foreseen.down.empty()) foreseen.first_reason = each.why;
    foreseen.down.insert(each.guest->name);
    if (each.is_certain) foreseen.certain.insert(each.guest->name);
  }
  return foreseen;
}

bool fit_first(std::vector<uint64_t> guests, std::vector<uint64_t> room) {
  std::ranges::sort(guests, std::greater());
  return std::ranges::all_of(guests, [&](uint64_t size) {
    const auto host = std::ranges::find_if(room, [&](uint64_t free) { return free >= size; });
    if (host != room.end()) *host -= size;
    return host != room.end();
  });
}

TEST(Placement, AllComeBackIfFirstFitHasRoomForAll) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<uint64_t> guests(3 + random() % 40);
    for (uint64_t& size : guests) size = 1 + random() % 30;
    // Room is added until they only just fit.
    std::vector<uint64_t> room(seed % 20 == 0 ? 64 : 2 + random() % 10);
    while (!fit_first(guests, room)) ++room[random() % room.size()];
    TestFleet fleet(room.size() + 1);
    fill(fleet, guests, room);
    for (Guest& guest : fleet.guests) {
      guest.lease.guest.priority = static_cast<int32_t>(random() % 3);
      if (random() % 2 == 0) guest.lease.guest.apart = "web";
    }
    // It may have been granted them all since its last renewal.
    fleet.host(1).counted_leases = seed % 2;
    if (seed % 3 == 0) fleet.host(2).status_takes = 6s;
    publish(fleet);
    fleet.kill(1);
    fleet.run_until_none_is_lost(1min);
    EXPECT_EQ(lost_in(fleet), Names()) << seed;
  }
}

TEST(Placement, AGuestStartsOnlyOnAHostWithAllThatItNeeds) {
  for (const size_t size : {5, 200}) {
    TestFleet fleet(size);
    fleet.add_guests(1, 12);
    for (size_t guest = 0; guest < 6; ++guest)
      fleet.guests[guest].lease.guest.needs = "gpu,pool=gold";
    fleet.guests[6].lease.guest.needs = "pool=tin";
    fleet.host(2).labels = "gpu";
    fleet.host(3).labels = "gpu,pool=gold,rack=r7";
    fleet.host(4).labels = "gpu,pool=golden";
    publish(fleet);
    EXPECT_EQ(foresee(fleet, {1}).first_reason, "no host has pool=tin");
    fleet.kill(1);
    fleet.env.run_for(2min);
    for (size_t guest = 0; guest < 6; ++guest) EXPECT_EQ(fleet.guests[guest].host, 3) << size;
    EXPECT_EQ(lost_in(fleet), Names{"vm-6"});
    EXPECT_GT(fleet.lines_with("this host does not have \"pool=tin\""), 0);
  }
}

TEST(Placement, GuestsThatCanGoAnywhereLeaveALabelsRoomToThoseThatNeedIt) {
  TestFleet fleet(3);
  fill(fleet, {8, 4, 4}, {8, 8});
  fleet.guests[1].lease.guest.needs = fleet.guests[2].lease.guest.needs = "gpu";
  fleet.host(2).labels = "gpu";
  publish(fleet);
  fleet.kill(1);
  EXPECT_LT(fleet.run_until_none_is_lost(1min), 5s);
}

size_t most_of_a_group_on_one_host(const TestFleet& fleet) {
  std::map<std::pair<HostId, std::string>, size_t> counts;
  size_t most = 0;
  for (const Guest& guest : fleet.guests)
    most = std::max(most, ++counts[{guest.host, guest.lease.guest.apart}]);
  return most;
}

// With old daemons there is no packing, and each host goes by its own guests.
TEST(Placement, AGroupIsKeptApart) {
  for (const bool are_old : {false, true}) {
    TestFleet fleet(9);
    for (TestFleet::Host& host : fleet.hosts) host.is_old = are_old;
    for (HostId group = 0; group < 12; ++group) {
      for (const HostId host : {1U, 2U, 3 + group % 7, 3 + (group + 1) % 7})
        fleet.add_guest(host).lease.guest.apart = fmt::format("group-{}", group);
    }
    publish(fleet);
    kill_together(fleet, {1, 2});
    EXPECT_LT(fleet.run_until_none_is_lost(1min), 10s);
    EXPECT_EQ(most_of_a_group_on_one_host(fleet), 1) << are_old;
  }
}

TEST(Placement, AGroupThatCannotBeKeptApartComesBackEvenlySpread) {
  TestFleet fleet(4);
  for (int guest = 0; guest < 6; ++guest) fleet.add_guest(1).lease.guest.apart = "web";
  for (int guest = 0; guest < 3; ++guest) fleet.add_guest(2).lease.guest.apart = "web";
  publish(fleet);
  fleet.kill(1);
  EXPECT_LT(fleet.run_until_none_is_lost(1min), 4s);
  EXPECT_EQ(most_of_a_group_on_one_host(fleet), 3);
}

// K782.
TEST(Placement, APausedGuestKeepsItsGroupAway) {
  for (const HostId neighbours : {2U, 3U}) {
    TestFleet fleet(3);
    Guest& lost = fleet.add_guest(1);
    Guest& paused = fleet.add_guest(neighbours);
    lost.lease.guest.apart = paused.lease.guest.apart = "web";
    paused.lease.state = GuestState::kPaused;
    publish(fleet);
    fleet.kill(1);
    fleet.run_until_none_is_lost(1min);
    EXPECT_EQ(lost.host, 5 - neighbours);
  }
}

TEST(Placement, RoomIsKeptForAHostThatDiesSecondsLater) {
  for (const bool recovers : {false, true}) {
    TestFleet fleet(6);
    for (TestFleet::Host& host : fleet.hosts) host.memory = host.id == 3 ? 4 * kGiB : 0;
    fleet.add_guests(1, 4);
    const Guest& vital = fleet.add_guest(2, 100, 3 * kGiB);
    publish(fleet);
    fleet.host(2).is_silent = true;
    fleet.kill(1);
    fleet.env.run_for(15s);
    EXPECT_EQ(fleet.count(Guest::kLost), 3);
    fleet.host(2).is_silent = false;
    if (!recovers) fleet.kill(2);
    fleet.env.run_for(30s);
    EXPECT_EQ(vital.host, recovers ? 2 : 3);
    EXPECT_EQ(fleet.count(Guest::kLost), recovers ? 0 : 3);
  }
}

TEST(Placement, OthersTakeTheShareOfAHostThatDoesNot) {
  TestFleet fleet(4);
  fill(fleet, {4, 4, 4, 4}, {8, 8, 8});
  publish(fleet);
  fleet.host(2).service.reset();  // As if it hung: its offer stands.
  fleet.kill(1);
  EXPECT_LT(fleet.run_until_none_is_lost(1min), 15s);
}

TEST(Placement, OnlyATeamReadsWills) {
  TestFleet fleet(800);
  fleet.add_guests(1, 150);
  fleet.kill(1);
  EXPECT_LT(fleet.run_until_none_is_lost(), TestFleet::kDrainTime + 1500ms);
  fleet.env.run_for(2min);
  EXPECT_GT(fleet.wills_read, 40 * 40);
  EXPECT_LT(fleet.wills_read, 90 * 90);
}

// Returns the hosts that are to die: one, or a rack.
std::vector<HostId> draw_fleet(TestFleet& fleet, std::mt19937_64& random) {
  const uint64_t most_spare = 4 << random() % 5;
  for (TestFleet::Host& host : fleet.hosts) {
    host.labels = random() % 3 == 0 ? "pool=gold" : "";
    for (size_t left = 1 + random() % 12; left > 0; --left) {
      GuestFacts& guest = fleet.add_guest(host.id).lease.guest;
      guest.priority = static_cast<int32_t>(random() % 3);
      guest.memory_bytes = (1 + random() % (random() % 6 == 0 ? 32 : 8)) * kGiB;
      if (!host.labels.empty() && random() % 3 == 0) guest.needs = host.labels;
      if (random() % 3 == 0) guest.apart = fmt::format("group-{}", random() % 5);
    }
    host.memory = host.used() + random() % most_spare * kGiB;
    if (host.id % 2 == 0) fleet.stop(fleet.add_guest(host.id, 0, 8 * kGiB));
    host.cordoned = random() % 15 == 0;
    if (random() % 15 == 0) host.lacks.set(random() % 3);
  }
  const size_t racks = random() % 2 == 0 ? fleet.hosts.size() : 2 + random() % 20;
  std::vector<HostId> victims;
  for (HostId id = 1 + random() % std::min(racks, fleet.hosts.size()); id <= fleet.hosts.size();
       id += racks)
    victims.push_back(id);
  return victims;
}

TEST(Forecast, ForeseesWhatADeathDoesInRandomFleets) {
  size_t with_casualties = 0;
  size_t without = 0;
  size_t overcautious = 0;
  for (uint64_t seed = 1; seed <= 240; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_large = seed > 200;
    TestFleet fleet(is_large ? 70 + random() % 130 : 2 + random() % (seed % 10 == 0 ? 63 : 14));
    const std::vector<HostId> victims = draw_fleet(fleet, random);
    // Some have come back lately, so that this is their last chance.
    for (size_t guest = 0; seed % 4 == 0 && guest < fleet.guests.size(); guest += 11)
      fleet.guests[guest].lease.hosts_lost = 1;
    if (!is_large && seed % 3 == 0) fleet.hosts.back().status_takes = 4s;
    publish(fleet);
    const Foreseen foreseen = foresee(fleet, victims);
    kill_together(fleet, victims, random() % 4000 * 1ms);
    fleet.run_until_none_is_lost(is_large || seed % 4 == 0 ? 3min : 1min);
    const Names lost = lost_in(fleet);
    EXPECT_TRUE(std::ranges::includes(foreseen.down, lost));
    if (!is_large) EXPECT_EQ(foreseen.down, lost);
    ++(lost.empty() ? without : with_casualties);
    overcautious += foreseen.down == lost ? 0 : 1;
  }
  fmt::print("{} fleets lost guests and {} none. {} lost fewer than foreseen.\n", with_casualties,
             without, overcautious);
  EXPECT_GT(with_casualties, 60);
  EXPECT_GT(without, 60);
}

// Otherwise each host of a team would pack as if it alone reached that array.
TEST(View, AHostCountsItselfAsItsPeersSeeIt) {
  Status status{.host_name = "a", .host_id = 1};
  status.timers = {1, 34, 36, 2};
  status.disks = {{.state = "ok"}, {.state = "unverified"}, {.state = "ok"}};
  status.hosts = {{.id = 1, .name = "a", .state = "live", .lacks = {1}}};
  EXPECT_EQ(View::of(status).takers().at(0).lacks, set_of({1}));
}

// S521.
TEST(Forecast, CountsTheRoomOfAPausedGuestAndOfAClaimThatHangs) {
  TestFleet fleet(5);
  fill(fleet, {4}, {0, 0, 0, 10});
  fleet.host(1).memory = 4 * kGiB;
  fleet.add_guest(5, 0, 3 * kGiB).lease.state = GuestState::kPaused;
  fleet.add_guest(2, 0, 4 * kGiB).holds_up_claims = true;
  publish(fleet);
  EXPECT_EQ(foresee(fleet, {1, 2}).down.size(), 1);
  EXPECT_EQ(foresee(fleet, {1}).down, Names());
  fleet.kill(2);
  fleet.env.run_for(10s);
  EXPECT_EQ(foresee(fleet, {1}).down, Names{"vm-0"});
}

// K777.
TEST(Forecast, DoesNotPackASilentHostWithOneThatDiesLater) {
  TestFleet fleet(5);
  for (TestFleet::Host& host : fleet.hosts) host.memory = host.id == 1 ? 0 : kGiB;
  fleet.host(3).labels = fleet.host(4).labels = "gpu";
  fleet.add_guest(2);
  fleet.add_guest(3).lease.guest.needs = "gpu";
  publish(fleet);
  EXPECT_EQ(foresee(fleet, {2, 3}).down, Names());
  fleet.host(2).is_silent = true;
  EXPECT_EQ(foresee(fleet, {2}).down, Names());
  EXPECT_EQ(foresee(fleet, {3}).down, Names{"vm-1"});
  fleet.kill(2);
  fleet.env.run_for(10s);
  fleet.kill(3);
  fleet.env.run_for(1min);
  EXPECT_EQ(lost_in(fleet), Names{"vm-1"});
}

TEST(Forecast, NamesWhatKeepsAGuestDown) {
  const auto reason_after = [](auto change) {
    TestFleet fleet(2);
    LostLease& guest = fleet.add_guest(1, 0, 30 * kGiB).lease;
    change(guest, fleet.host(2));
    publish(fleet);
    return foresee(fleet, {1}).first_reason;
  };
  EXPECT_EQ(reason_after([](auto&, auto&) {}), "");
  EXPECT_EQ(reason_after([](auto&, auto& host) { host.memory = 29 * kGiB; }),
            "no host has 30 GiB free");
  EXPECT_EQ(reason_after([](auto&, auto& host) { host.lacks.set(1); }),
            "no host reaches its arrays");
  EXPECT_EQ(reason_after([](auto& guest, auto&) { guest.hosts_lost = 2; }),
            "it is given up once 3 hosts have died with it");
  EXPECT_EQ(reason_after([](auto& guest, auto&) { guest.defined = Defined::kChanging; }),
            "its definition is marked as changing");
  EXPECT_TRUE(
      reason_after([](auto&, auto& host) { host.cordoned = true; }).starts_with("no host is left"));
  EXPECT_TRUE(
      reason_after([](auto&, auto& host) { host.is_old = true; }).starts_with("no host is left"));
}

}  // namespace
}  // namespace tenure::ha
