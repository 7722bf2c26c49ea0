#include "libvirt/guest_xml.h"

#include <pugixml.hpp>

#include "libvirt/resource.h"

namespace tenure::libvirt {

std::optional<GuestStatus> read_guest_status(const std::string& path) {
  pugi::xml_document document;
  if (!document.load_file(path.c_str())) return std::nullopt;
  const pugi::xml_node status = document.child("domstatus");
  GuestStatus guest{.pid = status.attribute("pid").as_int(),
                    .state = status.attribute("state").value(),
                    .reason = status.attribute("reason").value(),
                    .lock_state = status.child_value("lockstate")};
  for (const pugi::xml_node lease : status.child("domain").child("devices").children("lease")) {
    guest.lease_paths[lease_name(lease.child_value("lockspace"), lease.child_value("key"))] =
        lease.child("target").attribute("path").value();
  }
  return guest;
}

std::optional<std::string> io_uring_disk(const std::string& definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str());
  const pugi::xml_node disk =
      document.select_node("/domain/devices/disk[driver/@io='io_uring' and not(readonly)]").node();
  if (!disk) return std::nullopt;
  return disk.child("target").attribute("dev").value();
}

}  // namespace tenure::libvirt
