#pragma once

// libvirtd loads this library ahead of libvirt, through LD_PRELOAD in its unit.
//
// libvirt tells no lock driver and no hook when it overwrites an image, and says too little of one
// that a guest gains. So the functions of this library stand in front of the C library's, in
// writes.cc, and of some of libvirt's, and have the leases taken first.
//
// libvirt's public functions never change, but its private ones do, and a wrong guess at their
// arguments would crash libvirtd. So each of ours that stands for a private one either is
// ONLY_WHERE_QUALIFIED, or passes on ANY_ARGUMENTS unread.

#include <dlfcn.h>

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <type_traits>

#include "libvirt/preload/guard.h"
#include "libvirt/preload/permit.h"
#include "libvirt/preload/standing.h"

// More than any such function has ever taken, and each as wide as a pointer. It does no harm to
// read and pass on those that the caller did not give.
#define ANY_ARGUMENTS \
  Word a, Word b, Word c, Word d, Word e, Word f, Word g, Word h, Word i, Word j, Word k, Word l
#define THE_SAME_ARGUMENTS a, b, c, d, e, f, g, h, i, j, k, l

// Stands in front of libvirt's function with the one of that name in the namespace `typed`, but
// only under a build that is qualified. Under any other, it passes the arguments on unread.
#define ONLY_WHERE_QUALIFIED(function)                                                          \
  extern "C" Word function(ANY_ARGUMENTS) {                                                     \
    void* const next =                                                                          \
        is_qualified() ? reinterpret_cast<void*>(typed::function) : dlsym(RTLD_NEXT, __func__); \
    return reinterpret_cast<Word (*)(ANY_ARGUMENTS)>(next)(THE_SAME_ARGUMENTS);                 \
  }

namespace tenure::libvirt {

using Word = uintptr_t;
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
