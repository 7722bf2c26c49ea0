#include "platform/disks/local_devices.h"

#include <gtest/gtest.h>

#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class LocalDevices : public LoopTest {
 protected:
  void add(const std::string& name, const std::string& hardware, const std::string& transport) {
    sys_.put(hardware + "/transport", transport);
    sys_.link("block/" + name + "/device", hardware);
  }
  bool is_local(const std::string& name) const { return is_local_device(sys_ / ("block/" + name)); }

  const TestSysfs sys_{path("sys")};
};

TEST_F(LocalDevices, AreThoseWhoseEveryPartIsOnABusThatNoOtherHostHas) {
  add("sda", "pci/ata1/host0/target/0", "");
  add("sdb", "pci/usb2/2-1/host1/target/0", "");
  add("nvme0n1", "pci/nvme0", "pcie");
  for (const char* name : {"sda", "sdb", "nvme0n1"}) EXPECT_TRUE(is_local(name)) << name;

  add("sdc", "host2/session1/target/0", "");
  add("sdd", "pci/host3/port-3:0/target/0", "");
  add("vda", "pci/virtio1", "");
  add("nvme1n1", "fabrics/nvme1", "tcp");
  sys_.put("block/loop0/loop/backing_file", "/dev/null");
  sys_.link("block/drbd0/slaves/sda", "block/sda");
  for (const char* name : {"sdc", "sdd", "vda", "nvme1n1", "loop0", "drbd0", "missing"})
    EXPECT_FALSE(is_local(name)) << name;

  sys_.link("block/dm-0/slaves/sda", "block/sda");
  EXPECT_TRUE(is_local("dm-0"));
  sys_.link("block/dm-0/slaves/sdc", "block/sdc");
  EXPECT_FALSE(is_local("dm-0"));
}

}  // namespace
}  // namespace tenure
