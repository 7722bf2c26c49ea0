#include "protect/exemptions.h"

#include <sys/stat.h>

#include <cstring>
#include <regex>

#include "config/image_map.h"
#include "images/lvm_labels.h"
#include "images/open_files.h"
#include "images/stacks.h"
#include "images/storage.h"
#include "platform/disks/mounted_devices.h"
#include "platform/procfs.h"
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
  // The group's name may have those words. It ends at the first hyphen that is not doubled.
  static const std::regex kReserved(
      "^([^-]|--)+-(lvmlock$|pvmove|([^-]|--)*_(cdata|cmeta|corig|cpool|cvol|imeta|iorig|mimage|"
      "mlog|pmspare|rimage|rmeta|tdata|tmeta|vdata|vorigin|wcorig))");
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

using Found = std::vector<std::pair<const Member*, std::string>>;

Found writers_among(const Family& family, const std::vector<pid_t>& processes) {
  Found found;
  for (const pid_t pid : processes) {
    for (const OpenImage& open : open_files::writable_in(pid)) {
      for (const Member& member : family) {
        if (open.is_among({member.device.number}))
          found.emplace_back(&member,
                             fmt::format("process {} has {} open for writing", pid, member.node()));
      }
    }
  }
  return found;
}

bool overlaps_any(const Member& member, const std::vector<const Member*>& others) {
  return std::ranges::any_of(others, [&](const Member* other) { return other->overlaps(member); });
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
  const std::vector<Permit> all = notes.permits();
  for (const Member& member : all.empty() ? std::span<const Member>() : family) {
    const std::string identity = identity_of(member.device);
    for (const Permit& permit : all) {
      if (permit.device != member.device && (identity.empty() || permit.identity != identity))
        continue;
      can_lapse_ |= permit.kind == Permit::Kind::kOpening;
      if (permit.kind == Permit::Kind::kWaiting) {
        waiting_.insert(permit.process);
      } else {
        (permit.kind == Permit::Kind::kClosing ? closing_ : written_).push_back(&member);
      }
    }
  }
}

bool Permits::cover(const Member& member) const { return overlaps_any(member, written_); }

bool Permits::close(const Member& member) const { return overlaps_any(member, closing_); }

bool has_system_files(const Member& member) {
  return std::ranges::any_of(
      std::array{"/", "/boot", "/home", "/tmp", "/usr", "/var", "/var/lib", "/var/log"},
      [&](const char* folder) {
        return device_at(mount_of(folder, "/").source) == member.device.number;
      });
}

bool is_swap(const Member& member) {
  std::ifstream swaps("/proc/swaps");
  for (std::string line; std::getline(swaps, line);) {
    if (device_at(line.substr(0, line.find(' '))) == member.device.number) return true;
  }
  return false;
}

// A device that has maps on it is always claimed, and so is a disk whose partition is.
Writers::Writers(const Family& family, const Permits& permits) : permits_(permits) {
  if (std::ranges::all_of(family, std::bind_front(&Permits::close, &permits))) return;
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
  std::vector<pid_t> processes = procfs::other_processes();
  std::erase_if(processes, [&](pid_t pid) { return permits.waiting().contains(pid); });
  const auto look = std::bind_front(writers_among, std::cref(family));
  for (const Found& some : procfs::look_side_by_side(processes, look))
    std::ranges::copy(some, std::back_inserter(found_));
}

std::optional<std::string> Writers::of(const Member& member) const {
  for (const auto& [written, why] : found_) {
    if (written->overlaps(member) && !(permits_.close(member) && permits_.close(*written)))
      return why;
  }
  return std::nullopt;
}

}  // namespace tenure::protect
