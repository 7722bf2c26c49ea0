// libvirtd loads this ahead of libvirt, through LD_PRELOAD in its unit.
//
// libvirt tells no lock driver and no hook when it overwrites a volume, and says too little of a
// disk that is plugged in, or of a save. But libvirtd serves each request by a call of libvirt's
// public API. So these functions stand in front of those, and have the leases taken first.

#include <dlfcn.h>

#include <cstdlib>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "libvirt/guard.h"

namespace tenure::libvirt {
namespace {

// From libvirt's public headers.
constexpr unsigned kConnectReadOnly = 1;
constexpr unsigned kAffectLive = 1;
constexpr unsigned kAffectConfig = 2;
constexpr unsigned kResizeShrink = 4;
constexpr int kFromLocking = 42;
constexpr int kInternalError = 1;

using Text = std::unique_ptr<char, decltype(&std::free)>;

std::mutex mutex;
std::set<void*> read_only_connections;
std::map<void*, std::unique_ptr<Guard>> uploads;  // By their streams.

// The programs that libvirtd runs would inherit it, and virsh in a hook would take leases twice.
[[gnu::constructor]] void hide_from_children() { unsetenv("LD_PRELOAD"); }

template <typename Returned = int, typename... Arguments>
Returned call(const char* function, Arguments... arguments) {
  return reinterpret_cast<Returned (*)(Arguments...)>(dlsym(RTLD_NEXT, function))(arguments...);
}

// libvirt refuses such a client's call, and any user can be one.
bool is_read_only(void* connection) {
  const std::scoped_lock lock(mutex);
  return read_only_connections.contains(connection);
}

// The public API cannot set an error. Without this private function, the refusal has no reason.
int refuse(const Guard& guard) {
  using Report = void (*)(int, int, const char*, const char*, size_t, const char*, ...);
  if (const auto report = reinterpret_cast<Report>(dlsym(RTLD_NEXT, "virReportErrorHelper"))) {
    report(kFromLocking, kInternalError, __FILE_NAME__, __func__, __LINE__,
           "Failed to acquire lock: Tenure: %s", guard.refusal().c_str());
  }
  return -1;
}

// With `kept`, the leases outlast a call that succeeds.
template <typename... Arguments>
int rewrite(void* volume, std::unique_ptr<Guard>* kept, const char* function,
            Arguments... arguments) {
  if (is_read_only(call<void*>("virStorageVolGetConnect", volume)))
    return call(function, volume, arguments...);
  const Text path(call<char*>("virStorageVolGetPath", volume), std::free);
  if (!path) return -1;
  auto guard = std::make_unique<Guard>("volume", path.get(), "");
  if (!guard->refusal().empty()) return refuse(*guard);
  const int result = call(function, volume, arguments...);
  if (result >= 0 && kept != nullptr) *kept = std::move(guard);
  return result;
}

// qemu-img resizes the other formats, and takes the leases itself.
bool is_resized_by_libvirtd(void* volume) {
  const Text xml(call<char*>("virStorageVolGetXMLDesc", volume, 0U), std::free);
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

template <typename... Arguments>
int plug(void* domain, const char* xml, unsigned scope, const char* function,
         Arguments... arguments) {
  const bool only_defined = (scope & (kAffectLive | kAffectConfig)) == kAffectConfig;
  if (xml == nullptr || only_defined || is_read_only(call<void*>("virDomainGetConnect", domain)))
    return call(function, domain, arguments...);
  const Guard guard("plug", call<const char*>("virDomainGetName", domain), xml);
  return guard.refusal().empty() ? call(function, domain, arguments...) : refuse(guard);
}

template <typename... Arguments>
int save(void* domain, const char* file, const char* function, Arguments... arguments) {
  if (file == nullptr || is_read_only(call<void*>("virDomainGetConnect", domain)))
    return call(function, domain, arguments...);
  const Guard guard("save", call<const char*>("virDomainGetName", domain), file);
  return guard.refusal().empty() ? call(function, domain, arguments...) : refuse(guard);
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are libvirt's.
extern "C" {

void* virConnectOpenAuth(const char* name, void* auth, unsigned flags) {
  void* const connection = call<void*>(__func__, name, auth, flags);
  const std::scoped_lock lock(mutex);
  read_only_connections.erase(connection);
  if ((flags & kConnectReadOnly) != 0) read_only_connections.insert(connection);
  return connection;
}

int virStorageVolDelete(void* volume, unsigned flags) {
  return rewrite(volume, nullptr, __func__, flags);
}

int virStorageVolWipe(void* volume, unsigned flags) {
  return rewrite(volume, nullptr, __func__, flags);
}

int virStorageVolWipePattern(void* volume, unsigned algorithm, unsigned flags) {
  return rewrite(volume, nullptr, __func__, algorithm, flags);
}

int virStorageVolResize(void* volume, unsigned long long capacity, unsigned flags) {
  if ((flags & kResizeShrink) != 0 && is_resized_by_libvirtd(volume))
    return rewrite(volume, nullptr, __func__, capacity, flags);
  return call(__func__, volume, capacity, flags);
}

int virStorageVolUpload(void* volume, void* stream, unsigned long long offset,
                        unsigned long long length, unsigned flags) {
  std::unique_ptr<Guard> guard;
  const int result = rewrite(volume, &guard, __func__, stream, offset, length, flags);
  const std::scoped_lock lock(mutex);
  if (guard) uploads[stream] = std::move(guard);
  return result;
}

int virStreamFinish(void* stream) { return end_stream(__func__, stream); }
int virStreamAbort(void* stream) { return end_stream(__func__, stream); }

int virDomainAttachDevice(void* domain, const char* xml) {
  return plug(domain, xml, kAffectLive, __func__, xml);
}

int virDomainAttachDeviceFlags(void* domain, const char* xml, unsigned flags) {
  return plug(domain, xml, flags, __func__, xml, flags);
}

int virDomainUpdateDeviceFlags(void* domain, const char* xml, unsigned flags) {
  return plug(domain, xml, flags, __func__, xml, flags);
}

int virDomainSave(void* domain, const char* file) { return save(domain, file, __func__, file); }

int virDomainSaveFlags(void* domain, const char* file, const char* xml, unsigned flags) {
  return save(domain, file, __func__, file, xml, flags);
}

int virDomainSaveParams(void* domain, void* parameters, int count, unsigned flags) {
  const char* file = nullptr;
  call("virTypedParamsGetString", parameters, count, "file", &file);
  return save(domain, file, __func__, parameters, count, flags);
}

int virDomainBlockCopy(void* domain, const char* disk, const char* xml, void* parameters, int count,
                       unsigned flags) {
  return plug(domain, xml, kAffectLive, __func__, disk, xml, parameters, count, flags);
}
}
// NOLINTEND(readability-identifier-naming,google-runtime-int)
