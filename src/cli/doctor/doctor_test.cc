// Each check against a made-up /proc and /sys. tests/test_doctor.py has the disks and the programs.

#include "cli/doctor/doctor.h"

#include <gmock/gmock.h>

#include <fstream>

#include "platform/test_support.h"

namespace tenure::doctor {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Doctor : public LoopTest {
 protected:
  Doctor() {
    put("run/systemd/system/x", "");
    put("sys/power/state", "freeze mem disk");
    put("sys/devices/system/clocksource/clocksource0/current_clocksource", "tsc");
    put("proc/sys/kernel/osrelease", "6.12.0-1-amd64");
    put("proc/self/mounts", "proc /proc proc rw 0 0\ncgroup2 /sys/fs/cgroup cgroup2 rw,nosuid 0 0");
    put("sys/module/watchdog/parameters/stop_on_reboot", "0");
    put("sys/class/watchdog/watchdog0/state", "inactive");
    link("sys/class/watchdog/watchdog0/subsystem", "sys/class/watchdog");
    link("sys/dev/char/1:3", "sys/class/watchdog/watchdog0");
    for (const std::string device : {"sda", "sdb", "sdc", "dm-0"}) {
      put("sys/block/" + device + "/queue/write_cache", "write back");
    }
    put("sys/block/sda/device/scsi_disk/0:0:0:0/cache_type", "write back");
    put("sys/block/dm-0/dm/uuid", "mpath-3600");
    put("sys/block/dm-0/dm/name", "array-a");
    link("sys/block/dm-0/slaves/sda", "sys/block/sda");
    link("sys/block/sda/holders/dm-0", "sys/block/dm-0");
  }

  void put(const std::string& file, const std::string& text) {
    fs::create_directories(fs::path(path(file)).parent_path());
    std::ofstream(path(file)) << text << '\n';
  }
  void link(const std::string& from, const std::string& to) {
    fs::create_directories(fs::path(path(from)).parent_path());
    fs::create_symlink(to.starts_with('/') ? to : path(to), path(from));
  }

  // All that is not ok, a line for each.
  std::string complaints() {
    const Machine machine{
        path(""),
        [this](const std::string& command) {
          const auto said = std::ranges::find_if(
              outputs_, [&](const auto& output) { return command.starts_with(output.first); });
          return said == outputs_.end() ? "" : said->second;
        },
        true};
    Findings findings;
    check_watchdog(machine, config_, findings);
    check_system(machine, findings);
    Devices devices;
    for (const std::string& device : devices_) devices.emplace_back(path("sys/block/" + device));
    check_paths(machine, config_.disks, devices, findings);
    check_queues(machine, config_, devices, cluster_, findings);
    std::string text;
    for (const auto& [check, level, summary, remedy] : findings) {
      EXPECT_EQ(remedy.empty(), level == Level::kOk) << summary;
      if (level == Level::kOk) continue;
      text += fmt::format("{} {}: {}: {}\n", level == Level::kProblem ? "problem" : "warning",
                          check, summary, remedy);
    }
    return text;
  }

