#pragma once

#include <functional>
#include <optional>

#include "platform/event_loop.h"
#include "watchdog/feeder/feeder_server.h"
#include "watchdog/resets/notes.h"

namespace tenure {

// Resets an armed host through the kernel, in the two cases where the device has let it down. It
// needs a feeder that runs, so no promise rests on it.
//
// - The device has not fired: it is late, the firmware holds it, or its driver was unbound.
// - The host has woken from a suspend. Its clock stood still, so its holders would write on for
//   good beside whoever has taken their leases. This only cuts that short.
class Backstop {
 public:
  using Observe = std::function<FeederServer::Situation()>;

  Backstop(EventLoop& loop, Observe observe, std::function<void()> reset = reset_now);

  // The reset follows in a moment, which leaves time for this note.
  const std::optional<ResetNote>& tripped() const { return tripped_; }

 private:
  [[noreturn]] static void reset_now();

  void look();
  bool has_slept();
  void trip(ResetNote note, std::string_view why);

  EventLoop& loop_;
  Observe observe_;
  Duration slept_at_most_ = Duration::max();  // Since boot, at the last look.
  std::optional<ResetNote> tripped_;
  Alarm next_look_;
  Alarm reset_;
};

}  // namespace tenure
