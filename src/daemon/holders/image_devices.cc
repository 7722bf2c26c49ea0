#include "daemon/holders/image_devices.h"

#include <fmt/format.h>
#include <libdevmapper.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <sstream>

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

// The words after a key of /proc/PID/status, such as "Uid:".
std::set<std::string> values_of(const std::string& status, const std::string& key) {
  const size_t start = status.find('\n' + key);
  if (start == std::string::npos) return {};
  const size_t first = start + 1 + key.size();
  std::istringstream words(status.substr(first, status.find('\n', first) - first));
  return {std::istream_iterator<std::string>(words), {}};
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

std::optional<bool> ImageDevices::may_be_opened_by(pid_t pid) const {
  const std::filesystem::path process = fmt::format("/proc/{}", pid);
  const std::string status = procfs::text_of(process / "status");
  const std::set<std::string> users = values_of(status, "Uid:");
  if (users.empty()) return std::nullopt;
  std::set<std::string> groups = values_of(status, "Gid:");
  groups.merge(values_of(status, "Groups:"));
  // Any user has every capability in a user namespace of its own, where they open no device.
  std::error_code hidden;
  const bool is_contained = read_symlink(process / "ns/user", hidden) !=
                                std::filesystem::read_symlink("/proc/self/ns/user") &&
                            !hidden;
  if (users.contains("0") ||
      (!is_contained && !values_of(status, "CapPrm:").contains("0000000000000000")))
    return true;
  return std::ranges::any_of(block_devices::nodes(), [&](const block_devices::Node& node) {
    struct stat access{};
    if (!all_.contains(node.number) || stat(node.path.c_str(), &access) != 0) return false;
    return users.contains(std::to_string(access.st_uid)) || (access.st_mode & S_IWOTH) != 0 ||
           ((access.st_mode & S_IWGRP) != 0 && groups.contains(std::to_string(access.st_gid))) ||
           getxattr(node.path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
  });
}

}  // namespace tenure
