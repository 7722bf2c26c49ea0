#pragma once

#include <sys/types.h>

#include <vector>

#include "images/failure_counts.h"
#include "images/location.h"

namespace tenure {

// Shows that each write which a QEMU has sent since the watch began has been acknowledged.
// Its calls block.
class WriteWatch {
 public:
  // `images` are those that it writes and another host can reach. It fails if that could never be
  // shown for one of them.
  static Result<WriteWatch> begin(pid_t pid, const std::vector<Location>& images);

  // False while QEMU may write. It fails if a write may have failed.
  Result<bool> have_writes_ended() const;
  // If so, the caller must also ask LostWrites.
  bool needs_kernel_log() const;

 private:
  struct Image {
    Location location;
    uint64_t mount = 0;
    FailureCounts failures;
  };

  Result<FailureCounts> failures_of(const Image& image) const;
  Result<bool> has_let_go() const;

  pid_t pid_ = 0;
  std::vector<Image> images_;
};

}  // namespace tenure
