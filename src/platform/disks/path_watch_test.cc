// Against a made-up /sys. scripts/test-san has the same faults on the real one.

#include "platform/disks/path_watch.h"

#include <gtest/gtest.h>

#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class PathWatchTest : public LoopTest {
 protected:
  PathWatchTest() {
    sys_.put("block/dm-0/dm/uuid", "mpath-3600");
    for (const std::string name : {"sda", "sdb"}) add_iscsi_path(name, "dm-0");
    for (const int number : {0, 1}) {
      sys_.add_nvme_path(number);
      sys_.put(fmt::format("nvme/nvme{}/reconnect_delay", number), "600");
    }
  }

  void add_iscsi_path(const std::string& name, const std::string& map) {
    sys_.put(name + "/iscsi_session/session1/state", "LOGGED_IN");
    log_in(name, 40000);
    sys_.put(name + "/target/lun/state", "running");
    sys_.link("block/" + name + "/device", name + "/target/lun");
    sys_.link("block/" + map + "/slaves/" + name, "block/" + name);
  }
  void log_in(const std::string& name, int port) {
    sys_.put(name + "/connection1:0/iscsi_connection/connection1:0/local_port",
             std::to_string(port));
  }
  void count_errors(const std::string& name, int errors) {
    sys_.put("block/" + name + "/device/ioerr_cnt", fmt::format("{:#x}", errors));
  }
  void set_nvme(int number, const std::string& state) {
    sys_.put(fmt::format("nvme/nvme{}/state", number), state);
    watch_->fresh();
  }

  void watch(const std::string& device, Duration period = 1h) {
    watch_.emplace(sys_ / ("block/" + device), period);
  }
  bool stands_after_a_request(
      const std::function<void()>& meanwhile = [] {}, bool refused = false) {
    const PathWatch::Look before = watch_->fresh();
    meanwhile();
    return watch_->confirm(*before, *watch_->fresh(), refused);
  }

  const TestSysfs sys_{path("sys")};
  std::optional<PathWatch> watch_;
};

TEST_F(PathWatchTest, TheLookAfterAWriteIsNeverAnOldOne) {
  watch("dm-0");
  const PathWatch::Look before = watch_->recent();
  sys_.put("block/sdb/device/state", "blocked");
  EXPECT_TRUE(watch_->fresh()->states.lost_a_write_since(before->states));
  const PathWatch::Look before_the_retry = watch_->recent();
  EXPECT_FALSE(watch_->fresh()->states.lost_a_write_since(before_the_retry->states));
}

TEST_F(PathWatchTest, PathsThatBreakByTurnsKeepTheConnection) {
  watch("nvme0n1");
  for (const int number : {0, 1, 0}) {
    set_nvme(number, "connecting");
    EXPECT_TRUE(stands_after_a_request());
    set_nvme(number, "live");
    EXPECT_TRUE(stands_after_a_request());
  }
}

TEST_F(PathWatchTest, AnOutageBetweenRequestsEndsItForGood) {
  watch("nvme0n1");
  for (const char* state : {"connecting", "live"}) {
    for (const int number : {0, 1}) set_nvme(number, state);
  }
  EXPECT_FALSE(stands_after_a_request());
  EXPECT_FALSE(stands_after_a_request());
}

TEST_F(PathWatchTest, ItLooksByItself) {
  watch("nvme0n1", 1ms);
  const PathWatch::Look first = watch_->recent();
  for (const int number : {0, 1}) sys_.put(fmt::format("nvme/nvme{}/state", number), "connecting");
  PathWatch::Look last = first;
  // A look that this test causes itself comes 0.3 s after the one before.
  EXPECT_TRUE(eventually([&] {
    const uint64_t before = std::exchange(last, watch_->recent())->number;
    return last->number > before + 1 && last->runs.empty();
  }));
}

TEST_F(PathWatchTest, ATimeUnwatchedInWhichPathsCouldReconnectEndsIt) {
  for (const int number : {0, 1}) sys_.put(fmt::format("nvme/nvme{}/reconnect_delay", number), "1");
  watch("nvme0n1");
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(stands_after_a_request());
}

TEST_F(PathWatchTest, NewIscsiConnectionsEndItHoweverQuicklyTheyCame) {
  watch("dm-0");
  EXPECT_TRUE(stands_after_a_request([&] { log_in("sda", 40002); }));
  EXPECT_FALSE(stands_after_a_request([&] { log_in("sdb", 40004); }));
}

TEST_F(PathWatchTest, ALunThatIsOfflineOnStandingConnectionsEndsIt) {
  watch("dm-0");
  EXPECT_TRUE(stands_after_a_request([&] { count_errors("sda", 1); }));
  EXPECT_FALSE(stands_after_a_request([&] { count_errors("sdb", 1); }));

  watch("nvme0n1");
  for (const char* state : {"inaccessible", "optimized"}) {
    for (const int number : {0, 1})
      sys_.put(fmt::format("nvme/nvme{0}/nvme0c{0}n1/ana_state", number), state);
    watch_->fresh();
  }
  EXPECT_FALSE(stands_after_a_request());
}

TEST_F(PathWatchTest, ABadSectorDoesNot) {
  watch("dm-0");
  const auto fail = [&] {
    for (const char* name : {"sda", "sdb"}) count_errors(name, 1);
  };
  EXPECT_TRUE(stands_after_a_request(fail, true));
  EXPECT_TRUE(stands_after_a_request());
}

TEST_F(PathWatchTest, OneLunOfAVolumeDoesNotStandForAnother) {
  sys_.put("block/dm-1/dm/uuid", "mpath-3601");
  add_iscsi_path("sdc", "dm-1");
  for (const std::string map : {"dm-0", "dm-1"})
    sys_.link("block/dm-2/slaves/" + map, "block/" + map);
  watch("dm-2");
  EXPECT_TRUE(stands_after_a_request());
  EXPECT_FALSE(stands_after_a_request([&] { log_in("sdc", 40002); }));
}

TEST_F(PathWatchTest, ADeviceThatHasLostItsPathsIsNotOneThatNeverHadAny) {
  sys_.put("block/loop0/size", "1");
  watch("loop0");
  EXPECT_TRUE(stands_after_a_request());
  watch("dm-0");
  EXPECT_FALSE(stands_after_a_request([&] { remove_all(sys_ / "block/dm-0/slaves"); }));
}

}  // namespace
}  // namespace tenure
