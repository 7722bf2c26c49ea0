#pragma once

#include <functional>

#include "base/scheduler.h"
#include "protocol/disk.h"

namespace tenure {

// Holds a LUN's writes back until a read has just shown that it is still ours.
//
// An array can give a LUN's number to another LUN, and break no connection. Only a sector with the
// cluster's checksum tells them apart, and only for the moment at which it was read.
//
// A disk that answers no read gets the writes after a short wait.
// Otherwise a host that cannot read could neither renew nor take its claims back.
class WriteGate {
 public:
  // `ask` must lead to reads for as long as is_asking(). `opened` is notified as the gate opens.
  WriteGate(Scheduler& scheduler, const Disk& disk, Signal& opened, std::function<void()> ask)
      : scheduler_(scheduler), disk_(disk), opened_(opened), ask_(std::move(ask)) {}

  void note_ours();
  void set_latency(Duration latency) { latency_ = latency; }

  bool is_open() const;
  bool is_asking() const { return asked_ != kNever; }
  // Asks for a read if the gate is shut, and waits for any news.
  Wait knock(Time deadline = kNever);

 private:
  Time end_of_patience() const;

  Scheduler& scheduler_;
  const Disk& disk_;
  Signal& opened_;
  std::function<void()> ask_;
  Duration latency_{};
  Time ours_until_ = kLongAgo;
  Time asked_ = kNever;  // If nothing of ours has been read since.
};

}  // namespace tenure
