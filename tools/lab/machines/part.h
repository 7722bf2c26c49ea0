#pragma once

#include <filesystem>
#include <string>

#include "lab/machines/share.h"

namespace tenure::lab {

struct PartOptions {
  std::filesystem::path workload;
  std::filesystem::path out;
  std::string hub;
  Share share;
  std::string listen;  // For a disk. If empty: NBD's port, on the address that reaches the hub.
  bool sync = true;
};

// `tenure-lab part`: plays one share of a workload, and sends the hub its records. Throws if it
// could not.
void be_part(const PartOptions& options);

}  // namespace tenure::lab
