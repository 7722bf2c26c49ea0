#pragma once

#include <string>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure {

// The file in which a device says whether its timer is running. Unlike a file of our own, it
// cannot be tidied away or fall out of date.
class StateFile {
 public:
  // Also locks out other feeders, until this one ends.
  Result<bool> running(const std::string& path);

 private:
  FileDescriptor file_;
};

}  // namespace tenure
