#pragma once

// Whether somebody else has put data on a disk, which no command may then write in full.

#include "protocol/layout/header.h"

namespace tenure {

// Partition tables, volume managers and file systems all write here, and no host does.
inline constexpr Range kSignatures{0, Layout::kPorch.first + Layout::kPorch.count};

// Whether that sector is a copy of the signpost which nobody has overwritten.
bool is_signpost(const Bytes& start, SectorNo address);
// From sectors that begin with the disk's first. A header of ours proves nothing about these: it
// lies where most file systems write nothing until they fill up.
bool starts_with_other_data(const Bytes& start);
// As with_signpost, but a disk that starts with other data is not blank.
Label with_signatures(const Label& headers, const Bytes& start);

}  // namespace tenure
