#pragma once

// The standard workloads, at any size and seed. docs/dev/workloads.md describes each.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "judge/files/workload.h"

namespace tenure::judge {

// Times are in seconds. What is left unset takes the generator's own default.
struct GeneratorOptions {
  uint32_t hosts = 800;
  uint32_t disks = 3;
  uint64_t seed = 1;
  DiskSpeed disk{.latency_ms = 0.5, .jitter_ms = 0.2, .iops = 50'000, .mib_s = 1000};
  QueuePolicy queue = QueuePolicy::kFifo;
  std::string timers = "default";  // A profile, unless both of the next two are set.
  std::optional<double> renew;
  std::optional<double> fence;

  std::optional<uint32_t> leases;   // Held in the background, spread over the hosts.
  std::optional<uint32_t> densest;  // Spreads them unevenly, with this many on one host.
  std::optional<double> settle;     // Time to take those, before the action starts.
  std::optional<double> length;     // Of the action.

  std::optional<double> rate;     // Acquires a second.
  std::optional<uint32_t> names;  // Leases or elections that are fought over.
  std::optional<double> hold;
  std::optional<double> wait;
  std::optional<double> skew;          // Zipf's exponent.
  std::optional<double> stall;         // How long the arrays stall.
  std::optional<uint32_t> pause_disk;  // Stall only this array.
  std::optional<uint32_t> slow_disk;
  std::string trouble;               // One of trouble_names(), or empty.
  std::optional<double> starved_ms;  // The latency of starved arrays.
  std::optional<uint32_t> victims;
  std::optional<uint32_t> victim_leases;  // In all.
  std::optional<uint32_t> racers;         // Hosts that ask for each victim's leases.
  std::optional<uint32_t> clones;
  bool shared = false;               // Half of the requests of chaos are for shares.
  bool reacquire = false;            // Hosts that boot ask for their leases again.
  std::vector<std::string> without;  // Kinds of event, "together" or "restart", for chaos.
};

std::vector<std::string> generator_names();

// Events have the line numbers that write_workload gives them.
Result<Workload> generate(std::string_view name, const GeneratorOptions& options);

}  // namespace tenure::judge
