// Sessions in a made-up /sys. tests/alone/test_unrelated_stalls.py has the map.

#include "daemon/holders/device_arrays.h"

#include <gtest/gtest.h>

#include "daemon/holders/block_devices.h"
#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class DisksBeside : public LoopTest {
 protected:
  // Adds a path through `transport` to the device block/NAME.
  void add_path(const std::string& name, const std::string& transport) {
    const std::string path = fmt::format("sd{}", ++paths_);
    const std::string lun = fmt::format("{}/target/{}", transport, paths_);
    sys_.put(lun + "/state", "running");
    if (transport.starts_with("session")) sys_.put(transport + "/iscsi_session/name", "");
    sys_.link("block/" + path + "/device", lun);
    sys_.link("block/" + name + "/slaves/" + path, "block/" + path);
  }

  std::optional<DiskSet> beside(const std::string& name) const {
    return disks_beside(sys_ / ("block/" + name),
                        {sys_ / "block/lock0", "", sys_ / "block/lock2", sys_ / "block/lock3"});
  }

  const TestSysfs sys_{path("sys")};
  int paths_ = 0;
};

TEST_F(DisksBeside, AreKnownOnlyIfEveryPathSharesASessionWithOne) {
  add_path("lock0", "session1");
  add_path("lock0", "session2");
  add_path("lock2", "rport-1:0-1");
  add_path("lock3", "host0");

  add_path("image", "session2");
  EXPECT_EQ(beside("image"), DiskSet("0001"));
  add_path("image", "rport-1:0-1");
  EXPECT_EQ(beside("image"), DiskSet("0101"));
  add_path("image", "session3");
  EXPECT_EQ(beside("image"), std::nullopt);

  add_path("local", "host0");
  EXPECT_EQ(beside("local"), std::nullopt);

  add_path("mirror", "session1");
  sys_.count_writes("block/nbd0", 0);
  sys_.link("block/mirror/slaves/nbd0", "block/nbd0");
  EXPECT_EQ(beside("mirror"), std::nullopt);
  EXPECT_EQ(beside("missing"), std::nullopt);
}

TEST(DeviceArrays, TakeADriveForLocalIfItsHostCallsItSo) {
  const std::optional<dev_t> drive = block_devices::number_at("/dev/loop0");
  if (!drive) GTEST_SKIP() << "it needs a block device";
  const std::vector<std::string> lock_disks{"nbd+unix:///?socket=/run/disk"};
  ImageMap map;
  EXPECT_FALSE(DeviceArrays(lock_disks, map).is_local(*drive));
  map.names["/dev/loop0"] = ImageMap::kLocal;
  EXPECT_TRUE(DeviceArrays(lock_disks, map).is_local(*drive));
}

// K712.
TEST(DeviceArrays, RuleOutNoDeviceForALeaseWhoseDiskHasLeft) {
  const std::optional<dev_t> drive = block_devices::number_at("/dev/loop0");
  if (!drive) GTEST_SKIP() << "it needs a block device";
  LockDisks lock_disks;
  const ImageMap map{.patterns = {{"/dev/loop0", DiskSet("01000")}}};
  EXPECT_TRUE(DeviceArrays(lock_disks, map).is_on_none_of(DiskSet("00001"), *drive));
  lock_disks.set_arrays({DiskSet("11100"), {}});
  EXPECT_FALSE(DeviceArrays(lock_disks, map).is_on_none_of(DiskSet("00001"), *drive));
  EXPECT_TRUE(DeviceArrays(lock_disks, map).is_on_none_of(DiskSet("00100"), *drive));
}

}  // namespace
}  // namespace tenure
