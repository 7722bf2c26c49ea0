#include "watchdog/feeder/feeder.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/timers.h"
#include "watchdog/devices/device_model.h"

namespace tenure {
namespace {

using testing::HasSubstr;

constexpr Time kStart(1000s);
constexpr Feeder::Client kDaemon = 1;
constexpr Feeder::Client kStranger = 2;

// A feeder and its device, on a clock that only the test moves.
struct Host {
  explicit Host(Timers timers, DeviceTraits traits = {})
      : timers(timers), device([this] { return now; }, traits) {}

  void start_arming(Feeder::Client client = kDaemon) {
    armed.reset();
    feeder->arm(client,
                {now + timers.fence, timers.fence, timers.watchdog_least, timers.watchdog_most,
                 timers.renew},
                now, [this](Result<> result) { armed = std::move(result); });
  }
  Result<> arm(Feeder::Client client = kDaemon) {
    start_arming(client);
    run_until(now);
    return armed.value();
  }
  Result<> disarm(Feeder::Client client = kDaemon) {
    std::optional<Result<>> disarmed;
    feeder->disarm(client, [&](Result<> result) { disarmed = std::move(result); });
    run_until(now);
    return disarmed.value();
  }
  Result<> renew(Time sent) { return feeder->extend(kDaemon, sent + timers.fence, now); }

  // Returns false if there is no step to take before the reset, or by `limit`.
  bool step(Time limit = kNever) {
    if (feeder->due() == kNever) return false;
    const Time due = feeder->due() > now ? feeder->due() + lateness : now;
    if (due > limit || due >= device.fires_at()) return false;
    feeder->step(now = due);
    return true;
  }
  void run_until(Time limit) {
    while (step(limit)) {
    }
    now = limit;
  }
  Time run_to_reset() {
    while (step()) {
    }
    return device.fires_at();
  }
  // Freezes for that share of the time left, and wakes before the reset.
  void freeze(double share) {
    if (device.fires_at() == kNever) return;
    now += std::chrono::floor<Duration>((device.fires_at() - 1us - now) * share);
  }
  void kill_and_restart() {
    device.close();
    feeder.emplace(device);
  }

