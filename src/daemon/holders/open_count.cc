#include "daemon/holders/open_count.h"

#include <libdevmapper.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <string_view>

#include "daemon/holders/block_devices.h"
#include "platform/procfs.h"

namespace tenure::open_count {
namespace {

// One that has just gone stands as device 0, which nothing takes for idle.
std::vector<dev_t> holders_of(dev_t device) {
  std::vector<dev_t> holders;
  for (const auto& holder : procfs::listing_of(block_devices::folder_of(device) / "holders"))
    holders.push_back(device_number_in(procfs::text_of(holder / "dev")).value_or(0));
  std::ranges::sort(holders);
  return holders;
}

bool is_passive(dm_task* table) {
  for (void* next = nullptr;;) {
    uint64_t start = 0;
    uint64_t length = 0;
    char* type = nullptr;
    char* parameters = nullptr;
    next = dm_get_next_target(table, next, &start, &length, &type, &parameters);
    const std::string_view target = type != nullptr ? type : "";
    if (target != "linear" && target != "striped") return false;
    if (next == nullptr) return true;
  }
}

std::optional<Map> read_table(dev_t device) {
  static std::mutex mutex;  // The library keeps its state in globals.
  const std::scoped_lock lock(mutex);
  const std::unique_ptr<dm_task, void (*)(dm_task*)> task(dm_task_create(DM_DEVICE_TABLE),
                                                          dm_task_destroy);
  dm_info info{};
  // An encrypted volume's table has its key.
  if (!task || dm_task_secure_data(task.get()) == 0 ||
      dm_task_set_major_minor(task.get(), static_cast<int>(major(device)),
                              static_cast<int>(minor(device)), 0) == 0 ||
      dm_task_run(task.get()) == 0 || dm_task_get_info(task.get(), &info) == 0 || info.exists == 0)
    return std::nullopt;
  return Map{.openers = static_cast<size_t>(info.open_count), .is_passive = is_passive(task.get())};
}

}  // namespace

// A map that came after the count, or went before it, must not pass for the opener that it shows.
std::optional<Map> ask(dev_t device) {
  if (geteuid() != 0 || procfs::text_of(block_devices::folder_of(device) / "dm/name").empty())
    return std::nullopt;
  const std::vector<dev_t> before = holders_of(device);
  std::optional<Map> map = read_table(device);
  if (map) std::ranges::set_intersection(before, holders_of(device), back_inserter(map->holders));
  return map;
}

bool is_zero(dev_t device) {
  const std::optional<Map> map = ask(device);
  return map && map->openers == 0;
}

std::vector<dev_t> if_closed(dev_t device,
                             const std::function<std::optional<Map>(dev_t)>& ask_about) {
  std::vector<dev_t> idle{device};
  for (size_t next = 0; next < idle.size(); ++next) {
    const std::optional<Map> map = ask_about(idle[next]);
    if (!map || map->openers != map->holders.size() || (next > 0 && !map->is_passive)) return {};
    for (const dev_t holder : map->holders) {
      if (std::ranges::count(idle, holder) == 0) idle.push_back(holder);
    }
  }
  return idle;
}

}  // namespace tenure::open_count
