// Real devices are tested by scripts/test-qemu. Here /dev/null is described as one, and never
// opened.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>

#include "platform/file_descriptor.h"
#include "platform/test_support.h"
#include "watchdog/devices/device_model.h"
#include "watchdog/devices/drivers.h"
#include "watchdog/devices/parking.h"
#include "watchdog/feeder/feeder.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DeviceFactsTest : public LoopTest {
 protected:
  void describe(const std::map<std::string, std::string>& files) {
    fs::create_directories(folder_);
    fs::create_directories(path("sys/dev/char"));
    fs::create_symlink(folder_, path("sys/dev/char/1:3"));
    fs::create_symlink("../../watchdog", folder_ / "subsystem");
    for (const auto& [name, text] : files) std::ofstream(folder_ / name) << text << '\n';
  }
  Result<DeviceFacts> inspect(const std::string& device = "/dev/null") {
    return inspect_device(device, path(""));
  }

  fs::path folder_ = path("sys/class/watchdog/watchdog1");
};

TEST_F(DeviceFactsTest, ComeFromSysfs) {
  describe({{"identity", "iTCO_wdt"},
            {"state", "active"},
            {"timeout", "30"},
            {"nowayout", "1"},
            {"bootstatus", "32"}});
  const DeviceFacts facts = inspect().value();
  EXPECT_TRUE(facts.running && facts.nowayout && facts.caused_last_boot);
  EXPECT_EQ(facts.timeout, 30s);
}

TEST(Drivers, OnlyThoseKnownToCountOnceAreTakenAtTheirWord) {
  EXPECT_GE(allowance({.identity = "iTCO_wdt"}, 5s), 10600ms);
  EXPECT_GE(allowance({.identity = "wdat_wdt"}, 5s), 11s);
  EXPECT_GE(allowance({.identity = "one that nobody has read"}, 5s), 11s);
  EXPECT_EQ(allowance({.identity = "i6300ESB timer"}, 5s), 5050ms);
}

TEST_F(DeviceFactsTest, ADeviceThatTheKernelWouldStopIsRefused) {
  const auto set = [&](const std::string& module, const std::string& option, int value) {
    fs::create_directories(path("sys/module/" + module + "/parameters"));
    std::ofstream(path("sys/module/" + module + "/parameters/" + option)) << value << '\n';
  };
  const auto refusal = [&](const std::string& identity) {
    const Result<> kept = check_never_stopped({.identity = identity}, path(""));
    return kept ? "" : kept.error();
  };
  EXPECT_THAT(refusal("iTCO_wdt"), HasSubstr("watchdog.stop_on_reboot=0"));
  for (const int stops : {-1, 1}) {
    set("watchdog", "stop_on_reboot", stops);
    EXPECT_THAT(refusal("iTCO_wdt"), HasSubstr("watchdog.stop_on_reboot=0"));
  }
  set("watchdog", "stop_on_reboot", 0);
  EXPECT_EQ(refusal("iTCO_wdt"), "");
  EXPECT_THAT(refusal("menf21bmc_wdt"), HasSubstr("Use another device"));

  set("hpwdt", "kdumptimeout", -1);
  EXPECT_EQ(refusal("iTCO_wdt"), "");
  EXPECT_THAT(refusal("HPE iLO2+ HW Watchdog Timer"), HasSubstr("hpwdt.kdumptimeout=0"));
  set("hpwdt", "kdumptimeout", 0);
  EXPECT_EQ(refusal("HPE iLO2+ HW Watchdog Timer"), "");
}

TEST_F(DeviceFactsTest, AWrongDeviceIsRefusedWithTheRemedy) {
  EXPECT_THAT(inspect(path("none")).error(), HasSubstr("load its driver"));
  EXPECT_THAT(inspect().error(), HasSubstr("is not a watchdog device"));
  describe({{"identity", "i6300ESB timer"}});
  EXPECT_THAT(inspect(path("none")).error(), HasSubstr("one of: /dev/watchdog1 (i6300ESB timer)"));
  EXPECT_THAT(inspect().error(), HasSubstr("CONFIG_WATCHDOG_SYSFS"));
}

