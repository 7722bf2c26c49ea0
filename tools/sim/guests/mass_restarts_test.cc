// What it costs to bring many guests back. $TENURE_SIM_HOSTS gives a larger fleet, and then the
// requests to one array are printed, by the part of the disk.

#include "sim/guests/ha_host.h"

namespace tenure::sim {
namespace {

const char* const kScale = std::getenv("TENURE_SIM_HOSTS");
const uint32_t kHosts = kScale != nullptr ? std::stoul(kScale) : 20;

class MassRestarts : public testing::Test {
 protected:
  struct Cost {
    double requests = 0;
    double sectors = 0;
  };

  void create_guests(HostNumber host, uint32_t count) {
    Node& node = cluster_.node(host);
    cluster_.world.boot(host)->daemon().process().run([=, &node] {
      for (uint32_t number = 0; number < count; ++number) {
        const std::string name = fmt::format("guest-{}-{}", host, number);
        const Definition definition{
            {name, "command", static_cast<int32_t>(number % 4), 0, {number % 3}}, name};
        node.acquire({name, 1min, DiskSet().set(number % 3)}, [=, &node](const auto&) {
          node.lost().define(name, 0, definition, [](const auto& done) { EXPECT_TRUE(done); });
        });
      }
    });
  }
  void serve(HostNumber host) {
    Boot& boot = *cluster_.world.boot(host);
    services_.emplace_back(boot.daemon(), boot.options().name, [this](const std::string& guest) {
      EXPECT_TRUE(started_.insert(guest).second) << guest;
    });
  }

  // Returns the seconds until they all run. Costs count from just before the verdicts.
  double await_starts(size_t guests) {
    const Instant began = cluster_.world.now();
    cluster_.wait(kDefaultTimers.fence - 1s);
    cluster_.world.array(kA).on_request = [this](const Request& request) { count(request); };
    for (int second = 35; second < 300 && started_.size() < guests; ++second) {
      const Cost before = total_;
      cluster_.world.run_until([&] { return started_.size() == guests; }, 1s, 50ms);
      if (kScale != nullptr) {
        fmt::print("{} s: {} run, {} requests, {:.0f} MiB\n", second + 1, started_.size(),
                   total_.requests - before.requests, (total_.sectors - before.sectors) / 2048);
      }
    }
    cluster_.world.array(kA).on_request = nullptr;
    for (const auto& [part, cost] : kScale != nullptr ? costs_ : decltype(costs_)()) {
      fmt::print("{:>24}: {:6.2f} requests, {:7.1f} KiB for each guest\n", part,
                 cost.requests / guests, cost.sectors / 2 / guests);
    }
    return to_seconds(cluster_.world.now() - began);
  }

  void count(const Request& request) {
    const std::string part = std::prev(parts_.upper_bound(request.first))->second;
    for (Cost* cost : {&total_, &costs_[part + (request.writes() ? ", written" : ", read")]}) {
      ++cost->requests;
      cost->sectors += request.count;
    }
  }

  LostStage cluster_{{.hosts = kHosts, .speed = {.iops = 50'000, .mib_s = 1000}}};
  const Layout layout_ = cluster_.full_layout(0);
  const std::map<SectorNo, std::string> parts_{{0, "scratch"},
                                               {Layout::kCordons.first, "cordons"},
                                               {Layout::kHeaders.first, "doors"},
                                               {layout_.board().first, "table"},
                                               {layout_.marks(), "head"},
                                               {layout_.record(1), "records"},
                                               {layout_.pulses().first, "pulses"},
                                               {layout_.pages().first, "pages"},
                                               {layout_.cells().first, "cells"},
                                               {layout_.area(1), "areas"},
                                               {layout_.bells().first, "bells"},
                                               {layout_.estate_visit(1), "summaries"},
                                               {layout_.will_heads(1).first, "wills' heads"},
                                               {layout_.will(1).first, "wills"}};
  std::map<std::string, Cost> costs_;
  Cost total_;
  std::set<std::string> started_;
  std::deque<HaHost> services_;
};

TEST_F(MassRestarts, OneHostInTwentyDies) {
  const uint32_t victims = kHosts / 20;
  for (HostNumber host = 0; host < kHosts; ++host) create_guests(host, host < victims ? 150 : 75);
  cluster_.wait(10s);
  for (HostNumber host = victims; host < kHosts; ++host) serve(host);
  cluster_.wait(10s);
  for (HostNumber host = 0; host < victims; ++host) cluster_.kill_host(host);
  EXPECT_LT(await_starts(size_t{150} * victims), to_seconds(kDefaultTimers.fence + kDrain + 6s));
}

// There, other work gives way to a takeover.
TEST_F(MassRestarts, OneHostDiesOnOverloadedArrays) {
  constexpr uint32_t kGuests = 20;
  create_guests(0, kGuests);
  cluster_.wait(10s);
  for (HostNumber host = 1; host < kHosts; ++host) serve(host);
  cluster_.wait(10s);
  cluster_.slow({kA, kB, kC}, {.iops = 7.0 * kHosts}, kForGood);
  cluster_.kill_host(0);
  const Instant died = cluster_.now();
  for (HostNumber turn = 0; started_.size() < kGuests && cluster_.now() < died + 3min; ++turn) {
    cluster_.ask(1 + turn % (kHosts - 1), {.lease = fmt::format("job-{}", turn), .hold = 10ms});
    cluster_.wait(Duration(500ms) / kHosts);
  }
  EXPECT_LT(to_seconds(cluster_.now() - died), to_seconds(kDefaultTimers.fence + kDrain + 12s));
  EXPECT_EQ(cluster_.resets(), 0);
}

TEST_F(MassRestarts, TheFleetLosesPower) {
  for (HostNumber host = 0; host < kHosts; ++host) create_guests(host, 75);
  cluster_.wait(15s);
  for (HostNumber host = 0; host < kHosts; ++host)
    cluster_.reboot(host, {.name = cluster_.world.boot(host)->options().name});
  cluster_.wait(1s);
  for (HostNumber host = 0; host < kHosts; ++host) serve(host);
  EXPECT_LT(await_starts(size_t{75} * kHosts), 89);
}

}  // namespace
}  // namespace tenure::sim
