// Against a made-up /sys. scripts/test-san has the same faults on the real one.

#include "platform/disks/block_paths.h"

#include <gtest/gtest.h>

#include "platform/disks/test_sysfs.h"
#include "platform/small_files.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class BlockPaths : public LoopTest {
 protected:
  BlockPaths() {
    for (const char* name : {"sda", "sdb"}) sys_.add_scsi_path(name);
    for (const int number : {0, 3}) sys_.add_nvme_path(number);
  }

  bool loses_a_write(const std::string& device, const std::function<void()>& meanwhile) {
    const PathStates before(sys_ / ("block/" + device));
    meanwhile();
    return PathStates(sys_ / ("block/" + device)).lost_a_write_since(before);
  }

  const TestSysfs sys_{path("sys")};
};

TEST_F(BlockPaths, OnlyALunWithAUniqueNameHasAWwid) {
  sys_.put("block/dm-0/dm/uuid", "mpath-36001");
  sys_.put("block/sda/device/wwid", "naa.6001");
  EXPECT_EQ(unique_wwid_of(sys_ / "block/sda"), "naa.6001");
  EXPECT_EQ(unique_wwid_of(sys_ / "block/dm-0"), "naa.6001");
  sys_.put("block/nvme0n1/wwid", "uuid.1");
  EXPECT_EQ(unique_wwid_of(sys_ / "block/nvme0n1"), "uuid.1");

  sys_.put("block/dm-1/dm/uuid", "LVM-1");
  sys_.link("block/dm-1/slaves/dm-0", "block/dm-0");
  EXPECT_EQ(unique_wwid_of(sys_ / "block/dm-1"), "");
  sys_.put("block/sdb/device/wwid", "t10.QEMU HARDDISK");
  EXPECT_EQ(unique_wwid_of(sys_ / "block/sdb"), "");
}

TEST_F(BlockPaths, WritesOnSoundPathsHaveEnded) {
  EXPECT_FALSE(loses_a_write("dm-0", [&] { sys_.count_writes("block/sda", 1); }));
  EXPECT_FALSE(loses_a_write("nvme0n1", [&] { sys_.count_writes("nvme/nvme3/nvme0c3n1", 1); }));
  EXPECT_FALSE(loses_a_write("dm-0", [&] { sys_.add_scsi_path("sdc"); }));
}

TEST_F(BlockPaths, APathThatGoesDownOrAwayMayHaveLostOne) {
  EXPECT_TRUE(loses_a_write("dm-0", [&] { sys_.put("block/sdb/device/state", "blocked"); }));
  EXPECT_TRUE(loses_a_write("dm-0", [&] { remove(sys_ / "block/dm-0/slaves/sda"); }));
  EXPECT_TRUE(loses_a_write("nvme0n1", [&] { sys_.put("nvme/nvme3/state", "connecting"); }));
}

TEST_F(BlockPaths, SoMayOneThatBrokeAndCameBack) {
  EXPECT_TRUE(loses_a_write("nvme0n1", [&] { sys_.put("nvme/nvme3/cntlid", "9"); }));
  EXPECT_TRUE(loses_a_write("dm-0", [&] {
    sys_.count_writes("block/sda", 1);
    sys_.put("block/sda/device/ioerr_cnt", "0x1");
  }));
  sys_.put("block/sdb/queue/iostats", "0");
  EXPECT_TRUE(loses_a_write("dm-0", [&] { sys_.put("block/sdb/device/ioerr_cnt", "0x1"); }));
}

TEST_F(BlockPaths, SoMayOneThatCameUpAndBroke) {
  sys_.put("nvme/nvme3/state", "connecting");
  EXPECT_TRUE(loses_a_write("nvme0n1", [&] { sys_.count_writes("nvme/nvme3/nvme0c3n1", 1); }));
  EXPECT_TRUE(loses_a_write("dm-0", [&] {
    sys_.add_scsi_path("sdc");
    sys_.count_writes("block/sdc", 1);
    sys_.put("block/sdc/device/ioerr_cnt", "0x1");
  }));
}

TEST_F(BlockPaths, ADeadOrStandbyPathSpoilsNoWriteOnTheOthers) {
  sys_.put("block/sdb/device/state", "transport-offline");
  EXPECT_FALSE(loses_a_write("dm-0", [&] {
    sys_.count_writes("block/sda", 1);
    sys_.put("block/sdb/device/ioerr_cnt", "0x7");
  }));
}

// The kernel turns ctrl_loss_tmo into a number of tries, by the delay that it has at that time.
TEST_F(BlockPaths, NvmeReconnectsSoonerAndGivesUpNoSooner) {
  sys_.put("nvme/nvme0/ctrl_loss_tmo", "600");
  sys_.put("nvme/nvme3/ctrl_loss_tmo", "off");
  for (const std::string name : {"nvme0", "nvme3"})
    sys_.put("nvme/" + name + "/reconnect_delay", "10");
  for (int round = 0; round < 2; ++round) hasten_reconnects(sys_ / "block/nvme0n1");
  EXPECT_EQ(first_line(sys_ / "nvme/nvme0/reconnect_delay"), "2");
  EXPECT_EQ(first_line(sys_ / "nvme/nvme0/ctrl_loss_tmo"), "3000") << "300 tries";
  EXPECT_EQ(first_line(sys_ / "nvme/nvme3/reconnect_delay"), "2");
  EXPECT_EQ(first_line(sys_ / "nvme/nvme3/ctrl_loss_tmo"), "off");
}

}  // namespace
}  // namespace tenure