TEST_F(DeviceFactsTest, NameWhoHasTheDeviceOpenByEitherName) {
  fs::create_directories(path("proc/1/fd"));
  std::ofstream(path("proc/1/comm")) << "systemd\n";
  fs::create_symlink("/dev/watchdog", path("proc/1/fd/9"));
  EXPECT_FALSE(find_device_user("/dev/watchdog1", path("")));
  const DeviceUser user = find_device_user("/dev/watchdog0", path("")).value();
  EXPECT_EQ(user.name, "systemd");
  EXPECT_THAT(user.remedy(), HasSubstr("RuntimeWatchdogSec=off"));
}

auto logs(const std::string& text) {
  return [text] { return text; };
}

TEST(DeviceFacts, SoftdogNeedsBothConsentAndProofThatItResets) {
  const DeviceFacts softdog{.identity = "Software Watchdog"};
  const std::string live = "<6>softdog: initialized. soft_noboot=0 soft_margin=60 sec\n";
  const std::string inert = "<6>softdog: initialized. soft_noboot=1 soft_margin=60 sec\n";
  EXPECT_TRUE(check_not_inert({.identity = "i6300ESB timer"}, false, logs(inert)));
  EXPECT_THAT(check_not_inert(softdog, false, logs(live)).error(), HasSubstr("allow_softdog"));
  EXPECT_TRUE(check_not_inert(softdog, true, logs(inert + live)));
  EXPECT_THAT(check_not_inert(softdog, true, logs(live + inert)).error(), HasSubstr("inert"));
  EXPECT_THAT(check_not_inert(softdog, true, logs("")).error(), HasSubstr("does not show"));
}

TEST_F(DeviceFactsTest, ADeviceThatNeverResetsIsRefused) {
  const auto refusal = [&](const DeviceFacts& facts, const std::string& log = "") {
    const Result<> fit = check_not_inert(facts, false, logs(log), path(""));
    return fit ? "" : fit.error();
  };
  describe({{"identity", "a new driver"}, {"state", "inactive"}, {"options", "0x8480"}});
  EXPECT_THAT(refusal(inspect().value()), HasSubstr("only raises an alarm"));
  std::ofstream(folder_ / "options") << "0x8180\n";
  EXPECT_EQ(refusal(inspect().value()), "");
  EXPECT_THAT(refusal({.identity = "iamt_wdt"}), HasSubstr("only raises an alarm"));

  const DeviceFacts it87{.identity = "IT87 WDT"};
  const std::string loaded =
      "<6>it87_wdt: Chip IT8728 revision 1 initialized. timeout=60 sec (nowayout=0 testmode=";
  EXPECT_EQ(refusal(it87, loaded + "1)\n" + loaded + "0)\n"), "");
  EXPECT_THAT(refusal(it87, loaded + "1)\n<6>other: (a testmode=0)\n"), HasSubstr("is inert"));
  EXPECT_THAT(refusal(it87), HasSubstr("modprobe it87_wdt testmode=0"));
  EXPECT_THAT(refusal({.identity = "MPC8xxx"},
                      "WDT driver for MPC8xxx initialized. mode:interrupt timeout=10 sec\n"),
              HasSubstr("is inert"));
  EXPECT_THAT(refusal({.identity = "Intel Atom E6xx Watchdog"}), HasSubstr("resetmode"));
  EXPECT_THAT(refusal({.identity = "z Watchdog"}), HasSubstr("without cmd"));
}

TEST(DeviceFacts, ADescriptorThatOnlyNamesTheDeviceIsNoUser) {
  const fs::path root = testing::TempDir() + "device-" + std::to_string(getpid());
  const fs::path device = root / "device";
  fs::create_directories(root / "proc");
  // This process plays another, with the kernel's own links.
  fs::create_directory_symlink("/proc/self", root / "proc" / std::to_string(getpid() + 1));
  std::ofstream(device) << "";
  for (const int flags : {O_PATH, O_WRONLY}) {
    const FileDescriptor opened(open(device.c_str(), flags));
    EXPECT_EQ(find_device_user(device, root).has_value(), flags == O_WRONLY);
  }
  fs::remove_all(root);
}

// The chip, behind a driver that may refuse.
class Driver final : public Device {
 public:
  explicit Driver(Device& chip) : chip_(chip) {}

