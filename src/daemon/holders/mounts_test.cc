#include "daemon/holders/mounts.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "base/test_folder.h"
#include "platform/clock.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

class MountsTest : public testing::Test {
 protected:
  MountsTest() {
    fs::create_directories(root / "proc/self");
    mount("8:1", "ext4", "8:0");
  }

  void back(const std::string& backing) {
    fs::create_directories(root / "sys/class/bdi" / backing);
  }
  void mount(const std::string& device, const std::string& type, const std::string& backing) {
    std::ofstream(root / "proc/self/mountinfo", std::ios::app)
        << "36 35 " << device << " / /a\\040b rw shared:1 master:2 - " << type << " source rw\n";
    back(backing);
  }
  static wire::Written from_now() {
    return {.since_us = static_cast<uint64_t>(read_clock(CLOCK_REALTIME).count())};
  }
  bool needs_sync(const std::vector<uint64_t>& open = {}) {
    Mounts mounts(root);
    wire::Written written = from_now();
    written.file_systems = open;
    return mounts.survey(written).may_have_cached;
  }

  const TempFolder folder;
  const fs::path root = folder.path();
};

TEST_F(MountsTest, OnlyWhatWasMountedBeforeTheHolderIsTheHostsOwn) {
  mount("0:31", "btrfs", "btrfs-1");
  Mounts mounts(root);
  const wire::Written earlier = from_now();
  EXPECT_FALSE(mounts.survey(earlier).may_have_cached);
  EXPECT_TRUE(mounts.survey({}).may_have_cached);

  mount("253:4", "xfs", "253:4");
  usleep(1000);
  EXPECT_TRUE(mounts.survey(earlier).may_have_cached);
  EXPECT_TRUE(mounts.survey(earlier).may_have_cached);
  EXPECT_FALSE(mounts.survey(from_now()).may_have_cached);
}

TEST_F(MountsTest, FuseCountsOnlyWhileTheHolderHasAFileOpenThere) {
  mount("0:52", "fuse.glusterfs", "0:52");
  EXPECT_FALSE(needs_sync({makedev(8, 1)}));
  EXPECT_TRUE(needs_sync({makedev(0, 52)}));
}

TEST_F(MountsTest, NfsCountsOnceItHasBeenWrittenThroughTheCache) {
  mount("0:45", "nfs4", "0:45");
  std::ofstream(root / "proc/self/mountstats") << "\tevents:\t3 9 1 2 4 5 7 0 0 0 0 0\n";
  EXPECT_FALSE(needs_sync());
  std::ofstream(root / "proc/self/mountstats") << "\tevents:\t3 9 1 2 4 5 7 1 0 0 0 0\n";
  EXPECT_TRUE(needs_sync());
}

TEST_F(MountsTest, AnUnknownKindCounts) {
  back("cifs-1");
  EXPECT_TRUE(needs_sync());
}

TEST_F(MountsTest, AMountInAnotherNamespaceCountsUnlessItIsFuse) {
  back("0:60");
  EXPECT_FALSE(needs_sync());
  fs::create_directories(root / "proc/fs/nfsfs");
  EXPECT_TRUE(needs_sync());
  fs::create_directories(root / "sys/fs/fuse/connections/60");
  EXPECT_FALSE(needs_sync());
}

}  // namespace
}  // namespace tenure
