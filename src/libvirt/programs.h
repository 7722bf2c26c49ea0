#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "platform/programs.h"

namespace tenure::libvirt {

// Tells syslog, as in: guest "vm" TROUBLE: WHY
void report(const std::string& guest, std::string_view trouble, const std::string& why);

// libvirtd waits for its hooks and guards, and for their output to close. So this process exits
// with 0, and a copy of it does the work and reports any failure.
void in_the_background(const std::string& guest, std::string_view trouble,
                       const std::function<Result<>()>& work);

}  // namespace tenure::libvirt
