// Against a made-up /sys and multipath. scripts/test-san has the real ones.

#include "platform/disks/path_keeper.h"

#include <gtest/gtest.h>

#include <atomic>

#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

struct CountingMultipath : Multipath {
  Leads leads(const fs::path&, const fs::path&) const override {
    return same_lun ? Leads::kToItsLun : Leads::kElsewhere;
  }
  void reinstate(const fs::path&, const fs::path& path) const override {
    ++(path.filename() == "sda" ? sda : others);
  }

  std::atomic<bool> same_lun = true;
  mutable std::atomic<int> sda = 0;
  mutable std::atomic<int> others = 0;
};

class PathKeeperTest : public LoopTest {
 protected:
  PathKeeperTest() {
    sys_.put("block/dm-0/dm/uuid", "mpath-3600");
    for (const char* name : {"sda", "sdb"}) sys_.add_scsi_path(name);
    sys_.put("block/sda/device/state", "transport-offline");
    wait_for_a_whole_look();
  }

  void wait_for_a_whole_look() {
    const int before = looks_;
    ASSERT_TRUE(eventually([&] { return looks_ >= before + 2; }));
  }
  void mend_sda() {
    sys_.put("block/sda/device/state", "running");
    wait_for_a_whole_look();
  }

  const TestSysfs sys_{path("sys")};
  const std::shared_ptr<CountingMultipath> multipath_ = std::make_shared<CountingMultipath>();
  bool stuck_ = true;
  int looks_ = 0;
  IoThreads threads_{loop_.io()};
  PathKeeper keeper_{loop_, threads_, sys_ / "block/dm-0",
                     [this] { return ++looks_ > 0 && stuck_; }, multipath_};
};

TEST_F(PathKeeperTest, ReinstatesAPathThatCameBackAndNoOther) {
  EXPECT_EQ(multipath_->sda, 0);
  mend_sda();
  EXPECT_GT(multipath_->sda, 0);
  EXPECT_EQ(multipath_->others, 0);
}

TEST_F(PathKeeperTest, LeavesAPathThatCameBackToAnotherLun) {
  multipath_->same_lun = false;
  mend_sda();
  EXPECT_EQ(multipath_->sda, 0);
}

TEST_F(PathKeeperTest, LeavesAWorkingDeviceToMultipathd) {
  stuck_ = false;
  wait_for_a_whole_look();
  mend_sda();
  EXPECT_EQ(multipath_->sda, 0);
}

TEST_F(PathKeeperTest, AllowsForIscsisBackOff) {
  EXPECT_EQ(keeper_.lag(), 0s);
  sys_.put("session7/iscsi_session/session7/state", "LOGGED_IN");
  sys_.put("session7/target/lun/state", "running");
  sys_.link("block/sdc/device", "session7/target/lun");
  sys_.link("block/dm-0/slaves/sdc", "block/sdc");
  wait_for_a_whole_look();
  EXPECT_EQ(keeper_.lag(), 8s);
}

}  // namespace
}  // namespace tenure
