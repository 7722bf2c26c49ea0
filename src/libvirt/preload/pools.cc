// The calls by which libvirtd builds, mounts, adds to and deletes pools.

#include <optional>
#include <utility>

#include "libvirt/preload/calls.h"

namespace tenure::libvirt {
namespace {

// From libvirt's public headers.
constexpr unsigned kInactiveXml = 1;
constexpr unsigned kCreateWithBuild = 1;
constexpr unsigned kCreateWithFormat = 2 | 4;
// From its storage_conf.h and storage_backend.h.
constexpr int kFileSystemPool = 1;
struct Backend {
  int type;
  void* find_sources;
  void* check_pool;
  int (*start_pool)(void*);
};

int (*libvirts_mount)(void*) = nullptr;
thread_local std::optional<Permit> of_this_call;

// An autostart comes here too, and makes no call of the API.
int mount_pool(void* pool) {
  of_this_call.reset();  // A build is over, and its leases would keep the mount's out.
  void* const definition = call<void*>("virStoragePoolObjGetDef", pool);
  const Text xml(call<char*>("virStoragePoolDefFormat", definition), std::free);
  const Guard guard("pool", "start", xml ? xml.get() : "");
  return is_refused(guard.refusal()) ? -1 : libvirts_mount(pool);
}

// Null for a start with no build, which writes only if it mounts.
const char* change_at_start(unsigned flags) {
  if ((flags & kCreateWithFormat) != 0) return "format";
  return (flags & kCreateWithBuild) != 0 ? "start-and-build" : nullptr;
}

template <typename Returned, typename... Arguments>
Returned guarded(const char* change, const char* xml, const char* function,
                 Arguments... arguments) {
  const Returned returned =
      call_behind<Returned>(of_this_call.emplace("pool", change, xml), function, arguments...);
  of_this_call.reset();
  return returned;
}

// A pool that is started takes on its latest definition.
template <typename Returned = int, typename... Arguments>
Returned change_pool(void* pool, const char* change, const char* function, Arguments... arguments) {
  if (change == nullptr || is_read_only(call<void*>("virStoragePoolGetConnect", pool)))
    return call<Returned>(function, pool, arguments...);
  const unsigned which = call("virStoragePoolIsActive", pool) == 1 ? 0 : kInactiveXml;
  const Text xml(call<char*>("virStoragePoolGetXMLDesc", pool, which), std::free);
  return guarded<Returned>(change, xml ? xml.get() : "", function, pool, arguments...);
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming): they are libvirt's.
extern "C" {

// This is private to libvirt, which calls it as it loads its drivers.
Word virStorageBackendRegister(ANY_ARGUMENTS) {
  learn_standing();
  auto* const backend = reinterpret_cast<Backend*>(a);  // NOLINT(performance-no-int-to-ptr)
  if (is_qualified() && backend->type == kFileSystemPool && backend->start_pool != mount_pool) {
    libvirts_mount = std::exchange(backend->start_pool, mount_pool);
    // libvirt will take those that are mounted to have started.
    const Guard guard("pool", "adopt", "");
  }
  return call<Word>(__func__, THE_SAME_ARGUMENTS);
}

void* virStorageVolCreateXML(void* pool, const char* xml, unsigned flags) {
  return change_pool<void*>(pool, "add", __func__, xml, flags);
}

void* virStorageVolCreateXMLFrom(void* pool, const char* xml, void* original, unsigned flags) {
  return change_pool<void*>(pool, "add", __func__, xml, original, flags);
}

int virStoragePoolBuild(void* pool, unsigned flags) {
  return change_pool(pool, flags != 0 ? "format" : "build", __func__, flags);
}

int virStoragePoolCreate(void* pool, unsigned flags) {
  return change_pool(pool, change_at_start(flags), __func__, flags);
}

void* virStoragePoolCreateXML(void* connection, const char* xml, unsigned flags) {
  const char* const change = change_at_start(flags);
  if (xml == nullptr || change == nullptr || is_read_only(connection))
    return call<void*>(__func__, connection, xml, flags);
  return guarded<void*>(change, xml, __func__, connection, xml, flags);
}

int virStoragePoolDelete(void* pool, unsigned flags) {
  return change_pool(pool, "delete", __func__, flags);
}
}
// NOLINTEND(readability-identifier-naming)
