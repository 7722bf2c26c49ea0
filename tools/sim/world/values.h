#pragma once

// The values that simulated leaders publish, and the checks on what observers are told.

#include "protocol/api.h"
#include "sim/world/context.h"

namespace tenure::sim {

// A value of random length that no other request has, and the same after one more change.
std::string fresh_value(Random& random);
std::string revised(Random& random, const std::string& value);

// Fails the run if the term has been granted or seen with another request's value.
void check_value(Context& context, const std::string& lease, Generation term,
                 const std::string& value);

// What one watcher has been told.
class WatchLog {
 public:
  // Fails the run if it is no change, is older than what came before, or names a term that ended.
  void add(Context& context, HostNumber host, const LeaseStatus& status);
  // Unset until the first call.
  const std::optional<LeaseStatus>& last() const { return last_; }
  // A new daemon may repeat the last news, but may not go back.
  void begin_again() { last_.reset(); }

 private:
  std::optional<LeaseStatus> last_;
  Generation ended_ = 0;
  std::pair<Generation, size_t> newest_;  // The term, and its value's revision.
};

}  // namespace tenure::sim
