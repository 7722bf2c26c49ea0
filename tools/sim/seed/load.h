#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/seed/plan.h"
#include "sim/world/faults.h"

namespace tenure::sim {

// A seed's clients: its own random mix of requests, at its own pace.
class Load {
 public:
  Load(World& world, const Plan& plan);

  // Until this is called, a migration brings no fault of its own.
  void fail_guests_writes(Faults& faults) { faults_ = &faults; }
  void start();
  void stop() { ++run_; }

 private:
  using Act = void (Load::*)(Boot&);

  void act_later(uint32_t run);
  Ask make_ask(const std::string& lease);
  std::string any_held(Boot& boot);

  void acquire(Boot& boot);
  void acquire_and_cancel(Boot& boot);
  void acquire_batch(Boot& boot);
  void acquire_together(Boot& boot);
  void stampede(Boot& boot);
  void release(Boot& boot);
  void release_and_reacquire(Boot& boot);
  void crash_holder(Boot& boot);
  void status(Boot& boot);
  void read_in_company(Boot& boot);
  void watch(Boot& boot);
  void publish(Boot& boot);
  void acquire_many(Boot& boot);
  void shift_ballast(Boot& boot);

  Duration any_delay();
  void later(Duration delay, std::function<void(Boot&)> act);
  void hand_over(Boot& boot);
  void present_early(Boot& boot);
  void move(HostNumber from, const std::string& lease);
  void migrate(HostNumber from, const Clients::Holding& guest);
  void disturb(HostNumber giver, const std::string& lease, Generation generation);

  World& world_;
  Random& random_;
  const std::vector<std::string> leases_;
  const double sharing_;
  const bool watching_;
  const bool rare_;
  const bool dense_;
  std::vector<Act> acts_;
  const Duration pace_;
  const Duration longest_hold_;
  const double waiting_;  // The chance that a request waits.
  const double keeping_;  // The chance that a holder does not release by itself.
  uint32_t run_ = 0;
  Faults* faults_ = nullptr;
  std::map<const Boot*, std::vector<std::string>> ballast_;
  size_t ballast_taken_ = 0;
  size_t extras_taken_ = 0;
};

}  // namespace tenure::sim
