#pragma once

// The search of one row on one disk, for the IDs that may have any of some keys.

#include "model/cache/cells.h"

namespace tenure::model::cache {

// All that a ballot learns from the cache.
struct Sight {
  void add(const Sight& other) {
    suspects |= other.suspects;
    floor = std::max(floor, other.floor);
  }

  Ids suspects;
  Generation floor = 0;  // At least each generation of those names that any other ID has had.
};

// A row's cells as they were read. Those that were bad or not read are unset.
struct Index {
  ByGroup<std::optional<Nonce>> flags;
  ByGroup<std::optional<Note>> notes;
};

// A claim's flag, which the disk has acknowledged.
struct Flagged {
  Nonce nonce = 0;
  Index early;         // Read while that was written. Only its notes may be used.
  bool stood = false;  // The screen found it unchanged.
};

// Adds to `sight`, and returns false if the disk fails. With `own`, it sends that flag's note.
Task<bool> screen(Link link, int row, Groups open, Keys keys, Flagged* own, Sight& sight);

}  // namespace tenure::model::cache
