#pragma once

// What Linux counts of the writes that have failed, timed out or been sent again on their way to an
// image. Any of those may still land. The calls fail for storage that has no such counts.

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace tenure {

struct FailureCounts {
  std::string text;  // It changes with each such write, and may for other reasons.
  // NVMe counts no errors, and only logs them. The text shows just its connections.
  bool needs_kernel_log = false;

  bool operator==(const FailureCounts&) const = default;
};

// `device` is a folder in sysfs, such as /sys/dev/block/254:0.
Result<FailureCounts> failures_of_device(const std::filesystem::path& device);
// For the files of the mount that has that ID. `process` is a folder such as /proc/1234.
Result<FailureCounts> failures_of_mount(uint64_t mount, const std::filesystem::path& process);

}  // namespace tenure
