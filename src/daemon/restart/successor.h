#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "daemon/restart/vetting.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "platform/unix_socket.h"

namespace tenure {

// The program that is installed now where this one was started from, with the same arguments.
class Successor {
 public:
  Successor(EventLoop& loop, char** argv);

  // Asks it whether it could resume, and makes sure that nothing would hold up an exec.
  void vet(const Heritage& heritage, std::function<void(Result<>)> done);
  // Returns only if it fails. Clients that connect meanwhile wait in the backlog of `listener`.
  // `requests` are the names of those that it answers. With `again`, it gets a signal to restart.
  Result<> exec(int listener, const std::string& requests, bool again);

  // The rest is for the successor.
  // What this program said at its vetting, if a daemon executed it. Ask before the next two.
  static std::optional<std::string> vetted_words();
  // Whether a daemon was replaced to answer that request.
  bool was_run_for(const std::string& request) const;
  // Takes the listener that exec() left, or returns -1.
  static int inherit_listener();

 private:
  std::string program_;
  std::vector<std::string> arguments_;
  std::string words_;  // Of the last vetting.
  // The requests that the last restarts answered. Unset after a crash.
  std::optional<std::string> answered_;
  IoThreads threads_;
};

// Until the daemon handles these, they would kill it.
void hold_back_signals(bool held);

}  // namespace tenure
