// Against a made-up /sys and /proc. scripts/test-san breaks the real connections.

#include "platform/disks/break_watch.h"

#include "platform/clock.h"
#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class BreakWatchTest : public LoopTest {
 protected:
  // It looks only when it is asked.
  BreakWatch watch() const { return {root_ / "sys", root_ / "proc", 1h}; }

  bool is_a_break(const std::string& file, const std::string& from, const std::string& to) const {
    root_.put(file, from);
    BreakWatch breaks = watch();
    const Time before = breaks.last_break();
    root_.put(file, to);
    return breaks.last_break() > before;
  }

  const TestSysfs root_{path("root")};
};

TEST_F(BreakWatchTest, SeesEachKindOfConnectionBreak) {
  EXPECT_TRUE(is_a_break("sys/class/iscsi_session/session1/state", "LOGGED_IN", "FAILED"));
  EXPECT_TRUE(is_a_break("sys/class/iscsi_session/session1/state", "FAILED", "FREE"));
  EXPECT_TRUE(is_a_break("sys/class/iscsi_connection/connection1:0/local_port", "4001", "4002"));
  EXPECT_TRUE(is_a_break("sys/class/fc_remote_ports/rport-1:0-2/port_state", "Online", "Blocked"));
  EXPECT_TRUE(is_a_break("sys/class/nvme/nvme1/state", "live", "resetting"));
  EXPECT_TRUE(is_a_break("sys/class/nvme/nvme1/cntlid", "1", "2"));
  const std::string nfs = "device a:/ mounted on /srv with fstype nfs4\n\txprt:\ttcp 740 1 ";
  EXPECT_TRUE(is_a_break("proc/self/mountstats", nfs + "1 0 0 7", nfs + "2 0 0 7"));
  EXPECT_TRUE(is_a_break("proc/fs/cifs/Stats", "0 session 0 share reconnects",
                         "1 session 1 share reconnects"));
}

TEST_F(BreakWatchTest, ALocalDriveOrANewConnectionIsNoBreak) {
  root_.put("sys/class/nvme/nvme0/transport", "pcie");
  root_.put("sys/class/nvme/nvme0/state", "live");
  BreakWatch breaks = watch();
  root_.put("sys/class/nvme/nvme0/state", "resetting");
  EXPECT_EQ(breaks.last_break(), kLongAgo);
  root_.put("sys/class/iscsi_session/session1/state", "LOGGED_IN");
  EXPECT_EQ(breaks.last_break(), kLongAgo);

  remove_all(root_ / "sys/class/iscsi_session");
  EXPECT_GT(breaks.last_break(), kLongAgo);
}

TEST_F(BreakWatchTest, ATimeThatItDidNotWatchCountsAsOne) {
  root_.put("sys/class/fc_remote_ports/rport-1:0-2/port_state", "Online");
  const Time made = host_now();
  BreakWatch breaks = watch();
  EXPECT_GE(breaks.last_break(), made);

  const Time woke = host_now() + BreakWatch::kLongestGap;
  while (host_now() < woke) std::this_thread::sleep_for(50ms);
  EXPECT_GE(breaks.last_break(), woke);
}

}  // namespace
}  // namespace tenure
