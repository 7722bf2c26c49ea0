#pragma once

#include <cstdint>
#include <string>

#include "tenure/client.h"

namespace tenure {

// Gives up a grant at the end of a scope. The lease then stays held until each process that was
// started under it has ended, but the destructor does not wait for that. The image's disks drain
// too, since a return or a cancelled thread can leave a write unanswered. The client must outlive
// it.
class Guard {
 public:
  Guard(Client& client, std::string lease, uint64_t generation);
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  // It does nothing if the grant has been released, and closes it if it is on offer. Of several
  // shares of one lease, a thread releases or offers the newest that it took.
  ~Guard();

  // Says that every write has been acknowledged, and that none follows. It spares the drain, unless
  // an exception ends the scope.
  void writes_have_ended() { writes_ = Writes::kEnded; }

 private:
  Client& client_;
  std::string lease_;
  uint64_t generation_;
  int32_t thread_;
  Writes writes_ = Writes::kAborted;
};

}  // namespace tenure
