#pragma once

#include <string>

#include "blackbox/client/image_writer.h"

namespace blackbox {

// Each leaves a write of the device's first sector with the kernel, where it can outlive this
// process. They throw if they cannot.
void write_to_the_cache(const std::string& device, const Sector& sector);
void write_through_a_ring(const std::string& device, const Sector& sector);

}  // namespace blackbox
