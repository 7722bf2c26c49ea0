#pragma once

// Where the images of a call are, for the daemon, which follows no client's path.

#include <string>
#include <vector>

#include "wire/messages.h"

namespace tenure {

// For each lease that names an image, or whose name is the absolute path of one.
std::vector<wire::Located> locate_images(const wire::Packed& leases);
// Whether that lease's path now leads elsewhere than in an `earlier` result of locate_images.
bool has_moved(const wire::Packed& leases, uint32_t index,
               const std::vector<wire::Located>& earlier);
std::vector<wire::Located> locate_names(const std::vector<std::string>& names);
// For every one, even if there is nothing there.
std::vector<wire::Located> locate_paths(const std::vector<std::string>& paths);
// For each lease whose image is a block device.
std::vector<wire::Located> locate_devices(const std::vector<LeaseRequest>& leases);
// For each exclusive lease whose image is a file.
std::vector<wire::Located> locate_files(const std::vector<LeaseRequest>& leases);

}  // namespace tenure
