#include "images/storage.h"

#include <gtest/gtest.h>

#include "base/test_folder.h"
#include "platform/disks/test_sysfs.h"

namespace tenure {
namespace {

using Arrays = std::vector<Storage::Array>;

class StorageTest : public testing::Test {
 protected:
  Storage of(const std::string& device) const {
    return storage_of_device(sys_ / ("block/" + device));
  }

  void add_scsi(const std::string& name, const std::string& wwid,
                const std::string& transport) const {
    const std::string lun = transport + "/target/" + name;
    sys_.put(lun + "/wwid", wwid);
    sys_.put(lun + "/state", "running");
    sys_.link("block/" + name + "/device", lun);
  }

  void add_iscsi(const std::string& name, const std::string& wwid, const std::string& target,
                 const std::string& address) const {
    const std::string session = "session-" + name;
    add_scsi(name, wwid, session);
    sys_.put(session + "/iscsi_session/" + session + "/targetname", target);
    sys_.put(session + "/connection1:0/iscsi_connection/connection1:0/persistent_address", address);
  }

  void add_dm(const std::string& name, const std::string& uuid,
              const std::vector<std::string>& below) const {
    sys_.put("block/" + name + "/dm/uuid", uuid);
    for (const std::string& slave : below)
      sys_.link(fmt::format("block/{}/slaves/{}", name, slave), "block/" + slave);
  }

