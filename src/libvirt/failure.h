#pragma once

// libvirt shows sanlock_strerror's text for a result of -200 or below. So every failure gets such a
// result, and leaves its sentence for this thread's next sanlock_strerror.

#include <string_view>

#include "tenure/types.h"

namespace tenure::libvirt {

int fail(const Error& error);
int refuse(std::string_view why);
int unsupported(std::string_view what);

}  // namespace tenure::libvirt
