#pragma once

#include <memory>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure {

// Shows a daemon's successors whether the kernel still has one of its writes to a disk.
//
// The token is a set of locks on bytes of a file that they all inherit. It goes to the deputy with
// each write, and a lock lasts for as long as any process has it open.
class WriteToken {
 public:
  static Result<std::shared_ptr<const WriteToken>> make(int inherited_file, size_t place);
  WriteToken(FileDescriptor file, size_t place) : file_(std::move(file)), place_(place) {}

  int fd() const { return file_.get(); }
  // Whether an earlier daemon's token for this disk is still open.
  bool has_orphans() const;

  // Names the disk that writes go to from now on. Until the first call, they may go anywhere.
  void aim(uint32_t copy, uint64_t device) const;
  // Whether an orphan may be bound for that disk. It is another only if both numbers differ: a LUN
  // can have two devices, or be repaired as a new copy.
  bool has_orphans_here() const;

 private:
  FileDescriptor file_;
  size_t place_;
  mutable uint32_t copy_ = 0;
  mutable uint64_t device_ = 0;
};

}  // namespace tenure
