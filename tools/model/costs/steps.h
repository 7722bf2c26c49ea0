#pragma once

// The steps of a ballot under flags and notes, which the designs put together in several ways.

#include <map>
#include <span>

#include "model/costs/cached_row.h"

namespace tenure::model::costs {

using Rows = std::map<int, CachedRow>;

Rows rows_of(Fleet& fleet, Host& host, std::span<const Name> names);
// Adds one request for each row.
Requests for_each(Rows& rows, Request (CachedRow::*make)(), Requests requests = {});
// The gates and the table's flag and note, which go with a round's first read of flags.
inline Requests head() { return {Request{10}}; }
// The pages, and unless there are no names, the record and the entries.
Requests claims(size_t names, size_t rows);

// Writes the claims with their flags, reads the flags, and writes the notes.
Task<> claim_and_look(Host& host, Rows& rows, size_t names);
// Of the group's hosts that call together, the last refreshes every row for them all.
Task<> call_for_a_sweep(Fleet& fleet, Host& host);
// Reads the groups that the notes do not clear. Where many are stale, it waits and looks again.
Task<> settle(Fleet& fleet, Host& host, Rows& rows);

}  // namespace tenure::model::costs
