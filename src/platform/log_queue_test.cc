#include "platform/log_queue.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace tenure {
namespace {

using testing::Contains;
using testing::ElementsAre;

std::vector<std::string> messages(LogQueue& queue) {
  queue.tell_of_drops();
  std::vector<std::string> all;
  while (!queue.empty()) all.push_back(queue.take().message);
  return all;
}

TEST(LogQueue, AFloodOfOneKindHidesNoOtherAndIsCounted) {
  LogQueue queue;
  for (int i = 0; i < 600; ++i)
    queue.add({LogLevel::kWarning, fmt::format("dismissed client {}", i)}, Time());
  queue.add({LogLevel::kWarning, "renewal 7 was late"}, Time());
  const std::vector<std::string> all = messages(queue);
  EXPECT_THAT(std::vector(all.begin() + 499, all.end()),
              ElementsAre("dismissed client 499", "renewal 7 was late",
                          "dropped 100 log lines of a flood that start with \"dismissed\""));

  for (int i = 0; i < 5; ++i) queue.add({LogLevel::kWarning, "dismissed again"}, Time(3s));
  EXPECT_EQ(messages(queue).size(), 3 + 1);
  EXPECT_EQ(queue.dropped(), 102);
}

TEST(LogQueue, AStalledReaderCostsRoutineLinesFirst) {
  LogQueue queue;
  queue.add({LogLevel::kError, "expired"}, Time());
  for (int i = 0; i < 5000; ++i)
    queue.add({LogLevel::kInfo, fmt::format("granted {:<1000}", i)}, Time());
  const std::vector<std::string> all = messages(queue);
  EXPECT_LE(all.size(), LogQueue::kMostBytes / 1000);
  EXPECT_EQ(all.size() - 1 + queue.dropped(), 5001);
  EXPECT_EQ(all.front(), "expired");
  EXPECT_THAT(all, Contains(testing::StartsWith("granted 4999")));
  EXPECT_THAT(all.back(), testing::EndsWith("while the log's reader was behind"));
}

TEST(LogQueue, ALongMessageIsCutBetweenCharacters) {
  LogQueue queue;
  std::string message = "x";
  while (message.size() < 100'000) message += "é";
  queue.add({LogLevel::kInfo, message}, Time());
  EXPECT_EQ(queue.take().message, message.substr(0, LogQueue::kLongestMessage - 1) + "...");
}

}  // namespace
}  // namespace tenure
