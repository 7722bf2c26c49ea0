// Against a made-up /sys. scripts/test-san checks the same on the real one.

#include <gmock/gmock.h>

#include "cli/doctor/failover_checks.h"
#include "platform/disks/block_paths.h"
#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure::doctor {
namespace {

using testing::HasSubstr;

const std::string kSession = "session7/iscsi_session/session7/";
const std::string kConnection = "session7/connection7:0/iscsi_connection/connection7:0/";
const std::string kPort = "rport-2:0-1/fc_remote_ports/rport-2:0-1/";

class Failover : public LoopTest {
 protected:
  Failover() {
    sys_.put("block/dm-0/dm/uuid", "mpath-3600");
    add_path("sda", "session7");
    sys_.put(kSession + "recovery_tmo", "5");
    sys_.put(kConnection + "recv_tmo", "5");
    sys_.put(kConnection + "ping_tmo", "5");
    add_path("sdb", "rport-2:0-1");
    sys_.put(kPort + "fast_io_fail_tmo", "5");
    sys_.put(kPort + "dev_loss_tmo", "600");
    sys_.add_nvme_path(1);
    sys_.put("nvme/nvme1/kato", "5");
    sys_.put("nvme/nvme1/reconnect_delay", "10");
    sys_.put("nvme/nvme1/ctrl_loss_tmo", "600");
    sys_.put("nvme/nvme1/fast_io_fail_tmo", "off");
  }

  void add_path(const std::string& name, const std::string& transport) {
    sys_.put(transport + "/target/lun/state", "running");
    sys_.link("block/" + name + "/device", transport + "/target/lun");
    sys_.link("block/dm-0/slaves/" + name, "block/" + name);
  }

  std::string finding(const std::string& device) {
    const Machine machine{path(""), [this](const std::string&) { return multipath_; }, true};
    Findings findings;
    check_failover(machine, "disk 0", sys_ / ("block/" + device), {findings, "failover"});
    const Finding& found = findings.at(0);
    return found.level == Level::kOk ? "ok" : found.summary + ": " + found.remedy;
  }

  const TestSysfs sys_{path("sys")};
  std::string multipath_ = "defaults {\n\tpolling_interval 5\n\tmax_polling_interval 20\n}\n";
};

TEST_F(Failover, PassesDebiansDefaults) {
  EXPECT_EQ(finding("dm-0"), "ok");
  EXPECT_EQ(finding("nvme0n1"), "ok");
}

TEST_F(Failover, ObjectsToAnIscsiPathThatIsLeftLate) {
  sys_.put(kSession + "recovery_tmo", "120");
  EXPECT_THAT(finding("dm-0"), HasSubstr("recovery_tmo of 120 s: Set fast_io_fail_tmo"));
  EXPECT_EQ(finding("sda"), "ok") << "it has no other path";
  sys_.put(kSession + "recovery_tmo", "5");
  sys_.put(kConnection + "ping_tmo", "30");
  EXPECT_THAT(finding("dm-0"), HasSubstr("35 s of pings and a recovery_tmo of 5 s: Set noop_out"));
  sys_.put(kConnection + "recv_tmo", "0");
  EXPECT_THAT(finding("dm-0"), HasSubstr("no iSCSI pings"));
}

TEST_F(Failover, ObjectsToAPortThatIsLeftLate) {
  sys_.put(kPort + "fast_io_fail_tmo", "off");
  EXPECT_THAT(finding("dm-0"), HasSubstr("port only after 600 s"));
}

TEST_F(Failover, ObjectsToSlowPolling) {
  multipath_ = "defaults {\n\tpolling_interval 30\n}\n";
  EXPECT_THAT(finding("dm-0"), HasSubstr("back only after 30 s"));
}

TEST_F(Failover, ChecksNvmesTimeouts) {
  sys_.put("nvme/nvme1/ctrl_loss_tmo", "off");
  EXPECT_THAT(finding("nvme0n1"), HasSubstr("queues for ever"));
  sys_.put("nvme/nvme1/fast_io_fail_tmo", "600");
  EXPECT_EQ(finding("nvme0n1"), "ok");
  sys_.put("nvme/nvme1/ctrl_loss_tmo", "20");
  EXPECT_THAT(finding("nvme0n1"), HasSubstr("for good after a cut of 20 s"));
  sys_.put("nvme/nvme1/kato", "120");
  EXPECT_THAT(finding("nvme0n1"), HasSubstr("keep-alive of 120 s"));
}

}  // namespace
}  // namespace tenure::doctor
