#include <gtest/gtest.h>
#include <unistd.h>

#include "daemon/peer.h"
#include "daemon/procfs.h"

namespace tenure {
namespace {

TEST(Turns, AUserWithManyJobsDoesNotHoldUpAnother) {
  EventLoop loop("test");
  Turns turns(loop.io());
  std::string order;
  for (const char job : std::string("abcd")) turns.add([&, job] { order += job; }, 1000);
  for (const char job : std::string("XY")) turns.add([&, job] { order += job; }, 2000);
  loop.run_until([&] { return order.size() == 6; });
  EXPECT_EQ(order, "aXbYcd");
}

TEST(HolderId, IsReadBackAndNothingElseIs) {
  const HolderId id{123, 456, 1000, 1ULL << 40, 1ULL << 41};
  EXPECT_EQ(HolderId::parse(id.to_string()), id);
  for (const char* text : {"", "1 2 3 4", "1 2 3 4 5 6", "0 2 3 4 5", "-1 2 3 4 5", "1 2 x 4 5"})
    EXPECT_EQ(HolderId::parse(text), std::nullopt) << text;
}

TEST(Peers, DoNotTakeALaterProcessWithTheSameNumberForTheHolder) {
  EventLoop loop("test");
  Turns turns(loop.io());
  Users users({});
  Peers peers(loop, turns, users);
  const auto self = peers.of_process(getpid());
  HolderId earlier = (*self)->id();
  earlier.seen = procfs::started(getpid()).value() - 1;
  const auto same = peers.adopt((*self)->id());
  const auto other = peers.adopt(earlier);

  bool exited = false;
  (*other)->on_exit([&] { exited = true; });
  loop.run_until([&] { return exited; });
  EXPECT_FALSE((*other)->same_process(**self));
  EXPECT_TRUE((*same)->same_process(**self));
}

}  // namespace
}  // namespace tenure
