#pragma once

#include <map>
#include <memory>

#include "disk/medium/medium.h"
#include "disk/pipeline/dice.h"
#include "disk/pipeline/faults.h"

namespace tenure::disk {

// Writes that nobody waits for any more. They land as late as the DrainGuard allows, outside the
// budget, so that no queue can hold them up.
class LateWrites {
 public:
  // Past this, a write is dropped instead. It was never acknowledged, so it need never land.
  static constexpr uint64_t kMaxBytes = 256 << 20;

  LateWrites(Medium medium, Dice& dice) : medium_(medium), dice_(dice) {}

  // Takes over the job's remaining pieces. `since` is no later than its abandonment. A write that
  // is `behind_cut` never lands if its host is still silently cut off when it is due.
  void add(Job& job, Instant since, bool behind_cut);
  void put_off(Instant end_of_long_stall);
  void land_due(Instant now, const Conditions& conditions);

  Instant next_due() const { return due_.empty() ? Instant::max() : due_.begin()->first; }
  size_t count() const { return count_; }

 private:
  struct Write {
    Job job;
    bool behind_cut;
  };

  Medium medium_;
  Dice& dice_;
  std::multimap<Instant, std::shared_ptr<Write>> due_;  // An entry for each piece.
  size_t count_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tenure::disk
