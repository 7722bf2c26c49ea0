#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "disk/clock.h"
#include "disk/nbd/export_name.h"
#include "disk/pipeline/by_space.h"
#include "disk/queue/drain_witness.h"

namespace tenure::disk {

// Keeps the answer that could complete a drain check until the workers have landed the writes that
// they have held back since before that check began. Any thread may call.
class DrainGuard {
 public:
  // A worker that is further behind than this may have abandoned writes that it does not know of.
  static constexpr Span kMaxLag = 500ms;

  // `wake_workers` is called when some of them have writes to land.
  DrainGuard(size_t workers, Instant now, std::function<void()> wake_workers)
      : workers_(workers, {now}), wake_workers_(std::move(wake_workers)) {}

  // These two are for writes to lock space. A check may use all of its host's connections.
  DrainWitness::Sending on_arrival(std::optional<LabHost> host, Instant now);
  void on_success(std::optional<LabHost> host, DrainWitness::Sending write, Instant now);
  // Writes that were abandoned by this time must land now.
  BySpace<Instant> drained_until() const;

  // The worker has seen every hang-up before `seen_until`. Of the writes that it holds back, none
  // was abandoned before `oldest_held`.
  void report(size_t worker, Instant seen_until, BySpace<Instant> oldest_held);
  bool may_acknowledge(Instant now) const;

 private:
  struct Progress {
    Instant seen_until;
    BySpace<Instant> oldest_held{Instant::max(), Instant::max()};
  };
  // The disk cannot tell a pulse from other writes to lock space, so those get the lightest check.
  struct Witnesses {
    DrainWitness locks;
    DrainWitness images{DrainWitness::kWritesForAnImage};
  };

  bool has_overdue_writes() const;

  mutable std::mutex mutex_;
  std::map<std::optional<LabHost>, Witnesses> witnesses_;
  BySpace<Instant> drained_until_{Instant::min(), Instant::min()};
  std::vector<Progress> workers_;
  std::function<void()> wake_workers_;
};

}  // namespace tenure::disk
