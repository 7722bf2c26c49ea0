#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenure {

// Runs a program for up to that long. The first line of its errors becomes the failure, with the
// next if that is one of virsh's errors too.
Result<std::string> output_of(std::vector<std::string> words, Duration patience = 30s);

}  // namespace tenure
