#pragma once

#include <list>

#include "base/scheduler.h"

namespace tenure {

// Lets a few coroutines through at a time, in the order that they came.
class Semaphore {
 public:
  // A place in line, and then one of the slots, for as long as it lives.
  class Ticket {
   public:
    explicit Ticket(Semaphore& semaphore) : semaphore_(semaphore), called_(semaphore.scheduler_) {
      place_ = semaphore.waiting_.insert(semaphore.waiting_.end(), this);
      semaphore.admit();
    }
    Ticket(const Ticket&) = delete;
    ~Ticket() {
      if (admitted_) {
        ++semaphore_.free_;
      } else {
        semaphore_.waiting_.erase(place_);
      }
      semaphore_.admit();
    }

    Task<bool> wait() {
      return called_.until([this] { return admitted_; });
    }

   private:
    friend class Semaphore;

    Semaphore& semaphore_;
    Signal called_;
    std::list<Ticket*>::iterator place_;
    bool admitted_ = false;
  };

  Semaphore(Scheduler& scheduler, size_t slots) : scheduler_(scheduler), free_(slots) {}

  bool is_full() const { return free_ == 0; }

 private:
  void admit() {
    for (; free_ > 0 && !waiting_.empty(); --free_, waiting_.pop_front()) {
      waiting_.front()->admitted_ = true;
      waiting_.front()->called_.notify();
    }
  }

  Scheduler& scheduler_;
  size_t free_;
  std::list<Ticket*> waiting_;
};

}  // namespace tenure