  Cluster cluster_{.disks = 3};
  Config config_{.disks = {"/dev/mapper/a", "/dev/mapper/b", "/dev/mapper/c"},
                 .watchdog_device = "/dev/null"};
  std::vector<std::string> devices_{"dm-0", "sdb", "sdc"};
  std::map<std::string, std::string> outputs_{
      {"systemctl show", "RuntimeWatchdogUSec=0\nRebootWatchdogUSec=0\nKExecWatchdogUSec=0\n"},
      {"systemd-analyze", "#AllowSuspend=yes\nAllowSuspend = no\r\nAllowHibernation=false\n"},
      {"multipathd", "dm-0 8 chk\ndm-1 on\n"}};
};

TEST_F(Doctor, HasNoComplaintAboutAGoodHost) { EXPECT_EQ(complaints(), ""); }

TEST_F(Doctor, SeesWhoFeedsTheWatchdog) {
  put("sys/class/watchdog/watchdog0/state", "active");
  EXPECT_THAT(complaints(), HasSubstr("about to be reset: Let it happen"));
  link("proc/99999999/fd/3", "/dev/null");
  put("proc/99999999/comm", "tenure-watchdog");
  EXPECT_EQ(complaints(), "");
  put("proc/99999999/comm", "wdmd");
  EXPECT_THAT(complaints(),
              HasSubstr("is busy: wdmd (process 99999999) has it open: Stop and disable"));
  EXPECT_THAT(complaints(), HasSubstr("warning other-watchdogs: wdmd"));
}

TEST_F(Doctor, RefusesWhatTheFeederWould) {
  put("sys/module/watchdog/parameters/stop_on_reboot", "-1");
  EXPECT_THAT(complaints(), HasSubstr("problem watchdog: the kernel can stop the watchdog"));
  put("sys/class/watchdog/watchdog0/pretimeout", "9");
  EXPECT_THAT(complaints(), HasSubstr("warning watchdog: its pretimeout"));
  put("sys/class/watchdog/watchdog0/identity", "iamt_wdt");
  EXPECT_THAT(complaints(), HasSubstr("problem watchdog: iamt_wdt only raises an alarm"));
  put("sys/class/watchdog/watchdog0/identity", "Software Watchdog");
  EXPECT_THAT(complaints(), HasSubstr("never fire: Use a hardware watchdog"));
  config_.watchdog_device = path("none");
  EXPECT_THAT(complaints(), HasSubstr("problem watchdog: cannot find"));
  config_.watchdog_device.reset();
  EXPECT_THAT(complaints(), HasSubstr("problem watchdog: no device"));
}

TEST_F(Doctor, ObjectsToSystemdsDefaults) {
  outputs_["systemctl show"] =
      "RuntimeWatchdogUSec=0\nRebootWatchdogUSec=10min\nKExecWatchdogUSec=0\n";
  outputs_["systemd-analyze"] += "AllowSuspend=yes\n";
  EXPECT_THAT(complaints(), HasSubstr("problem systemd-watchdog: RebootWatchdogSec is 10min"));
  EXPECT_THAT(complaints(), HasSubstr("problem suspend"));
  outputs_ = {{"systemctl is-enabled", "masked\n"}, {"multipathd", "dm-0 off\n"}};
  EXPECT_THAT(complaints(), testing::MatchesRegex("warning systemd-watchdog: cannot read[^\n]*\n"));
}

TEST_F(Doctor, DoesNotTakeTheDevicesOwnTimeoutForOff) {
  outputs_["systemctl show"] =
      "RuntimeWatchdogUSec=infinity\nRebootWatchdogUSec=infinity\nKExecWatchdogUSec=infinity\n";
  for (const std::string when : {"Runtime", "Reboot", "KExec"}) {
    EXPECT_THAT(complaints(),
                HasSubstr("problem systemd-watchdog: " + when + "WatchdogSec is default"));
  }
}

TEST_F(Doctor, NeedsToSeeTheWritesOfNfs) {
  put("proc/fs/nfsfs/servers", "");
  EXPECT_THAT(complaints(), HasSubstr("problem nfs"));
  put("sys/kernel/debug/sunrpc/rpc_clnt/0/tasks", "");
  EXPECT_EQ(complaints(), "");
}

TEST_F(Doctor, ChecksTheKernel) {
  put("sys/kernel/kexec_crash_loaded", "1");
  put("proc/cpuinfo", "flags : fpu hypervisor lahf_lm");
  put("proc/sys/kernel/osrelease", "5.15.0");
  put("proc/self/mounts", "cgroup2 /sys/fs/cgroup cgroup2 ro 0 0");
  for (const char* complaint :
       {"warning kdump", "warning clock", "problem kernel", "warning cgroups"}) {
    EXPECT_THAT(complaints(), HasSubstr(complaint));
  }
  put("sys/devices/system/clocksource/clocksource0/current_clocksource", "refined-jiffies");
  EXPECT_THAT(complaints(), HasSubstr("problem clock"));
}

TEST_F(Doctor, ChecksMultipath) {
  outputs_["multipathd"] = "dm-0 on\n";
  EXPECT_THAT(complaints(), HasSubstr("warning multipath: disk 0 queues for ever"));
  outputs_.erase("multipathd");
  EXPECT_THAT(complaints(), HasSubstr("enable --now multipathd"));
  devices_[1] = "sda";
  EXPECT_THAT(complaints(),
              HasSubstr("disk 1 is only one path of a multipath device: Use /dev/mapper/array-a"));
  EXPECT_THAT(complaints(), HasSubstr("disk 0 and disk 1 are both on sda"));
}

TEST_F(Doctor, WantsMultipathToRecheckAPathsIdentity) {
  const auto complaints_with = [this](const std::string& settings) {
    outputs_["multipathd"] = "dm-0 8 chk\n" + settings;
    return complaints();
  };
  const std::string on = " {\n\trecheck_wwid \"yes\"\n}\n";
  const std::string off = " {\n\trecheck_wwid \"no\"\n}\n";
  const auto warns = HasSubstr("warning multipath: disk 0 could take back a path");
  EXPECT_THAT(complaints_with("defaults" + off), warns);
  EXPECT_THAT(complaints_with("defaults {\n}\n"), warns);
  EXPECT_THAT(complaints_with("defaults" + on + "devices" + off), warns);
  EXPECT_THAT(complaints_with("defaults" + on + "overrides" + off), warns);
  EXPECT_EQ(complaints_with("defaults" + on + "overrides {\n}\n"), "");
  EXPECT_EQ(complaints_with("defaults" + off + "overrides" + on), "");
}

TEST_F(Doctor, SaysWhenAPathsIdentityCannotBeChecked) {
  using namespace std::literals;
  const std::string defaults = "dm-0 8 chk\ndefaults {\n\trecheck_wwid \"yes\"\n\t";
  const std::string devices = "\n}\ndevices {\n\tdevice {\n\t\tuid_attribute \"ID_WWN\"\n\t}\n}\n";
  outputs_["multipathd"] = defaults + "uid_attribute \"ID_SERIAL\"" + devices;
  put("sys/block/sda/device/state", "running");
  EXPECT_THAT(complaints(), HasSubstr("path sda of disk 0 does not give that disk's WWID"));
  put("sys/block/sda/device/vpd_pg83", "\0\x83\0\x0e\2\1\0\x0aIET     01"s);
  put("sys/block/dm-0/dm/uuid", "mpath-1IET_01");
  EXPECT_THAT(complaints(), testing::Not(HasSubstr("multipath:")));

  const auto warns = HasSubstr("multipathd rechecks only a WWID that ID_SERIAL");
  for (const char* setting : {"uid_attribute \"ID_WWN\"", "uid_attrs \"sd:MY_ID nvme:ID_WWN\""}) {
    outputs_["multipathd"] = fmt::format("{}{}{}", defaults, setting, devices);
    EXPECT_THAT(complaints(), warns);
  }
  // A device's section shows only in the WWID.
  outputs_["multipathd"] = defaults + devices;
  put("sys/block/dm-0/dm/uuid", "mpath-0x6001405a11111111");
  EXPECT_THAT(complaints(), warns);
}

TEST_F(Doctor, FindsACacheThatIsNeverFlushed) {
  put("sys/block/sdb/queue/write_cache", "write through");
  EXPECT_EQ(complaints(), "");
  put("sys/block/sda/queue/write_cache", "write through");
  EXPECT_THAT(complaints(), HasSubstr("problem write-cache: disk 0"));
}

TEST_F(Doctor, FindsLayersThatOtherHostsCannotSee) {
  put("sys/block/md0/md/level", "raid1");
  put("sys/block/md0/md0p1/partition", "1");
  put("sys/block/dm-1/dm/name", "fast");
  outputs_["dmsetup"] = "other: 0 8 raid raid1\nfast: 0 8 writecache s 8:16 8:32\n";
  devices_ = {"md0/md0p1", "dm-1", "sdc"};
  config_.disks[2] = "/dev/sdc";
  EXPECT_THAT(complaints(), HasSubstr("disk 0 rests on software RAID"));
  EXPECT_THAT(complaints(), HasSubstr("disk 1 rests on dm-writecache"));
  EXPECT_THAT(complaints(), HasSubstr("disk 2 has a name that can change"));
}

TEST_F(Doctor, ObjectsToMoreRequestsInFlightThanTheClustersBound) {
  put("sys/class/nvme/nvme1/address", "traddr=10.0.0.1,trsvcid=4420");
  put("sys/class/nvme/nvme1/sqsize", "127");
  put("sys/class/nvme/nvme1/queue_count", "3");
  EXPECT_EQ(complaints(), "");

  config_.uncounted_queue = 3;
  EXPECT_THAT(complaints(),
              HasSubstr("problem queue-depth: this host can have 257 requests in "
                        "flight to the array of disk 0, but a takeover outlasts only 256"));
  cluster_.queue_bound = 257;
  EXPECT_EQ(complaints(), "");
}

TEST_F(Doctor, WantsATargetOfItsOwnForEachLockLun) {
  const std::string target = "sys/devices/host3/session1/target3:0:0/";
  put(target + "3:0:0:0/state", "running");  // The array's controller.
  put(target + "3:0:0:1/state", "running");
  put(target + "3:0:0:1/block/sdb/dev", "8:16");
  link("sys/block/sdb/device", target + "3:0:0:1");
  EXPECT_THAT(complaints(), testing::Not(HasSubstr("own-target")));
  put(target + "3:0:0:2/block/sdd/dev", "8:48");
  EXPECT_THAT(complaints(), HasSubstr("problem own-target: disk 1 shares its target"));
}

TEST_F(Doctor, WantsASubsystemOfItsOwnForEachLockNamespace) {
  const std::string controller = "sys/devices/nvme1/";
  put(controller + "state", "live");
  put(controller + "queue_count", "3");
  put(controller + "nvme1n1/nsid", "1");
  link("sys/block/sdc/device", controller);
  EXPECT_THAT(complaints(), testing::Not(HasSubstr("own-target")));
  put(controller + "nvme1n2/nsid", "2");
  EXPECT_THAT(complaints(), HasSubstr("problem own-target: disk 2 shares its target"));
}

}  // namespace
}  // namespace tenure::doctor
