#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/allowance.h"
#include "base/scheduler.h"
#include "protocol/types.h"

namespace tenure::monitor {

// Logs who held what on this host. In a flood a grant's line waits its turn, so every holding that
// lasts is logged from start to end. Those that end first are only counted.
class LeaseLog {
 public:
  static constexpr Allowance kGrants{kMaxLeasesPerHost, 10ms};

  struct Grant {
    std::string lease;
    Generation generation = 0;
    bool shared = false;
    int pid = 0;
    uint32_t uid = 0;
    bool resumed = false;  // An earlier daemon granted it.
    std::string shown_as;  // In the place of a name that is only a hash.
  };
  enum class Ending { kReleased, kOffered, kAbandoned };

  explicit LeaseLog(Scheduler& scheduler);

  void began(Grant grant);
  void ended(const std::string& lease, int pid, Ending ending);
  // A kReleased is logged only once the lease is no longer kept. Call this straight after `ended`,
  // and give the result to the release in the place of `done`.
  std::function<void()> log_release_before(const std::string& lease, std::function<void()> done);
  size_t held() const { return holdings_.size(); }

 private:
  struct Holding {
    Grant grant;
    Time since;
    std::optional<std::list<Holding*>::iterator> unlogged;
  };

  void log_grant(const Holding& holding);
  Task<> catch_up();

  Scheduler& scheduler_;
  Allowance allowance_ = kGrants;
  std::multimap<std::pair<std::string, int>, Holding> holdings_;
  std::list<Holding*> unlogged_;
  std::map<std::string, std::string> releases_;  // The lines that wait for log_release_before.
  uint64_t never_logged_ = 0;
  Signal behind_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure::monitor
