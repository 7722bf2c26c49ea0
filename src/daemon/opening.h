#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "images/carried_names.h"

namespace tenure {

// What a daemon writes to its folder before it takes clients: the socket, and the notes beside it.
// That can block for as long as the file system does, so a daemon that has leases to keep does it
// on a thread, and renews meanwhile.
struct Opening {
  struct Outcome {
    int listener = -1;  // The caller's to close.
    std::vector<std::string> unapplied;
    std::vector<std::string> warnings;
  };

  Result<Outcome> run() const;

  std::string socket;
  std::optional<std::string> group;
  int inherited_listener = -1;
  ImageNames names;
  Uncarried rule_for_names{};
  std::string settings;
  // Unless it does, a setting that cannot be applied fails the start.
  bool succeeds = false;
};

}  // namespace tenure
