#pragma once

#include <array>

#include "protocol/io/disks.h"

namespace tenure {

// Shows that a majority of disks held a write at one and the same moment.
//
// Acknowledgements alone do not. Disk B may acknowledge, forget, and be audited by a rival, all
// before disk A gets the write. If B still answers on the same connection after A acknowledged,
// then any later audit finds the write on A.
class RollCall {
 public:
  using Sessions = std::array<uint64_t, kMaxDisks>;

  // `holders` have acknowledged the write, in those sessions. Any request sent from now on counts.
  RollCall(Disks& disks, DiskSet holders, const Sessions& sessions);

  DiskSet holders() const { return holders_; }
  RollCall without(DiskSet disks) const {
    RollCall call = *this;
    call.holders_ &= ~disks;
    return call;
  }
  bool majority_answered() const;
  // The latency of the slowest holder that has yet to answer.
  Duration slowest_unanswered() const;
  // Sends a request to the holders that have not answered one.
  void ask() const;
  Task<bool> hear_majority(Time deadline) const;

 private:
  DiskSet answered() const;

  Disks* disks_;
  DiskSet holders_;
  Sessions sessions_;
  std::array<uint64_t, kMaxDisks> sent_before_{};
};

}  // namespace tenure
