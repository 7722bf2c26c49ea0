#pragma once

// Who has an image open, readers included. It only explains a wait or refuses one: /proc misses
// some openers, so nothing is freed on its word.
//
// These calls block, and throw as procfs::text_of does.

#include <sys/types.h>

#include <string>
#include <vector>

#include "images/location.h"

namespace tenure::image_openers {

struct Opener {
  std::string cause;  // For the status, after "waits for".
  pid_t pid = 0;      // 0 unless it is a process.
  bool writes = false;
  bool is_hidden = false;  // It may be only a request in flight.
};

// One that has the device open, or anything on it. It looks at `suspect` first.
Opener find(dev_t device, pid_t suspect);

// For each image, whether that process would keep its lease from ending.
std::vector<bool> include(pid_t pid, const std::vector<Location>& images);

}  // namespace tenure::image_openers
