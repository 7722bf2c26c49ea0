#include "daemon/holders/image_openers.h"

#include <fmt/format.h>

#include <algorithm>

#include "daemon/holders/open_count.h"
#include "images/open_files.h"
#include "images/stacks.h"
#include "platform/disks/mounted_devices.h"
#include "platform/procfs.h"
#include "protocol/kept_by_mount.h"

namespace tenure::image_openers {
namespace {

std::vector<OpenImage> open_in(pid_t pid) {
  std::vector<OpenImage> images = open_files::writable_in(pid);
  for (const char* const folder : {"fd", "map_files"}) {
    for (const auto& link : procfs::listing_of(fmt::format("/proc/{}/{}", pid, folder))) {
      if (auto image = open_files::behind(link)) images.push_back(std::move(*image));
    }
  }
  return images;
}

std::optional<Opener> as_opener(pid_t pid, const std::set<dev_t>& devices) {
  std::optional<Opener> opener;
  for (const OpenImage& open : open_in(pid)) {
    if (devices.contains(open.device) && !(opener && opener->writes))
      opener = {fmt::format("process {} to close its image", pid), pid, open.is_writable};
  }
  return opener;
}

std::optional<dev_t> built_on(dev_t device, const std::set<dev_t>& over) {
  for (const dev_t other : over) {
    const std::optional<open_count::Map> map = open_count::ask(other);
    if (other != device && !(map && map->is_passive)) return other;
  }
  return std::nullopt;
}

}  // namespace

Opener find(dev_t device, pid_t suspect) {
  const std::set<dev_t> over = devices_over(device);
  for (const auto& [mounted, state] : file_systems_in(procfs::text_of("/proc/self/mountinfo"))) {
    if (over.contains(mounted)) return {device_path_of(mounted) + std::string(kKeptByMount)};
  }
  std::vector<pid_t> processes = procfs::other_processes();
  if (suspect != 0) processes.insert(processes.begin(), suspect);
  for (const pid_t pid : processes) {
    if (std::optional<Opener> opener = as_opener(pid, over)) return *opener;
  }
  if (const std::optional<dev_t> other = built_on(device, over))
    return {device_path_of(*other) + ", which is built on its image, to be removed"};
  return {
      .cause = fmt::format(
          "{} to be closed: no process shows it, so the kernel has it for a request, a mount, an "
          "export, or a descriptor that waits in a socket",
          device_path_of(device)),
      .is_hidden = true};
}

// A reader does so only where there is a count, which cannot tell it from a writer.
std::vector<bool> include(pid_t pid, const std::vector<Location>& images) {
  const std::vector<OpenImage> all = open_in(pid);
  const auto keeps = [&](const Location& image) {
    return std::ranges::any_of(all, [&](const OpenImage& open) {
      return open.is_at(image) && (open.is_writable || open_count::ask(open.device));
    });
  };
  std::vector<bool> kept;
  std::ranges::transform(images, std::back_inserter(kept), keeps);
  return kept;
}

}  // namespace tenure::image_openers
