#pragma once

#include <functional>
#include <optional>

#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "watchdog/resets/notes.h"

namespace tenure {

// Keeps one program's note up to date. A thread of its own does all the reading and writing, so a
// local disk that stalls costs the note and nothing else.
class Witness {
 public:
  // Returns the note as it should be now, or nothing to leave it as it is.
  using Observe = std::function<std::optional<ResetNote>()>;

  static constexpr Duration kInterval = 100ms;

  Witness(EventLoop& loop, Notes notes, Author author, Observe observe);

  // Logs the last reset, if there was one, and passes it on.
  void recall(std::function<void(const Reset&)> found);
  // Before the program ends: runs the loop until the note is written, or for 2 s.
  void settle();

 private:
  void look();

  EventLoop& loop_;
  Notes notes_;
  Author author_;
  Observe observe_;
  std::optional<ResetNote> written_;
  bool writing_ = false;
  bool failing_ = false;
  Alarm alarm_;
  IoThreads threads_;
};

}  // namespace tenure
