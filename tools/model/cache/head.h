#pragma once

// The *head* is the gates and the table's own flag and note. It tells of the IDs that the rows'
// notes do not cover: those that are newly open, and those without pages.

#include "model/cache/trip.h"

namespace tenure::model::cache {

// What a host remembers of it.
struct Head {
  Groups open;
  ByDisk<std::optional<TableNote>> notes;
};

// Adds the IDs that a search would miss, if it began with `assumed`. Brings `known` up to date.
Task<bool> read_head(Link link, Head assumed, Head& known, Ids& suspects);

// Raises the flag, reads the records and sends the note. Returns whether the flag was acknowledged.
Task<bool> refresh_table(Link link);

}  // namespace tenure::model::cache
