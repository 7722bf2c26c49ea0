// The calls by which libvirtd itself overwrites volumes.

#include <cstring>
#include <map>
#include <mutex>

#include "libvirt/preload/calls.h"

namespace tenure::libvirt {
namespace {

std::mutex mutex;
std::map<void*, std::unique_ptr<Guard>> uploads;  // By their streams.

// Unset after an error, which has been reported.
std::unique_ptr<Guard> guard_volume(void* volume, const char* kind = "volume",
                                    const char* text = "") {
  const Text path(call<char*>("virStorageVolGetPath", volume), std::free);
  if (!path) return nullptr;
  auto guard = std::make_unique<Guard>(kind, path.get(), text);
  return is_refused(*guard) ? nullptr : std::move(guard);
}

bool cannot_write(void* volume) {
  return is_read_only(call<void*>("virStorageVolGetConnect", volume));
}

template <typename... Arguments>
int rewrite(void* volume, const char* function, Arguments... arguments) {
  if (cannot_write(volume)) return call(function, volume, arguments...);
  const auto guard = guard_volume(volume);
  return guard ? call(function, volume, arguments...) : -1;
}

// libvirtd looks at the volume afresh for this.
Text describe(void* volume) {
  return {call<char*>("virStorageVolGetXMLDesc", volume, 0U), std::free};
}

Text describe_pool_of(void* volume) {
  void* const pool = call<void*>("virStoragePoolLookupByVolume", volume);
  if (pool == nullptr) return {nullptr, std::free};
  Text xml(call<char*>("virStoragePoolGetXMLDesc", pool, 0U), std::free);
  call("virStoragePoolFree", pool);
  return xml;
}

// qemu-img resizes the other formats, and takes the leases itself.
bool is_resized_by_libvirtd(void* volume) {
  const Text xml = describe(volume);
  const char* const format = xml ? std::strstr(xml.get(), "<format ") : nullptr;
  return format == nullptr || (std::string_view(format).starts_with("<format type='raw'") &&
                               std::strstr(xml.get(), "<encryption") == nullptr);
}

int end_stream(const char* function, void* stream) {
  const int result = call(function, stream);
  const std::scoped_lock lock(mutex);
  uploads.erase(stream);
  return result;
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are libvirt's.
extern "C" {

int virStorageVolDelete(void* volume, unsigned flags) {
  if (cannot_write(volume)) return call(__func__, volume, flags);
  const Text pool = describe_pool_of(volume);
  const auto guard = pool ? guard_volume(volume, "delete", pool.get()) : nullptr;
  return guard ? call(__func__, volume, flags) : -1;
}

int virStorageVolWipe(void* volume, unsigned flags) { return rewrite(volume, __func__, flags); }

int virStorageVolWipePattern(void* volume, unsigned algorithm, unsigned flags) {
  return rewrite(volume, __func__, algorithm, flags);
}

// libvirt truncates the file to a size that it works out from the one it last saw.
int virStorageVolResize(void* volume, unsigned long long capacity, unsigned flags) {
  if (cannot_write(volume) || !is_resized_by_libvirtd(volume))
    return call(__func__, volume, capacity, flags);
  const auto guard = guard_volume(volume);
  return guard && describe(volume) ? call(__func__, volume, capacity, flags) : -1;
}

int virStorageVolUpload(void* volume, void* stream, unsigned long long offset,
                        unsigned long long length, unsigned flags) {
  if (cannot_write(volume)) return call(__func__, volume, stream, offset, length, flags);
  auto guard = guard_volume(volume);
  if (!guard || call(__func__, volume, stream, offset, length, flags) < 0) return -1;
  const std::scoped_lock lock(mutex);
  uploads[stream] = std::move(guard);
  return 0;
}

int virStreamFinish(void* stream) { return end_stream(__func__, stream); }
int virStreamAbort(void* stream) { return end_stream(__func__, stream); }
}
// NOLINTEND(readability-identifier-naming,google-runtime-int)
