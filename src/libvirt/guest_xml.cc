#include "libvirt/guest_xml.h"

#include <cctype>
#include <pugixml.hpp>
#include <regex>

#include "base/in_quotes.h"
#include "libvirt/comeback/metadata.h"

#include "images/network_disks.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// A key that is only blanks must stay as it is, to be refused.
constexpr unsigned kKeepBlanks = pugi::parse_default | pugi::parse_ws_pcdata_single;

std::string text_at(const pugi::xml_node& top, const char* query) {
  return pugi::xpath_query(query).evaluate_string(top);
}

std::vector<std::string> attributes_at(const pugi::xml_node& top, const char* query) {
  std::vector<std::string> values;
  for (const auto& found : top.select_nodes(query)) values.emplace_back(found.attribute().value());
  return values;
}

std::string address_at(const pugi::xml_node& source) {
  return network_address(text_at(source, "@protocol"), text_at(source, "@name"),
                         text_at(source, "host/@name | host/@socket"),
                         text_at(source, "host/@port"));
}

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text) {
    const bool plain = std::isalnum(letter) != 0 || letter == '/' || letter == ':';
    encoded += plain ? std::string(1, static_cast<char>(letter)) : fmt::format("%{:02X}", letter);
  }
  return encoded;
}

// By the first <host> of that <source>.
std::string url_at(const pugi::xml_node& source, const std::string& protocol, std::string name) {
  std::string server = text_at(source, "host/@name");
  if (server.find(':') != std::string::npos) server = "[" + server + "]";
  if (const std::string port = text_at(source, "host[1]/@port"); !port.empty())
    server += ":" + port;
  if (protocol == "rbd") {
    const std::string snapshot = text_at(source, "snapshot/@name");
    const std::string config = text_at(source, "config/@file");
    const auto part = [](const char* start, const std::string& text) {
      return text.empty() ? "" : start + std::regex_replace(text, std::regex(R"([:\\])"), R"(\$&)");
    };
    return part("rbd:", name) + part("@", snapshot) + part(":mon_host=", server) +
           part(":conf=", config);
  }
  if (protocol == "iscsi" && name.find('/') == std::string::npos) name += "/0";
  // libiscsi decodes nothing in a target's name.
  const std::string path = protocol == "iscsi" ? name : percent_encoded(name);
  if (const std::string socket = text_at(source, "host/@socket"); !socket.empty())
    return fmt::format("{}+unix:///{}?socket={}", protocol, path, percent_encoded(socket));
  const std::string query = text_at(source, "@query");
  // A slash at the start of an NBD export is part of its name.
  const bool has_slash = path.starts_with('/') && protocol != "nbd";
  return fmt::format("{}://{}{}{}{}{}", protocol, server, has_slash ? "" : "/", path,
                     query.empty() ? "" : "?", query);
}

// An array may show each initiator another LUN under one number.
std::string detour_in(const pugi::xml_node& source) {
  return text_at(source, "name(slices/slice | initiator[iqn])");
}

GuestStatus::Disk volume_at(const pugi::xml_node& source, const fs::path& pools) {
  pugi::xml_document document;
  document.load_file((pools / source.attribute("pool").value()).concat(".xml").c_str());
  const pugi::xml_node pool = document.select_node("//pool").node();
  const std::string_view kind = pool.attribute("type").value();
  const std::string volume = source.attribute("volume").value();
  GuestStatus::Disk disk{.local = true,
                         .servers = attributes_at(pool, "source/host/@name | source/device/@path")};
  // In the other kinds of pool, a volume's name does not give its path.
  if (kind == "dir" || kind == "fs" || kind == "netfs" || kind == "logical")
    disk.path = text_at(pool, "target/path") + "/" + volume;
  // libvirt turns these into network disks. Their names are as in "unit:0:0:1".
  if (kind == "iscsi-direct" || text_at(source, "@mode") == "direct") {
    disk.local = false;
    const std::string name =
        text_at(pool, "source/device/@path") + "/" + volume.substr(volume.rfind(':') + 1);
    disk.address = network_address("iscsi", name);
    disk.url = url_at(pool.child("source"), "iscsi", name);
    disk.detour = detour_in(pool.child("source"));
  }
  return disk;
}

// Only where it lies.
GuestStatus::Disk disk_at(const pugi::xml_node& source, const fs::path& pools) {
  GuestStatus::Disk disk;
  if (source.attribute("pool")) {
    disk = volume_at(source, pools);
  } else if (source.attribute("protocol")) {
    disk = {.address = address_at(source),
            .url = url_at(source, text_at(source, "@protocol"), text_at(source, "@name")),
            .servers = attributes_at(source, "host/@name | host/@socket")};
  } else {
    const std::string type = text_at(source, "../@type");
    disk = {.local = type != "nvme" && type != "vhostuser",
            .path = text_at(source, "@file | @dev | @dir")};
  }
  if (disk.address.starts_with("iscsi://"))
    disk.servers.push_back(fs::path(disk.address).parent_path().filename());
  if (disk.detour.empty()) disk.detour = detour_in(source);
  return disk;
}

