#pragma once

#include <algorithm>
#include <cmath>

namespace tenure {

// How many rows a host has in flight. Each keeps a cell stale for a moment, and every other host in
// that row must wait for its note or read its pages. So in a crowd all take fewer at a time.
class RowWindow {
 public:
  // So many rows cost less to announce by a sweep, which a whole group can share.
  static constexpr size_t kRowsOfALargeBatch = 24;

  size_t admit(size_t rows) const {
    return rows >= kRowsOfALargeBatch ? rows : static_cast<size_t>(rows_);
  }

  // `stale` is how many groups of the mean row were awaiting their notes.
  void note_crowd(double stale) {
    if (stale < kCalm) rows_ = std::min<double>(2 * rows_, kRowsOfALargeBatch);
    if (stale >= 2 * kCalm) rows_ = std::max(rows_ / std::pow(stale / kCalm, 2), 1.0);
  }

 private:
  static constexpr double kCalm = 2;

  double rows_ = kRowsOfALargeBatch;
};

}  // namespace tenure
