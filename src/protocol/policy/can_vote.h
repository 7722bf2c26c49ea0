#pragma once

#include <functional>

#include "protocol/core/membership.h"

namespace tenure {

// Whether this host can follow a claim up with a ballot's read.
//
// Its writes may work while its reads fail, or count on a disk that may not vote yet. It then
// renews, so no verdict ends its claims or its places in line, which would keep others out.
class CanVote {
 public:
  CanVote(Disks& disks, Membership& member) : disks_(disks), member_(member) {}

  // Whether enough disks are trusted and answer, and no read of the table is stuck.
  bool can_vote() const;
  bool is_stuck() const { return stuck_reads_ > 0; }
  // It has been unable to for a while, so its bids must withdraw. `on_sidelined` tells when.
  bool is_sidelined() const { return sidelined_ && !can_vote(); }
  void open(std::function<void()> on_sidelined) { tasks_.spawn(follow(std::move(on_sidelined))); }

  // For a read of the table, which must go on when its bids have withdrawn.
  template <typename T>
  Task<T> watch(Task<T> read) {
    Tasks timer;
    timer.spawn(time_a_read());
    co_return co_await read;
  }

 private:
  Task<> follow(std::function<void()> on_sidelined);
  Task<> time_a_read();
  bool has_renewed_since(Time time) const;

  Disks& disks_;
  Membership& member_;
  Scheduler& scheduler_ = disks_.scheduler();
  size_t stuck_reads_ = 0;
  bool sidelined_ = false;
  Tasks tasks_;
};

}  // namespace tenure
