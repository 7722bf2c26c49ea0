#include "disk/queue/drain_witness.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <random>

namespace tenure::disk {
namespace {

using namespace std::chrono_literals;
using Time = DrainWitness::Time;

constexpr Time kStart = 1000s;

struct Sender {
  // Whether the witness now says that a check begun at kStart could pass.
  bool round(int writes, Time latency, Time pause = 0s) {
    now += pause;
    const DrainWitness::Sending sending = witness.on_send(now);
    now += latency;
    for (int i = 0; i < writes; ++i) began = std::max(began, witness.on_acknowledge(sending, now));
    return began >= kStart;
  }

  int rounds_to_pass(int writes, Time latency, Time pause = 0s) {
    int rounds = 1;
    while (!round(writes, latency, pause)) ++rounds;
    return rounds;
  }

  DrainWitness witness;
  Time now = kStart;
  Time began = Time::min();
};

TEST(DrainWitness, SlowRoundsMustScoreFortyAndHaveEnoughWrites) {
  EXPECT_EQ(Sender().rounds_to_pass(31, 1s), 8);
  EXPECT_EQ(Sender().rounds_to_pass(15, 1s), 10);
  EXPECT_EQ(Sender().rounds_to_pass(3, 1s), 20);
  EXPECT_EQ(Sender().rounds_to_pass(1, 1s), 40);
  const DrainWitness for_images(DrainWitness::kWritesForAnImage);
  EXPECT_EQ(Sender{for_images}.rounds_to_pass(33, 1s), 8);
  EXPECT_EQ(Sender{for_images}.rounds_to_pass(3, 1s), 86);
}

TEST(DrainWitness, QuickRoundsMustGoOnForTwoSeconds) {
  EXPECT_EQ(Sender().rounds_to_pass(15, 1ms), 2001);
}

TEST(DrainWitness, OneLongStallDoesNotMakeUpTheTime) {
  Sender sender;
  for (int i = 0; i < 20; ++i) sender.round(15, 1ms);
  EXPECT_FALSE(sender.round(15, 1h));
  EXPECT_EQ(sender.rounds_to_pass(15, 1ms), 731);
}

TEST(DrainWitness, WritesFromBeforeACheckBeganEarnItNothing) {
  Sender sender{.now = kStart - 100s};
  for (int i = 0; i < 100; ++i) sender.round(15, 1s);
  EXPECT_EQ(sender.rounds_to_pass(15, 1s), 10);
}

// The array sees each write arrive and be answered at times of its own, among other writes.
TEST(DrainWitness, NeverSpeaksLaterThanARealCheckCouldPass) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const auto up_to = [&](Time most) { return Time(random() % most.count()); };
    const Time usual = up_to(seed % 2 == 0 ? 20ms : 1s) + 1us;
    const auto delay = [&] { return up_to(random() % 200 == 0 ? 3s : usual); };

    DrainWitness witness;
    Time began = Time::min();
    std::multimap<Time, std::function<void()>> at_the_array;
    const auto write = [&](Time sent) {
      const Time arrives = sent + delay();
      const Time answered = arrives + delay();
      const auto sending = std::make_shared<DrainWitness::Sending>();
      at_the_array.emplace(arrives, [=, &witness] { *sending = witness.on_send(arrives); });
      at_the_array.emplace(answered, [=, &witness, &began] {
        began = std::max(began, witness.on_acknowledge(*sending, answered));
      });
      return answered + delay();
    };

    Time now = kStart;
    Time slowest{};
    Time span{};
    for (double score = 0;;) {
      const int writes = 1 + random() % 33;
      Time last_answer = now;
      for (int i = 0; i < writes; ++i) last_answer = std::max(last_answer, write(now));
      if (random() % 3 == 0) write(now - up_to(1s));
      const bool is_first = score == 0;
      score += std::log2(writes + 1);
      slowest = std::max(slowest, last_answer - now);
      const bool passes = score >= 40 && span >= std::max<Time>(2s, 4 * slowest);
      const Time pause = up_to(400ms);
      span += (is_first ? 0s : last_answer - now) + std::min<Time>(pause, 250ms);
      now = last_answer;
      if (passes) break;
      now += pause;
    }
    for (const auto& [at, step] : at_the_array) {
      if (at <= now) step();
    }
    ASSERT_GE(began, kStart) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tenure::disk
