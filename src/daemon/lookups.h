#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/node.h"

namespace tenure {

// Fresh reads of who holds a lease, for watches. All that are waiting share one read, and the reads
// are spaced out, so no number of watches can load the disks.
class Lookups {
 public:
  using Done = std::function<void(std::optional<LeaseStatus>)>;

  Lookups(Scheduler& scheduler, Node& node) : scheduler_(scheduler), node_(node) {
    tasks_.spawn(serve());
  }

  // `done` gets nothing if the disks could not be read.
  void add(const std::string& lease, Done done) {
    waiting_[lease].push_back(std::move(done));
    added_.notify();
  }

 private:
  Task<> serve();

  Scheduler& scheduler_;
  Node& node_;
  std::map<std::string, std::vector<Done>> waiting_;
  Signal added_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
