#pragma once

#include <optional>

#include "protocol/vitals.h"
#include "watchdog/resets/notes.h"

namespace tenure {

// What the daemon knows that would explain a reset. Nothing, unless it has joined: an earlier
// daemon's reset may be pending.
inline std::optional<Note> reset_note(const Vitals& vitals, bool feeder_lost, Time now) {
  constexpr Duration kLate = 2s;
  if (feeder_lost) return Note{Cause::kFeederGone};
  if (!vitals.renewed || !vitals.cluster) return std::nullopt;
  if (now < *vitals.renewed + vitals.cluster->timers.renew + kLate) return Note();
  Note note{Cause::kDisks};
  for (size_t place = 0; place < vitals.disks.size(); ++place) {
    const std::string& detail = vitals.disks[place].status.detail;
    note.detail +=
        fmt::format("{}disk {}: {}", place == 0 ? "" : "; ", place, detail.empty() ? "ok" : detail);
  }
  return note;
}

}  // namespace tenure
