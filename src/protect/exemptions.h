#pragma once

// Which devices the settings list, and which of those must not get the read-only flag all the same.

#include <optional>
#include <set>
#include <string>

#include "protect/family.h"
#include "protect/notes.h"

namespace tenure::protect {

// By one of its own names, or by those of what it is a part or a path of.
bool is_listed(const Member& member, const Family& family, const Rules& rules);

// Why none of the family may have the flag, as in "it is a lock disk". Linux writes to such a
// device without any lease. It reads the start of each part, and fails if it cannot.
Result<std::optional<std::string>> exemption_of(const Family& family, const Rules& rules);

// The permits of one family.
class Permits {
 public:
  Permits(const Family& family, const Notes& notes);

  // Whether one of them needs that member to be writable.
  bool cover(const Member& member) const;
  // Whether it has bytes of a device whose lease is ending.
  bool close(const Member& member) const;
  const std::set<pid_t>& waiting() const { return waiting_; }
  // Whether one may end with no word from anybody.
  bool can_lapse() const { return can_lapse_; }

 private:
  std::vector<const Member*> written_;
  std::vector<const Member*> closing_;
  std::set<pid_t> waiting_;
  bool can_lapse_ = false;
};

// Whether the running system's own files, or its swap, are on that very device.
bool has_system_files(const Member& member);
bool is_swap(const Member& member);

// What may be writing to the family's devices now.
class Writers {
 public:
  // It passes over the processes that wait for a lease. It throws as procfs::text_of does.
  Writers(const Family& family, const Permits& permits);

  // One that writes to that member's bytes, as in "process 17 has /dev/sdb open for writing".
  // One that has come too late for a lease's end does not count for that lease's bytes.
  std::optional<std::string> of(const Member& member) const;

 private:
  const Permits& permits_;
  std::vector<std::pair<const Member*, std::string>> found_;
};

}  // namespace tenure::protect
