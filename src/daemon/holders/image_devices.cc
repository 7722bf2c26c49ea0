#include "daemon/holders/image_devices.h"

#include <linux/major.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/open_count.h"
#include "images/files_by_path.h"
#include "images/stacks.h"
#include "platform/disks/block_paths.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

bool is_mapped(dev_t device) {
  return !procfs::text_of(block_devices::folder_of(device) / "dm/name").empty();
}

OpenImage behind(dev_t loop) { return files_by_path::behind_loop(device_path_of(loop), ""); }

// The path that a loop device shows may be a container's, so this asks for the inode behind it.
bool may_be_a_loop_on(dev_t image, const std::set<dev_t>& around, dev_t device) {
  if (major(device) != LOOP_MAJOR) return false;
  const OpenImage file = behind(device);
  if (file.inode == 0) return true;  // Nothing is known of it.
  const dev_t lower = file.device != 0 ? file.device : file.file_system;
  const std::set<dev_t> under = devices_around(lower);
  const auto has_that_file = [&](dev_t other) {
    const OpenImage others = major(other) == LOOP_MAJOR ? behind(other) : OpenImage();
    return others.inode == file.inode && others.file_system == file.file_system;
  };
  return under.contains(image) || std::ranges::any_of(around, has_that_file) ||
         (file.device != 0 && (around.contains(lower) || have_same_bytes(image, lower) ||
                               may_be_a_loop_on(image, around, lower)));
}

}  // namespace

std::optional<ImageDevices> ImageDevices::of(const std::vector<BlockDevice>& images,
                                             const std::set<dev_t>& opened) {
  if (images.empty() || !std::ranges::all_of(images, &BlockDevice::is_still_there))
    return std::nullopt;
  ImageDevices found;
  found.images_ = images;
  for (const BlockDevice& image : images) {
    const std::set<dev_t> over = devices_over(image.number);
    std::set<dev_t> around = devices_around(image.number);
    // One path of a multipath map has the same bytes as the others.
    for (const dev_t map : over) {
      if (map != image.number && is_multipath(block_devices::folder_of(map)))
        around.merge(devices_around(map));
    }
    found.counted_ = found.counted_ && is_mapped(image.number);
    const bool was_opened = std::ranges::find_first_of(opened, around) != opened.end();
    for (const dev_t device : opened) {
      if (over.contains(device)) continue;
      if (!around.contains(device)) {
        const bool may_be_on_it = was_opened && may_be_a_loop_on(image.number, around, device);
        if (!may_be_on_it && !have_same_bytes(image.number, device)) continue;
        found.all_.merge(devices_around(device));
      }
      found.counted_ = false;
    }
    found.all_.merge(around);
  }
  return found;
}

std::set<dev_t> ImageDevices::opened_in(const ledger::Entries& ledger) {
  std::set<dev_t> opened;
  for (const auto& [device, when] : ledger.opened) opened.insert(device);
  return opened;
}

bool ImageDevices::has_other_ways(dev_t device) {
  const std::filesystem::path folder = block_devices::folder_of(device);
  return is_multipath(folder) || procfs::text_of(folder / "dm/uuid").starts_with("part");
}

bool ImageDevices::are_closed() const {
  return counted_ && std::ranges::all_of(images_, open_count::is_zero, &BlockDevice::number) &&
         std::ranges::all_of(images_, &BlockDevice::is_still_there);
}

}  // namespace tenure
