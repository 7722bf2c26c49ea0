#pragma once

// How preload/permit.h asks guard/permits.h for leave to write. A request is one packet, with these
// fields and a zero byte after each. The answer is a zero byte, or the reason for a refusal. The
// asker sends a zero byte when it has done.

#include <array>
#include <string>
#include <string_view>

namespace tenure::libvirt {

struct PermitRequest {
  // One of the kinds below, or a command's: see guard/main.cc.
  std::string kind;
  std::string subject;
  std::string text;
  std::string call;   // It names the call of libvirtd that the asker serves.
  std::string guest;  // The UUID of the guest that this call works on, if any.

  std::array<std::string*, 5> fields() { return {&kind, &subject, &text, &call, &guest}; }
};

// The subject of each is a path.
// The call has just made the file, so it has nothing that could be lost.
inline constexpr std::string_view kMade = "made";
// libvirtd opens it. That may be for a guest that is arriving, as with its console's log.
inline constexpr std::string_view kOpen = "open";
// Any other write, truncation, renaming or removal.
inline constexpr std::string_view kChange = "change";
// libvirtd runs mount. Only under a tested release has the pool's start taken its device's lease.
inline constexpr std::string_view kMount = "mount";

}  // namespace tenure::libvirt
