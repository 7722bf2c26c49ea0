#pragma once

#include <string_view>

namespace tenure::libvirt {

// That of <tenure:ha priority="10" restart="no"/>, in a guest's <metadata>.
inline constexpr std::string_view kHaNamespace = "urn:tenure:ha:1";
// That of <rescue generation="N"/>, which is there only while tenure-ha starts the guest.
inline constexpr std::string_view kRescueNamespace = "urn:tenure:rescue:1";
// That of <cpu mode="host-model"/>: see processors.h.
inline constexpr std::string_view kProcessorNamespace = "urn:tenure:cpu:1";

}  // namespace tenure::libvirt