  TempFolder folder_;
  TestSysfs sys_{folder_.path()};
};

TEST_F(StorageTest, AMultipathDeviceAndEachOfItsPathsAreOneImage) {
  add_iscsi("sda", "naa.6001", "iqn.a", "10.0.1.1");
  add_iscsi("sdb", "naa.6001", "iqn.a", "10.0.2.1");
  add_dm("dm-0", "mpath-36001", {"sda", "sdb"});
  for (const char* device : {"sda", "sdb", "dm-0"}) EXPECT_EQ(of(device).identity, "naa.6001");
  EXPECT_EQ(of("dm-0").arrays, (Arrays{{"iqn.a", "10.0.1.1", "10.0.2.1"}}));

  add_dm("dm-1", "part2-mpath-36001", {"dm-0"});
  sys_.put("block/sda/sda2/partition", "2");
  EXPECT_EQ(of("dm-1").identity, "naa.6001 part 2");
  EXPECT_EQ(of("sda/sda2").identity, "naa.6001 part 2");
}

TEST_F(StorageTest, ASoftwareRaidIsKnownByItsUuid) {
  add_scsi("sda", "naa.6001", "sas");
  sys_.put("block/md0/md/uuid", "0a-1b");
  sys_.link("block/md0/slaves/sda", "block/sda");
  EXPECT_EQ(of("md0").identity, "md 0a-1b");
  EXPECT_EQ(of("md0").wholes, std::set<std::string>{"naa.6001"});
}

TEST_F(StorageTest, ALogicalVolumeHasItsOwnIdentityAndTheArrayOfEachLun) {
  add_iscsi("sda", "naa.6001", "iqn.a", "10.0.1.1");
  add_scsi("sdb", "naa.6002", "rport-1:0-0");
  sys_.put("rport-1:0-0/fc_remote_ports/rport-1:0-0/node_name", "0x5001");
  add_dm("dm-0", "LVM-abc", {"sda", "sdb"});
  EXPECT_EQ(of("dm-0").identity, "LVM-abc");
  EXPECT_EQ(of("dm-0").arrays, (Arrays{{"iqn.a", "10.0.1.1"}, {"0x5001"}}));
}

TEST_F(StorageTest, APartOrAVolumeKnowsEachWholeThatItLiesIn) {
  using Wholes = std::set<std::string>;
  add_iscsi("sda", "naa.6001", "iqn.a", "10.0.1.1");
  add_dm("dm-0", "mpath-36001", {"sda"});
  add_dm("dm-1", "part2-mpath-36001", {"dm-0"});
  add_dm("dm-2", "LVM-abc", {"dm-1"});
  sys_.put("block/sda/sda2/partition", "2");
  EXPECT_EQ(of("dm-0").wholes, (Wholes{"iscsi://iqn.a/sda"}));
  for (const char* part : {"dm-1", "sda/sda2"})
    EXPECT_EQ(of(part).wholes, (Wholes{"iscsi://iqn.a/sda", "naa.6001"}));
  EXPECT_EQ(of("dm-2").wholes, (Wholes{"iscsi://iqn.a/sda", "naa.6001", "naa.6001 part 2"}));
}

TEST_F(StorageTest, AnExtendedPartitionStandsForItsWholeLun) {
  add_scsi("sda", "naa.6001", "rport-1:0-0");
  add_dm("dm-0", "mpath-36001", {"sda"});
  add_dm("dm-1", "part2-mpath-36001", {"dm-0"});
  sys_.put("block/sda/sda2/partition", "2");
  for (const std::string part : {"dm-1", "sda/sda2"}) {
    for (const char* sectors : {"2", "8"}) {
      sys_.put("block/" + part + "/size", sectors);
      EXPECT_EQ(of(part).identity, "naa.6001");
    }
    sys_.put("block/" + part + "/size", "2048");
    EXPECT_EQ(of(part).identity, "naa.6001 part 2");
  }
}

TEST_F(StorageTest, NvmeIsOnAnArrayOnlyOverAFabric) {
  sys_.add_nvme_path(0);
  sys_.put("block/nvme0n1/wwid", "uuid.1");
  sys_.put("nvme/nvme0/subsysnqn", "nqn.a");
  sys_.put("nvme/nvme0/address", "0000:01:00.0");
  EXPECT_EQ(of("nvme0n1").identity, "uuid.1");
  EXPECT_EQ(of("nvme0n1").arrays, Arrays());
  sys_.put("nvme/nvme0/address", "traddr=10.0.1.1,trsvcid=4420,src_addr=10.0.1.2");
  EXPECT_EQ(of("nvme0n1").arrays, (Arrays{{"nqn.a", "10.0.1.1"}}));
}

TEST_F(StorageTest, AFileOnAServerIsOneImageHoweverItIsMounted) {
  sys_.put("mnt/a b/vm.img", "");
  const auto mounted = [&](const std::string& source, const std::string& at, const char* kind) {
    sys_.put("proc/self/mounts",
             fmt::format("{} {} {} rw,clientaddr=10.0.1.2,addr=10.0.1.1,hard 0 0\n"
                         "/dev/sda / ext4 rw 0 0",
                         source, (sys_ / at).native(), kind));
    return storage_of(sys_ / "mnt/a b/vm.img", folder_.path());
  };
  const Storage whole = mounted("filer:/vms", "mnt", "nfs4");
  ASSERT_EQ(whole.aliases.size(), 1U);
  EXPECT_TRUE(whole.aliases.begin()->starts_with("/vms/a b/vm.img inode "));
  EXPECT_EQ(whole.arrays, (Arrays{{"filer", "10.0.1.1"}}));
  const Storage part = mounted(R"(10.0.2.1:/vms/a\040b/)", R"(mnt/a\040b)", "nfs");
  EXPECT_EQ(part.identity, whole.identity);
  EXPECT_EQ(part.aliases, whole.aliases);
  EXPECT_NE(mounted("filer:/clone", "mnt", "nfs4").aliases, whole.aliases);
  EXPECT_NE(mounted("//filer/clone", "mnt", "cifs").identity,
            mounted("//filer/vms", "mnt", "cifs").identity);
  EXPECT_TRUE(mounted("filer:/vms", "mnt/a", "nfs4").local);
  EXPECT_FALSE(mounted("//filer/vms", "mnt", "cifs").dated);
}

TEST_F(StorageTest, AFileKeepsItsIdentityInAnotherNamedFolder) {
  sys_.put("proc/self/mounts", "/dev/sda / ext4 rw 0 0");
  for (const char* file : {"gold/vm", "silver/other"}) sys_.put(file, "");
  const ImageNames names{{sys_ / "gold", "b"}, {sys_ / "silver", "a"}};
  const auto identity = [&](const char* file) {
    return storage_of(sys_ / file, folder_.path(), names).identity;
  };
  const std::string before = identity("gold/vm");
  rename(sys_ / "gold/vm", sys_ / "silver/vm");
  EXPECT_EQ(identity("silver/vm"), before);
  EXPECT_NE(identity("silver/other"), before);
}

// Here the server's folder is missing, so any look inside it would fail.
TEST_F(StorageTest, AFilesServerIsFoundWithoutAskingIt) {
  sys_.put("proc/self/mounts", fmt::format("filer:/locks {} nfs rw 0 0", (sys_ / "mnt").native()));
  sys_.link("etc/folder", "mnt/tenure");
  create_symlink("folder/disk", sys_ / "etc/disk");
  EXPECT_EQ(arrays_of(sys_ / "etc/disk", folder_.path()), (Arrays{{"filer"}}));
}

}  // namespace
}  // namespace tenure
