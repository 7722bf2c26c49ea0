#pragma once

#include <string>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure {

// Reads the file in which a device says whether its timer is running. Unlike a file of our own, it
// cannot be tidied away or fall out of date.
Result<bool> read_state_file(const std::string& path);

// Locks other feeders out of a device, until this one ends. Whoever can open a file can lock it, so
// this is one that only the feeder's user can.
class FeederLock {
 public:
  Result<> take(const std::string& path);

 private:
  FileDescriptor file_;
};

}  // namespace tenure
