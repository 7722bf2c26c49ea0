#pragma once

#include "protocol/core/bid.h"
#include "protocol/core/membership.h"

namespace tenure {

// With the cache, writes the page and the flag of a grant that was made under leave once more,
// after the time to ripen.
//
// A short rollback can erase both, and a later record covers that up. The host would then check in
// as usual, and yet a rival's search would pass over it. A rollback that erases both announcements
// is long, and a rival waits for check-ins until any claim under leave is that old: see Ripening.
// A new daemon announces every entry anyway.
class Reannouncer {
 public:
  Reannouncer(Disks& disks, Membership& member) : disks_(disks), member_(member) {}

  // For a bid that has won.
  void note_win(const Bid& bid);

 private:
  Task<> announce_once_ripe(std::string lease);

  Disks& disks_;
  Membership& member_;
  Scheduler& scheduler_ = disks_.scheduler();
  Tasks tasks_;
};

}  // namespace tenure
