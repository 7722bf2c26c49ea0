#pragma once

// Which holders each process descends from. The daemon gives a holder a *tag*, and the kernel
// copies a thread's tags at each fork, even while no daemon runs. No process can shed or copy one.

#include <set>
#include <string>

#include "daemon/holders/fork_programs.h"
#include "daemon/holders/holder_id.h"
#include "platform/event_loop.h"

namespace tenure {

class ForkRecord {
 public:
  using Tag = uint64_t;  // 0 is none.

  // One process's.
  class Tags {
   public:
    bool has(Tag tag) const;
    // Whether it has been given to every process that was forked with its mark before.
    bool has_whole(Tag tag) const;
    bool may_have_forked() const { return entry_.has_forked != 0; }

   private:
    friend class ForkRecord;

    fork_programs::Entry entry_;
  };

  explicit ForkRecord(EventLoop& loop) : loop_(loop) {}

  // Holders with one mark have one tag. It is 0 if this daemon can keep no record. Until it is
  // dropped, it gives way to no other.
  Tag take_tag(const HolderId& holder);
  void drop_tag(Tag tag) { in_use_.extract(tag); }

  bool exists() const { return shared_.has_value(); }
  // It fails, and logs why, if the process runs on without it.
  Result<> add(pid_t pid, Tag tag, bool is_whole = false);
  // A process that has gone has none.
  Result<Tags> tags_of(pid_t pid) const;
  // Whether the kernel has lacked the memory for a fork's tags since that holder came.
  bool has_lost_forks_of(const HolderId& holder) const;

 private:
  Result<> try_to_add(pid_t pid, Tag tag, bool is_whole);
  Result<uint64_t*> place_for(Tag tag, fork_programs::Entry& entry) const;

  EventLoop& loop_;
  Result<fork_programs::Shared> shared_ = fork_programs::find_or_start();
  fork_programs::Spreader spreader_;
  std::multiset<Tag> in_use_;
  bool complained_ = false;
};

}  // namespace tenure
