#pragma once

#include "protocol/layout/filter.h"

namespace tenure {

// A writer that stands in line also shows in its filter its *cohort*: roughly when it asked. So the
// table alone puts a long line nearly in order. That is only a hint, and a host may leave it out.
enum class Cohort : uint64_t {};

inline constexpr uint64_t kTicketsInACohort = 1 << 17;  // About an eighth of a second.
// More would crowd a filter.
inline constexpr size_t kMostWaitsWithCohorts = 24;

constexpr Cohort cohort_of(uint64_t ticket) { return Cohort{ticket / kTicketsInACohort}; }

inline Filter::Positions waiting_since(const LeaseKey& key, Cohort cohort) {
  const uint64_t salt = scramble(static_cast<uint64_t>(cohort) + 1);
  return Filter::positions({key.low ^ salt, key.high ^ salt}, EntryState::kWaiting);
}

}  // namespace tenure
