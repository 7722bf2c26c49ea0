#pragma once

namespace tenure::disk {

// One for lock space and one for images, whose abandoned writes can outlast a longer drain check.
template <typename T>
struct BySpace {
  T locks;
  T images;
};

}  // namespace tenure::disk
