#pragma once

#include <deque>
#include <iosfwd>
#include <memory>

#include "lab/machines/far_clock.h"
#include "lab/machines/messages.h"

namespace tenure::lab {

// The hub's view of one part.
struct Seat {
  // One start of the part. A disk's part may have several, each on a clock of its own.
  struct Life {
    FarClock clock;
    std::optional<Duration> lost;  // When the hub learnt that it was over.
    Duration began{};
  };

  Share share;
  std::vector<Life> lives;
  std::shared_ptr<Channel> line;  // Null while it is away.
  Duration pinged{};
  std::optional<Endpoint> address;  // Of a disk that has begun to serve.
  bool joined = false;
  bool done = false;

  // Where the hub keeps the records of a life, counted from 1, until it merges them.
  std::filesystem::path folder(size_t life) const;
};

using Seats = std::deque<Seat>;

// Writes every part's records on the hub's clock, and the bound on skew for each second.
void merge_seats(const Seats& seats, Duration time_zero, Duration end, std::ostream& out);

}  // namespace tenure::lab
