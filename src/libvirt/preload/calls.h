#pragma once

// libvirtd loads this library ahead of libvirt, through LD_PRELOAD in its unit.
//
// libvirt tells no lock driver and no hook when it overwrites an image, and says too little of one
// that a guest gains. So the functions of this library stand in front of the C library's, in
// writes.cc, and of some of libvirt's, and have the leases taken first.

#include <dlfcn.h>

#include <cstdlib>
#include <memory>
#include <type_traits>

#include "libvirt/preload/guard.h"
#include "libvirt/preload/permit.h"

namespace tenure::libvirt {

using Text = std::unique_ptr<char, decltype(&std::free)>;

inline constexpr const char* kRefusal = "Failed to acquire lock: Tenure: ";

// The function of that name that this library stands in front of, or another of libvirt's.
template <typename Returned = int, typename... Arguments>
Returned call(const char* function, Arguments... arguments) {
  return reinterpret_cast<Returned (*)(Arguments...)>(dlsym(RTLD_NEXT, function))(arguments...);
}

// libvirt refuses such a client's call, and any user can be one.
bool is_read_only(void* connection);

// Gives the client the reason, unless it is empty.
bool is_refused(const std::string& refusal);

template <typename Returned>
Returned failed() {
  if constexpr (std::is_pointer_v<Returned>) {
    return nullptr;
  } else {
    return -1;
  }
}

template <typename Returned = int, typename... Arguments>
Returned call_behind(const auto& guard, const char* function, Arguments... arguments) {
  return is_refused(guard.refusal()) ? failed<Returned>() : call<Returned>(function, arguments...);
}

}  // namespace tenure::libvirt
