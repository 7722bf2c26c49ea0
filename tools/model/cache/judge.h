#pragma once

#include <string_view>
#include <vector>

#include "model/cache/sectors.h"

namespace tenure::model::cache {

struct Grant {
  int name = 0;
  bool shared = false;
  Generation presents = 0;
  Generation generation = 0;
};

// Checks the promises, from what clients are told and nothing else.
class Judge {
 public:
  void grant(int incarnation, const Grant& grant, Time now);
  void release(int incarnation, int name);
  // Its holders have stopped, but their writes may land until `drained`.
  void reset(int incarnation, Time drained);

  void require(bool holds, std::string_view otherwise);
  // The first thing that went wrong, if any.
  std::string_view breach() const { return breach_; }

 private:
  struct Holder {
    int incarnation;
    bool shared;
  };
  // Of the earlier holders that a grant must follow.
  struct Past {
    Generation generation = 0;
    Time drained = kLongAgo;
  };
  struct Lease {
    std::vector<Holder> holders;
    Past everybody;
    Past writers;
  };

  std::array<Lease, kNames> leases_;
  std::string_view breach_;
};

}  // namespace tenure::model::cache
