// Against a made-up /sys and multipath. scripts/test-san has the real ones.

#include "platform/disks/lun_guard.h"

#include <gtest/gtest.h>

#include <atomic>

#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Only sda ever moves.
struct ScriptedMultipath : Multipath {
  Leads leads(const fs::path&, const fs::path& path) const override {
    if (path.filename() != "sda") return Leads::kToItsLun;
    ++asked;
    return sda;
  }
  void fail(const fs::path&, const fs::path& path) const override {
    ++(path.filename() == "sda" ? sda_failed : others_failed);
  }

  std::atomic<Leads> sda = Leads::kUnknown;
  mutable std::atomic<int> asked = 0;
  mutable std::atomic<int> sda_failed = 0;
  mutable std::atomic<int> others_failed = 0;
};

class LunGuardTest : public LoopTest {
 protected:
  LunGuardTest() {
    sys_.put("block/dm-0/dm/uuid", "mpath-3600");
    for (const char* name : {"sda", "sdb"}) sys_.add_scsi_path(name);
  }

  void guard(const std::string& device, std::initializer_list<Leads> answers) {
    guard_.emplace(loop_, threads_, sys_ / device, [this] { moved_ = true; }, multipath_, 1ms);
    for (const Leads answer : answers) {
      multipath_->sda = answer;
      const int before = multipath_->asked;
      ASSERT_TRUE(eventually([&] { return multipath_->asked >= before + 3; }));
    }
  }

  const TestSysfs sys_{path("sys")};
  const std::shared_ptr<ScriptedMultipath> multipath_ = std::make_shared<ScriptedMultipath>();
  bool moved_ = false;
  IoThreads threads_{loop_.io()};
  std::optional<LunGuard> guard_;
};

TEST_F(LunGuardTest, FailsAPathThatHasMovedAndNoOther) {
  guard("block/dm-0", {Leads::kToItsLun, Leads::kElsewhere});
  EXPECT_TRUE(moved_);
  EXPECT_GT(multipath_->sda_failed, 0);
  EXPECT_EQ(multipath_->others_failed, 0);
}

TEST_F(LunGuardTest, TellsOfADiskWithOnePathToo) {
  guard("block/sda", {Leads::kToItsLun, Leads::kElsewhere});
  EXPECT_TRUE(moved_);
  EXPECT_EQ(multipath_->sda_failed, 0);
}

TEST_F(LunGuardTest, LeavesAPathThatDoesNotAnswer) {
  guard("block/dm-0", {Leads::kToItsLun, Leads::kUnknown});
  EXPECT_FALSE(moved_);
}

TEST_F(LunGuardTest, LeavesAPathWhoseWwidItNeverRecognised) {
  guard("block/dm-0", {Leads::kElsewhere});
  EXPECT_FALSE(moved_);
}

}  // namespace
}  // namespace tenure
