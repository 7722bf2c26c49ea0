#include "tenure/guard.h"

#include <unistd.h>

#include "client/batches.h"

namespace tenure {

// After any error but a refusal, the daemon finishes the release.
Guard::~Guard() {
  const Picks picks{
      .names = {lease_}, .generations = std::span(&generation_, 1), .scope_thread = gettid()};
  static_cast<void>(batches::release(client_, picks, Writes::kEnded, Ends::kGrantFirst, nullptr));
}

}  // namespace tenure
