#pragma once

// A *cell* is the flag and the note of one group in one row, on one disk. Anybody may write both.

#include "model/cache/trip.h"

namespace tenure::model::cache {

using GroupPages = std::array<std::optional<Page>, kIdsInAGroup>;

void read_group(Trip& trip, const Image& image, int row, int group, GroupPages& into);
// A bad page may have any.
inline Keys keys_of(const std::optional<Page>& page) { return page ? page->keys : ~Keys(); }

// Nobody waits for it.
void send_note(Link link, int row, int group, Nonce nonce, const GroupPages& pages);

// Raises the flag, reads the pages and sends the note. Returns whether the flag was acknowledged.
Task<bool> refresh(Link link, int row, int group);
// The same in every row.
Task<bool> sweep(Link link, int group);

// Returns true once some host has raised every flag of this one's group, beginning after the call.
// Of hosts that call together, the last sweeps for all.
Task<bool> call_for_a_sweep(Link link);

}  // namespace tenure::model::cache
