#pragma once

// libvirt's driver passes only the MD5 of an image's path, or nothing. So when a guest gains or
// loses a file or a device that it may write, the preloaded library ends the driver's list with a
// resource that is no lease. Its path is the image's.

#include <string>

namespace tenure::libvirt {

inline constexpr const char* kNamingLockspace = "__TENURE__IMAGE__";

struct NamedImage {
  std::string path;
  bool shared = false;
};

}  // namespace tenure::libvirt
