#pragma once

// The read-only flags that a daemon has set for a moment, and must clear again.
//
// Linux does not say who set a flag. So each has a note, a link in /run, from before it is
// set until after it is cleared. However a daemon ends, the next one finds them all.
//
// The calls that change a flag block.

#include <vector>

#include "base/result.h"
#include "images/location.h"

namespace tenure::flag_notes {

std::vector<BlockDevice> all();
// Whether its daemon has ended, or has become this one. A second cluster's may run beside it.
bool is_left_over(const BlockDevice& device);
bool has(const BlockDevice& device);

// It passes over those that are read-only already.
Result<> set(const std::vector<BlockDevice>& devices);
// It passes over those that have no note.
Result<> clear(const std::vector<BlockDevice>& devices);
// Their flags stay.
void forget(const std::vector<BlockDevice>& devices);
// With no regard to notes.
Result<> change(const std::vector<BlockDevice>& devices, bool read_only);

}  // namespace tenure::flag_notes
