#pragma once

#include "ha/rescues.h"

namespace tenure::ha {

// One host's tenure-ha. It fetches what its Placer needs to know, and has Rescues carry out the
// plans. It runs from its construction on.
class Service {
 public:
  Service(Scheduler& scheduler, LocalDaemon& daemon, Hypervisor& hypervisor,
          const HaConfig& config);

 private:
  Task<> watch_estates();
  uint64_t limit(const std::vector<LostLease>& here) const;
  Task<> keep_offering();
  Task<> serve();
  Task<> survey();
  Task<Time> take_a_step(bool is_needed);
  Task<bool> guess_at_an_outage();
  Task<Expected<Time>> look_around();
  Task<> ask(LostQuery query);
  void wake();

  Scheduler& scheduler_;
  LocalDaemon& daemon_;
  const Hypervisor& hypervisor_;
  const std::string labels_;
  Placer placer_;
  std::array<uint64_t, 2> offered_{};  // The limits behind its last offers, the newest first.
  Time viewed_ = kLongAgo;
  Duration view_lasts_ = Duration::max();
  std::optional<Estates> news_;
  bool woken_ = false;
  Signal changed_{scheduler_};
  Rescues rescues_;
  Tasks tasks_;
};

}  // namespace tenure::ha
