#pragma once

#include "wire/messages.h"

namespace tenure::wire {

// An operator's command is not run again after a daemon's restart. Its target may have changed
// since, or a later command may have undone it.
inline bool runs_at_most_once(const Request& request) {
  if (const auto* lost = std::get_if<AboutLost>(&request))
    return lost->action == AboutLost::Action::kForget;
  return std::holds_alternative<Fence>(request) || std::holds_alternative<Cordon>(request) ||
         std::holds_alternative<FenceForCertain>(request) ||
         std::holds_alternative<SetTimers>(request) ||
         std::holds_alternative<LimitTimers>(request) ||
         std::holds_alternative<RepairDisk>(request) ||
         std::holds_alternative<ChangeVote>(request) ||
         std::holds_alternative<ChangeDisks>(request) ||
         std::holds_alternative<DeclareDiskGone>(request);
}

}  // namespace tenure::wire
