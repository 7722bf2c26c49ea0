#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/time.h"
#include "daemon/holders/users.h"

namespace tenure {

// The node follows a lease for a while after its last watch has ended. So a name counts against
// each user that has watched it for as long, or one could fill the node with brief watches.
class WatchedNames {
 public:
  // The name counts for as long as the result exists, and for that while afterwards.
  Result<std::shared_ptr<void>> charge(const User& user, const std::string& lease);

 private:
  struct Name {
    explicit Name(const User& user) : charge(user, Users::kWatchedNames) {}

    Charge charge;
    Time last_watched = kLongAgo;
  };

  std::map<std::pair<uid_t, std::string>, std::shared_ptr<Name>> names_;
};

}  // namespace tenure
