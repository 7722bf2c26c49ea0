#pragma once

// Arranges a history's records by lease, for the checker and the report. It points into the
// history.

#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "judge/files/history.h"

namespace tenure::judge {

inline constexpr Duration kForever = Duration::max();

// Each boot's first `down`.
class Downs {
 public:
  explicit Downs(const History& history);

  // Null if that boot outlived the run.
  const DownRecord* of(HostNumber host, Boot boot) const;

 private:
  std::map<std::pair<HostNumber, Boot>, const DownRecord*> downs_;
};

// From a grant to its `ended` or its host's `down`, whichever is first. At most one is set.
struct Holding {
  const ResultRecord* grant = nullptr;
  const EndedRecord* ended = nullptr;
  const DownRecord* down = nullptr;

  Duration end() const { return ended ? ended->t : down ? down->t : kForever; }
};

struct LeaseLog {
  std::string_view name;
  std::vector<Holding> holdings;              // By time of grant, then generation.
  std::vector<const ResultRecord*> refusals;  // By host, then by when they were asked.
  std::vector<const WriteRecord*> writes;     // In the order that they landed.
};

std::vector<LeaseLog> logs_by_lease(const History& history, const Downs& downs);

}  // namespace tenure::judge
