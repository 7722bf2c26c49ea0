#include "platform/disks/write_token.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace tenure {
namespace {

TEST(WriteToken, AnOrphanConcernsEveryDiskThatMayBeTheOneItIsBoundFor) {
  const FileDescriptor notes(memfd_create("notes", MFD_CLOEXEC));
  auto orphan = WriteToken::make(notes.get(), 1).value();
  const auto successor = WriteToken::make(notes.get(), 1).value();
  const auto concerns = [&](uint32_t copy, uint64_t device) {
    successor->aim(copy, device);
    return successor->has_orphans_here();
  };
  EXPECT_TRUE(concerns(2, 8)) << "it may be a repair's";

  orphan->aim(0, ~uint64_t{7});
  EXPECT_TRUE(concerns(0, 8));
  EXPECT_TRUE(concerns(2, ~uint64_t{7}));
  EXPECT_FALSE(concerns(2, 8));
  EXPECT_TRUE(successor->has_orphans());
  EXPECT_FALSE(WriteToken::make(notes.get(), 0).value()->has_orphans());

  orphan.reset();
  EXPECT_FALSE(concerns(0, 8));
  EXPECT_FALSE(successor->has_orphans());
}

}  // namespace
}  // namespace tenure
