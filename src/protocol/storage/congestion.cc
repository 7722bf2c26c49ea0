#include "protocol/storage/congestion.h"

#include <algorithm>
#include <utility>

namespace tenure {
namespace {

constexpr Duration kUnqueuedLargeRead = 50ms;
constexpr Duration kMostOwnLatency = 100ms;
constexpr int kRestPerQueueing = 40;
constexpr Duration kLongestRest = 12s;
constexpr int kRestsRemembered = 3;

}  // namespace

// When every host rests several times as long as it queued, the queues stay short, and the disks
// are as busy as before. One slow read may have been a stall, so it takes two. A burst may be
// over already, so no rest is longer than the overload has lasted.
void Congestion::note_large_read(Duration took, Duration small_read) {
  const Time now = scheduler_.now();
  const Duration quicker = std::min(took, std::exchange(last_large_read_, took));
  // Two reads that end together may have waited out one stall.
  const Duration apart = now - std::exchange(last_ended_, now);
  if (rest() == 0us) overloaded_since_ = now - 2 * std::min(quicker, apart);
  const Duration expected = kUnqueuedLargeRead + 2 * std::min(small_read, kMostOwnLatency);
  const Duration queued = quicker - expected;
  // A read that met no queue at all says more than one that met a short one.
  const Duration less = took < expected / 4 ? rest() / 16 : rest() * 2 / 3;
  const Duration lingering = rest() > kUnqueuedLargeRead ? less : 0us;
  const Duration wanted = std::min<Duration>(kRestPerQueueing * queued, now - overloaded_since_);
  rest_ = std::clamp(wanted, lingering, kLongestRest);
  if (queued > 0us) rest_ends_ = now + kRestsRemembered * rest_;
}

// A host that reads seldom must not still be resting from an overload that ended long ago.
Duration Congestion::rest() const { return scheduler_.now() < rest_ends_ ? rest_ : 0us; }

}  // namespace tenure
