#pragma once

#include "protocol/io/roll_call.h"

namespace tenure::wills {

// A sweep begins no sooner than this after a disk's return.
inline constexpr Duration kSweepAfter = 2s;

// Which disks have acknowledged one write.
class Acks {
 public:
  explicit Acks(Disks& disks) : disks_(disks) {}

  void note(size_t place) {
    sessions_[place] = disks_[place].session();
    disks_.changed().notify();
  }
  bool has(size_t place) const {
    return sessions_[place] != 0 && sessions_[place] == disks_[place].session();
  }

  // One disk could acknowledge, forget and be swept before the next got the write. So only a write
  // that was too quick for that is spared a roll call.
  Task<> await_durable() {
    for (;;) {
      co_await disks_.changed().until([this] { return disks_.is_majority(holders()); });
      if (disks_.scheduler().now() < made_ + kSweepAfter / 2) co_return;
      const RollCall call(disks_, holders(), sessions_);
      call.ask();
      const RollCall::Sessions asked = sessions_;
      co_await disks_.changed().until(
          [&] { return call.majority_answered() || sessions_ != asked; });
      if (call.majority_answered()) co_return;
    }
  }

 private:
  DiskSet holders() const {
    return disks_.where(
        [this](size_t d) { return has(d) && disks_[d].admitted() && !disks_[d].disowned(); });
  }

  Disks& disks_;
  const Time made_ = disks_.scheduler().now();
  RollCall::Sessions sessions_{};
};

}  // namespace tenure::wills
