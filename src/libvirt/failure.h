#pragma once

// libvirt shows sanlock_strerror's text for a result of -200 or below. So every failure gets such a
// result, and leaves its sentence for this thread's next sanlock_strerror.

#include <string_view>

#include "tenure/types.h"

namespace tenure::libvirt {

int fail(const Error& error, std::string_view prefix = "");
int refuse(std::string_view why);
int unsupported(std::string_view what);
// For a call that neither libvirt nor lvmlockd makes. It also says so on stderr: few callers ask
// why.
int not_for_this_program(const char* call);

}  // namespace tenure::libvirt
