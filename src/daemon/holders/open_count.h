#pragma once

// The device mapper counts who has each of its devices open: descriptors, mappings, mounts, devices
// on top, and requests that outlive their process. No other kind of device has such a count.

#include <sys/types.h>

#include <functional>
#include <optional>
#include <vector>

namespace tenure::open_count {

struct Map {
  size_t openers = 0;
  std::vector<dev_t> holders;  // The devices on top. Each is among the openers.
  // It only passes requests on, as a partition's map does. A thin pool or a mirror writes by
  // itself.
  bool is_passive = false;
};

// Unset if it is not the device mapper's, or this process may not ask. It opens no block device.
std::optional<Map> ask(dev_t device);
// False if it has no count.
bool is_zero(dev_t device);

// The device, and then the idle maps on it, if nothing else has any of them open. Otherwise empty.
// udev makes such maps of its own accord, for whatever partitions or volumes a guest has written.
std::vector<dev_t> if_closed(dev_t device,
                             const std::function<std::optional<Map>(dev_t)>& ask_about = ask);

}  // namespace tenure::open_count
