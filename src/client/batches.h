#pragma once

// Client's calls on many leases, in the form that the C interface uses too.

#include "client/holdings.h"
#include "tenure/client.h"
#include "wire/packed.h"

namespace tenure::batches {

Grants acquire_each(Client& client, wire::Packed leases, Client::Wait wait,
                    const Canceller* canceller);
Expected<std::vector<uint64_t>> acquire_all(Client& client, wire::Packed leases, Client::Wait wait,
                                            const Canceller* canceller);
// These fill in the caller.
Expected<> release(Client& client, Picks picks, Writes writes, Ends ends,
                   const Canceller* canceller);
Expected<> offer(Client& client, Picks picks, const Canceller* canceller);
// As in Holdings.
void forget_writes(Client& client);
// See ShareGuards.
void add_guard(Client& client, std::string_view name, uint64_t generation, const void* guard);

}  // namespace tenure::batches
