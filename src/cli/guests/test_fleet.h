#pragma once

#include <fmt/format.h>

#include "cli/guests/guest_report.h"

namespace tenure::cli {

// What a daemon would say of a healthy fleet, for tests.
struct TestFleet {
  explicit TestFleet(uint32_t hosts) {
    status.host_ids = hosts;
    for (uint32_t id = 1; id <= hosts; ++id) {
      status.hosts.push_back({.id = id,
                              .name = fmt::format("hv-{}", id),
                              .state = "live",
                              .joined_at = 1,
                              .renewed_at = 9'000'000'000});
      list.hosts.push_back({.memory_bytes = 1ULL << 40, .starts_commands = true, .host_id = id});
    }
  }

  LostLease& add(const std::string& name, uint32_t host, GuestState state = GuestState::kRunning) {
    return list.leases.emplace_back(LostLease{.name = name,
                                              .generation = 100,
                                              .host_id = host,
                                              .host_name = status.hosts.at(host - 1).name,
                                              .estate = host,
                                              .defined = Defined::kReady,
                                              .guest = {.name = name, .kind = "command"},
                                              .state = state});
  }
  void kill(uint32_t host, double seconds_ago) {
    status.hosts.at(host - 1).state = "dead";
    status.hosts.at(host - 1).renewed_ago_s = seconds_ago;
  }
  GuestReport report() const {
    return report_on(std::make_shared<const LostList>(list), status, 3);
  }

  Status status{.state = "joined",
                .host_id = 1,
                .timers = Status::Timing{.renew_s = 2, .expiry_s = 34, .fence_s = 36, .drain_s = 2},
                .disks = std::vector<Status::Disk>(3, {.address = "/dev/a", .state = "ok"})};
  LostList list;
};

}  // namespace tenure::cli
