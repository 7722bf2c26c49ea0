#pragma once

#include <map>

#include "protocol/io/disks.h"

namespace tenure {

// Limits how many of this host's claims are under way on slow disks, in a cluster with a cache.
//
// There each claim costs a dozen requests, and makes the round longer for all that share it. If a
// whole backlog claimed, its requests would all give up before that round ended, and the disks
// would be full of work that grants nothing. So a few go at a time, and the rest wait here, where
// they cost nothing. Those with the most time left go first, as they are the likeliest to finish.
class ClaimLimit {
 public:
  explicit ClaimLimit(Disks& disks) : disks_(disks) {}

  // Runs the attempt once there is room for it.
  template <typename T>
  Task<T> run(Time gives_up_at, Task<T> attempt) {
    const Place place(*this, co_await await_room(gives_up_at));
    co_return co_await attempt;
  }

 private:
  // The claims of one batch cost less together, so they all go with its first.
  using Batch = Time;  // When that one gives up.

  class Place {
   public:
    Place(ClaimLimit& limit, Batch batch);
    Place(const Place&) = delete;
    ~Place();

   private:
    ClaimLimit& limit_;
    const Batch batch_;
  };

  Task<Batch> await_room(Time gives_up_at);
  std::optional<Batch> batch_under_way(Time gives_up_at) const;
  bool has_room() const;
  void wake_next();

  Disks& disks_;
  std::map<Batch, size_t> under_way_;
  size_t claims_ = 0;
  std::multimap<Time, Signal*, std::greater<>> waiting_;
};

}  // namespace tenure
