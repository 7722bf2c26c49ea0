#pragma once

// What a client sends is checked here, before any of it is kept.

#include "base/result.h"
#include "wire/messages.h"

namespace tenure {

// Fails if the request is to be refused as a whole.
Result<> check_request(const wire::Request& request);
// Each lease of an acquire has an answer of its own. `image` may be null.
Result<> check_wanted(const LeaseRequest& lease, const Location* image);
// Drops the hints that would be copied for each of a user's grants, if they are long. A release
// then waits for more, and never for less.
void shorten_hints(wire::Request& request);

// What the daemon's copies of those take, for as long as their request is open.
size_t bytes_to_keep(const Location& location);
size_t bytes_to_keep(const std::vector<std::string>& names);

}  // namespace tenure
