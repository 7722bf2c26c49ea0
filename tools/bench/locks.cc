#include "bench/locks.h"

#include <thread>

namespace tenure::bench {

void Locks::acquire(LockNos locks) {
  if (!try_acquire(locks)) fail("{} was refused, though nobody holds it", name_of(locks.front()));
}

void Locks::take_over(LockNos locks) {
  for (const LockNo& lock : locks) {
    while (!try_acquire({&lock, 1})) std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

void Locks::note_generation(LockNo lock, uint64_t generation, uint64_t grants) {
  const uint64_t last = std::exchange(generations_[lock], generation);
  if (generation >= last + grants) return;
  fail("{} went from generation {} to {} in {} grants", name_of(lock), last, generation, grants);
}

}  // namespace tenure::bench
