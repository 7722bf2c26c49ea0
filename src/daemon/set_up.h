#pragma once

#include "watchdog/feeder/feeder_client.h"

namespace tenure {

// Fails, with the remedy, unless this host is set up as safety needs. With a stand-in watchdog it
// is a test's host, and needs nothing.
//
// A daemon that `resumes` has a renewal to make, so it waits for neither systemd nor a server.
Result<> check_set_up(FeederClient& feeder, bool resumes);

// One of those checks, which only a daemon that does not resume makes.
Result<> check_forks_are_recorded();

}  // namespace tenure
