#include "libvirt/preload/calls.h"

#include <mutex>
#include <set>

namespace tenure::libvirt {
namespace {

// From libvirt's public headers.
constexpr unsigned kConnectReadOnly = 1;
constexpr int kFromLocking = 42;
constexpr int kInternalError = 1;

std::mutex mutex;
std::set<void*> read_only_connections;

}  // namespace

bool is_read_only(void* connection) {
  const std::scoped_lock lock(mutex);
  return read_only_connections.contains(connection);
}

// The public API cannot set an error. Without this private function, the refusal has no reason.
bool is_refused(const std::string& refusal) {
  if (refusal.empty()) return false;
  using Report = void (*)(int, int, const char*, const char*, size_t, const char*, ...);
  if (const auto report = reinterpret_cast<Report>(dlsym(RTLD_NEXT, "virReportErrorHelper"))) {
    report(kFromLocking, kInternalError, __FILE_NAME__, __func__, __LINE__, "%s%s", kRefusal,
           refusal.c_str());
  }
  return true;
}

}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTNEXTLINE(readability-identifier-naming): it is libvirt's.
extern "C" void* virConnectOpenAuth(const char* name, void* auth, unsigned flags) {
  void* const connection = call<void*>(__func__, name, auth, flags);
  const std::scoped_lock lock(mutex);
  read_only_connections.erase(connection);
  if ((flags & kConnectReadOnly) != 0) read_only_connections.insert(connection);
  return connection;
}