// QEMU opens a transient disk for writing until libvirt has made its overlay, which is that QEMU's
// own. With shareBacking, the overlay comes first.
constexpr const char* kWritable =
    "disk[not(readonly or transient/@shareBacking = 'yes')]"
    "/source[not(../transient and contains(@file, '.TRANSIENT-'))]";
constexpr const char* kReadOnly =
    "disk[readonly or transient/@shareBacking = 'yes']/source[not(contains(@file, '.TRANSIENT-'))]"
    " | disk/backingStore//source";
constexpr const char* kCached =
    "disk[not(driver/@cache = 'none' or driver/@cache = 'directsync')]//source[not(@protocol)]";
constexpr const char* kHeaded =
    "disk//source[(../driver | ../format)/@type[. = 'qcow2' or . = 'vmdk']]";
constexpr const char* kMayBeHeaded =
    "disk//source[not((../driver | ../format)/@type[. != 'qcow2' and . != 'vmdk'])]";
constexpr const char* kOutputs =
    ".//log/@file | .//source/@path | graphics//@socket | audio[@type = 'file']/@path"
    " | audio/output/@dev | interface/backend/@logFile | tpm/backend/device/@path"
    " | memory/source/path/text() | pstore/path/text()";
constexpr const char* kSockets =
    ".//source[@mode = 'bind' or @mode = 'server']/@path | graphics//@socket";

// In a definition, or in one device's XML.
std::vector<std::string> paths_in_devices(const std::string& xml, const char* query) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  const pugi::xml_node devices = document.child("domain").child("devices");
  std::vector<std::string> paths;
  for (const auto& found : (devices ? devices : document.root()).select_nodes(query))
    paths.emplace_back(found.attribute() ? found.attribute().value() : found.node().value());
  return paths;
}

std::vector<GuestStatus::Disk> writable_among(const pugi::xml_node& devices,
                                              const fs::path& pools) {
  std::vector<GuestStatus::Disk> disks;
  for (const auto& found : devices.select_nodes(kWritable)) {
    const pugi::xml_node element = found.node().parent();
    GuestStatus::Disk disk = disk_at(found.node(), pools);
    const bool empty_drive = disk.local && disk.path.empty() && !found.node().attribute("pool");
    if (empty_drive) continue;
    disk.target = text_at(element, "target/@dev");
    disk.shared = !element.child("shareable").empty();
    disk.raw = text_at(element, "driver/@type") == "raw";
    disk.cache = text_at(element, "driver/@cache");
    disks.push_back(std::move(disk));
  }
  return disks;
}

std::vector<GuestStatus::Lease> leases_among(const pugi::xml_node& devices) {
  std::vector<GuestStatus::Lease> leases;
  for (const pugi::xml_node lease : devices.children("lease")) {
    leases.push_back({lease.child_value("lockspace"), lease.child_value("key"),
                      lease.child("target").attribute("path").value()});
  }
  return leases;
}

// It leaves out empty drives.
std::vector<GuestStatus::Disk> disks_at(const pugi::xml_node& top, const char* sources,
                                        const fs::path& pools) {
  std::vector<GuestStatus::Disk> disks;
  for (const auto& source : top.select_nodes(sources)) {
    GuestStatus::Disk disk = disk_at(source.node(), pools);
    if (!disk.image().empty() || source.node().attribute("pool")) disks.push_back(std::move(disk));
  }
  return disks;
}

std::vector<std::string> images_at(const pugi::xml_node& top, const char* sources,
                                   const fs::path& pools) {
  std::vector<std::string> images;
  for (const auto& source : top.select_nodes(sources)) {
    if (std::string image = disk_at(source.node(), pools).image(); !image.empty())
      images.push_back(std::move(image));
  }
  return images;
}

std::string scsi_device_at(const pugi::xml_node& source) {
  if (text_at(source, "@protocol") == "iscsi") return address_at(source);
  const pugi::xml_node address = source.child("address");
  return fmt::format("{}:{}:{}:{}", text_at(source, "substring-after(adapter/@name, 'scsi_host')"),
                     address.attribute("bus").as_uint(), address.attribute("target").as_uint(),
                     address.attribute("unit").as_ullong());
}

std::vector<GuestStatus::Disk> backing_among(const pugi::xml_node& devices, const fs::path& pools) {
  std::vector<GuestStatus::Disk> bases = disks_at(devices, "disk/backingStore//source", pools);
  std::erase_if(bases, [](const GuestStatus::Disk& base) { return base.image().empty(); });
  return bases;
}

