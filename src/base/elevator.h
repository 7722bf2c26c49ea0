#pragma once

#include <map>

#include "base/scheduler.h"

namespace tenure {

// Lets a few coroutines through at a time, in rising order of the number that each gives (its
// floor, as in a building), and then round again.
class Elevator {
 public:
  // A place in line, and then one of the slots, for as long as it lives.
  class Ticket {
   public:
    Ticket(Elevator& elevator, uint64_t floor) : elevator_(elevator), called_(elevator.scheduler_) {
      place_ = elevator.waiting_.emplace(floor, this);
      elevator.admit();
    }
    Ticket(const Ticket&) = delete;
    ~Ticket() {
      if (admitted_) {
        ++elevator_.free_;
      } else {
        elevator_.waiting_.erase(place_);
      }
      elevator_.admit();
    }

    Task<bool> wait() {
      return called_.until([this] { return admitted_; });
    }

   private:
    friend class Elevator;

    Elevator& elevator_;
    Signal called_;
    std::multimap<uint64_t, Ticket*>::iterator place_;
    bool admitted_ = false;
  };

  Elevator(Scheduler& scheduler, size_t slots) : scheduler_(scheduler), free_(slots) {}

  bool is_full() const { return free_ == 0; }

 private:
  void admit() {
    for (; free_ > 0 && !waiting_.empty(); --free_) {
      auto next = waiting_.upper_bound(floor_);
      if (next == waiting_.end()) next = waiting_.begin();
      floor_ = next->first;
      next->second->admitted_ = true;
      next->second->called_.notify();
      waiting_.erase(next);
    }
  }

  Scheduler& scheduler_;
  size_t free_;
  uint64_t floor_ = 0;
  std::multimap<uint64_t, Ticket*> waiting_;
};

}  // namespace tenure
