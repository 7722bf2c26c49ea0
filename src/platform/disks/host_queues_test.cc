// Against a made-up /sys and /proc. scripts/test-san counts the real connections.

#include "platform/disks/host_queues.h"

#include <gmock/gmock.h>

#include "platform/disks/nfs_slots.h"
#include "platform/disks/open_disk.h"
#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class HostQueuesTest : public LoopTest {
 protected:
  // Returns its folder.
  std::string add_adapter(const std::string& driver, int limit) {
    const std::string name = fmt::format("host{}", ++adapters_);
    const std::string facts = fmt::format("sys/devices/{0}/scsi_host/{0}", name);
    root_.put(facts + "/proc_name", driver);
    root_.put(facts + "/can_queue", std::to_string(limit));
    root_.link(facts + "/device", "sys/devices/" + name);
    root_.link("sys/class/scsi_host/" + name, facts);
    return "sys/devices/" + name;
  }
  std::string add_session(const std::string& portal) {
    const std::string session = add_adapter("iscsi_tcp", 113) + "/session1";
    root_.put(session + "/iscsi_session/session1/state", "LOGGED_IN");
    root_.put(session + "/connection1:0/iscsi_connection/connection1:0/persistent_address", portal);
    return session;
  }
  std::string add_controller(const std::string& transport, const std::string& address) {
    const std::string controller = fmt::format("sys/class/nvme/nvme{}", ++adapters_);
    root_.put(controller + "/transport", transport);
    root_.put(controller + "/address", address);
    root_.put(controller + "/sqsize", "100");
    root_.put(controller + "/queue_count", "3");
    return controller;
  }
  void add_lock_disk(const std::string& lun) {
    const std::string device = fmt::format("sys/block/disk{}", disks_.size());
    root_.put(lun + "/state", "running");
    root_.link(device + "/device", lun);
    disks_.push_back({"/dev/lock", root_ / device});
  }
  void mount(const std::string& server, const std::string& where, const std::string& options,
             int most_slots = 2, const std::string& layout = "not configured") {
    root_.put(fmt::format("sys/class/bdi/0:{}/uevent", ++file_systems_), "");
    list_mount(server + ":/", where, "nfs", options);
    std::string& mounts = texts_[process_ + "/mountstats"];
    mounts += fmt::format(
        "device {}:/ mounted on {} with fstype nfs statvers=1.1\n\topts:\t{},hard\n"
        "\tnfsv4:\tbm0=0xfdffbfff,acl=0x3,sessions,pnfs={},lease_time=90\n"
        "\txprt:\ttcp 740 1 1 0 0 9 9 0 9 0 {} 0 0\n",
        server, where, options, layout, most_slots);
    root_.put(process_ + "/mountstats", mounts);
  }
  void mount_smb(const std::string& options) {
    root_.put(fmt::format("sys/class/bdi/cifs-{}/uevent", ++file_systems_), "");
    list_mount("//a/images", "/srv/smb", "cifs", options);
  }
  void list_mount(const std::string& source, const std::string& where, const std::string& type,
                  const std::string& options) {
    std::string& table = texts_[process_ + "/mountinfo"];
    table +=
        fmt::format("36 35 0:{} / {} rw - {} {} {}\n", file_systems_, where, type, source, options);
    root_.put(process_ + "/mountinfo", table);
  }
  // Later mounts are this process's alone. It starts with the daemon's.
  void enter_container(int pid, const std::string& network = "") {
    process_ = fmt::format("proc/{}", pid);
    root_.link(process_ + "/ns/mnt", fmt::format("mnt:[{}]", pid));
    if (!network.empty()) root_.link(process_ + "/ns/net", network);
    for (const std::string file : {"/mountinfo", "/mountstats"})
      root_.put(process_ + file, texts_[process_ + file] = texts_["proc/self" + file]);
  }
  void add_nbd_device(const std::string& name, int connections) const {
    root_.put("sys/block/" + name + "/pid", "812");
    for (int queue = 0; queue < connections; ++queue)
      root_.put(fmt::format("sys/block/{}/mq/{}/nr_tags", name, queue), "128");
  }
  void show_transport(int port, int slots) const {
    root_.put(
        fmt::format("sys/kernel/sunrpc/xprt-switches/switch-{0}/xprt-{0}-tcp/xprt_info", port),
        fmt::format("max_num_slots={}\nmin_num_slots=2\nsrc_port={}", slots, port));
  }
  size_t depth(size_t disk) const { return HostQueues(root_ / "", disks_).depth(disk); }

  const TestSysfs root_{path("root")};
  std::vector<HostQueues::LockDisk> disks_;
  std::string process_ = "proc/self";
  std::map<std::string, std::string> texts_;
  int file_systems_ = 0;
  int adapters_ = 0;
};

TEST_F(HostQueuesTest, ASessionCountsForEveryArrayUnlessItsPortalIsAnothers) {
  for (const char* portal : {"10.0.0.1", "10.0.0.2"})
    add_lock_disk(add_session(portal) + "/target/lun");
  EXPECT_EQ(depth(0), 113);

  add_session("10.0.0.1");
  EXPECT_EQ(depth(0), 2 * 113);
  EXPECT_EQ(depth(1), 113);

  add_session("10.0.0.3");
  EXPECT_EQ(depth(0), 3 * 113);
  EXPECT_EQ(depth(1), 2 * 113);
}

