#include "disk/pipeline/late_writes.h"

#include <utility>

namespace tenure::disk {

void LateWrites::hold_back(const JobPtr& job, Instant since, Instant now) {
  if (has_room_for(*job)) hold(*job, since, now);
}

void LateWrites::keep_in_queue(const JobPtr& job, Instant since) {
  if (has_room_for(*job)) queued_.emplace(job, since);
}

bool LateWrites::take_turn(const JobPtr& job, Instant now) {
  const auto entry = queued_.extract(job);
  if (entry) hold(*job, entry.mapped(), now);
  return !entry.empty();
}

bool LateWrites::has_room_for(const Job& job) {
  if (job.pieces.empty() || bytes_ + job.request.length > kMaxBytes) return false;
  bytes_ += job.request.length;
  return true;
}

void LateWrites::hold(Job& job, Instant since, Instant now) {
  // Only the data leaves the job, which may still have an error to deliver.
  const auto write = std::make_shared<Job>(Job{.request = std::move(job.request),
                                               .target = job.target,
                                               .stage = job.stage,
                                               .pieces = std::exchange(job.pieces, {})});
  const auto place = held_with(job).emplace(since, write);
  if (dice_.coin()) return;
  for (size_t i = 0; i < write->pieces.size(); ++i) {
    soon_.emplace(now + dice_.up_to(kSoon), Piece{write, place});
  }
}

void LateWrites::land_due(Instant now, BySpace<Instant> drained_until, const Handling& writes) {
  while (next_due() <= now) {
    const Piece piece = soon_.extract(soon_.begin()).mapped();
    if (!piece.job.expired()) land_piece(piece.place, writes);
  }
  while (oldest(held_.locks) <= drained_until.locks) land_piece(held_.locks.begin(), writes);
  while (oldest(held_.images) <= drained_until.images) land_piece(held_.images.begin(), writes);
}

void LateWrites::land_piece(Held::iterator place, const Handling& writes) {
  Job& job = *place->second;
  if (job.stage == Job::Stage::kSent && writes.cut_of(job.target) == CutMode::kSilent) {
    job.pieces.pop_back();
  } else {
    medium_.serve_next_piece(job);
  }
  if (!job.pieces.empty()) return;
  bytes_ -= job.request.length;
  held_with(job).erase(place);
}

}  // namespace tenure::disk
