// tenure-watchdog as a real process, between the daemon's client class and a stand-in device.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <asio/write.hpp>
#include <fstream>
#include <random>

#include "platform/test_support.h"
#include "watchdog/devices/stand_in_server.h"
#include "watchdog/feeder/feeder_client.h"

namespace tenure {
namespace {

using testing::HasSubstr;

constexpr Timers kTimers{1s, 6s, 10s, 3s, 2s};

class WatchdogProgram : public LoopTest {
 protected:
  void SetUp() override {
    plug_in_device();
    start_feeder();
  }

  void plug_in_device(const StandInServer::Options& options = {}) {
    device_.reset();
    device_ = StandInServer::start(loop_.io(), path("device"), options, [this] {
                reset_at_ = host_now();
              }).value();
  }
  std::unique_ptr<Child> spawn(const std::string& socket, const std::string& option) {
    return std::make_unique<Child>(std::vector<std::string>{TENURE_WATCHDOG, "--socket",
                                                            path(socket), option, path("device")});
  }
  void start_feeder(const std::string& option = "--stand-in") {
    feeder_.reset();
    feeder_ = spawn("feeder", option);
    ASSERT_TRUE(listens(path("feeder")));
    daemon_ = connect();
  }
  std::unique_ptr<FeederClient> connect(const std::string& socket = "feeder") {
    return FeederClient::connect(loop_, path(socket)).value();
  }

  Result<> arm(FeederClient& client) {
    const Time deadline = host_now() + kTimers.fence;
    const Result<> armed = result_of([&](auto done) { client.arm(deadline, kTimers, done); });
    if (armed) deadline_ = deadline;
    return armed;
  }
  Result<> disarm(FeederClient& client) {
    return result_of([&](auto done) { client.disarm([done] { done({}); }); });
  }
  void renew_for(Duration duration) {
    for (const Time end = host_now() + duration; host_now() < end; run_for(kTimers.renew)) {
      daemon_->extend(deadline_ = host_now() + kTimers.fence, kTimers);
    }
  }
  void expect_reset_by_the_deadline() {
    ASSERT_TRUE(eventually([&] { return reset_at_.has_value(); }));
    EXPECT_LE(*reset_at_, deadline_);
  }

  std::unique_ptr<StandInServer> device_;
  std::unique_ptr<Child> feeder_;
  std::unique_ptr<FeederClient> daemon_;
  Time deadline_;
  std::optional<Time> reset_at_;
};

TEST_F(WatchdogProgram, RunsTheDeviceOnlyWhileArmed) {
  EXPECT_FALSE(device_->running());
  ASSERT_TRUE(arm(*daemon_));
  EXPECT_TRUE(device_->running());
  renew_for(kTimers.fence);
  ASSERT_TRUE(disarm(*daemon_));
  renew_for(1s);
  EXPECT_FALSE(device_->running());
  EXPECT_FALSE(reset_at_);
  EXPECT_TRUE(arm(*connect()));
}

TEST_F(WatchdogProgram, IsNotLockedOutByWhoeverCanReadTheDevicesState) {
  const FileDescriptor state(open(path("device.state").c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(state.get(), LOCK_EX | LOCK_NB), 0);
  ASSERT_TRUE(arm(*daemon_));
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path("device.lock")).permissions(),
            perms::owner_read | perms::owner_write);
}

TEST_F(WatchdogProgram, ALostDaemonIsResetWhateverItsSuccessorDoes) {
  ASSERT_TRUE(arm(*daemon_));
  daemon_ = connect();
  EXPECT_THAT(arm(*daemon_).error(), HasSubstr("still armed"));
  std::ignore = disarm(*daemon_);
  eventually([&] {
    run_for(500ms);
    daemon_->extend(host_now() + kTimers.fence, kTimers);
    return reset_at_.has_value();
  });
  expect_reset_by_the_deadline();
}

TEST_F(WatchdogProgram, PassesTheNotebookOnOnlyOnceItsDaemonHasGone) {
  EXPECT_FALSE(daemon_->resume().value());
  std::ofstream(path("notes")) << "x";
  const FileDescriptor notes(open(path("notes").c_str(), O_RDONLY | O_CLOEXEC));
  daemon_->set_notebook(notes.get());
  ASSERT_TRUE(arm(*daemon_));
  auto successor = connect();
  EXPECT_THAT(successor->resume().error(), HasSubstr("still running"));

  daemon_ = std::move(successor);
  const FileDescriptor notebook = daemon_->resume().value();
  char kept = 0;
  EXPECT_EQ(read(notebook.get(), &kept, 1), 1);
  EXPECT_EQ(kept, 'x');
  ASSERT_TRUE(disarm(*daemon_));
  EXPECT_FALSE(device_->running());
  EXPECT_FALSE(connect()->resume().value());
}

TEST_F(WatchdogProgram, ADaemonThatLeftNoNotebookHasNoSuccessor) {
  ASSERT_TRUE(arm(*daemon_));
  daemon_ = connect();
  EXPECT_THAT(daemon_->resume().error(), HasSubstr("no notebook"));
  expect_reset_by_the_deadline();
}

TEST_F(WatchdogProgram, AFeederThatFreezesAndIsKilledStillResetsInTime) {
  ASSERT_TRUE(arm(*daemon_));
  run_for(deadline_ - 5s - host_now());
  feeder_->signal(SIGSTOP);
  run_for(500ms);
  feeder_.reset();
  expect_reset_by_the_deadline();
}

TEST_F(WatchdogProgram, RestartsWithNoRuntimeFilesNeverPostponeTheReset) {
  ASSERT_TRUE(arm(*daemon_));
  const Time deadline = deadline_;
  while (!reset_at_ && host_now() < deadline) {
    std::filesystem::remove(path("feeder"));
    start_feeder();
    EXPECT_THAT(arm(*daemon_).error(), HasSubstr("already running"));
    std::ignore = disarm(*daemon_);
    run_for(300ms);
  }
  expect_reset_by_the_deadline();
}

TEST_F(WatchdogProgram, ASecondFeederGetsNeitherTheSocketNorTheDevice) {
  ASSERT_TRUE(arm(*daemon_));
  ASSERT_TRUE(disarm(*daemon_));
  auto second = spawn("feeder", "--stand-in");
  ASSERT_TRUE(eventually([&] { return second->status().has_value(); }));
  EXPECT_NE(second->status(), 0);
  second = spawn("other", "--stand-in");
  ASSERT_TRUE(listens(path("other")));
  EXPECT_THAT(arm(*connect("other")).error(), HasSubstr("another tenure-watchdog"));
}

TEST_F(WatchdogProgram, AStopSignalWaitsForTheDisarm) {
  ASSERT_TRUE(arm(*daemon_));
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGTERM}) {
    feeder_->signal(signal);
    renew_for(1s);
  }
  EXPECT_FALSE(feeder_->status());
  EXPECT_TRUE(device_->running());
  ASSERT_TRUE(disarm(*daemon_));
  EXPECT_TRUE(eventually([&] { return feeder_->status() == 0; }));
  EXPECT_FALSE(device_->running());
  EXPECT_FALSE(reset_at_);
}

