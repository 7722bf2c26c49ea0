#include "daemon/holders/image_devices.h"

#include <fmt/format.h>
#include <libdevmapper.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <memory>
#include <mutex>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/procfs.h"
#include "images/stacks.h"

namespace tenure {
namespace {

bool is_mapped(dev_t device) {
  return !procfs::text_of(block_devices::folder_of(device) / "dm/name").empty();
}

bool is_closed(dev_t device) {
  static std::mutex mutex;  // The library keeps its state in globals.
  const std::scoped_lock lock(mutex);
  const std::unique_ptr<dm_task, void (*)(dm_task*)> task(dm_task_create(DM_DEVICE_INFO),
                                                          dm_task_destroy);
  dm_info info{};
  return task &&
         dm_task_set_major_minor(task.get(), static_cast<int>(major(device)),
                                 static_cast<int>(minor(device)), 0) != 0 &&
         dm_task_run(task.get()) != 0 && dm_task_get_info(task.get(), &info) != 0 &&
         info.exists != 0 && info.open_count == 0;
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
    found.counted_ = found.counted_ && is_mapped(image.number);
    const bool was_opened = std::ranges::find_first_of(opened, around) != opened.end();
    for (const dev_t device : opened) {
      if (over.contains(device)) continue;
      if (!around.contains(device)) {
        // A loop device shows only the path of what is behind it, which may be a container's.
        const bool may_be_on_it = was_opened && major(device) == LOOP_MAJOR;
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

bool ImageDevices::are_closed() const {
  return counted_ && std::ranges::all_of(images_, is_closed, &BlockDevice::number) &&
         std::ranges::all_of(images_, &BlockDevice::is_still_there);
}

}  // namespace tenure
