#pragma once

#include "protocol/io/cells.h"
#include "protocol/io/mirror.h"
#include "protocol/roster/roster.h"

namespace tenure {

// Gets a voucher for each trusted disk's cache. One host audits the pages for all, and its word is
// passed on in pulses, as that on the records is: see page_audit.h and vouching.h.
//
// The marks name the host that is auditing, so that the others wait, and know whom to listen to.
// That is only a hint. Any number may audit at once.
class CacheVouching {
 public:
  CacheVouching(Disks& disks, Roster& roster);

  // For a host that has an ID, since an audit writes.
  Task<> keep_auditing(HostId own_id, Mirror& mirror, Cells& cells);

 private:
  Task<> keep_listening(size_t place);
  Task<> listen(size_t place);
  Task<> accept(size_t place, CacheVoucher voucher);

  DiskSet worthwhile() const;
  DiskSet to_audit() const;
  Duration pace() const;
  Task<> stand_by(HostId own_id, Mirror& mirror, Cells& cells);
  Task<> keep_own_pages_whole(Mirror& mirror);
  Task<bool> has_another_auditor(HostId own_id);
  Task<> keep_the_job(HostId own_id);
  Task<> do_the_job(Cells& cells);
  Task<> audit(Cells& cells);

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_ = disks_.scheduler();
  // When a peer was last seen to vouch for each, even if too lately to be believed.
  std::vector<Time> heard_ = std::vector(kMaxDisks, kLongAgo);
  Tasks tasks_;
};

}  // namespace tenure
