#pragma once

// Lays a look out for a terminal of some size. It draws nothing.

#include <string>
#include <vector>

#include "cli/top/looks.h"

namespace tenure::cli {

// A tone only stresses what the text says, so nothing is lost without colours.
enum class Tone : uint8_t { kPlain, kGood, kWarning, kBad, kHeading };
struct Phrase {
  std::string text;  // Safe for a terminal.
  Tone tone = Tone::kPlain;
};
using ScreenLine = std::vector<Phrase>;

struct Viewport {
  size_t columns = 0;
  size_t rows = 0;
  size_t first_guest = 0;   // Among those in trouble. `lay_out` keeps it within them.
  size_t shown_guests = 0;  // It sets this.
};

// At most that many rows. A line may be too long, and must then be cut.
std::vector<ScreenLine> lay_out(const FleetLook& look, Viewport& viewport, Time now);

}  // namespace tenure::cli
