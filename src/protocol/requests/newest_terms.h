#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/notebook.h"
#include "protocol/types.h"

namespace tenure {

// How far this host's reports on each lease have come, which outlasts its daemon.
//
// A release or a value can be read once one disk shows it. So until it is on a majority, a read of
// other disks can show what came before, and a report must leave that out.
class NewestTerms {
 public:
  struct Point {
    Generation generation = 0;
    Generation published = 0;  // When its value was.

    auto operator<=>(const Point&) const = default;
  };

  explicit NewestTerms(Notebook::Kind kind) : kind_(kind) {}

  // Call it once the host has joined or resumed. Commit the notebook before each report.
  void keep_in(Notebook& notebook);

  Point of(const std::string& lease) const;
  // No effect unless it is later. The leases that were first reported on longest ago are forgotten.
  void raise(const std::string& lease, Point point);

 private:
  const Notebook::Kind kind_;
  Notebook* notebook_ = nullptr;
  std::map<std::string, Point> points_;
  std::deque<std::string> oldest_first_;
};

}  // namespace tenure