void read_disks(const pugi::xml_node& devices, const fs::path& pools, GuestStatus& guest) {
  guest.disks = writable_among(devices, pools);
  guest.read_only = images_at(devices, kReadOnly, pools);
  guest.backing = backing_among(devices, pools);
  guest.cached = images_at(devices, kCached, pools);
  guest.headed = disks_at(devices, kHeaded, pools);
  guest.reads_unknown_volume = std::ranges::any_of(
      disks_at(devices, kReadOnly, pools), [](const auto& disk) { return disk.image().empty(); });
  for (const auto& source : devices.select_nodes("hostdev[@type = 'scsi'][not(readonly)]/source"))
    guest.scsi_devices.push_back(scsi_device_at(source.node()));
  guest.fd_groups = attributes_at(devices, "disk//source/@fdgroup | ../os/nvram/source/@fdgroup");
  guest.adapters = attributes_at(devices, "hostdev[@type = 'scsi_host']/source/@wwpn");
  for (const auto& address : devices.select_nodes("hostdev[@type = 'pci']/source/address")) {
    const auto part = [&](const char* name) { return address.node().attribute(name).as_uint(); };
    guest.adapters.push_back(fmt::format("{:04x}:{:02x}:{:02x}.{:x}", part("domain"), part("bus"),
                                         part("slot"), part("function")));
  }
  for (const auto& path : devices.select_nodes("memory/source/path"))
    guest.memories.emplace_back(path.node().child_value());
  for (const auto& last : devices.select_nodes("disk//source[not(../backingStore)]")) {
    const Overlay overlay{disk_at(last.node(), pools).image(),
                          text_at(last.node(), "../driver/@type | ../format/@type")};
    const bool is_there = !overlay.image.empty() || last.node().attribute("pool");
    if (is_there && can_have_base(overlay.format)) guest.overlays.push_back(overlay);
  }
}

std::vector<GuestStatus::Disk> firmware_of(const pugi::xml_node& domain, const fs::path& pools) {
  std::vector<GuestStatus::Disk> files = disks_at(domain, "os/nvram/source", pools);
  for (const auto& found :
       domain.select_nodes("os/nvram | os/loader[@type = 'pflash' and not(@readonly = 'yes')]")) {
    if (const std::string path = found.node().child_value(); path.starts_with('/'))
      files.push_back({.local = true, .path = path});
  }
  for (const std::string& path : attributes_at(domain, "os/varstore/@path"))
    files.push_back({.local = true, .path = path});
  return files;
}

// QEMU writes a copy or an overlay, whatever else its XML says.
void keep_only_image(pugi::xml_node disk) {
  for (const char* const ignored : {"readonly", "shareable", "transient"}) {
    while (disk.remove_child(ignored)) continue;
  }
  disk.child("driver").remove_attribute("cache");
}

pugi::xml_node rescue_in(pugi::xml_node domain) {
  const std::string rescue = fmt::format("metadata/*[namespace-uri() = '{}']", kRescueNamespace);
  return domain.select_node(rescue.c_str()).node();
}

}  // namespace

bool can_have_base(std::string_view format) {
  return format == "qcow2" || format == "qcow" || format == "qed" || format == "vmdk";
}

std::string hides_its_base(const Overlay& overlay) {
  return fmt::format(
      "{} may have a backing file that would get no lease. Name each in <backingStore>, as "
      "qemu-img info --backing-chain lists them, and end the chain with an empty <backingStore/>",
      overlay.image.empty() ? "a volume" : in_quotes(overlay.image));
}

std::optional<GuestStatus> read_guest_status(const fs::path& file, const fs::path& pools) {
  pugi::xml_document document;
  if (!document.load_file(file.c_str(), kKeepBlanks)) return std::nullopt;
  const pugi::xml_node status = document.child("domstatus");
  const pugi::xml_node domain = status.child("domain");
  GuestStatus guest{.name = domain.child_value("name"),
                    .uuid = domain.child_value("uuid"),
                    .pid = status.attribute("pid").as_int(),
                    .state = status.attribute("state").value(),
                    .reason = status.attribute("reason").value(),
                    .job = status.child("job").attribute("async").value(),
                    .job_flags = status.child("job").attribute("flags").as_uint(),
                    .lock_state = status.child_value("lockstate"),
                    .leases = leases_among(domain.child("devices"))};
  read_disks(domain.child("devices"), pools, guest);
  guest.images = images_at(status, ".//disk//source | blockjobs//source", pools);
  guest.firmware = firmware_of(domain, pools);
  guest.rescue = rescue_in(domain).attribute("generation").as_ullong();
  guest.is_rescued_at_home = rescue_in(domain).attribute("home").as_bool();
  guest.is_in_limbo = !domain.select_nodes("devices/disk/mirror[@job = '']").empty();
  guest.is_read_only_disk_in_limbo =
      !domain.select_nodes("devices/disk[readonly]/mirror[@job = '']").empty();
  guest.copies_of_shared =
      disks_at(domain, "devices/disk[shareable and not(readonly)]/mirror/source", pools);
  for (const GuestStatus::Disk& file : guest.firmware) {
    guest.images.push_back(file.image());
    if (file.local) guest.cached.push_back(file.path);
  }
  for (const auto& copy : status.select_nodes(".//mirror[source]")) {
    const std::string target = disk_at(copy.node().child("source"), pools).image();
    for (std::string& base : images_at(copy.node(), "backingStore//source", pools))
      guest.bases_of_copies.emplace_back(target, std::move(base));
  }
  return guest;
}