TEST_F(HostQueuesTest, SoDoesAnNvmeController) {
  add_lock_disk(add_controller("tcp", "traddr=10.0.0.1,trsvcid=4420"));
  add_lock_disk(add_controller("tcp", "traddr=10.0.0.2,trsvcid=4420"));
  add_controller("rdma", "traddr=10.0.0.1,trsvcid=4421");
  add_controller("pcie", "0000:00:04.0");
  EXPECT_EQ(depth(0), 400);
  EXPECT_EQ(depth(1), 200);
}

TEST_F(HostQueuesTest, AnAdapterCountsIfItIsOnAFabricOrIsLikeALockDisks) {
  add_lock_disk(add_adapter("mpt3sas", 1000) + "/port/end_device/target/lun");
  add_adapter("mpt3sas", 200);
  add_adapter("ahci", 32);
  root_.put(add_adapter("lpfc", 4000) + "/fc_host/host4/port_state", "Online");
  root_.put(add_adapter("lpfc", 8000) + "/fc_host/host5/port_state", "Linkdown");
  EXPECT_EQ(depth(0), 5200);
}

TEST_F(HostQueuesTest, AnNfsServerCountsOnceForAllItsMounts) {
  disks_ = {{"/srv/a/lock"}, {"/srv/a/b/lock"}};
  mount("a", "/srv/a", "rw,vers=4.2");
  mount("a", "/srv/images", "rw,vers=4.2");
  mount("b", "/srv/a/b", "rw,vers=4.1");
  mount("c", "/srv/installers", "ro,vers=3");
  EXPECT_EQ(depth(0), 1024);
  EXPECT_EQ(depth(1), 1024);
  root_.put("proc/sys/sunrpc/tcp_max_slot_table_entries", "128");
  EXPECT_EQ(depth(0), 1024);
}

TEST_F(HostQueuesTest, OlderNfsHasItsTransportsLimit) {
  disks_ = {{"/dev/lock"}};
  mount("a", "/srv/a", "rw,vers=3");
  EXPECT_EQ(depth(0), 65536);
  root_.put("proc/sys/sunrpc/tcp_max_slot_table_entries", "128");
  EXPECT_EQ(depth(0), 128);
  mount("b", "/srv/b", "rw,vers=4.0", 900);
  EXPECT_EQ(depth(0), 128 + 900);
}

TEST_F(HostQueuesTest, ATransportKeepsTheSlotsThatItWasMadeWith) {
  disks_ = {{"/dev/lock"}};
  mount("a", "/srv/a", "rw,vers=3");
  show_transport(740, 4000);
  show_transport(741, 9000);
  root_.put("proc/sys/sunrpc/tcp_max_slot_table_entries", "128");
  EXPECT_EQ(depth(0), 4000);
}

TEST_F(HostQueuesTest, AWritableMountWithLinuxsDefaultSlotsIsRefused) {
  root_.put("proc/sys/sunrpc/tcp_max_slot_table_entries", "65536");
  mount("a", "/srv/installers", "ro,vers=3");
  mount("c", "/srv/with-a-session", "rw,vers=4.1");
  EXPECT_TRUE(check_nfs_slots(root_ / ""));

  mount("b", "/srv/images", "rw,vers=4.0");
  const Result<> refused = check_nfs_slots(root_ / "");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), testing::HasSubstr("/srv/images has 65536 slots"));

  show_transport(740, 65536);
  root_.put("proc/sys/sunrpc/tcp_max_slot_table_entries", "128");
  EXPECT_FALSE(check_nfs_slots(root_ / ""));
  show_transport(740, 128);
  EXPECT_TRUE(check_nfs_slots(root_ / ""));
}

TEST_F(HostQueuesTest, AnIdleTransportIsWokenToShowItsSlots) {
  root_.put("proc/sys/sunrpc/tcp_max_slot_table_entries", "128");
  mount("a", "/srv/the\\040images", "rw,vers=3");
  mount("b", "/srv/installers", "ro,vers=3");
  std::vector<std::filesystem::path> woken;
  const auto wake = [&](const std::vector<std::filesystem::path>& folders) {
    woken = folders;
    show_transport(740, 65536);
  };
  EXPECT_FALSE(check_nfs_slots(root_ / "", wake));
  EXPECT_THAT(woken, testing::ElementsAre(root_ / "proc/self/root/srv/the images"));
  EXPECT_FALSE(check_nfs_slots(root_ / "", wake));
  EXPECT_THAT(woken, testing::IsEmpty());
}

TEST_F(HostQueuesTest, AMountCountsThoughAnotherCoversIt) {
  disks_ = {{"/dev/lock"}};
  mount("a", "/srv/images", "rw,vers=4.2");
  mount("b", "/srv/images", "ro,vers=4.2");
  EXPECT_EQ(depth(0), 1024);
}

