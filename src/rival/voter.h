#pragma once

#include "protocol/hosts/membership.h"
#include "protocol/hosts/vigil.h"
#include "rival/bucket.h"

namespace tenure::rival {

// This host and one disk.
struct Voter {
  Link& link() const { return disks[place]; }
  Scheduler& scheduler() const { return disks.scheduler(); }

  // Tries until the disk answers.
  Task<Buffer> read(Range range) const;
  // Sends it once, and returns only when it has ended. False means that it may have landed or not.
  Task<bool> write(Extent extent) const;

  // Whether no write of the token's host can land on this disk any more.
  bool gone(const Token& token) const;
  // Waits a part of the time since `began`, while learning whether the token's host is gone.
  Task<> linger(Token token, Time began) const;

  Disks& disks;
  Roster& roster;
  Membership& member;
  Vigil& vigil;
  size_t place;
};

}  // namespace tenure::rival
