#pragma once

// libvirtd loads this library ahead of libvirt, through LD_PRELOAD in its unit.
//
// libvirt tells no lock driver and no hook when it overwrites a volume, and says too little of an
// image that a guest gains. But libvirtd serves each request by a call of libvirt's API. So the
// functions of this library stand in front of those, and have the leases taken first.

#include <dlfcn.h>

#include <cstdlib>
#include <memory>
#include <type_traits>

#include "libvirt/preload/guard.h"

namespace tenure::libvirt {

using Text = std::unique_ptr<char, decltype(&std::free)>;

// libvirt's own function of that name.
template <typename Returned = int, typename... Arguments>
Returned call(const char* function, Arguments... arguments) {
  return reinterpret_cast<Returned (*)(Arguments...)>(dlsym(RTLD_NEXT, function))(arguments...);
}

// libvirt refuses such a client's call, and any user can be one.
bool is_read_only(void* connection);

// Gives the client the reason, if the guard has refused.
bool is_refused(const Guard& guard);

template <typename Returned = int, typename... Arguments>
Returned call_behind(const Guard& guard, const char* function, Arguments... arguments) {
  if (!is_refused(guard)) return call<Returned>(function, arguments...);
  if constexpr (std::is_pointer_v<Returned>) {
    return nullptr;
  } else {
    return -1;
  }
}

}  // namespace tenure::libvirt
