#include "protect/exemptions.h"

#include <sys/stat.h>

#include <cstring>
#include <regex>

#include "config/image_map.h"
#include "images/lvm_labels.h"
#include "images/stacks.h"
#include "images/storage.h"
#include "platform/disks/mounted_devices.h"
#include "platform/small_files.h"
#include "protocol/layout/header.h"

namespace tenure::protect {
namespace {

namespace fs = std::filesystem;

// 0 for any other file. A path outside /dev could be on a file server that is down.
dev_t device_at(const std::string& path) {
  struct stat node{};
  const bool is_one =
      path.starts_with("/dev/") && stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode);
  return is_one ? node.st_rdev : 0;
}

// A path with no wildcard may be a link that udev does not know of.
bool has_name(const Member& member, const std::string& pattern) {
  return device_at(pattern) == member.device.number ||
         std::ranges::any_of(member.names, std::bind_front(ImageMap::covers, pattern));
}

// LVM builds thin, cached and RAID volumes and snapshots on these. It makes each before the volume
// on top, so only the name shows what it is. No visible volume may have such a name.
bool is_inside_a_volume(const Member& member) {
  constexpr size_t kPlainUuidBytes = 4 + 2 * LvmLabel::kUuidBytes;
  static const std::regex kReserved(
      "_(cdata|cmeta|corig|cpool|cvol|imeta|iorig|mimage|mlog|pmspare|rimage|rmeta|tdata|tmeta|"
      "vdata|vorigin|wcorig)|[^-]-(lvmlock$|pvmove)");
  const std::string uuid = first_line(member.folder / "dm/uuid");
  return uuid.starts_with("LVM-") &&
         (uuid.size() > kPlainUuidBytes ||
          std::regex_search(first_line(member.folder / "dm/name"), kReserved));
}

// Another path to a lock disk is in no family with it until multipath has found both.
bool is_lock_disk(const Member& member, const Rules& rules) {
  return std::ranges::any_of(rules.lock_disks, [&](const std::string& disk) {
    const dev_t device = device_at(disk);
    return std::ranges::count(member.names, disk) != 0 || device == member.device.number ||
           (device != 0 && !member.is_part && have_same_bytes(device, member.device.number));
  });
}

// A guest's partition often is a physical volume, so there only a shared group's label counts.
Result<std::optional<std::string>> exemption_by_label(const Member& member) {
  const auto start = read_past_cache(member.node(), 0, Layout::kSignpost.count * kSectorBytes);
  if (!start && start.error() == EMSGSIZE) return std::nullopt;
  if (!start) return failure("cannot read {}: {}", member.node(), std::strerror(start.error()));
  const Signpost::Kind kind = decode_signpost(Bytes(start->begin(), start->end())).kind;
  if (kind != Signpost::Kind::kBlank && kind != Signpost::Kind::kOtherData)
    return member.node() + " is a lock disk";
  if (first_line(member.folder / "dm/uuid").starts_with("LVM-")) return std::nullopt;
  LvmLabel label(member.node());
  if (member.is_part ? label.may_be_shared() : label.exists())
    return member.node() + " is a physical volume of LVM's";
  return std::nullopt;
}

bool is_in(const Family& family, dev_t device) {
  return std::ranges::any_of(family,
                             [&](const Member& each) { return each.device.number == device; });
}

// The devices that the process has open for writing. Linux shows that in the modes of the links.
std::set<dev_t> written_by(const fs::path& process) {
  std::set<dev_t> devices;
  for (const fs::path& link : entries_of(process / "fd")) {
    std::error_code closed;
    struct stat status{};
    if (read_symlink(link, closed).native().starts_with("/dev/") &&
        lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0 &&
        stat(link.c_str(), &status) == 0 && S_ISBLK(status.st_mode))
      devices.insert(status.st_rdev);
  }
  return devices;
}

}  // namespace

bool is_listed(const Member& member, const Family& family, const Rules& rules) {
  return std::ranges::any_of(rules.patterns, [&](const std::string& pattern) {
    return has_name(family.front(), pattern) || (member.is_part && has_name(member, pattern));
  });
}

Result<std::optional<std::string>> exemption_of(const Family& family, const Rules& rules) {
  if (is_inside_a_volume(family.front())) return "LVM itself writes " + family.front().node();
  for (const Member& member : family) {
    if (is_lock_disk(member, rules)) return member.node() + " is a lock disk";
    for (const fs::path& holder : entries_of(member.folder / "holders")) {
      if (!is_in(family, device_number_in(first_line(holder / "dev")).value_or(0)))
        return fmt::format("/dev/{} is built on {}", holder.filename().native(), member.node());
    }
  }
  // A path that is down cannot be read, and has the map's bytes.
  for (const Member& member : family) {
    if (is_path(member, family) ||
        (member.is_part && !first_line(member.folder / "partition").empty() &&
         member.folder.parent_path() != family.front().folder))
      continue;
    auto exemption = exemption_by_label(member);
    if (!exemption || *exemption) return exemption;
  }
  return std::nullopt;
}

Permits::Permits(const Family& family, const Notes& notes) {
  for (const Permit& permit : notes.permits()) {
    const auto member = std::ranges::find(family, permit.device, &Member::device);
    if (member == family.end()) continue;
    can_lapse_ |= permit.kind == Permit::Kind::kOpening;
    if (permit.kind == Permit::Kind::kWaiting) {
      waiting_.insert(permit.process);
    } else {
      written_.push_back(&*member);
    }
  }
}

bool Permits::cover(const Member& member) const {
  return std::ranges::any_of(written_,
                             [&](const Member* other) { return other->overlaps(member); });
}

bool is_the_systems(const Member& member) {
  std::vector<std::string> sources;
  for (const char* const folder :
       {"/", "/boot", "/home", "/tmp", "/usr", "/var", "/var/lib", "/var/log"})
    sources.push_back(mount_of(folder, "/").source);
  std::ifstream swaps("/proc/swaps");
  for (std::string line; std::getline(swaps, line);)
    sources.push_back(line.substr(0, line.find(' ')));
  return std::ranges::count(sources, member.device.number, device_at) != 0;
}

// A device that has maps on it is always claimed, and so is a disk whose partition is.
Writers::Writers(const Family& family, const std::set<pid_t>& idle) {
  const auto is_claimed = [](const Member& member) {
    return entries_of(member.folder / "holders").empty() && !is_unclaimed(member.node().c_str());
  };
  for (auto member = family.rbegin(); member != family.rend(); ++member) {
    if ((member->is_part || found_.empty()) && is_claimed(*member))
      found_.emplace_back(&*member, member->node() + " is mounted, or otherwise in use");
  }
  for (const dev_t over : devices_over(family.front().device.number)) {
    if (!is_in(family, over) &&
        device_at(first_line(folder_of_number(over, "/") / "loop/backing_file")) != 0)
      found_.emplace_back(&family.front(), device_path_of(over) + " is built on it");
  }
  for (const fs::path& process : entries_of("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
    if (pid == 0 || idle.contains(pid)) continue;
    const std::set<dev_t> written = written_by(process);
    for (const Member& member : family) {
      if (written.contains(member.device.number))
        found_.emplace_back(&member,
                            fmt::format("process {} has {} open for writing", pid, member.node()));
    }
  }
}

std::optional<std::string> Writers::of(const Member& member) const {
  for (const auto& [written, why] : found_) {
    if (written->overlaps(member)) return why;
  }
  return std::nullopt;
}

}  // namespace tenure::protect
