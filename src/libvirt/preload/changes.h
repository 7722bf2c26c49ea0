#pragma once

#include <string>

#include "libvirt/preload/calls.h"

namespace tenure::libvirt {

// Null if a call with those flags acts only on the guest's next start.
inline const char* if_live(const char* text, unsigned flags) {
  constexpr unsigned kAffectLive = 1;
  constexpr unsigned kAffectConfig = 2;
  return (flags & (kAffectLive | kAffectConfig)) == kAffectConfig ? nullptr : text;
}

// Makes a call that may change a running guest's definition: see guard/changes.h for `kind` and
// `text`. With no `text`, it changes nothing.
template <typename Call>
auto changing(void* domain, const char* kind, const char* text, Call make_call) {
  using Returned = decltype(make_call());
  if (text == nullptr || is_read_only(call<void*>("virDomainGetConnect", domain)))
    return make_call();
  Guard guard("change", call<const char*>("virDomainGetName", domain),
              kind + (" " + std::string(text)));
  const Returned returned = is_refused(guard.refusal()) ? failed<Returned>() : make_call();
  if (returned == failed<Returned>()) guard.note_failure();
  return returned;
}

}  // namespace tenure::libvirt
