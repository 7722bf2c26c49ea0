#include "images/stacks.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <functional>
#include <map>

#include "images/storage.h"
#include "platform/disks/mounted_devices.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using Devices = std::set<dev_t>;

fs::path folder_of(dev_t device) {
  return fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
}

void add(Devices& devices, const fs::path& folder) {
  if (const auto number = device_number_in(first_line(folder / "dev"))) devices.insert(*number);
}

bool is_partition(const fs::path& folder) { return !first_line(folder / "partition").empty(); }

std::string file_behind(dev_t loop) { return first_line(folder_of(loop) / "loop/backing_file"); }

// 0 for any other file. A path outside /dev could be on a file server that is down.
dev_t device_at(const std::string& path) {
  struct stat node{};
  const bool is_one =
      path.starts_with("/dev/") && stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode);
  return is_one ? node.st_rdev : 0;
}

std::map<dev_t, std::string> files_of_loops() {
  Devices loops;
  for (const fs::path& folder : entries_of("/sys/block")) {
    if (folder.filename().native().starts_with("loop") &&
        access((folder / "loop").c_str(), F_OK) == 0)
      add(loops, folder);
  }
  std::map<dev_t, std::string> files;
  for (const dev_t loop : loops) files[loop] = file_behind(loop);
  return files;
}

// `start`, and all that `next` leads to from there.
Devices closure(dev_t start, const std::function<Devices(dev_t)>& next) {
  Devices all{start};
  for (std::vector<dev_t> left{start}; !left.empty();) {
    const Devices found = next(left.back());
    left.pop_back();
    for (const dev_t device : found) {
      if (all.insert(device).second) left.push_back(device);
    }
  }
  return all;
}

Devices right_under(dev_t device) {
  const fs::path folder = folder_of(device);
  Devices under;
  if (is_partition(folder)) add(under, folder / "..");
  for (const fs::path& slave : entries_of(folder / "slaves")) add(under, slave);
  if (const dev_t behind = device_at(file_behind(device))) under.insert(behind);
  return under;
}

}  // namespace

// A second loop device on the same file counts too.
Devices devices_over(dev_t device) {
  const std::map<dev_t, std::string> loops = files_of_loops();
  return closure(device, [&](dev_t lower) {
    Devices over;
    for (const fs::path& entry : entries_of(folder_of(lower))) {
      if (is_partition(entry)) add(over, entry);
    }
    for (const fs::path& holder : entries_of(folder_of(lower) / "holders")) add(over, holder);
    const std::string own_file = file_behind(lower);
    for (const auto& [loop, file] : loops) {
      if (!file.empty() && (file == own_file || device_at(file) == lower)) over.insert(loop);
    }
    return over;
  });
}

Devices devices_around(dev_t device) {
  Devices all = devices_over(device);
  all.merge(closure(device, right_under));
  return all;
}

bool have_same_bytes(dev_t one, dev_t other) {
  const Storage first = storage_of_device(folder_of(one));
  const Storage second = storage_of_device(folder_of(other));
  return (!first.identity.empty() && first.identity == second.identity) ||
         first.wholes.contains(second.identity) || second.wholes.contains(first.identity);
}

}  // namespace tenure
