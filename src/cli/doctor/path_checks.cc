#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <map>
#include <regex>
#include <sstream>

#include "cli/doctor/doctor.h"
#include "cli/doctor/failover_checks.h"
#include "platform/disks/block_paths.h"
#include "platform/disks/designators.h"
#include "platform/disks/local_layers.h"
#include "platform/disks/open_disk.h"
#include "platform/small_files.h"

namespace tenure::doctor {
namespace {

namespace fs = std::filesystem;

bool has(const fs::path& path) {
  std::error_code ignored;
  return exists(path, ignored);
}

// One disk of the cluster, as this host reaches it.
struct Path {
  std::string name;
  std::string address;
  std::vector<fs::path> stack;
};

// What a layer keeps on this host, out of the others' sight.
std::string private_state(const Machine& machine, const fs::path& device) {
  if (first_line(device / "loop/dio") == "0") return "a loop device without direct I/O";
  const std::string name = first_line(device / "dm/name");
  std::vector<std::string> targets;
  std::istringstream table(name.empty() ? "" : machine.output_of("dmsetup table"));
  for (std::string line; std::getline(table, line);) {
    if (!line.starts_with(name + ": ")) continue;
    std::string start, length;
    std::istringstream(line.substr(name.size() + 2)) >> start >> length >> targets.emplace_back();
  }
  return local_layer(device, targets);
}

void check_layers(const Machine& machine, const Path& path, Check check) {
  for (const fs::path& device : path.stack) {
    const std::string layer = private_state(machine, device);
    if (layer.empty()) continue;
    return check.fail(fmt::format("{} rests on {}, which keeps state that other hosts cannot see",
                                  path.name, layer),
                      "Use the shared disk itself, or its multipath device");
  }
  for (const fs::path& above : entries_of(path.stack.front() / "holders")) {
    if (!is_multipath(above)) continue;
    return check.fail(path.name + " is only one path of a multipath device",
                      "Use /dev/mapper/" + first_line(above / "dm/name"));
  }
  if (std::regex_match(path.address, std::regex(R"(/dev/(sd|vd|xvd|nvme|dm-)\w+)"))) {
    return check.warn(path.name + " has a name that can change at the next boot",
                      "Use its name in /dev/disk/by-id or /dev/mapper");
  }
  const fs::path queue = path.stack.front() / "queue";
  check.ok(fmt::format(
      "{} has {}-byte logical and {}-byte physical sectors, and no layer that hides writes",
      path.name, first_line(queue / "logical_block_size"),
      first_line(queue / "physical_block_size")));
}

// The kernel sends neither FUA nor a flush to a device that it takes to have no cache.
void check_cache(const Path& path, Check check) {
  const auto flushes = [](const fs::path& device) {
    return first_line(device / "queue/write_cache") != "write through";
  };
  const auto caches = [](const fs::path& device) {
    const std::vector<fs::path> scsi = entries_of(device / "device/scsi_disk");
    return first_line((scsi.empty() ? device : scsi.front()) / "cache_type")
        .starts_with("write back");
  };
  const auto unflushed = std::ranges::find_if_not(path.stack, flushes);
  if (unflushed == path.stack.end())
    return check.ok(path.name + " has a write cache, which each write goes through");
  if (std::ranges::none_of(path.stack, caches))
    return check.ok(path.name + " reports no volatile write cache");
  check.fail(path.name + " has a write cache that the kernel was told not to flush",
             fmt::format("Run: echo 'write back' > /sys/block/{}/queue/write_cache",
                         unflushed->filename().string()));
}

void check_queueing(const Machine& machine, const Path& path, Check check) {
  const auto map = std::ranges::find_if(path.stack, is_multipath);
  if (map == path.stack.end()) return;
  std::istringstream maps(machine.output_of(R"(multipathd show maps raw format "%d %Q")"));
  std::string queueing;
  for (std::string device, rest; maps >> device >> std::ws && std::getline(maps, rest);) {
    if (device == map->filename()) queueing = rest;
  }
  if (queueing.empty()) {
    return check.warn(
        "multipathd does not say how long it queues for " + path.name,
        machine.privileged ? "Run: systemctl enable --now multipathd" : "Run this as root");
  }
  if (!queueing.starts_with("on"))
    return check.ok(path.name + " does not queue for ever when it has no path");
  check.warn(path.name +
                 " queues for ever when it has no path, so stuck writes can hold up a release or a "
                 "shutdown",
             // Under "defaults" or "overrides" it would reach the images too.
             fmt::format("In the multipaths section of multipath.conf, add a multipath section "
                         "with 'wwid {}' and 'no_path_retry 8'",
                         wwid_of(*map)));
}

// `settings` is what multipathd shows. Its last section, the overrides, beats a device's, and that
// beats the defaults.
bool rechecks_wwid(const std::string& settings) {
  const auto says = [](const std::string& text, const std::string& value) {
    return std::regex_search(text, std::regex(R"(\srecheck_wwid "?)" + value));
  };
  const size_t start = settings.find("\noverrides {");
  const std::string overrides = start == std::string::npos ? "" : settings.substr(start);
  if (says(overrides, "yes")) return true;
  return says(settings, "yes") && !says(settings, "no");
}

// multipathd then turns recheck_wwid off, and says so only in its debugging output.
bool has_own_uid_attribute(const std::string& settings) {
  const std::regex attribute(R"((?:^|\n)(?:defaults|overrides) \{[^}]*)"
                             R"(\s(?:uid_attribute "?(?!ID_SERIAL\b)\w|getuid_callout|)"
                             R"(uid_attrs [^\n]*\bsd:(?!ID_SERIAL\b)))");
  return std::regex_search(settings, attribute);
}

// The daemon and multipathd each check that a SCSI path still leads to its LUN. Linux does for
// NVMe.
void check_identity(const Machine& machine, const Path& path, Check check) {
  const auto map = std::ranges::find_if(path.stack, is_multipath);
  bool has_own_wwid = false;
  for (const fs::path& scsi : paths_of(path.stack.front())) {
    if (!scsi.filename().string().starts_with("sd") || !is_up(scsi)) continue;
    const std::string page = scanned_page_of(scsi);
    if (leads_by_page(map != path.stack.end() ? *map : scsi, scsi, page) != Leads::kToItsLun) {
      return check.warn(
          fmt::format("path {} of {} does not give that disk's WWID, so tenured cannot tell if it "
                      "leads to another LUN",
                      scsi.filename().string(), path.name),
          "See that it leads to the right LUN, and have the array give that an NAA identifier");
    }
    has_own_wwid = has_own_wwid || (map != path.stack.end() && !is_wwid_from(wwid_of(*map), page));
  }
  if (map == path.stack.end()) return;
  const std::string settings = machine.output_of("multipathd show config");
  // check_queueing reports a multipathd that does not answer.
  if (settings.find("defaults {") == std::string::npos) return;
  const std::string hazard =
      path.name + " could take back a path that now leads to another LUN, and write there";
  if (!rechecks_wwid(settings)) {
    check.warn(hazard,
               "Set 'recheck_wwid yes' in the defaults of multipath.conf, as the package's "
               "conf.d/tenure.conf does, and 'no' nowhere. Then run: systemctl reload multipathd");
  } else if (has_own_wwid || has_own_uid_attribute(settings)) {
    check.warn(
        hazard + ": multipathd rechecks only a WWID that ID_SERIAL takes from the LUN's name",
        "Remove uid_attribute, uid_attrs and getuid_callout for it from multipath.conf");
  }
}

// The devices beside a SCSI LUN are its target's, and those in an NVMe controller its namespaces.
size_t count_luns_beside(const fs::path& path) {
  std::error_code gone;
  const fs::path device = canonical(path / "device", gone);
  const bool is_nvme = has(device / "queue_count");
  return std::ranges::count_if(
      entries_of(is_nvme ? device : device.parent_path()),
      [&](const fs::path& one) { return has(one / (is_nvme ? "nsid" : "block")); });
}

// A write names its LUN by a number, which the array can give to another LUN of the same target.
void check_own_target(const Path& path, Check check) {
  const std::vector<fs::path> paths = paths_of(path.stack.front());
  if (paths.empty()) return;
  if (std::ranges::all_of(paths, [](const fs::path& one) { return count_luns_beside(one) <= 1; }))
    return check.ok(path.name + " is the only LUN of its target");
  check.fail(path.name +
                 " shares its target with other LUNs, and a write could damage one that is given "
                 "its number",
             "Give it a target, or an NVMe subsystem, of its own");
}

// Only a shared device can be seen from here. Two LUNs of one array cannot.
void check_independence(const std::vector<Path>& paths, Check check) {
  std::map<fs::path, const Path*> users;
  for (const Path& path : paths) {
    for (const fs::path& device : path.stack) {
      const Path* first = users.emplace(device, &path).first->second;
      if (first == &path) continue;
      return check.warn(fmt::format("{} and {} are both on {}, and would fail together",
                                    first->name, path.name, device.filename().string()),
                        "Put each disk on an array of its own");
    }
  }
  if (paths.size() > 1) check.ok("no two disks share a device");
}

}  // namespace

Devices devices_of(const Machine& machine, const std::vector<std::string>& disks) {
  Devices devices(disks.size());
  for (size_t place = 0; place < disks.size(); ++place) {
    struct stat status{};
    if (stat(disks[place].c_str(), &status) != 0) continue;
    const dev_t number = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
    const fs::path folder =
        machine.root / fmt::format("sys/dev/block/{}:{}", major(number), minor(number));
    if (has(folder)) devices[place] = folder;
  }
  return devices;
}

void check_paths(const Machine& machine, const std::vector<std::string>& disks,
                 const Devices& devices, Findings& findings) {
  std::vector<Path> paths;
  for (size_t place = 0; place < disks.size(); ++place) {
    if (!devices[place]) continue;
    const Path& path = paths.emplace_back(
        Path{fmt::format("disk {}", place), disks[place], stack_of(*devices[place])});
    check_layers(machine, path, {findings, "disk-path"});
    check_own_target(path, {findings, "own-target"});
    check_cache(path, {findings, "write-cache"});
    check_queueing(machine, path, {findings, "multipath"});
    check_identity(machine, path, {findings, "multipath"});
    check_failover(machine, path.name, *devices[place], {findings, "failover"});
  }
  check_independence(paths, {findings, "disk-path"});
}

}  // namespace tenure::doctor
