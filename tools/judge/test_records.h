#pragma once

// Short ways to write records in tests. Times are in seconds.

#include <vector>

#include "judge/files/history.h"

namespace tenure::judge {

inline ResultRecord call(double asked, double t, HostNumber host, Outcome outcome, Line line = 2,
                         const char* lease = "vm") {
  return {from_seconds(t), line, from_seconds(asked), host, 1, lease, outcome};
}

inline ResultRecord grant(double asked, double t, HostNumber host, uint64_t generation,
                          Line line = 2, const char* lease = "vm") {
  ResultRecord result = call(asked, t, host, Outcome::kGranted, line, lease);
  result.generation = generation;
  return result;
}

inline ResultRecord grant(double t, HostNumber host, uint64_t generation) {
  return grant(t, t, host, generation);
}

inline EndedRecord ended(double t, HostNumber host, uint64_t generation, Boot boot = 1) {
  return {from_seconds(t), host, boot, "vm", generation};
}

inline DownRecord down(double t, HostNumber host, Why why, Boot boot = 1) {
  return {from_seconds(t), host, boot, why};
}

inline JoinedRecord joined(double t, HostNumber host, uint32_t host_id, Boot boot = 1) {
  return {from_seconds(t), host, boot, host_id};
}

inline WriteRecord wrote(double t, uint64_t seq, uint64_t generation) {
  return {from_seconds(t), 0, seq, "vm", generation};
}

inline FaultRecord fault_on(double t, Line line, std::optional<Outage> outage = {}) {
  return {from_seconds(t), line, true, std::move(outage)};
}

inline FaultRecord fault_off(double t, Line line, std::optional<Outage> outage = {}) {
  return {from_seconds(t), line, false, std::move(outage)};
}

inline History history_of(const std::vector<Record>& records) {
  History history;
  for (const Record& record : records) history.add(record);
  return history;
}

}  // namespace tenure::judge
