#pragma once

// The events that the daemon learns of, and its node does not.

#include "protocol/events/event_page.h"
#include "tenure/lost.h"

namespace tenure::monitor {

events::Event reset_event(const std::string& sentence, const std::string& host);
events::Event restart_event(const LostLease& guest, const std::string& host);
events::Event give_up_event(const LostLease& guest);

}  // namespace tenure::monitor
