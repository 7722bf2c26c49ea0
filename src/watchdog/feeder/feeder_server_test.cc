#include "watchdog/feeder/feeder_server.h"

#include <atomic>

#include "platform/test_support.h"
#include "watchdog/feeder/feeder_client.h"

namespace tenure {
namespace {

struct CountingDevice : Device {
  Result<bool> running() override { return is_running; }
  Result<bool> check_set_up() const override { return true; }
  Result<Seconds> open() override { return 3s; }
  Result<Seconds> set_timeout(Seconds timeout) override { return timeout; }
  Result<> ping() override {
    ++pings;
    return {};
  }
  Result<> stop() override { return {}; }

  Result<bool> is_running = false;
  std::atomic<int> pings = 0;
};

using FeederServerTest = LoopTest;

TEST_F(FeederServerTest, FeedsWhileItsLoopWaitsForTheKernel) {
  CountingDevice device;
  const FeederServer server(loop_, listen_unix(loop_.io(), path("feeder")).value(), device);
  std::string answer;
  LineSocket client(
      connect_unix(loop_.io(), path("feeder")).value(),
      [&](std::string_view line) { answer = line; }, [] {});
  constexpr Duration kFence = 10min;
  client.send(fmt::format("arm {} {} 3 3 0", (host_now() + kFence).time_since_epoch().count(),
                          kFence.count()));
  ASSERT_TRUE(eventually([&] { return !answer.empty(); }));
  ASSERT_EQ(answer, "ok 3000000");

  const int wanted = device.pings + 2;
  for (const Time end = host_now() + 30s; device.pings < wanted && host_now() < end;)
    std::this_thread::sleep_for(10ms);
  EXPECT_GE(device.pings, wanted);
}

TEST_F(FeederServerTest, ACheckRefusesAnUnfitDeviceUnlessItIsArmed) {
  CountingDevice device;
  const FeederServer server(loop_, listen_unix(loop_.io(), path("feeder")).value(), device);
  const auto daemon = FeederClient::connect(loop_, path("feeder")).value();
  device.is_running = failure("it is softdog");
  EXPECT_EQ(daemon->check_set_up(), Result<bool>(failure("it is softdog")));

  device.is_running = false;
  EXPECT_EQ(daemon->check_set_up(), true);
  std::optional<Result<>> armed;
  const Timers timers{.renew = 1s, .fence = 10min, .watchdog_most = 3s, .watchdog_least = 3s};
  daemon->arm(host_now() + timers.fence, timers, [&](const Result<>& result) { armed = result; });
  ASSERT_TRUE(eventually([&] { return armed.has_value(); }));
  ASSERT_TRUE(*armed);
  device.is_running = failure("it is busy");
  EXPECT_EQ(daemon->check_set_up(), true);
}

}  // namespace
}  // namespace tenure
