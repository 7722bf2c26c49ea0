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

// "PREFIX-number".
std::string lease_name(std::string_view prefix, size_t number);
// Deals `count` names out in turn.
std::vector<Names> deal(std::string_view prefix, size_t count, size_t hands);

// Times are in seconds.
class Script {
 public:
  Script(const GeneratorOptions& options, Cluster cluster);

  const GeneratorOptions& options() const { return options_; }
  uint32_t hosts() const { return cluster_.hosts; }
  uint32_t disks() const { return cluster_.disks; }
  double renew() const { return to_seconds(cluster_.timers.renew); }
  double fence() const { return to_seconds(cluster_.timers.fence); }

  double uniform(double least, double most);
  uint32_t below(uint32_t count);
  bool chance(double probability) { return uniform(0, 1) < probability; }
  HostNumber other_host(HostNumber host);
  Hosts all_hosts() const;
  // In random order. All of them if there are too few.
  Hosts sample(Hosts from, size_t count);
  std::mt19937_64& random() { return random_; }
  // Poisson arrivals.
  std::vector<double> arrivals(double from, double length, double rate);

  // The reference stays good.
  Event& add(double at, Action action, Hosts hosts = {});
  Event& acquire(double at, Hosts hosts, Names leases, double wait, std::string_view tag);
  Event& disk_event(double at, Action action, std::vector<DiskNumber> disks);

  // The settle time that suits this many leases, unless the options give one.
  double settle_time(uint32_t leases) const;
  // Has the holders take "vm-N", dealt out in turn, and returns the time by which they should have.
  double hold_background(const Hosts& holders, uint32_t leases);

  Workload finish(double duration) &&;

 private:
  const GeneratorOptions& options_;
  Cluster cluster_;
  std::mt19937_64 random_;
  std::deque<Event> events_;
};

}  // namespace tenure::judge
