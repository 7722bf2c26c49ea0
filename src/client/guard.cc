#include "tenure/guard.h"

#include "client/batches.h"
#include "client/scopes.h"

namespace tenure {

Guard::Guard(Client& client, std::string lease, uint64_t generation)
    : client_(client), lease_(std::move(lease)), generation_(generation), thread_(scopes::enter()) {
  batches::add_guard(client_, lease_, generation_, this);
}

// After any error but a refusal, the daemon finishes the release.
Guard::~Guard() {
  scopes::leave(thread_);
  const Picks picks{.names = {lease_},
                    .generations = std::span(&generation_, 1),
                    .ends_a_scope = true,
                    .guard = this};
  static_cast<void>(batches::release(client_, picks, writes_, Ends::kGrantFirst, nullptr));
}

}  // namespace tenure
