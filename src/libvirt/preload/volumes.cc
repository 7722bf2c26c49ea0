// The calls that change a volume in ways which writes.cc cannot see: through the library of a
// network protocol, or through LVM, ZFS or parted.

#include "libvirt/preload/calls.h"

namespace tenure::libvirt {
namespace {

bool cannot_write(void* volume) {
  return is_read_only(call<void*>("virStorageVolGetConnect", volume));
}

// The calls of libvirt report their own errors.
int with_volume(void* volume, const char* kind, const char* text, const auto& act) {
  const Text path(call<char*>("virStorageVolGetPath", volume), std::free);
  if (!path) return -1;
  const Permit permit(kind, path.get(), text);
  return is_refused(permit.refusal()) ? -1 : act();
}

int wipe(void* volume, const char* function, auto... arguments) {
  const auto act = [&] { return call(function, volume, arguments...); };
  return cannot_write(volume) ? act() : with_volume(volume, "volume", "", act);
}

Text describe_pool_of(void* volume) {
  void* const pool = call<void*>("virStoragePoolLookupByVolume", volume);
  if (pool == nullptr) return {nullptr, std::free};
  Text xml(call<char*>("virStoragePoolGetXMLDesc", pool, 0U), std::free);
  call("virStoragePoolFree", pool);
  return xml;
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are libvirt's.
extern "C" {

int virStorageVolDelete(void* volume, unsigned flags) {
  const auto act = [&] { return call("virStorageVolDelete", volume, flags); };
  if (cannot_write(volume)) return act();
  const Text pool = describe_pool_of(volume);
  return pool ? with_volume(volume, "delete", pool.get(), act) : -1;
}

int virStorageVolWipe(void* volume, unsigned flags) { return wipe(volume, __func__, flags); }

int virStorageVolWipePattern(void* volume, unsigned algorithm, unsigned flags) {
  return wipe(volume, __func__, algorithm, flags);
}

// libvirt works out the new size from the one that it last saw. To describe a volume, it looks
// anew.
int virStorageVolResize(void* volume, unsigned long long capacity, unsigned flags) {
  const auto act = [&] { return call("virStorageVolResize", volume, capacity, flags); };
  if (cannot_write(volume)) return act();
  return with_volume(volume, "volume", "", [&] {
    return Text(call<char*>("virStorageVolGetXMLDesc", volume, 0U), std::free) ? act() : -1;
  });
}
}
// NOLINTEND(readability-identifier-naming,google-runtime-int)
