// Whatever the command, libvirt calls virDomainLockImageAttach before a running guest may open an
// image. These functions then add its path to what the driver passes: see named_image.h.
//
// They are private to libvirt. If it stops calling them, an image that cannot be found is refused.

#include <array>
#include <string_view>

#include "libvirt/named_image.h"
#include "libvirt/preload/calls.h"

namespace tenure::libvirt {
namespace {

// From libvirt's lock_driver.h.
constexpr unsigned kDisk = 0;
constexpr unsigned kLease = 1;
constexpr unsigned kReadOnly = 1;
struct Parameter {
  int type = 0;  // A string.
  const char* key = nullptr;
  const char* text = nullptr;
  std::array<char, 16 - sizeof(text)> rest_of_its_union{};
};

thread_local bool names_images = false;

int naming_images(const char* function, void* plugin, auto... arguments) {
  const std::string_view driver = call<const char*>("virLockManagerPluginGetName", plugin);
  names_images = driver == "sanlock";
  const int result = call(function, plugin, arguments...);
  names_images = false;
  return result;
}

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are private to libvirt.
namespace typed {

int virDomainLockImageAttach(void* plugin, const char* uri, void* domain, void* image) {
  return naming_images(__func__, plugin, uri, domain, image);
}

int virDomainLockImageDetach(void* plugin, void* domain, void* image) {
  return naming_images(__func__, plugin, domain, image);
}

int virLockManagerAddResource(void* lock, unsigned type, const char* name, size_t count,
                              Parameter* parameters, unsigned flags) {
  const int result = call(__func__, lock, type, name, count, parameters, flags);
  if (result < 0 || !names_images || type != kDisk || (flags & kReadOnly) != 0) return result;
  std::array<Parameter, 2> image{
      {{.key = "lockspace", .text = kNamingLockspace}, {.key = "path", .text = name}}};
  return call(__func__, lock, kLease, "image", image.size(), image.data(), flags);
}

}  // namespace typed
// NOLINTEND(readability-identifier-naming,google-runtime-int)

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming)
ONLY_WHERE_QUALIFIED(virDomainLockImageAttach)
ONLY_WHERE_QUALIFIED(virDomainLockImageDetach)
ONLY_WHERE_QUALIFIED(virLockManagerAddResource)
// NOLINTEND(readability-identifier-naming)
