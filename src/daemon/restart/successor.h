#pragma once

#include <functional>
#include <string>
#include <vector>

#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "platform/unix_socket.h"
#include "protocol/disk.h"
#include "protocol/layout/sector.h"

namespace tenure {

// What a successor must share with this daemon to carry on for it.
struct Heritage {
  std::string socket;
  std::string watchdog_socket;
  ClusterId cluster = 0;  // 0 until the disks have shown it.
};

// The program that is installed now where this one was started from, with the same arguments.
class Successor {
 public:
  // The hidden option that asks a program whether it could take over, and for nothing else.
  static constexpr std::string_view kVetOption = "--could-succeed";

  Successor(EventLoop& loop, char** argv);

  // Asks it whether it could resume, and makes sure that nothing would hold up an exec.
  void vet(const Heritage& heritage, std::function<void(Result<>)> done);
  // Returns only if it fails. Clients that connect meanwhile wait in the backlog of `listener`.
  Result<> exec(int listener);

  // The rest is for the successor.
  // `asked` is the value of kVetOption, and `own` what its settings say. It writes to no disk.
  static bool answer_vetting(EventLoop& loop, const std::string& asked, Heritage own,
                             const std::string& host_name, const std::vector<std::string>& disks);
  // Whether a daemon executed this process. Ask before listen().
  static bool was_vetted();
  // Takes the listener that exec() left, if there is one.
  static Result<UnixAcceptor> listen(EventLoop& loop, const std::string& path);

 private:
  std::string program_;
  std::vector<std::string> arguments_;
  IoThreads threads_;
};

// Until the daemon handles these, they would kill it.
void hold_back_signals(bool held);

}  // namespace tenure
