#include "cli/run/named_devices.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

namespace tenure::cli {
namespace {

using Devices = std::set<std::string>;

void add_if_device(const std::string& path, Devices& devices) {
  struct statx node{};
  if (path.starts_with('/') &&
      statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_TYPE, &node) == 0 &&
      S_ISBLK(node.stx_mode))
    devices.insert(path);
}

// A word may be a list of options, JSON or a shell script.
void add_each_part(const std::string& word, Devices& devices) {
  constexpr std::string_view kSeparators = " \t\n=,;&|<>()\"'";
  add_if_device(word, devices);
  for (size_t start = 0, end = 0; start < word.size(); start = end + 1) {
    end = std::min(word.find_first_of(kSeparators, start), word.size());
    if (end - start < word.size()) add_if_device(word.substr(start, end - start), devices);
  }
}

std::string absolute_path_of(const LeaseRequest& lease) {
  std::error_code empty;
  return std::filesystem::absolute(lease.image, empty);
}

}  // namespace

Devices only_images(const Job& job) {
  Devices devices;
  for (const LeaseRequest& lease : job.leases) {
    add_if_device(absolute_path_of(lease), devices);
    if (!devices.contains(absolute_path_of(lease))) return {};
  }
  return devices;
}

Devices named_devices(const Job& job) {
  Devices devices;
  for (const LeaseRequest& lease : job.leases) {
    add_if_device(lease.name, devices);
    add_if_device(absolute_path_of(lease), devices);
  }
  for (const std::string& word : job.command) add_each_part(word, devices);
  return devices;
}

}  // namespace tenure::cli
