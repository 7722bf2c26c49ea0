#pragma once

// When a host counts as silent, and how every answer says so.

#include <fmt/core.h>

#include <cmath>
#include <string>

namespace tenure {

// Another host's age is an estimate, so it gets some slack.
inline bool is_late(double renewed_ago_s, double renew_interval_s) {
  constexpr double kSlackSeconds = 3;
  return renewed_ago_s > renew_interval_s + kSlackSeconds;
}

// To follow a phrase that names a holder. The times are as in Silence.
inline std::string describe_silence(double silent_s, double moves_in_s) {
  return fmt::format(
      "; that host has been silent for at least {:.0f} s: if that lasts, the lease can move {}",
      silent_s,
      moves_in_s > 0 ? fmt::format("in about {:.0f} s", std::ceil(moves_in_s))
                     : "once a running host has found it dead");
}

}  // namespace tenure