  Result<bool> running() override { return unfit ? failure("it is unfit") : chip_.running(); }
  Result<Seconds> open() override { return busy ? failure("it is busy") : chip_.open(); }
  Result<Seconds> set_timeout(Seconds timeout) override { return chip_.set_timeout(timeout); }
  Result<> ping() override { return chip_.ping(); }
  Result<> stop() override { return chip_.stop(); }

  bool unfit = false;
  bool busy = false;

 private:
  Device& chip_;
};

// A chip with nowayout, and feeders that come and go.
class ParkingTest : public testing::Test {
 protected:
  void start_feeder(bool nowayout = true) {
    chip_.close();
    parking_.emplace(driver_, [this, nowayout] {
      DeviceModel probe = chip_;
      probe.close();
      const Seconds timeout = probe.open().value();
      return DeviceFacts{.timeout = timeout, .running = *chip_.running(), .nowayout = nowayout};
    });
    ASSERT_EQ(parking_->adopt().has_value(), !driver_.busy);
    feeder_.emplace(*parking_);
  }
  void run_for(Duration duration) {
    for (const Time end = now_ + duration; now_ <= end && !chip_.fired(); now_ += 250ms) {
      while (feeder_->due() <= now_) feeder_->step(now_);
      parking_->tend();
    }
  }
  Result<> arm(Duration fence = 44s) {
    Result<> armed;
    deadline_ = now_ + fence;
    feeder_->arm(1, {deadline_, fence, 3s, 11s}, now_, [&](Result<> result) { armed = result; });
    run_for(0s);
    return armed;
  }
  void disarm() {
    feeder_->disarm(1, [](Result<> result) { EXPECT_TRUE(result); });
    run_for(0s);
  }

  Time now_{1000s};
  Time deadline_;
  DeviceModel chip_{[this] { return now_; }};
  Driver driver_{chip_};
  std::optional<Parking> parking_;
  std::optional<Feeder> feeder_;
};

TEST_F(ParkingTest, ADeviceThatCanStopIsStopped) {
  start_feeder(/*nowayout=*/false);
  ASSERT_TRUE(arm());
  disarm();
  EXPECT_EQ(chip_.fires_at(), kNever);
}

TEST_F(ParkingTest, AHostThatLeftLivesOnAndIsFencedOnceItJoinsAgain) {
  start_feeder();
  EXPECT_EQ(chip_.fires_at(), kNever);
  ASSERT_TRUE(arm());
  disarm();
  run_for(1h);
  EXPECT_EQ(parking_->parked_for(), 600s);
  ASSERT_TRUE(arm());
  run_for(1h);
  EXPECT_LE(chip_.fires_at(), deadline_);
}

TEST_F(ParkingTest, TheNextFeederTakesOverAParkedDevice) {
  start_feeder();
  ASSERT_TRUE(arm());
  disarm();
  start_feeder();
  run_for(1h);
  EXPECT_FALSE(chip_.fired());
  EXPECT_TRUE(arm());
}

TEST_F(ParkingTest, AParkedDeviceIsFedThoughItIsUnfitToBeArmed) {
  start_feeder();
  ASSERT_TRUE(arm());
  disarm();
  driver_.unfit = true;
  start_feeder();
  EXPECT_THAT(arm().error(), HasSubstr("unfit"));
  run_for(1h);
  EXPECT_FALSE(chip_.fired());
}

TEST_F(ParkingTest, AParkedDeviceIsTakenOverOnceItIsNoLongerBusy) {
  start_feeder();
  ASSERT_TRUE(arm());
  disarm();
  driver_.busy = true;
  start_feeder();
  run_for(1min);
  driver_.busy = false;
  run_for(1h);
  EXPECT_FALSE(chip_.fired());
}

TEST_F(ParkingTest, TheNextFeederLeavesAPendingResetAlone) {
  start_feeder();
  ASSERT_TRUE(arm());
  const Time promised = deadline_;
  start_feeder();
  EXPECT_THAT(arm().error(), HasSubstr("already running"));
  run_for(1h);
  EXPECT_LE(chip_.fires_at(), promised);
}

TEST_F(ParkingTest, NoPromiseLooksLikeParking) {
  chip_ = DeviceModel([this] { return now_; }, {.step = Parking::kLeastParked});
  start_feeder();
  EXPECT_THAT(arm(1h).error(), HasSubstr("too long"));
}

}  // namespace
}  // namespace tenure
