#include "libvirt/preload/standing.h"

#include <atomic>
#include <mutex>

#include "libvirt/preload/calls.h"
#include "libvirt/releases.h"

namespace tenure::libvirt {
namespace {

// Set only for a build that is qualified. It is never freed: threads run on while libvirtd exits.
std::atomic<const std::string*> standing = nullptr;
thread_local const char* refused_request = nullptr;

bool has_line(const std::string& text, std::string_view line) {
  return text.find('\n' + std::string(line) + '\n') != std::string::npos;
}

namespace typed {

// Each of libvirt's drivers asks this for the rules of access before it acts, and fails the call if
// it gets none. So here a call can be refused that this library has no function for.
// NOLINTNEXTLINE(readability-identifier-naming): it is libvirt's.
void* virAccessManagerGetDefault() {
  if (refused_request == nullptr) return call<void*>(__func__);
  std::string name = refused_request;
  name.erase(0, name.find("Dispatch") + std::string_view("Dispatch").size());
  is_refused("vir" + name + " is not guarded in this build of libvirt: see tenure libvirt qualify");
  return nullptr;
}

}  // namespace typed
}  // namespace

void learn_standing() {
  static std::once_flag once;
  std::call_once(once, [] {
    const Guard guard("standing", "-", "");
    if (has_line(guard.refusal(), Standing::kQualified))
      standing = new std::string(guard.refusal());
  });
}

bool is_qualified() { return standing != nullptr; }

void begin_request(const char* name) {
  const bool is_listed = is_qualified() && name != nullptr && has_line(*standing, name);
  refused_request = is_listed ? name : nullptr;
}

}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming)
ONLY_WHERE_QUALIFIED(virAccessManagerGetDefault)
// NOLINTEND(readability-identifier-naming)
