#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <numeric>
#include <random>
#include <vector>

#include "base/time.h"

namespace tenure::sim {

inline std::vector<uint32_t> numbers_below(size_t limit) {
  std::vector<uint32_t> all(limit);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

// The standard fixes this engine's output but not its distributions', so a seed replays anywhere
// only if we draw from the engine directly.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint32_t below(size_t count) { return next() % count; }
  uint32_t between(uint32_t least, uint32_t most) { return least + below(most - least + 1); }
  bool chance(double probability) { return probability > 0 && fraction() < probability; }

  Duration up_to(Duration most) { return Duration(next() % (most.count() + 1)); }
  Duration between(Duration least, Duration most) { return least + up_to(most - least); }
  // Every order of magnitude is as likely as any other.
  Duration any_scale(Duration least, Duration most) {
    const double ratio = to_seconds(most) / to_seconds(least);
    return from_seconds(to_seconds(least) * std::pow(ratio, fraction()));
  }

  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <typename T>
  T pick(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }
  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (size_t left = items.size(); left > 1; --left) {
      std::swap(items[left - 1], items[below(left)]);
    }
  }
  // `count` distinct numbers below `limit`, in random order.
  std::vector<uint32_t> some(size_t count, size_t limit) {
    std::vector<uint32_t> all = numbers_below(limit);
    shuffle(all);
    all.resize(std::min(count, limit));
    return all;
  }

 private:
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }

  std::mt19937_64 engine_;
};

}  // namespace tenure::sim
