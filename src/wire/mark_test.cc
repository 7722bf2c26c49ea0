#include "wire/mark.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace tenure::wire {
namespace {

Mark own_mark() { return read_mark(getpid()).value().value(); }

TEST(Mark, IsSetOnceAndInherited) {
  ASSERT_TRUE(mark_this_process());
  const Mark mark = own_mark();
  ASSERT_TRUE(mark_this_process());
  EXPECT_EQ(own_mark(), mark);
  EXPECT_EXIT(_exit(own_mark() == mark), testing::ExitedWithCode(1), "");
}

TEST(Mark, AChildsOwnMarkLiesInsideItsParents) {
  ASSERT_TRUE(mark_this_process());
  const Mark outer = own_mark();
  EXPECT_EXIT(
      _exit(mark_this_process() && outer.contains(own_mark()) && !own_mark().contains(outer)),
      testing::ExitedWithCode(1), "");
}

TEST(Mark, CanBeReadForAnotherUsersProcess) {
  if (geteuid() != 0) GTEST_SKIP() << "changing user takes root";
  ASSERT_TRUE(mark_this_process());
  const Mark mark = own_mark();
  EXPECT_EXIT(_exit(setuid(65534) == 0 && read_mark(getppid()).value() == mark),
              testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace tenure::wire