GuestStatus read_definition(const std::string& xml, const fs::path& pools) {
  pugi::xml_document document;
  document.load_string(xml.c_str(), kKeepBlanks);
  const pugi::xml_node domain =
      document.select_node("domain | domstatus/domain | domainsnapshot/domain").node();
  return {.uuid = domain.child_value("uuid"),
          .leases = leases_among(domain.child("devices")),
          .disks = writable_among(domain.child("devices"), pools),
          .backing = backing_among(domain.child("devices"), pools),
          .firmware = firmware_of(domain, pools),
          .rescue = rescue_in(domain).attribute("generation").as_ullong()};
}

std::vector<std::string> outputs_in(const std::string& xml) {
  return paths_in_devices(xml, kOutputs);
}

std::vector<std::string> sockets_in(const std::string& xml) {
  return paths_in_devices(xml, kSockets);
}

std::string socket_of_backup(const std::string& backup) {
  pugi::xml_document document;
  document.load_string(backup.c_str());
  return text_at(document, "domainbackup/server/@socket");
}

Result<Device> read_device(const std::string& xml, Gain gain, const fs::path& pools) {
  pugi::xml_document document;
  if (const auto parsed = document.load_string(xml.c_str()); !parsed)
    return failure("the XML cannot be read: {}", parsed.description());
  const bool of_snapshot = gain == Gain::kNewOverlays || gain == Gain::kReusedOverlays;
  const pugi::xml_node devices =
      of_snapshot ? document.document_element().child("disks") : document.root();
  for (pugi::xml_node disk : devices.children("disk")) {
    if (gain != Gain::kDisk) {
      keep_only_image(disk);
      // libvirt then tells a copy's format by its header, and takes an overlay to be qcow2.
      if (gain != Gain::kNewCopy && text_at(disk, "driver/@type | source/@protocol").empty())
        disk.prepend_child("driver").append_attribute("type") = "qcow2";
    } else if (text_at(disk, "@device") == "cdrom") {
      disk.append_child("readonly");  // As libvirt does.
    }
  }
  Device device;
  if (!devices) return device;
  read_disks(devices, pools, device.alone);
  device.alone.images = images_at(devices, "disk//source", pools);
  if (gain != Gain::kDisk) {
    const bool is_formatted = gain == Gain::kNewCopy || gain == Gain::kNewOverlays;
    device.alone.headed = disks_at(devices, kMayBeHeaded, pools);
    if (is_formatted) device.alone.headed.clear();
  }
  // The others get the backing files that the guest has.
  if ((gain == Gain::kDisk || gain == Gain::kReusedCopy) && !device.alone.overlays.empty())
    device.overlay = device.alone.overlays.front();
  return device;
}

Snapshot read_snapshot(const std::string& snapshot) {
  pugi::xml_document document;
  document.load_string(snapshot.c_str());
  const std::string state = text_at(document, "domainsnapshot/state");
  return {
      .runs = state == "running" || state == "paused",
      .has_memory_file = !text_at(document, "domainsnapshot/memory/@file").empty(),
      .overlaid = attributes_at(document, "domainsnapshot/disks/disk[@snapshot='external']/@name"),
      .left_out = attributes_at(document, "domainsnapshot/disks/disk[@snapshot='no']/@name")};
}

Pool read_pool(const std::string& xml) {
  pugi::xml_document document;
  document.load_string(xml.c_str());
  const pugi::xml_node pool = document.select_node("pool | poolstate/pool").node();
  return {text_at(pool, "@type"),
          attributes_at(pool, "source/device/@path"),
          text_at(pool, "source/format/@type"),
          text_at(pool, "name"),
          text_at(pool, "target/path"),
          attributes_at(pool, "*[contains(name(), 'mount_opts')]/*/@name")};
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
