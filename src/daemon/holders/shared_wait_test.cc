#include "daemon/holders/shared_wait.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>
#include <vector>

namespace tenure {
namespace {

// Each holder asks while a first wait is under way. Returns how many waits were made in all.
size_t waits_for_a_crowd(size_t failing_wait) {
  constexpr size_t kHolders = 20;
  std::latch begun(1);
  std::latch asked(kHolders);
  size_t waits = 0;
  SharedWait wait([&](const Delay& delay) -> Result<> {
    if (++waits == failing_wait) return failure("no proof");
    if (waits > 1) return {};
    delay("a device");
    begun.count_down();
    asked.wait();
    return {};
  });
  std::vector<std::jthread> threads;
  threads.emplace_back([&] { std::ignore = wait([](const std::string&) {}); });
  begun.wait();
  while (threads.size() <= kHolders) {
    threads.emplace_back([&] {
      std::once_flag told;
      std::ignore =
          wait([&](const std::string&) { std::call_once(told, [&] { asked.count_down(); }); });
    });
  }
  threads.clear();
  return waits;
}

TEST(SharedWait, ServesAllThatAskedBeforeItBeganAndNoOthers) { EXPECT_EQ(waits_for_a_crowd(0), 2); }

TEST(SharedWait, ServesNobodyIfItFails) { EXPECT_EQ(waits_for_a_crowd(2), 3); }

}  // namespace
}  // namespace tenure
