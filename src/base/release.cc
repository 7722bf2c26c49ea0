#include "base/release.h"

#include <fmt/ranges.h>

namespace tenure {

ReleaseNumber this_release() { return {TENURE_VERSION_NUMBERS}; }

std::string release_as_text(ReleaseNumber release) {
  return release == ReleaseNumber() ? "" : fmt::format("{}", fmt::join(release, "."));
}

}  // namespace tenure
