#include "images/failure_counts.h"

#include <gmock/gmock.h>

#include "base/test_folder.h"
#include "platform/disks/test_sysfs.h"

namespace tenure {
namespace {

using testing::HasSubstr;

class FailureCountsTest : public testing::Test {
 protected:
  // A logical volume on a LUN with two paths.
  FailureCountsTest() {
    for (const std::string path : {"sda", "sdb"}) {
      sys_.add_scsi_path(path);
      sys_.put("block/" + path + "/device/iotmo_cnt", "0x0");
    }
    sys_.put("block/dm-0/dm/name", "lun");
    sys_.put("block/dm-0/dm/uuid", "mpath-36001405");
    sys_.put("block/dm-1/dm/name", "vg-vm");
    sys_.link("block/dm-1/slaves/dm-0", "block/dm-0");
  }

  Result<FailureCounts> volume() const { return failures_of_device(sys_ / "block/dm-1"); }
  bool notices(const std::string& file, const std::string& text) const {
    const FailureCounts before = volume().value();
    sys_.put(file, text);
    return volume().value() != before;
  }
  Result<FailureCounts> nfs(const std::string& writes, int connections = 1,
                            const std::string& layout = "not configured") const {
    sys_.put("mountinfo", "41 28 0:45 / /vms rw - nfs4 filer:/ rw");
    sys_.put("mountstats", fmt::format("device filer:/ mounted on /vms with fstype nfs4\n"
                                       "\tnfsv4:\tsessions,pnfs={}\n"
                                       "\txprt:\ttcp 740 1 {} 0 0 9 9 0 9 0 2\n"
                                       "\t        READ: 5 6 1 0 0 0 0 0 1\n"
                                       "\t       WRITE: {}\n",
                                       layout, connections, writes));
    return failures_of_mount(41, sys_ / "");
  }

  TempFolder folder_;
  TestSysfs sys_{folder_ / "sys"};
};

TEST_F(FailureCountsTest, AVolumeHasTheFailuresOfEachPathUnderIt) {
  EXPECT_FALSE(volume()->needs_kernel_log);
  EXPECT_FALSE(notices("block/sda/stat", "91 0 3368 52 777 0 8"));
  EXPECT_TRUE(notices("block/sda/device/ioerr_cnt", "0x1"));
  EXPECT_TRUE(notices("block/sdb/device/iotmo_cnt", "0x1"));
  EXPECT_TRUE(notices("block/sdb/device/state", "blocked"));
}

TEST_F(FailureCountsTest, AStandbyPathCountsOnlyIfItIsUsed) {
  EXPECT_TRUE(notices("block/sdb/device/access_state", "standby"));
  EXPECT_FALSE(notices("block/sdb/device/ioerr_cnt", "0x1"));
  EXPECT_TRUE(notices("block/sdb/stat", "91 0 3368 52 1 0 8"));
}

TEST_F(FailureCountsTest, WhatIsNotCountedIsUnknown) {
  sys_.put("block/nbd0/size", "8");
  sys_.link("block/dm-1/slaves/nbd0", "block/nbd0");
  EXPECT_THAT(volume().error(), HasSubstr("nbd0"));
  sys_.link("block/drbd0/slaves/sda", "block/sda");
  EXPECT_THAT(failures_of_device(sys_ / "block/drbd0").error(), HasSubstr("drbd0"));
  remove(sys_ / "block/sda/device/iotmo_cnt");
  EXPECT_THAT(failures_of_device(sys_ / "block/dm-0").error(), HasSubstr("timeouts of sda"));
  EXPECT_THAT(failures_of_device(sys_ / "block/sdz").error(), HasSubstr("removed"));
}

TEST_F(FailureCountsTest, NvmeShowsOnlyItsConnections) {
  sys_.add_nvme_path(0);
  const FailureCounts before = failures_of_device(sys_ / "block/nvme0n1").value();
  EXPECT_TRUE(before.needs_kernel_log);
  sys_.put("nvme/nvme0/cntlid", "9");
  EXPECT_NE(failures_of_device(sys_ / "block/nvme0n1").value(), before);
}

TEST_F(FailureCountsTest, NfsCountsResendsTimeoutsErrorsAndConnections) {
  const FailureCounts before = nfs("9 9 0 41 12 1 5 7 0").value();
  EXPECT_EQ(nfs("99 99 0 410 120 10 50 70 0").value(), before);
  EXPECT_NE(nfs("9 10 0 41 12 1 5 7 0").value(), before);
  EXPECT_NE(nfs("9 9 1 41 12 1 5 7 0").value(), before);
  EXPECT_NE(nfs("9 9 0 41 12 1 5 7 1").value(), before);
  EXPECT_NE(nfs("9 9 0 41 12 1 5 7 0", 2).value(), before);
}

TEST_F(FailureCountsTest, ButNotOnOldKernelsOrForDataServers) {
  EXPECT_THAT(nfs("9 9 0 41 12 1 5 7").error(), HasSubstr("does not count"));
  EXPECT_THAT(nfs("9 9 0 41 12 1 5 7 0", 1, "LAYOUT_FLEX_FILES").error(), HasSubstr("pNFS"));
  EXPECT_THAT(failures_of_mount(4, sys_ / "").error(), HasSubstr("its file system"));
}

}  // namespace
}  // namespace tenure
