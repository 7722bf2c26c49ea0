#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cli/run/left_mounts.h"
#include "tenure/canceller.h"
#include "tenure/types.h"

namespace tenure::cli {

class StartedGuests;

struct Ending {
  int exit_code = 0;  // The command's, or 128 plus the signal that killed it.
  Writes writes = Writes::kEnded;
  bool left_running = false;       // It left a mount, or a signal ended the wait for its processes.
  bool had_grandchildren = false;  // If so, Linux may not have counted all their writes.
  bool changed_program = false;    // The command became another, as chroot and nsenter do.
  bool ran_mount = false;
  bool same_mounts = false;       // No file system has become writable since it began.
  bool left_only_mounts = false;  // And they are not what it was for.
  bool had_named_guests = false;  // As in StartedGuests.
  Time began{};
  Time ended{};  // With its last process.
};

struct Command {
  std::vector<std::string> words;
  int socket = -1;  // The holder's connection to the daemon.
  bool writes_to_images = true;
  bool is_election = false;
  LeftMounts mounts;
  bool is_rescue = false;
  const StartedGuests* guests = nullptr;  // Null if none keeps its leases.
};

// Runs the command and passes signals on to it. It waits for the command, its descendants, whoever
// they have given the socket, and the file systems that they leave mounted.
// Those signals are blocked before `started` runs, and stay blocked afterwards.
Ending supervise(Command command, const std::function<void()>& started = [] {});

// Whether one of those signals has come since, and is still blocked.
bool signal_pending();

// From now on, those signals use the canceller that this returns.
const Canceller* cancel_on_signals();
// The last of them that has come since, or 0.
int cancelling_signal();

}  // namespace tenure::cli
