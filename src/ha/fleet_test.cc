// Times are from the verdict on a dead host.

#include <gtest/gtest.h>

#include "ha/test_fleet.h"
#include "wire/guest_leases.h"

namespace tenure::ha {
namespace {

using Guest = TestFleet::Guest;

double seconds_after_the_drain(TestFleet& fleet) {
  return to_seconds(fleet.run_until_none_is_lost() - TestFleet::kDrainTime);
}

TEST(Fleet, OneHostsGuestsAreSpreadWithNoRace) {
  TestFleet fleet(800);
  fleet.add_guests(1, 150);
  fleet.kill(1);
  EXPECT_LT(seconds_after_the_drain(fleet), 3);
  fleet.env.run_for(10min);
  EXPECT_LT(fleet.ballots, 165);
  EXPECT_LT(fleet.statuses, 100);
  for (const TestFleet::Host& host : fleet.hosts) EXPECT_LE(host.guests.size(), 8);
}

TEST(Fleet, FortyHostsDie) {
  TestFleet fleet(800);
  for (HostId id = 1; id <= 40; ++id) fleet.add_guests(id, 150);
  for (HostId id = 1; id <= 40; ++id) fleet.kill(id);
  EXPECT_LT(seconds_after_the_drain(fleet), 6);
  EXPECT_LT(fleet.ballots, 6600);
  for (const TestFleet::Host& host : fleet.hosts) EXPECT_LE(host.guests.size(), 8);
}

TEST(Fleet, CrewsTakeWhatIsDealtToFullHosts) {
  TestFleet fleet(800);
  for (HostId id = 1; id <= 40; ++id) fleet.add_guests(id, 150);
  for (HostId id = 41; id <= 800; id += 10) fleet.host(id).memory = 0;
  for (HostId id = 1; id <= 40; ++id) fleet.kill(id);
  // A full host costs a turn, which is 1.5 s with so many guests.
  EXPECT_LT(seconds_after_the_drain(fleet), 9);
  EXPECT_LT(fleet.ballots, 6600);
}

TEST(Fleet, AfterAPowerLossEachHostStartsItsOwnGuests) {
  TestFleet fleet(200);
  for (const TestFleet::Host& host : fleet.hosts) fleet.add_guests(host.id, 75);
  for (const TestFleet::Host& host : fleet.hosts) fleet.kill(host.id);
  for (const TestFleet::Host& host : fleet.hosts) {
    fleet.boot(host.id);
    fleet.env.run_for(20ms);
  }
  EXPECT_LT(seconds_after_the_drain(fleet), 15);
  EXPECT_LT(fleet.ballots, fleet.guests.size() * 102 / 100);
  EXPECT_LT(fleet.names_checked, 2 * fleet.guests.size());
  EXPECT_LT(fleet.statuses, fleet.hosts.size() / 2);
  // Those that booted first help the last.
  const auto has_moved = [](const Guest& guest) { return guest.host != guest.lease.estate; };
  EXPECT_LT(std::ranges::count_if(fleet.guests, has_moved), fleet.guests.size() / 20);
}

TEST(Fleet, AfterAPowerLossTheGuestsOfHostsThatStayDownAreSpread) {
  TestFleet fleet(80);
  for (const TestFleet::Host& host : fleet.hosts) fleet.add_guests(host.id, 75);
  for (const TestFleet::Host& host : fleet.hosts) fleet.kill(host.id);
  for (HostId id = 5; id <= 80; ++id) fleet.boot(id);
  EXPECT_LT(seconds_after_the_drain(fleet), 30);
  for (const TestFleet::Host& host : fleet.hosts) EXPECT_LE(host.guests.size(), 110);

  // By now no host takes a death for a part of the outage.
  fleet.env.run_for(3min);
  fleet.kill(11);
  EXPECT_LT(seconds_after_the_drain(fleet), 3);
}

TEST(Fleet, TheOnlyHostWithRoomIsFoundHoweverFarDownTheLine) {
  TestFleet fleet(300);
  fleet.add_guests(1, 5);
  for (TestFleet::Host& host : fleet.hosts) host.memory = 0;
  fleet.kill(1);
  fleet.env.run_for(5min);
  EXPECT_EQ(fleet.count(Guest::kLost), 5);
  EXPECT_EQ(fleet.lines_with("there is no room here"), 5 * 3);
  EXPECT_EQ(fleet.ballots, 0);

  for (HostId id = 100; id < 105; ++id) fleet.host(id).memory = kGiB;
  EXPECT_LT(to_seconds(fleet.run_until_none_is_lost()), 25);
}

TEST(Fleet, ImportantGuestsStartFirstAndSeveralAtOnce) {
  TestFleet fleet(2);
  for (int32_t priority = -12; priority < 12; ++priority) fleet.add_guest(1, priority);
  fleet.kill(1);
  const Time drained = fleet.env.now() + TestFleet::kDrainTime;
  fleet.run_until_none_is_lost();
  for (const Guest& guest : fleet.guests)
    EXPECT_EQ((guest.started - drained) / 1s, (11 - guest.lease.guest.priority) / 8);
}

TEST(Fleet, ImportantGuestsGetTheLastRoom) {
  TestFleet fleet(21);
  for (int guest = 0; guest < 100; ++guest) fleet.add_guest(1, guest % 5);
  for (TestFleet::Host& host : fleet.hosts) host.memory = host.id % 2 == 0 ? 4 * kGiB : 0;
  fleet.kill(1);
  fleet.env.run_for(1min);
  for (const Guest& guest : fleet.guests)
    EXPECT_EQ(guest.state == Guest::kRunning, guest.lease.guest.priority >= 3) << guest.lease.name;
}

// K612.
TEST(Fleet, AfterAPowerLossImportantGuestsOfAHostThatStaysDownGetRoomFirst) {
  for (const size_t size : {3, 12, 60, 200}) {
    TestFleet fleet(size);
    for (TestFleet::Host& host : fleet.hosts) {
      host.memory = 2 * kGiB;
      for (int guest = 0; guest < 2; ++guest) fleet.add_guest(host.id, host.id == 1 ? 100 : 0);
    }
    for (const TestFleet::Host& host : fleet.hosts) fleet.kill(host.id);
    for (HostId id = 2; id <= size; ++id) fleet.boot(id);
    fleet.env.run_for(2min);
    EXPECT_EQ(fleet.guests[0].state, Guest::kRunning) << size;
    EXPECT_EQ(fleet.guests[1].state, Guest::kRunning) << size;
    EXPECT_EQ(fleet.count(Guest::kLost), 2) << size;
  }
}

// K612.
TEST(Fleet, RoomIsKeptForAHostWhoseVerdictComesAMomentLater) {
  TestFleet fleet(6);
  for (TestFleet::Host& host : fleet.hosts) host.memory = host.id <= 3 ? kGiB : 0;
  fleet.add_guest(1, 0);
  const Guest& vital = fleet.add_guest(2, 100);
  fleet.stop_service(2);
  fleet.host(2).is_silent = true;
  fleet.kill(1);
  fleet.env.run_for(1500ms);
  fleet.kill(2);
  fleet.env.run_for(1min);
  EXPECT_EQ(vital.state, Guest::kRunning);
}

// K633.
TEST(Fleet, SmallGuestsLeaveRoomForLargeOnes) {
  for (int names = 0; names < 20; ++names) {
    TestFleet fleet(5);
    fleet.prefix = fmt::format("vm{}-", names);
    fleet.add_guests(1, 8);
    for (int large = 0; large < 2; ++large) fleet.add_guest(1, 0, 8 * kGiB);
    // Both large guests fit only on host 2, or one on each of two hosts.
    fleet.host(2).memory = (names % 2 == 0 ? 16 : 8) * kGiB;
    fleet.host(3).memory = (names % 2 == 0 ? 4 : 8) * kGiB;
    fleet.host(4).memory = fleet.host(5).memory = 4 * kGiB;
    fleet.kill(1);
    EXPECT_LT(seconds_after_the_drain(fleet), 5) << names;
  }
}

TEST(Fleet, GuestsOfManySizesStillStartPromptly) {
  TestFleet fleet(800);
  for (TestFleet::Host& host : fleet.hosts) host.memory = 100 * kGiB;
  for (int guest = 0; guest < 150; ++guest) fleet.add_guest(1, 0, kGiB << guest % 6);
  fleet.kill(1);
  EXPECT_LT(seconds_after_the_drain(fleet), 3);
  EXPECT_LT(fleet.ballots, 165);
}

// K634.
TEST(Fleet, WhatIsLeftOfAnEarlierDeathDelaysNoRestart) {
  TestFleet fleet(3);
  for (TestFleet::Host& host : fleet.hosts) host.memory = 4 * kGiB;
  fleet.add_guest(1, 0, 8 * kGiB);
  const Guest& web = fleet.add_guest(2);
  fleet.kill(1);
  fleet.env.run_for(5s);
  fleet.boot(1);
  fleet.env.run_for(20s);
  fleet.kill(2);
  fleet.env.run_for(TestFleet::kDrainTime + 3s);
  EXPECT_EQ(web.state, Guest::kRunning);
}

// K634.
TEST(Placer, AnEstateThatIsBackAfterAFailedStartIsNoNewDeath) {
  const Time now = TestEnv().now();
  Placer placer({});
  placer.set_view({.self = {1, "a"}, .others = {{2, "b"}}, .renewing = 2}, now);
  placer.set_estates({{3, 1, 1, 7, "c"}}, now);
  placer.set_estates({}, now + 60s);
  placer.set_estates({{3, 1, 1, 9, "c"}}, now + 63s);
  placer.learn({.estates = {3}, .unchecked = true}, {}, now + 63s);
  placer.set_estates({{3, 1, 1, 9, "c"}, {4, 1, 1, 7, "d"}}, now + 65s);
  EXPECT_TRUE(placer.must_place(now + 65s));
}

// K613.
// K772.
TEST(Placer, WhatWasFoundBeforeAMaintenanceHasNotWaitedSince) {
  Placer placer({3, [](const std::string&) { return true; }});
  const Time found = Time() + 1h;
  View view{.self = {1, "alpha"}, .renewing = 1, .uptime = 10min};
  placer.set_view(view, found);
  placer.set_estates({{2, 1, 1, 7, "beta"}, {3, 1, 1, 8, "gamma"}}, found);
  const auto would_try_by = [&](Time now) {
    placer.plan({.starts = 1}, now);
    return placer.must_place(now);
  };
  EXPECT_FALSE(would_try_by(found));
  EXPECT_TRUE(would_try_by(found + 1min));

  const Time joined = found + 5min;
  view.uptime = 0s;
  placer.set_view(view, joined);
  EXPECT_FALSE(would_try_by(joined));
  EXPECT_FALSE(would_try_by(joined + 9s));
  EXPECT_TRUE(would_try_by(joined + 15s));
}

TEST(Fleet, TheOnlyHostThatCanStartAGuestTriesAsSoonAsItBoots) {
  for (const HostId able : {1, 2}) {
    for (const Duration down_for : {2min, 9min, 31min}) {
      TestFleet fleet(5);
      fleet.add_guest(1);
      for (TestFleet::Host& host : fleet.hosts) host.fails_starts = host.id != able;
      fleet.kill(1);
      fleet.kill(2);
      fleet.env.run_for(down_for);
      fleet.boot(able);
      EXPECT_LT(seconds_after_the_drain(fleet), 5) << able;
    }
  }
}

// K613.
TEST(Fleet, AHostThatHasNeverFailedAtAGuestGetsItsTurnWithinOnePause) {
  for (Duration late = 100s; late < 30min; late += 170s) {
    TestFleet fleet(4);
    fleet.add_guest(1);
    for (TestFleet::Host& host : fleet.hosts) host.fails_starts = host.id != 4;
    fleet.host(4).memory = 0;
    fleet.kill(1);
    fleet.env.run_for(late);
    fleet.host(4).memory = kGiB;
    EXPECT_LT(to_seconds(fleet.run_until_none_is_lost(1h)), 310) << late.count();
  }
}

// K624.
TEST(Fleet, AHostThatFailsToStartAGuestIsNotSaidToHaveLostIt) {
  TestFleet fleet(2);
  fleet.add_guest(1);
  fleet.host(2).fails_starts = true;
  fleet.kill(1);
  fleet.env.run_for(1min);
  EXPECT_EQ(fleet.lines_with("was lost on host \"host-1\""), 1);
  EXPECT_EQ(fleet.lines_with("was lost on host \"host-2\""), 0);
  EXPECT_GT(fleet.lines_with("failed to start on host \"host-2\""), 0);
}

// K418.
TEST(Fleet, AHostThatFillsUpAfterItsClaimsStartsNoMoreThanFit) {
  TestFleet fleet(2);
  fleet.add_guests(1, 9);
  fleet.host(2).memory = 9 * kGiB;
  fleet.start_time = 8s;
  fleet.kill(1);
  fleet.env.run_for(5s);
  ASSERT_EQ(fleet.host(2).guests.size(), 9);
  fleet.add_guest(2);
  fleet.env.run_for(1min);
  EXPECT_EQ(fleet.count(Guest::kRunning), 9);
  EXPECT_EQ(fleet.count(Guest::kLost), 1);
}

// K359.
TEST(View, NoHostLacksAnArrayThatWasDeclaredGone) {
  Status status{.host_id = 1};
  status.timers = {1, 34, 36, 2};
  status.disks = {{.state = "ok"},
                  {.state = "unreachable"},
                  {.state = "unreachable", .detail = "it was declared gone"}};
  status.hosts = {{.id = 2, .state = "live", .lacks = {1, 2}}};
  const View view = View::of(status);
  EXPECT_EQ(view.self.lacks, set_of({1}));
  EXPECT_EQ(view.others.at(0).lacks, set_of({1}));
}

TEST(Fleet, GuestsThatWaitForAnArrayHoldUpNoOthers) {
  TestFleet fleet(2);
  for (int guest = 0; guest < 40; ++guest) fleet.add_guest(1, 9).lease.image_disks = {2};
  for (int guest = 0; guest < 8; ++guest) fleet.add_guest(1, 0).lease.image_disks = {0};
  fleet.stalled.set(2);
  fleet.kill(1);
  fleet.env.run_for(TestFleet::kDrainTime + 2s);
  EXPECT_EQ(fleet.count(Guest::kRunning), 8);
  fleet.env.run_for(1min);
  fleet.stalled.reset();
  EXPECT_LT(to_seconds(fleet.run_until_none_is_lost()), 10);
}

TEST(Fleet, AClaimThatHangsHoldsUpNoLesserGuestOfItsArray) {
  TestFleet fleet(2);
  for (int32_t priority = 0; priority < 30; ++priority)
    fleet.add_guest(1, priority).lease.image_disks = {0};
  fleet.guests.back().holds_up_claims = true;
  fleet.kill(1);
  fleet.env.run_for(TestFleet::kDrainTime + 8s);
  EXPECT_EQ(fleet.count(Guest::kRunning), 29);
}

TEST(Fleet, OnlyHostsThatReachTheArrayAndAreNotCordonedTry) {
  TestFleet fleet(6);
  fleet.add_guests(1, 30);
  for (HostId id = 2; id <= 5; ++id) fleet.host(id).lacks.set(1);
  fleet.host(6).cordoned = true;
  fleet.kill(1);
  fleet.env.run_for(1min);
  EXPECT_EQ(fleet.count(Guest::kLost), 10);
  EXPECT_GT(fleet.lines_with("does not reach the array of disk 1"), 0);

  fleet.host(6).cordoned = false;
  EXPECT_LT(to_seconds(fleet.run_until_none_is_lost()), 10);
  EXPECT_EQ(fleet.ballots, 30);
}

TEST(Fleet, AFailedStartMovesOnUntilSomeHostSucceeds) {
  TestFleet fleet(6);
  fleet.add_guests(1, 20);
  for (HostId id = 2; id <= 5; ++id) fleet.host(id).fails_starts = true;
  fleet.kill(1);
  EXPECT_LT(seconds_after_the_drain(fleet), 60);
  EXPECT_EQ(fleet.host(6).guests.size(), 20);
}

// T685.
TEST(Fleet, InASmallClusterTheFirstThreeTriesFollowAtOnce) {
  TestFleet fleet(3);
  const Guest& guest = fleet.add_guest(1);
  for (TestFleet::Host& host : fleet.hosts) host.fails_starts = true;
  fleet.kill(1);
  fleet.env.run_for(10s);
  EXPECT_GE(guest.starts, 3);
}

// K352.
TEST(Fleet, OnlyLibvirtsHookSettlesAGuestWhoseStartHasFailed) {
  TestFleet fleet(2);
  fleet.prefix = wire::kGuestLeasePrefix;
  const Guest& guest = fleet.add_guest(1);
  fleet.start_time = std::chrono::seconds(fleet.config.start_timeout + 10);
  fleet.kill(1);
  fleet.env.run_for(fleet.start_time + 1min);
  EXPECT_EQ(guest.state, Guest::kStarting);
  fleet.stop_service(2);
  fleet.boot(2);
  fleet.env.run_for(1min);
  EXPECT_EQ(guest.state, Guest::kStarting);
}

TEST(Fleet, AGuestThatStartsNowhereIsTriedEverMoreRarely) {
  TestFleet fleet(10);
  const Guest& guest = fleet.add_guest(1);
  for (TestFleet::Host& host : fleet.hosts) host.fails_starts = true;
  fleet.kill(1);
  fleet.env.run_for(1h);
  EXPECT_GT(guest.starts, 12);
  EXPECT_LT(guest.starts, 50);
}

TEST(Fleet, AGuestThatKillsItsHostsIsGivenUpAndItsNeighboursAreNot) {
  TestFleet fleet(6);
  fleet.add_guests(1, 100);
  fleet.guests[7].kills_its_host = true;
  fleet.kill(1);
  fleet.env.run_for(5min);
  EXPECT_EQ(std::ranges::count(fleet.hosts, false, &TestFleet::Host::is_up), 3);
  EXPECT_EQ(fleet.count(Guest::kRunning), 99);
  EXPECT_GT(fleet.lines_with("giving up on \"vm-7\": 3 hosts died"), 0);
}

// T234.
TEST(Fleet, PowerCutsDoNotCountAgainstGuestsEvenAtTheNextDeath) {
  TestFleet fleet(20);
  for (const TestFleet::Host& host : fleet.hosts) fleet.add_guests(host.id, 10);
  for (int cut = 0; cut < 5; ++cut) {
    for (const TestFleet::Host& host : fleet.hosts) fleet.kill(host.id);
    for (const TestFleet::Host& host : fleet.hosts) fleet.boot(host.id);
    EXPECT_LT(to_seconds(fleet.run_until_none_is_lost()), 15);
  }
  fleet.kill(1);
  EXPECT_LT(to_seconds(fleet.run_until_none_is_lost()), 15);
}

// K357.
TEST(Fleet, TenPowerCutsAreForgivenThoughAHostHasNoGuest) {
  for (const size_t size : {2, 3}) {
    TestFleet fleet(size);
    for (HostId id = 1; id < size; ++id) fleet.add_guest(id);
    for (uint32_t cut = 1; cut <= 10 + fleet.config.give_up_after; ++cut) {
      ASSERT_EQ(fleet.count(Guest::kRunning), size - 1) << cut;
      for (const TestFleet::Host& host : fleet.hosts) fleet.kill(host.id);
      for (const TestFleet::Host& host : fleet.hosts) fleet.boot(host.id);
      fleet.env.run_for(1min);
    }
    EXPECT_GT(fleet.lines_with("giving up on"), 0);
  }
}

// K363.
TEST(Fleet, OfThreeHostsThatBootAgainAGuestKillsThreeAndItsNeighboursRun) {
  for (const Duration boot : {2s, 4s, 6s, 7s}) {
    TestFleet fleet(3);
    fleet.add_guests(1, 12);
    fleet.guests[4].kills_its_host = true;
    // Their estates outlast the hosts' boots.
    for (const TestFleet::Host& host : fleet.hosts)
      fleet.add_guest(host.id).lease.defined = Defined::kChanging;
    fleet.kill(1);
    std::map<HostId, Duration> down_for;
    for (int second = 0; second < 600; ++second) {
      fleet.env.run_for(1s);
      for (const TestFleet::Host& host : fleet.hosts) {
        down_for[host.id] = host.is_up ? 0s : down_for[host.id] + 1s;
        if (down_for[host.id] >= boot) fleet.boot(host.id);
      }
    }
    EXPECT_EQ(fleet.guests[4].starts, 2) << boot.count();
    for (size_t other = 0; other < 12; ++other)
      EXPECT_EQ(fleet.guests[other].state == Guest::kRunning, other != 4) << boot.count();
  }
}

// Nothing tells the last host's death from a power cut.
TEST(Fleet, AGuestThatKillsEveryHostInTurnIsForgivenOnlyTheLast) {
  TestFleet fleet(3);
  for (const TestFleet::Host& host : fleet.hosts) fleet.add_guests(host.id, 3);
  fleet.guests[0].kills_its_host = true;
  fleet.kill(1);
  for (int boots = 0; boots < 3; ++boots) {
    fleet.env.run_for(5min);
    for (const TestFleet::Host& host : fleet.hosts) fleet.boot(host.id);
  }
  EXPECT_EQ(fleet.guests[0].starts, 3);
  EXPECT_EQ(fleet.count(Guest::kRunning), 8);
}

TEST(Fleet, ADefinitionThatWasChangingIsNotStarted) {
  TestFleet fleet(3);
  fleet.add_guest(1).lease.defined = Defined::kChanging;
  fleet.kill(1);
  fleet.env.run_for(5min);
  EXPECT_EQ(fleet.ballots, 0);
  EXPECT_EQ(fleet.lines_with("its definition was being changed"), 2);
}

void strike(TestFleet& fleet, std::mt19937_64& random) {
  TestFleet::Host& host = fleet.hosts[random() % fleet.hosts.size()];
  Guest& guest = fleet.guests[random() % fleet.guests.size()];
  switch (random() % 9) {
    case 0:
    case 1:
      return fleet.kill(host.id);
    case 2:
      return fleet.stop_service(host.id);
    case 3:
      host.cordoned = !host.cordoned;
      return;
    case 4:
      host.fails_starts = !host.fails_starts;
      return;
    case 5:
      host.lacks = host.lacks.any() ? 0 : 1 << random() % 3;
      fleet.stalled = random() % 3;
      return;
    case 6:
      if (guest.state == Guest::kRunning) fleet.stop(guest);
      return;
    default:
      return fleet.boot(host.id);
  }
}

// TestFleet checks each start. This checks what is left in the end.
TEST(Fleet, UnderRandomFaultsNoGuestStaysLostWhileSomeHostCouldStartIt) {
  size_t starts = 0;
  size_t left_for_lack_of_room = 0;
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestFleet fleet(seed % 30 == 0 ? 90 : 2 + random() % 8);
    for (TestFleet::Host& host : fleet.hosts) {
      for (size_t left = 1 + random() % 12; left > 0; --left) {
        Guest& guest = fleet.add_guest(host.id, static_cast<int32_t>(random() % 3));
        guest.lease.guest.memory_bytes = random() % 9 * kGiB;
        if (random() % 20 == 0) guest.lease.defined = Defined::kChanging;
      }
      host.memory = host.used() + random() % 40 * kGiB;
    }
    for (int fault = 0; fault < 40; ++fault) {
      strike(fleet, random);
      fleet.env.run_for(random() % 3000 * 1ms);
    }
    fleet.stalled.reset();
    for (TestFleet::Host& host : fleet.hosts) {
      host.fails_starts = false;
      if (host.is_up) fleet.boot(host.id);
    }
    fleet.run_until_none_is_lost(8min);
    fleet.env.run_for(15s);

    EXPECT_EQ(fleet.count(Guest::kRescued) + fleet.count(Guest::kStarting), 0);
    for (const Guest& guest : fleet.guests) {
      starts += guest.starts;
      if (guest.state != Guest::kLost || guest.lease.defined != Defined::kReady ||
          guest.lease.hosts_lost >= fleet.config.give_up_after)
        continue;
      for (const TestFleet::Host& host : fleet.hosts) {
        if (!host.is_up || host.cordoned || (host.lacks & arrays_of(guest.lease)).any()) continue;
        ++left_for_lack_of_room;
        ASSERT_GT(host.used() + guest.lease.guest.memory_bytes, host.memory)
            << host.name << " could start " << guest.lease.name;
      }
    }
  }
  EXPECT_GT(starts, 1000);
  EXPECT_GT(left_for_lack_of_room, 10);
}

}  // namespace
}  // namespace tenure::ha