  Timers timers;
  Time now = kStart;
  Duration lateness{};  // Of the feeder's timer.
  DeviceModel device;
  std::optional<Feeder> feeder{device};
  std::optional<Result<>> armed;
};

Timers profile(std::string_view name) { return Timers::profile(name).value(); }

struct Profile {
  const char* name;
  Duration stall;
  Duration hang;
};

class FeederProfile : public testing::TestWithParam<Profile> {
 protected:
  const Timers timers_ = profile(GetParam().name);
  const std::vector<DeviceTraits> devices_{
      {}, {.step = 4s}, {.timeout = 5s, .fixed = true}, {.counts = 2}};
};

INSTANTIATE_TEST_SUITE_P(, FeederProfile,
                         testing::Values(Profile{"default", 30s, 10s}, Profile{"fast", 16s, 6s},
                                         Profile{"patient", 70s, 20s}),
                         [](const auto& info) { return info.param.name; });

// Freezes before any step, again up to seven steps later, and is then killed.
TEST_P(FeederProfile, ResetsByTheDeadlineWhereverItFreezesAndDies) {
  for (const DeviceTraits& traits : devices_) {
    Time latest = kLongAgo;
    Host calm(timers_, traits);
    calm.start_arming();
    for (int first = 0; first == 0 || calm.step(); ++first) {
      for (int gap = 0; gap < 8; ++gap) {
        for (const double share : {0.0, 0.5, 0.9, 1.0}) {
          Host host(timers_, traits);
          host.start_arming();
          for (int i = 0; i < first; ++i) host.step();
          host.freeze(share);
          for (int i = 0; i < gap; ++i) host.step();
          host.freeze(1);
          host.kill_and_restart();
          if (!host.armed || !*host.armed) continue;
          ASSERT_FALSE(host.arm());
          ASSERT_LE(host.run_to_reset(), kStart + timers_.fence) << first << " " << gap;
          latest = std::max(latest, host.device.fires_at());
        }
      }
    }
    EXPECT_GT(latest, kStart + timers_.fence - 1s) << "the search missed the worst case";
  }
}

TEST_P(FeederProfile, ResetsByTheDeadlineAmidRandomRenewalsAndFreezes) {
  std::mt19937 random(1);
  const auto share = [&] { return std::min(1.0, random() % 1200 / 1000.0); };
  for (int run = 0; run < 3000; ++run) {
    Host host(timers_, devices_[run % devices_.size()]);
    ASSERT_TRUE(host.arm());
    Time deadline = kStart + timers_.fence;
    for (int i = 0; i < 300; ++i) {
      if (random() % 16 == 0) host.freeze(share());
      const Time sent = host.now - std::chrono::floor<Duration>(timers_.expiry * share());
      if (random() % 32 == 0 && host.renew(sent)) {
        deadline = std::max(deadline, sent + timers_.fence);
      }
      host.step();
      // What a kill at the worst moment would do.
      DeviceModel killed = host.device;
      const Time now = std::exchange(host.now, host.device.fires_at() - 1us);
      killed.close();
      host.now = now;
      ASSERT_LE(killed.fires_at(), deadline) << "run " << run << ", step " << i;
    }
  }
}

TEST_P(FeederProfile, RidesOutAStallUntilPastTheExpiry) {
  ASSERT_LE(timers_.renew + GetParam().stall, timers_.expiry);
  for (Duration phase = 0s; phase < 1s; phase += 7ms) {
    Host host(timers_);
    host.lateness = phase % 200ms;
    ASSERT_TRUE(host.arm());
    const Time sent = kStart + timers_.renew + phase;
    host.run_until(sent + 3ms);
    ASSERT_TRUE(host.renew(sent));
    host.run_until(sent + timers_.expiry + Feeder::kInterval / 2 - 1us);
    ASSERT_FALSE(host.device.fired());
    ASSERT_TRUE(host.renew(sent + timers_.renew));
    EXPECT_GT(host.run_to_reset(), sent + timers_.renew + timers_.expiry);
  }
}

TEST_P(FeederProfile, RidesOutAHangAtAnyPhase) {
  for (Duration phase = 0s; phase <= timers_.renew; phase += 10ms) {
    Host host(timers_);
    ASSERT_TRUE(host.arm());
    host.run_until(kStart + phase);
    host.now += GetParam().hang;
    // The feeder wakes first, and the renewal takes a while.
    host.run_until(host.now + 1s);
    ASSERT_FALSE(host.device.fired()) << phase.count();
    const Time sent = kStart + timers_.renew;
    ASSERT_TRUE(host.renew(std::min(sent, host.now)));
    host.run_until(host.now + timers_.renew);
    EXPECT_FALSE(host.device.fired()) << phase.count();
  }
}

TEST(Feeder, IsOverdueOnlyAfterTheDeviceShouldHaveFiredAndBeforeTheDeadline) {
  Host host(
      Timers{.renew = 1s, .expiry = 8s, .fence = 10s, .watchdog_most = 3s, .watchdog_least = 1s});
  EXPECT_FALSE(host.feeder->overdue(kStart + 1h));
  ASSERT_TRUE(host.arm());
  EXPECT_FALSE(host.feeder->overdue(host.run_to_reset()));
  EXPECT_TRUE(host.feeder->overdue(kStart + 9500ms));
}

TEST(Feeder, OnlyTheClientThatArmedMayExtendOrDisarm) {
  Host host(profile("fast"));
  ASSERT_TRUE(host.arm());
  host.run_until(kStart + 10s);
  const Result<> second = host.arm(kStranger);
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error(), HasSubstr("still armed"));
  EXPECT_FALSE(host.feeder->extend(kStranger, host.now + 24s, host.now));
  EXPECT_FALSE(host.disarm(kStranger));
  EXPECT_LE(host.run_to_reset(), kStart + 24s);
}

TEST(Feeder, CannotBeDisarmedOnceItIsHastened) {
  Host host(profile("fast"));
  ASSERT_TRUE(host.arm());
  host.feeder->hasten(kDaemon, [](const Result<>&) {});
  EXPECT_FALSE(host.disarm());
  EXPECT_LE(host.run_to_reset(), kStart + 4s);
}

TEST(Feeder, ALastRenewalDoesNotArmAgain) {
  Host host(profile("fast"));
  ASSERT_TRUE(host.arm());
  ASSERT_TRUE(host.disarm());
  EXPECT_FALSE(host.renew(host.now));
  EXPECT_EQ(host.run_to_reset(), kNever);
  EXPECT_TRUE(host.arm(kStranger));
}

TEST(Feeder, ARestartLeavesAPendingResetAlone) {
  Host host(profile("fast"));
  ASSERT_TRUE(host.arm());
  host.kill_and_restart();
  const Time reset = host.device.fires_at();
  host.now += 1s;
  EXPECT_THAT(host.arm().error(), HasSubstr("already running"));
  std::ignore = host.disarm();
  EXPECT_EQ(host.run_to_reset(), reset);
}

// The timeout that the survey leaves is longer than the one that a late start has room for.
TEST(Feeder, AnArmingThatIsHeldUpPromisesOnlyWhatItCanKeep) {
  int promises = 0;
  for (Duration late = 0s; late < 24s; late += 500ms) {
    for (int steps = 0; steps < 10; ++steps) {
      Host host(profile("fast"));
      host.start_arming();
      host.now += late;
      for (int step = 0; step < steps && !host.armed; ++step) host.step();
      host.freeze(1);
      while (!host.armed && host.step()) {
      }
      if (!host.armed.value()) continue;
      ++promises;
      host.freeze(1);
      host.kill_and_restart();
      EXPECT_LE(host.run_to_reset(), kStart + 24s) << to_seconds(late) << " s late, " << steps;
    }
  }
  EXPECT_GT(promises, 0);
}

TEST(Feeder, RefusesDeadlinesThatNoRenewalCouldEarn) {
  Host host(profile("fast"));
  ASSERT_TRUE(host.arm());
  EXPECT_THAT(host.renew(host.now + 1us).error(), HasSubstr("more than a fence time"));
  host.now += 24s;
  EXPECT_THAT(host.renew(host.now).error(), HasSubstr("last deadline has passed"));
}

TEST(Feeder, RefusesASlowDeviceAndLeavesItStopped) {
  for (const DeviceTraits& traits : {DeviceTraits{.step = 60s}, DeviceTraits{.fixed = true}}) {
    Host host(profile("default"), traits);
    EXPECT_THAT(host.arm().error(), HasSubstr("shortest timeout is 60 s"));
    EXPECT_EQ(host.device.fires_at(), kNever);
  }
}

TEST(Feeder, RefusesADeviceThatItCouldNotFeedBetweenRenewals) {
  const DeviceTraits traits{.timeout = 12s, .fixed = true};
  Host host(profile("default"), traits);
  EXPECT_THAT(host.arm().error(), HasSubstr("a fence time of at least 37 s"));
  EXPECT_EQ(host.device.fires_at(), kNever);
  EXPECT_TRUE(Host(Timers::custom(1s, 37s).value(), traits).arm());
}

TEST(Feeder, KeepsAHostAliveOnAChipThatCountsTwiceOrRoundsToMinutes) {
  for (const auto& [timers, traits] :
       {std::pair{profile("fast"), DeviceTraits{.step = 3s, .counts = 2}},
        {Timers::custom(10s, 190s).value(), {.step = 60s}}}) {
    Host host(timers, traits);
    ASSERT_TRUE(host.arm());
    for (int renewal = 0; renewal < 50; ++renewal) {
      host.run_until(host.now + timers.renew + 100ms);
      ASSERT_TRUE(host.renew(host.now - 100ms));
    }
    EXPECT_FALSE(host.device.fired());
    const Time deadline = host.now - 100ms + timers.fence;
    EXPECT_LE(host.run_to_reset(), deadline);
  }
}

// Chips whose least timeout is longer, or that count it twice, reset their hosts before the expiry.
TEST(Feeder, RidesOutWhatIsPromisedOnAnyChipOrAsMuchAsWithRareRenewals) {
  const auto ridden_out = [](const Timers& timers, const DeviceTraits& traits) {
    Host host(timers, traits);
    return host.arm() ? host.run_to_reset() - kStart - timers.renew : Duration();
  };
  for (const auto& [name, rare] : {std::pair("default", Timers::custom(10s, 44s)),
                                   {"fast", Timers::custom(2s, 24s)},
                                   {"patient", Timers::custom(10s, 90s)}}) {
    for (Seconds least = 1s; least <= 30s; ++least) {
      for (const DeviceTraits& traits : {DeviceTraits{.step = least},
                                         {.step = least, .counts = 2},
                                         {.timeout = least, .fixed = true}}) {
        const Timers timers = profile(name);
        const Duration reset = traits.counts * least;
        if (reset > 25s) continue;  // No profile can arm such a chip.
        EXPECT_GE(ridden_out(timers.with(timers.span_for({reset})), traits),
                  std::min(ridden_out(*rare, traits), timers.ride_out() + kTimeToRecover))
            << name << ", " << least.count() << " s";
      }
    }
  }
}

TEST(DeviceModel, BehavesLikeLinux) {
  Time now = kStart;
  DeviceModel device([&] { return now; }, {.timeout = 10s, .step = 2s});
  EXPECT_FALSE(device.ping());
  EXPECT_EQ(device.open(), 10s);
  now += 1s;
  EXPECT_FALSE(device.open());
  EXPECT_EQ(device.fires_at(), kStart + 10s);
  EXPECT_EQ(device.set_timeout(3s), 4s);
  EXPECT_EQ(device.fires_at(), now + 4s);
  now += 1s;
  device.close();
  EXPECT_EQ(device.fires_at(), now + 4s);
  now += 1s;
  EXPECT_EQ(device.open(), 4s);
  EXPECT_EQ(device.fires_at(), now + 4s);
  EXPECT_TRUE(device.stop());
  EXPECT_EQ(device.running(), false);
  EXPECT_TRUE(device.open());
  now += 4s;
  EXPECT_FALSE(device.ping());
  EXPECT_FALSE(device.stop());
  EXPECT_TRUE(device.fired());
}

}  // namespace
}  // namespace tenure
