#include "watchdog/feeder/feeder_server.h"

#include <atomic>

#include "platform/test_support.h"

namespace tenure {
namespace {

struct CountingDevice : Device {
  Result<bool> running() override { return false; }
  Result<Seconds> open() override { return 3s; }
  Result<Seconds> set_timeout(Seconds timeout) override { return timeout; }
  Result<> ping() override {
    ++pings;
    return {};
  }
  Result<> stop() override { return {}; }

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

}  // namespace
}  // namespace tenure
