#pragma once

// What the preloaded library may do under this build of libvirt: see libvirt/releases.h.

namespace tenure::libvirt {

// In a daemon of libvirt's, before its drivers start. Only the first call counts.
void learn_standing();
// False until then.
bool is_qualified();

// This thread begins a client's request. `name` may be read only if the build is qualified.
void begin_request(const char* name);

}  // namespace tenure::libvirt
