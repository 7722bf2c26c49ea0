#include "libvirt/guest_xml.h"

#include <pugixml.hpp>

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// In the other kinds of pool, a volume's name does not give its path.
std::string volume_path(const pugi::xml_node& source, const fs::path& pools) {
  pugi::xml_document document;
  document.load_file((pools / source.attribute("pool").value()).concat(".xml").c_str());
  const pugi::xml_node folder =
      document
          .select_node(
              "//pool[@type='dir' or @type='fs' or @type='netfs' or @type='logical']/target/path")
          .node();
  if (!folder) return "";
  return std::string(folder.child_value()) + "/" + source.attribute("volume").value();
}

std::string path_of(const pugi::xml_node& source, const fs::path& pools) {
  if (source.attribute("pool")) return volume_path(source, pools);
  return source.select_node("@file | @dev | @dir").attribute().value();
}

// A transient disk's writes go to an overlay of this QEMU's own.
std::vector<GuestStatus::Disk> writable_among(const pugi::xml_node& devices,
                                              const fs::path& pools) {
  std::vector<GuestStatus::Disk> disks;
  for (const auto& found : devices.select_nodes("disk[source and not(readonly or transient)]")) {
    const pugi::xml_node disk = found.node();
    const pugi::xml_node source = disk.child("source");
    const std::string_view type = disk.attribute("type").value();
    const bool local = type == "file" || type == "block" || type == "dir" || type == "volume";
    std::string path = local ? path_of(source, pools) : "";
    const bool empty_drive = local && path.empty() && !source.attribute("pool");
    if (empty_drive) continue;
    disks.push_back({.target = disk.child("target").attribute("dev").value(),
                     .local = local,
                     .path = std::move(path),
                     .shared = !disk.child("shareable").empty(),
                     .raw = !disk.select_node("driver[@type='raw']").node().empty(),
                     .cache = disk.child("driver").attribute("cache").value()});
    for (const auto& server : source.select_nodes("host/@name | host/@socket"))
      disks.back().servers.emplace_back(server.attribute().value());
  }
  return disks;
}

std::vector<std::string> paths_at(const pugi::xml_node& top, const char* sources,
                                  const fs::path& pools) {
  std::vector<std::string> paths;
  for (const auto& source : top.select_nodes(sources)) {
    if (std::string path = path_of(source.node(), pools); !path.empty())
      paths.push_back(std::move(path));
  }
  return paths;
}

// A transient disk's source is its image at first, and then the overlay that libvirt has made.
constexpr const char* kReadOnly =
    "disk[readonly or transient]/source[not(contains(@file, '.TRANSIENT-'))] | "
    "disk/backingStore//source";
constexpr const char* kCached =
    "disk[not(driver/@cache = 'none' or driver/@cache = 'directsync')]//source";

}  // namespace

std::optional<GuestStatus> read_guest_status(const fs::path& file, const fs::path& pools) {
  pugi::xml_document document;
  // A key that is only blanks must stay as it is, to be refused.
  if (!document.load_file(file.c_str(), pugi::parse_default | pugi::parse_ws_pcdata_single))
    return std::nullopt;
  const pugi::xml_node status = document.child("domstatus");
  const pugi::xml_node domain = status.child("domain");
  GuestStatus guest{.name = domain.child_value("name"),
                    .uuid = domain.child_value("uuid"),
                    .pid = status.attribute("pid").as_int(),
                    .state = status.attribute("state").value(),
                    .reason = status.attribute("reason").value(),
                    .job = status.child("job").attribute("async").value(),
                    .lock_state = status.child_value("lockstate"),
                    .disks = writable_among(domain.child("devices"), pools)};
  for (const pugi::xml_node lease : domain.child("devices").children("lease")) {
    guest.leases.push_back({lease.child_value("lockspace"), lease.child_value("key"),
                            lease.child("target").attribute("path").value()});
  }
  guest.read_only = paths_at(domain.child("devices"), kReadOnly, pools);
  guest.cached = paths_at(domain.child("devices"), kCached, pools);
  guest.images = paths_at(status, ".//disk//source | blockjobs//source", pools);
  return guest;
}

std::vector<GuestStatus::Disk> writable_disks(const std::string& definition,
                                              const fs::path& pools) {
  pugi::xml_document document;
  document.load_string(definition.c_str());
  return writable_among(document.child("domain").child("devices"), pools);
}

std::string uuid_in(const std::string& definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str());
  return document.child("domain").child_value("uuid");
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
