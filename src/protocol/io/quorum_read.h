#pragma once

#include "protocol/io/disks.h"
#include "protocol/io/reading.h"

namespace tenure {

enum class From {
  kOne,       // For hints. It proves nothing, unless one disk is a majority.
  kMajority,  // The quickest trusted disks first, and more if one is late or has a bad sector.
  kWhole,     // The same, and every other disk that keeps up: see Link::keeps_up.
  kSettled,   // For hints. A majority, of settled disks unless they are late, or kAll if too few.
  kAll,       // Every disk that answers in good time, and at least a majority.
  kEvery,     // The same, but a slow disk is waited for unless it falls silent.
};

struct ReadOptions {
  ReadOptions(From from, Lane lane = Lane::kBallot, DiskSet preferred = {})
      : from(from), lane(lane), preferred(preferred) {}
  // Every disk that keeps answering, however slowly.
  static ReadOptions patiently(Lane lane = Lane::kBallot) {
    ReadOptions options(From::kEvery, lane);
    options.patience = 24h;
    return options;
  }

  From from;
  Lane lane;
  DiskSet preferred;
  // These disks are asked for all of it at once, however small their windows are, and awaited.
  DiskSet unpaced;
  // Once a majority has answered, kAll and kEvery do not wait for these.
  DiskSet passed_over;
  // The read ends early, and proves nothing, once this holds of the answers so far.
  std::function<bool(const Reading&)> enough;
  // Once a majority has answered, kEvery waits this long, or else a third of the fence time.
  std::optional<Duration> patience;
  // A copy that is not intact is an answer too, so no further disk is asked for its sake.
  bool takes_any_copy = false;
};

// Reads all the ranges from the same disks. It waits for as long as it takes: a slow answer is
// still an answer. Bad sectors can leave some sectors unproved.
Task<Reading> read(Disks& disks, Ranges ranges, ReadOptions options);

}  // namespace tenure
