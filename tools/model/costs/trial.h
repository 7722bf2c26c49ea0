#pragma once

#include "model/costs/designs.h"

namespace tenure::model::costs {

// Asks a fleet for leases, and times the answers.
class Trial {
 public:
  Trial(const Shape& shape, const Design& design);

  Fleet& fleet() { return fleet_; }
  Name new_name() { return {fleet_.time.below(fleet_.shape.rows)}; }
  // Zipf's law, with an exponent of 0.8.
  Host& busy_host();

  // One call, whose wait ends with its last grant.
  Task<> acquire(Host& host, std::vector<Name> names);
  // Holds the lease for 10 ms.
  Task<> acquire_and_release(Host& host, Name name);
  // So many of those a second, on new names.
  Task<> churn(double rate, Duration length);

  void start(Task<> work);
  // Returns whether all that was started has ended in that time.
  bool finish(Duration most);
  void forget_waits() { waits_.clear(); }
  double wait_ms(double quantile);

 private:
  Task<> count(Task<> work);
  Task<> run_rounds(Host& host);

  const Design& design_;
  std::vector<double> weights_;  // Of the hosts, summed up to each.
  std::vector<Duration> waits_;
  int unfinished_ = 0;
  Fleet fleet_;
};

}  // namespace tenure::model::costs
