#pragma once

#include <string_view>

namespace tenure::libvirt {

// That of <tenure:ha priority="10" restart="no"/>, in a guest's <metadata>.
inline constexpr std::string_view kHaNamespace = "urn:tenure:ha:1";

}  // namespace tenure::libvirt
