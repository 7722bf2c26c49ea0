#pragma once

// What the generators share: seeded randomness, and events that may be added in any order.

#include <deque>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "judge/generators/generators.h"

namespace tenure::judge {

using Hosts = std::vector<HostNumber>;
using Names = std::vector<std::string>;

inline constexpr uint32_t kLeasesPerHost = 75;
inline constexpr Duration kWriteEvery = 500ms;

// "PREFIX-number".
std::string lease_name(std::string_view prefix, size_t number);
// Deals `count` names out in turn.
std::vector<Names> deal(std::string_view prefix, size_t count, size_t hands);

// The weights of Zipf's law, of which the first is 1.
std::vector<double> zipf_weights(size_t count, double exponent);

// Times are in seconds.
class Script {
 public:
  Script(const GeneratorOptions& options, Cluster cluster);

  const GeneratorOptions& options() const { return options_; }
  uint32_t hosts() const { return cluster_.hosts; }
  uint32_t disks() const { return cluster_.disks; }
  double refresh() const { return to_seconds(cluster_.timers.refresh()); }
  double fence() const { return to_seconds(cluster_.timers.fence); }

  double uniform(double least, double most);
  uint32_t below(uint32_t count);
  bool chance(double probability) { return uniform(0, 1) < probability; }
  HostNumber other_host(HostNumber host);
  Hosts all_hosts() const;
  std::vector<DiskNumber> all_disks() const;
  // In random order. All of them if there are too few.
  Hosts sample(Hosts from, size_t count);
  std::mt19937_64& random() { return random_; }
  // Poisson arrivals.
  std::vector<double> arrivals(double from, double length, double rate);

  // The reference stays good.
  Event& add(double at, Action action, Hosts hosts = {});
  Event& acquire(double at, Hosts hosts, Names leases, double wait, std::string_view tag);
  Event& disk_event(double at, Action action, std::vector<DiskNumber> disks);
  // Every host's requests to those disks fail.
  void errors(double at, double length, std::vector<DiskNumber> disks);
  // Each releases another of the usual background leases.
  void make_every_host_write(double at);

  // The settle time that suits this many leases, unless the options give one.
  double settle_time(uint32_t leases) const;
  // Deals out "vm-N", in the same way each time. With `densest`, shares follow Zipf's law.
  std::vector<Names> share_out(size_t count, size_t hands) const;
  // Has the holders take those, and returns the time by which they should have.
  double hold_background(const Hosts& holders, uint32_t leases);
  uint32_t usual_leases() const { return options_.leases.value_or(kLeasesPerHost * hosts()); }
  double hold_usual_background() { return hold_background(all_hosts(), usual_leases()); }

  Workload finish(double duration) &&;

 private:
  const GeneratorOptions& options_;
  Cluster cluster_;
  std::mt19937_64 random_;
  std::deque<Event> events_;
  uint32_t released_ = 0;  // Of the background leases.
};

}  // namespace tenure::judge
