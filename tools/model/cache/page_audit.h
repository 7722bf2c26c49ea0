#pragma once

#include "model/cache/trust.h"

namespace tenure::model::cache {

// Vouches for the cache of a disk that may have lost writes, once every host's pages are announced
// on a majority again. Until then, ballots do not count that cache.
Task<> keep_auditing_pages(Self& self, Trust& trust);

}  // namespace tenure::model::cache
