#pragma once

#include <stop_token>

#include "cli/run/job.h"
#include "tenure/client.h"

namespace tenure::cli {

// Until the command has ended, keeps GuestFacts::has_ordinary_pages true of the guest that it runs.
// tenure-ha does so too, but this host may not run that, and the host that restarts the guest would
// then count its free huge pages as room.
void keep_noting_pages(const std::stop_token& ended, Client& client, const Job& job,
                       uint64_t generation, const Canceller* canceller);

}  // namespace tenure::cli
