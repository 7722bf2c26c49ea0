#include "daemon/holders/borrowers.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

#include "daemon/holders/procfs.h"

namespace tenure {
namespace {

TEST(Borrowers, AreSoughtOnceForHoldersThatEndTogether) {
  constexpr size_t kHolders = 200;
  const auto reads = [] { return procfs::work_of("/proc/thread-self").value().reads; };
  std::latch ready(kHolders);
  std::latch done(kHolders);
  std::atomic<size_t> searches = 0;
  std::vector<std::jthread> threads(kHolders);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      ready.arrive_and_wait();
      borrowers::await_returns([](const std::string&) {});
      if (reads() > kHolders) ++searches;
      done.arrive_and_wait();
    });
  }
  threads.clear();
  EXPECT_GT(searches, 0);
  EXPECT_LT(searches, kHolders / 2);
}

}  // namespace
}  // namespace tenure
