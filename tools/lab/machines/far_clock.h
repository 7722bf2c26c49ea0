#pragma once

#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenure::lab {

// Another machine's monotonic clock, as round trips show it. It assumes nothing of the network, and
// of the clocks only that their rates are within 0.1%.
class FarClock {
 public:
  // It read `theirs` at some time between our `sent` and `received`. Fails if that contradicts the
  // earlier readings.
  Result<> add(Duration sent, Duration theirs, Duration received);
  bool known() const { return !steps_.empty(); }

  // The rest need a reading.
  Duration last_reading() const { return steps_.back().theirs; }
  // Our time minus theirs, as of the last reading.
  Duration offset() const { return steps_.back().offset; }
  // Keeps their times in order.
  Duration to_ours(Duration theirs) const;
  // The most that to_ours() is wrong by, between two of our times.
  Duration error(Duration from, Duration until) const;

 private:
  struct Step {
    Duration theirs;
    Duration offset;
    Duration error;

    Duration ours() const { return theirs + offset; }
  };

  std::vector<Step> steps_;
  Duration least_{};  // The true offset at the last step lay between these.
  Duration most_{};
};

}  // namespace tenure::lab
