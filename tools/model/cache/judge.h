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
  int id = 0;
};

// Checks the promises, from what clients are told and nothing else.
class Judge {
 public:
  void grant(const Grant& grant, Time now);
  void release(int id, int name);
  // Its holders have stopped, but their writes may land until `drained`.
  void reset(int id, Time drained);

  const std::vector<Grant>& holders(int name) const { return leases_[name].holders; }
  const Grant& last_writer(int name) const { return leases_[name].last_writer; }

  void require(bool holds, std::string_view otherwise);
  // The first thing that went wrong, if any.
  std::string_view breach() const { return breach_; }

 private:
  // Of the earlier holders that a grant must follow.
  struct Past {
    Generation generation = 0;
    Time drained = kLongAgo;
  };
  struct Lease {
    std::vector<Grant> holders;
    Grant last_writer;
    Past everybody;
    Past writers;
  };

  std::array<Lease, kNames> leases_;
  std::string_view breach_;
};

}  // namespace tenure::model::cache