TEST_F(HostQueuesTest, AMountCountsInAnyNamespaceAndOnlyOnce) {
  disks_ = {{"/dev/lock"}};
  mount("a", "/srv/a", "rw,vers=4.2");
  enter_container(70);
  mount("a", "/srv/more", "rw,vers=4.2");
  mount("c", "/srv/installers", "ro,vers=4.2");
  enter_container(71, "net:[71]");
  EXPECT_EQ(depth(0), 1024);

  mount("a", "/srv/with-its-own-session", "rw,vers=4.2");
  EXPECT_EQ(depth(0), 2 * 1024);
  enter_container(72);
  mount("b", "/srv/b", "rw,vers=4.2");
  EXPECT_EQ(depth(0), 3 * 1024);

  mount("d", "/srv/old", "rw,vers=3");
  const Result<> refused = check_nfs_slots(root_ / "");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), testing::HasSubstr("/srv/old of process 72 has 65536 slots"));
}

TEST_F(HostQueuesTest, AnNbdDeviceCountsWhileItIsConnectedAndWritable) {
  add_nbd_device("nbd0", 1);
  add_nbd_device("nbd1", 1);
  disks_ = {{"/dev/nbd0", root_ / "sys/block/nbd0"}, {"/dev/nbd1", root_ / "sys/block/nbd1"}};
  EXPECT_EQ(depth(0), 128);

  add_nbd_device("nbd2", 4);
  add_nbd_device("nbd3", 1);
  root_.put("sys/block/nbd3/ro", "1");
  root_.put("sys/block/nbd4/mq/0/nr_tags", "128");
  EXPECT_EQ(depth(0), 5 * 128);
  EXPECT_EQ(depth(1), 5 * 128);
}

TEST_F(HostQueuesTest, SmbCountsAsItsCreditsOnceAMountIsWritable) {
  disks_ = {{"/dev/lock"}};
  root_.put("proc/fs/cifs/DebugData",
            "1) ConnectionId: 0x1 Hostname: a\nNumber of credits: 389 Dialect 0x311\n"
            "Local Users To Server: 1 SecMode: 0x1 Req On Wire: 11\n"
            "\t\tNumber of credits: 600,1,1 Dialect 0x311\n"
            "\t\tLocal Users To Server: 1 SecMode: 0x1 Req On Wire: 0");
  mount_smb("ro,vers=3.1.1");
  EXPECT_EQ(depth(0), 0);
  enter_container(70);
  mount_smb("rw,vers=3.1.1");
  EXPECT_EQ(depth(0), 1000);
}

TEST_F(HostQueuesTest, AWritableMountWithDataServersNeedsTheOperatorsWord) {
  disks_ = {{"/dev/lock"}};
  mount("a", "/srv/installers", "ro,vers=4.2", 2, "LAYOUT_FLEX_FILES");
  mount("b", "/srv/plain", "rw,vers=4.2");
  EXPECT_EQ(HostQueues(root_ / "", disks_).deepest({}), 1024);

  mount("b", "/srv/images", "rw,vers=4.2", 2, "LAYOUT_NFSV4_1_FILES");
  const HostQueues queues(root_ / "", disks_);
  EXPECT_THAT(queues.deepest({}).error(), testing::HasSubstr("/srv/images uses pNFS"));
  EXPECT_EQ(queues.deepest(2000), 3024);
}

TEST_F(HostQueuesTest, TheSessionsOfALostLockLunDoNotCountForTheOtherArrays) {
  add_lock_disk(add_session("10.0.0.1") + "/target/lun");
  add_session("10.0.0.2");
  disks_.push_back({"/dev/lost"});
  EXPECT_EQ(HostQueues(root_ / "", disks_).deepest({}), 113);

  disks_[1].known = {"10.0.0.2"};
  EXPECT_EQ(HostQueues(root_ / "", disks_).deepest({}), 113);
  add_session("10.0.0.3");
  EXPECT_EQ(depth(0), 2 * 113);
}

TEST_F(HostQueuesTest, ADiskOnNbdTellsOfThemToo) {
  add_session("10.0.0.1");
  const std::string lock = "nbd+unix:///?socket=" + path("socket");
  const auto queues = std::make_shared<QueueWatch>(std::vector{lock}, std::nullopt, root_ / "");
  EXPECT_EQ(open_disk(loop_, lock, {lock}, {.queues = queues}).value()->queue_depth(), 113);
}

TEST_F(HostQueuesTest, ADiskTellsOfSessionsThatOnlyImagesUse) {
  add_session("10.0.0.1");
  const std::string lock = path("lock");
  const auto queues =
      std::make_shared<QueueWatch>(std::vector{lock}, std::nullopt, root_ / "", 1ms);
  const auto disk = open_disk(loop_, lock, {lock}, {.queues = queues}).value();
  EXPECT_EQ(disk->queue_depth(), 113);
  add_session("10.0.0.1");
  EXPECT_TRUE(eventually([&] { return disk->queue_depth() == 2 * 113; }));
  root_.put("sys/devices/host2/scsi_host/host2/can_queue", "7");
  EXPECT_TRUE(eventually([&] { return disk->queue_depth() == 120; }));
}

}  // namespace
}  // namespace tenure
