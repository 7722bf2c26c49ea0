#pragma once

#include "sim/world/world.h"

namespace tenure::sim {

// Clients that start guests, change their definitions, stop them, and rescue those that are lost.
// The run fails on a definition that is stale or torn.
class Guests {
 public:
  explicit Guests(World& world);

  void start() { act_later(); }
  void stop() { stopped_ = true; }
  // Names a guest that should run, and is neither held nor listed. Empty if there is none.
  std::string forgotten();

 private:
  struct Change {
    Defined defined = Defined::kNone;
    Instant confirmed = kForever;
    int takers = 0;  // Requests for an offer that followed it, and have had no answer.
    // Hosts and boots that have yet to take back the trial of an ordinary request. One that dies
    // first leaves no definition (Z22).
    std::multiset<std::pair<HostNumber, uint32_t>> triers;
  };
  struct Guest {
    std::vector<Change> changes;  // A definition's priority is its place here.
    bool is_changing = false;
    bool should_run = false;
    Generation last = 0;       // The last grant.
    bool is_on_trial = false;  // That is a rescue, which nobody has begun to settle.
    bool is_ending = false;
    int intruders = 0;  // Requests that would take it off the list.
  };
  using Act = void (Guests::*)(Boot&, const std::string&);

  void act_later();
  Boot* holder_of(const std::string& name);
  void acquire(Boot& boot, Ask ask);
  void note_grant(Boot& boot, const Ask& ask, Generation generation);
  void note_trial(Boot& boot, const std::string& name);
  bool was_stopped(const std::string& name);
  bool may_have_ended(const Change& change);
  void check(const std::string& name, Instant asked, Defined defined, int32_t number);
  void read_definition(Boot& boot, const std::string& name, Generation generation);

  void take(Boot& boot, const std::string& name);
  void forget(Boot& boot, const std::string& name);
  void rescue(Boot& boot, const std::string& name);
  // These act on the guest's holder.
  void change(Boot& boot, const std::string& name);
  void settle(Boot& boot, const std::string& name);
  void release(Boot& boot, const std::string& name);
  void pause(Boot& boot, const std::string& name);

  World& world_;
  Context& context_ = world_.context();
  Random& random_ = context_.random;
  const Duration fence_ = world_.setup().timers.fence;
  const Duration pace_;
  std::map<std::string, Guest> guests_;
  bool stopped_ = false;
};

}  // namespace tenure::sim
