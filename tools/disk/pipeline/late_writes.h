#pragma once

#include <map>
#include <memory>

#include "disk/medium/medium.h"
#include "disk/pipeline/by_space.h"
#include "disk/pipeline/dice.h"
#include "disk/pipeline/faults.h"

namespace tenure::disk {

// Writes that nobody waits for any more. One that is in the queue first waits its turn, with no
// help. Then half of them land soon, and the rest linger until a drain check could pass.
class LateWrites {
 public:
  using JobPtr = std::shared_ptr<Job>;

  // Past this, a write is dropped instead. It was never acknowledged, so it need never land.
  static constexpr uint64_t kMaxBytes = 256 << 20;
  static constexpr Span kSoon = 900ms;

  LateWrites(Medium medium, Dice& dice) : medium_(medium), dice_(dice) {}

  // Both take over the job's remaining pieces. `since` is no later than its abandonment.
  // One that was still behind a silent cut never lands if that cut stands when it is due.
  void hold_back(const JobPtr& job, Instant since, Instant now);
  void keep_in_queue(const JobPtr& job, Instant since);
  // Returns whether the job is one of these.
  bool take_turn(const JobPtr& job, Instant now);

  // Lands those that are due, and all that have been held back since `drained_until`.
  void land_due(Instant now, BySpace<Instant> drained_until, const Handling& writes);

  Instant next_due() const { return soon_.empty() ? Instant::max() : soon_.begin()->first; }
  BySpace<Instant> oldest_held() const { return {oldest(held_.locks), oldest(held_.images)}; }
  size_t count() const { return queued_.size() + held_.locks.size() + held_.images.size(); }

 private:
  using Held = std::multimap<Instant, JobPtr>;
  struct Piece {
    std::weak_ptr<Job> job;  // Gone once the whole write has landed.
    Held::iterator place;
  };

  static Instant oldest(const Held& held) {
    return held.empty() ? Instant::max() : held.begin()->first;
  }
  Held& held_with(const Job& job) { return job.target.images ? held_.images : held_.locks; }
  bool has_room_for(const Job& job);
  void hold(Job& job, Instant since, Instant now);
  void land_piece(Held::iterator place, const Handling& writes);

  Medium medium_;
  Dice& dice_;
  std::map<JobPtr, Instant> queued_;  // With when each was abandoned.
  BySpace<Held> held_;                // By that time.
  std::multimap<Instant, Piece> soon_;
  uint64_t bytes_ = 0;
};

}  // namespace tenure::disk