TEST_F(WatchdogProgram, AStopSignalAfterTheDaemonHasGoneDoesNotDisarm) {
  ASSERT_TRUE(arm(*daemon_));
  daemon_.reset();
  feeder_->signal(SIGTERM);
  expect_reset_by_the_deadline();
}

TEST_F(WatchdogProgram, NobodyIsToldOfADisarmThatDidNotHappen) {
  ASSERT_TRUE(arm(*daemon_));
  feeder_.reset();
  daemon_->disarm([] { ADD_FAILURE() << "the host is going to be reset"; });
  expect_reset_by_the_deadline();
}

TEST_F(WatchdogProgram, GarbageAndCrowdsHarmNothing) {
  ASSERT_TRUE(arm(*daemon_));
  const std::vector<std::string> pieces{"arm ",
                                        "extend ",
                                        "disarm",
                                        "\n",
                                        "\n",
                                        " ",
                                        "-1",
                                        "7",
                                        "99999999999999999999",
                                        {"\0\xff", 2},
                                        std::string(600, 'x')};
  std::mt19937 random(1);
  std::vector<UnixSocket> crowd;
  for (int round = 0; round < 4; ++round) {
    for (int i = 0; i < 100; ++i) {
      std::string garbage = i == 0 ? std::string(50'000, '\n') : "";
      for (int j = 0; j < 30; ++j) garbage += pieces[random() % pieces.size()];
      asio::error_code ignored;
      crowd.push_back(connect_unix(loop_.io(), path("feeder")).value());
      asio::write(crowd.back(), asio::buffer(garbage), ignored);
    }
    renew_for(1s);
  }
  EXPECT_TRUE(device_->running());
  EXPECT_FALSE(reset_at_);
  EXPECT_TRUE(disarm(*daemon_));
}

TEST_F(WatchdogProgram, NamesWhatIsMissingOrUnfit) {
  EXPECT_THAT(FeederClient::connect(loop_, path("nothing")).error(),
              HasSubstr("Is tenure-watchdog running?"));
  plug_in_device({.traits = {.fixed = true}});
  EXPECT_THAT(arm(*daemon_).error(), HasSubstr("shortest timeout is 60 s"));
  EXPECT_FALSE(device_->running());

  const UnixSocket rival = connect_unix(loop_.io(), path("device")).value();
  ASSERT_TRUE(eventually([&] { return device_->running(); }));
  EXPECT_THAT(arm(*daemon_).error(), HasSubstr("another program is using it"));

  device_.reset();
  EXPECT_THAT(arm(*daemon_).error(), HasSubstr("device is missing"));
  start_feeder("--device");
  EXPECT_THAT(arm(*daemon_).error(), HasSubstr("cannot find the watchdog device"));
  std::ofstream(path("device")) << "a plain file";
  EXPECT_THAT(arm(*daemon_).error(), HasSubstr("is not a watchdog device"));
}

TEST_F(WatchdogProgram, HasNoDefaultDevice) {
  Child bare({TENURE_WATCHDOG, "--socket", path("other")});
  ASSERT_TRUE(eventually([&] { return bare.status().has_value(); }));
  EXPECT_NE(bare.status(), 0);
}

TEST_F(WatchdogProgram, AnUnarmedDaemonOutlivesAFeederRestart) {
  const auto daemon = connect();
  start_feeder();
  run_for(100ms);
  EXPECT_TRUE(arm(*daemon));
}

TEST_F(WatchdogProgram, TheStandInFollowsItsHostsClockRate) {
  plug_in_device({.clock_rate = 100, .traits = {.timeout = 100s}});
  const Time opened = host_now();
  const UnixSocket opener = connect_unix(loop_.io(), path("device")).value();
  ASSERT_TRUE(eventually([&] { return reset_at_.has_value(); }));
  EXPECT_GE(*reset_at_, opened + 1s);
}

}  // namespace
}  // namespace tenure
