#include "libvirt/status_file.h"

#include <pugixml.hpp>

namespace tenure::libvirt {

std::optional<GuestStatus> read_guest_status(const std::string& path) {
  pugi::xml_document document;
  if (!document.load_file(path.c_str())) return std::nullopt;
  const pugi::xml_node status = document.child("domstatus");
  return GuestStatus{.pid = status.attribute("pid").as_int(),
                     .state = status.attribute("state").value(),
                     .reason = status.attribute("reason").value(),
                     .lock_state = status.child_value("lockstate")};
}

}  // namespace tenure::libvirt
