#pragma once

// The daemon's part in keeping protected devices read-only: see protect/settle.h. It gives the
// permits of its leases, and leaves each change of a flag to tenure-protect.

#include <string>

#include "daemon/holders/image_flags.h"
#include "platform/alarm.h"
#include "platform/io_threads.h"
#include "protect/notes.h"
#include "protocol/notebook.h"

namespace tenure {

class Protector {
 public:
  Protector(EventLoop& loop, ImageFlags& flags, Notebook& notebook, const std::string& socket,
            protect::Rules rules);

  // Call it once `flags` has the last daemon's grants, and before the loop runs.
  void start();
  void set_lock_disks(std::vector<std::string> addresses);
  // The result judges afresh the device at a disk's address. It blocks, and any thread may run it.
  std::function<void(const std::string&)> opener_of_lock_disks() const;

 private:
  Result<> take_over();
  void close(const BlockDevice& device);
  void settle_soon(const BlockDevice& device);
  // Every device, if it is given none. Then it sets the alarm.
  void settle(std::vector<BlockDevice> devices);
  void settle_the_unsettled();

  EventLoop& loop_;
  ImageFlags& flags_;
  std::string socket_;
  protect::Rules rules_;
  protect::Notes notes_;
  std::string last_failure_;
  bool is_settling_ = false;
  bool is_due_ = false;  // A device has been closed since the last look.
  bool are_all_due_ = false;
  IoThreads threads_{loop_.io(), {.threads = 1, .later = 1}};
  Alarm look_again_{loop_.io(), [this] { settle_the_unsettled(); }};
  Lifetime lifetime_;
};

// Fails if this program could not set the flags that those patterns ask for.
Result<> check_can_protect(const std::vector<std::string>& patterns);

}  // namespace tenure
