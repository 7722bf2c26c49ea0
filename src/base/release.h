#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace tenure {

// The three numbers of a release of Tenure. All are 0 if it is not known.
using ReleaseNumber = std::array<uint8_t, 3>;

ReleaseNumber this_release();
// As in "0.4.0", or empty if it is not known.
std::string release_as_text(ReleaseNumber release);

}  // namespace tenure
