#include "libvirt/comeback/portability.h"

#include <algorithm>
#include <array>
#include <pugixml.hpp>

#include "base/in_quotes.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// These devices keep nothing from one boot to the next, but for files that GuestStatus lists.
constexpr auto kStateless = std::to_array<std::string_view>(
    {"audio", "channel",   "console",   "controller", "crypto",      "emulator",   "graphics",
     "hub",   "input",     "interface", "iommu",      "lease",       "memballoon", "memory",
     "nvram", "panic",     "parallel",  "redirdev",   "redirfilter", "rng",        "serial",
     "shmem", "smartcard", "sound",     "video",      "vsock",       "watchdog"});
constexpr auto kKindsOfImage =
    std::to_array<std::string_view>({"", "file", "block", "dir", "volume", "network"});
// Firmware is left out, as QEMU's packages bring it.
constexpr const char* kReadAtBoot =
    "os/kernel/text() | os/initrd/text() | os/dtb/text() | os/shim/text() | os/acpi/table/text()"
    " | sysinfo/entry/@file | devices/*/rom/@file";

// Gathers what ties a guest to this host.
class Ties {
 public:
  explicit Ties(const Settings& settings) : settings_(settings) {}

  void add_file(const std::string& path, bool is_written) {
    if (path.empty() || !settings_.storage_of(path).local) return;
    add(is_written ? in_quotes(path) : "copy of " + in_quotes(path), is_written);
  }

  void add_device(const pugi::xml_node& device) {
    const std::string_view kind = device.name();
    const std::string_view type = device.attribute("type").value();
    const pugi::xml_node source = device.child("source");
    const bool is_written = !device.child("readonly");
    if (kind == "disk") {
      if (std::ranges::count(kKindsOfImage, type) == 0)
        add_own(type == "nvme" ? "NVMe drive" : fmt::format("{} disk", type), is_written);
    } else if (kind == "filesystem") {
      const pugi::xml_attribute path = source.attribute(type == "file" ? "file" : "dir");
      if (path) add_file(path.value(), is_written);
      if (!path && type != "ram") add_own("<filesystem>", is_written);
    } else if (kind == "hostdev") {
      add_own(fmt::format("{} device", type), is_written && is_storage(type, source));
    } else if (kind == "tpm") {
      add_tpm(device);
    } else if (kind == "pstore") {
      add_file(device.child_value("path"), true);
    } else if (std::ranges::count(kStateless, kind) == 0) {
      add_own(fmt::format("<{}>, for all that Tenure knows", kind), true);
    }
  }

  Result<std::string> verdict() const {
    if (!state_.empty()) return failure("no other host can reach {}", state_);
    return need_.empty() ? "" : "it needs a host with its own " + need_;
  }

 private:
  void add(const std::string& what, bool is_state) {
    if (std::string& first = is_state ? state_ : need_; first.empty()) first = what;
  }
  void add_own(const std::string& what, bool is_state) {
    add(is_state ? "its " + what : what, is_state);
  }

  void add_tpm(const pugi::xml_node& tpm) {
    const pugi::xml_node backend = tpm.child("backend");
    if (std::string_view(backend.attribute("type").value()) != "emulator")
      return add_own("TPM", true);
    const std::string usual =
        fmt::format("/var/lib/libvirt/swtpm/{}", tpm.parent().parent().child_value("uuid"));
    add_file(backend.child("source").attribute("path").as_string(usual.c_str()), true);
  }

  // A start refuses a SCSI disk as a <hostdev>.
  bool is_storage(std::string_view bus, const pugi::xml_node& source) const {
    const pugi::xml_node address = source.child("address");
    const auto part = [&](const char* name) { return address.attribute(name).as_uint(); };
    const fs::path devices = settings_.root / "sys/bus" / bus / "devices";
    if (bus == "pci") {
      const std::string name = fmt::format("{:04x}:{:02x}:{:02x}.{:x}", part("domain"), part("bus"),
                                           part("slot"), part("function"));
      return first_line(devices / name / "class").starts_with("0x01");
    }
    const auto is_a_drive = [](const fs::path& interface) {
      return first_line(interface / "bInterfaceClass") == "08";
    };
    return bus == "usb" && std::ranges::any_of(entries_of(devices), [&](const fs::path& device) {
             return count_in(device / "busnum") == part("bus") &&
                    count_in(device / "devnum") == part("device") &&
                    std::ranges::any_of(entries_of(device), is_a_drive);
           });
  }

  const Settings& settings_;
  std::string state_;  // The first of each.
  std::string need_;
};

}  // namespace

Result<std::string> check_portable(const GuestStatus& guest, const Settings& settings,
                                   const std::string& definition) {
  pugi::xml_document document;
  document.load_string(definition.c_str());
  const pugi::xml_node domain = document.child("domain");
  Ties ties(settings);
  for (const std::string& image : guest.read_only) ties.add_file(image, false);
  for (const pugi::xpath_node& file : domain.select_nodes(kReadAtBoot))
    ties.add_file(file.attribute() ? file.attribute().value() : file.node().value(), false);
  for (const pugi::xpath_node& device : domain.select_nodes("devices/*"))
    ties.add_device(device.node());
  for (const std::string& memory : guest.memories) ties.add_file(memory, true);
  // A backing file counts, as another host's copy may be from before a commit.
  for (const auto* disks : {&guest.disks, &guest.backing, &guest.firmware}) {
    for (const GuestStatus::Disk& disk : *disks) ties.add_file(disk.path, true);
  }
  return ties.verdict();
}

}  // namespace tenure::libvirt
