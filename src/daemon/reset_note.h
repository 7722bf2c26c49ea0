#pragma once

#include <optional>

#include "protocol/vitals.h"
#include "watchdog/resets/notes.h"

namespace tenure {

// What the daemon knows that would explain a reset. Nothing, unless it has joined: an earlier
// daemon's reset may be pending. Nothing after the expiry either, as the disks may recover too
// late.
inline std::optional<ResetNote> reset_note(const Vitals& vitals, bool feeder_lost, Time now) {
  constexpr Duration kLate = 2s;
  if (feeder_lost) return ResetNote{Cause::kFeederGone};
  if (vitals.obeys_an_order) return ResetNote{Cause::kOrder};
  if (!vitals.renewed || !vitals.cluster) return std::nullopt;
  if (now >= *vitals.renewed + vitals.timers.expiry) return std::nullopt;
  if (vitals.found_dead) return ResetNote{Cause::kVerdict};
  if (now < *vitals.renewed + vitals.timers.slow_renew() + kLate) return ResetNote();
  ResetNote note{Cause::kDisks};
  for (size_t place = 0; place < vitals.disks.size(); ++place) {
    const Vitals::Disk& disk = vitals.disks[place];
    const std::string well = disk.delay >= kLate / 2 ? "slow to answer" : "ok";
    note.detail += fmt::format("{}disk {}: {}", place == 0 ? "" : "; ", place,
                               disk.status.detail.empty() ? well : disk.status.detail);
  }
  return note;
}

}  // namespace tenure
