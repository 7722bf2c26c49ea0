// Whether guests' devices are read-only while this host lacks their leases.

#include <set>

#include "base/in_quotes.h"
#include "base/words.h"
#include "cli/doctor/doctor.h"
#include "images/read_only.h"
#include "libvirt/libvirtd.h"
#include "protect/exemptions.h"

namespace tenure::doctor {
namespace {

using protect::Family;
using protect::Member;
using protect::Notes;

constexpr const char* kTakeItOut = "Take it out of protected_devices, and reload tenured";

// Those that other hosts may reach, by their paths.
std::set<std::string> guests_devices() {
  const libvirt::Libvirtd libvirtd;
  const libvirt::Settings settings = libvirtd.settings();
  std::set<std::string> paths;
  for (const libvirt::GuestStatus& guest : libvirtd.known_guests()) {
    for (const libvirt::GuestStatus::Disk& disk : guest.disks) {
      if (!folder_of_device(disk.path, "/").empty() && !settings.storage_of(disk.path).local)
        paths.insert(disk.path);
    }
  }
  return paths;
}

void name_those_left_out(Check& check, const protect::Rules& rules) {
  for (const std::string& path : guests_devices()) {
    const BlockDevice device = locate(path, "/").device;
    const Family family = protect::family_of(device.number);
    const auto member = std::ranges::find(family, device, &Member::device);
    if (member == family.end()) continue;
    const std::string summary =
        in_quotes(path) + " is a guest's, and can be written without its lease";
    if (!is_listed(*member, family, rules)) {
      check.warn(summary, "List it in protected_devices on every host, and reload tenured");
    } else if (const auto why = exemption_of(family, rules); why && *why) {
      check.warn(summary + ", since " + **why, "Give the guest a logical volume in its place");
    }
  }
}

// Linux lets a map write through a path that has the flag, but only with a warning, and multipathd
// loads the map read-only when it next adds that path.
void check_flagged_paths(Check& check, const Family& family) {
  for (const Member& path : family) {
    if (path.is_part || is_read_only(family.front().device.number) ||
        !is_read_only(path.device.number))
      continue;
    check.fail(fmt::format("{} is a read-only path of the writable {}, which multipathd may make "
                           "read-only under its guest",
                           path.node(), family.front().node()),
               "Run blockdev --setrw " + path.node());
  }
}

// Returns whether it is protected.
bool check_family(Check& check, const Family& family, const protect::Rules& rules,
                  const Notes& notes) {
  std::vector<Member> listed;
  std::ranges::copy_if(family, std::back_inserter(listed),
                       [&](const Member& member) { return is_listed(member, family, rules); });
  if (listed.empty()) return false;
  check_flagged_paths(check, family);
  const auto exemption = exemption_of(family, rules);
  if (!exemption) check.warn(exemption.error(), "Mend its paths");
  if (!exemption || *exemption) return false;
  const protect::Permits permits(family, notes);
  for (const Member& member : listed) {
    if (is_swap(member)) {
      check.fail("this host swaps to " + member.node() + ", which no flag can stop",
                 "If it is a guest's, run swapoff on it, and take it out of /etc/fstab. Otherwise "
                 "take it out of protected_devices");
      return false;
    }
    if (has_system_files(member)) {
      check.fail(member.node() + " has this system's own files, and would be read-only at a boot",
                 kTakeItOut);
      return false;
    }
    if (permits.cover(member) || is_read_only(member.device.number)) continue;
    const auto writer = protect::Writers(family, permits).of(member);
    check.fail(fmt::format("{} is writable, though this host lacks its lease{}", member.node(),
                           writer ? ": " + *writer : ""),
               writer ? "Stop that writer, or adopt it if it is a guest"
                      : "Reload tenured if the settings have changed, or run tenure-protect");
    return false;
  }
  return true;
}

bool has_udev_rule(const Machine& machine) {
  return std::ranges::any_of(
      std::array{"etc", "usr/local/lib", "usr/lib", "lib"}, [&](auto folder) {
        std::error_code missing;
        return is_regular_file(machine.root / folder / "udev/rules.d/94-tenure.rules", missing);
      });
}

}  // namespace

void check_protection(const Machine& machine, const Config& config, Findings& findings) {
  Check check(findings, "protected-devices");
  const protect::Rules rules{config.protected_devices, config.disks};
  if (!machine.privileged && !rules.patterns.empty())
    return check.warn("cannot tell whether the devices are protected", "Run this as root");
  name_those_left_out(check, rules);
  if (rules.patterns.empty()) return;
  if (!has_udev_rule(machine)) {
    check.fail("udev lacks 94-tenure.rules, so a device is writable from when it appears",
               "Install the package tenure again");
  }
  const Notes notes(config.socket);
  size_t protected_ones = 0;
  for (const dev_t device : protect::all_families()) {
    const Family family = protect::family_of(device);
    protected_ones += check_family(check, family, rules, notes) ? 1 : 0;
  }
  check.ok(fmt::format("only a lease can make {} writable", counted(protected_ones, "device")));
}

}  // namespace tenure::doctor
