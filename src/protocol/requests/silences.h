#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/batcher.h"
#include "protocol/roster/roster.h"

namespace tenure {

// Unset unless a host that renewed that long ago is late.
std::optional<Silence> silence_after(Duration since_renewal, const Timers& timers);

// Finds out, for a refusal, whether the host that is in the way has stopped renewing. This host may
// not have read its pulses for minutes, so only a fresh read can tell.
class Silences {
 public:
  Silences(Disks& disks, Roster& roster);

  // Unset if the host renews, has a verdict, or cannot be read in a moment.
  Task<std::optional<Silence>> of(Holder host);

 private:
  std::optional<Silence> as_last_seen(HostId id) const;
  Task<bool> read_rings();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  std::set<HostId> wanted_;
  std::map<HostId, Time> read_at_;
  Time skips_until_ = kLongAgo;
  Batcher<bool> reads_{scheduler_, [this] { return read_rings(); }};
};

}  // namespace tenure
