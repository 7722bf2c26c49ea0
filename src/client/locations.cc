#include "client/locations.h"

#include <algorithm>
#include <tuple>

#include "images/leases.h"

namespace tenure {
namespace {

using Found = std::vector<wire::Located>;

void add(Found& found, uint32_t index, std::string_view path) {
  found.push_back({index, locate(std::string(path), system_root())});
}

// Many names only look like paths, and those cost just one system call.
void add_if_image(Found& found, uint32_t index, std::string_view name) {
  if (!name.starts_with('/')) return;
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(name, error);
  if (is_block_file(status) || is_regular_file(status)) return add(found, index, name);
  constexpr std::array kLeadsNowhere{0, ENOENT, ENOTDIR, ENAMETOOLONG, ELOOP};
  if (std::ranges::count(kLeadsNowhere, error.value()) == 0)
    found.push_back({index, {.path = std::string(name), .error = error.value()}});
}

// libvirt's library works out for itself which leases an image needs.
void add_lease(Found& found, const wire::Packed& leases, uint32_t index) {
  if (leases.image(index).empty()) {
    add_if_image(found, index, leases.name(index));
  } else if (!leases.name(index).starts_with(kLibvirtLeases)) {
    add(found, index, leases.image(index));
  }
  if (!found.empty() && found.back().index == index)
    found.back().location.nested_lvm = leases.item(index).nested_lvm;
}

}  // namespace

Found locate_images(const wire::Packed& leases) {
  Found found;
  for (uint32_t index = 0; index < leases.size(); ++index) add_lease(found, leases, index);
  return found;
}

bool has_moved(const wire::Packed& leases, uint32_t index, const Found& earlier) {
  const auto old = std::ranges::lower_bound(earlier, index, {}, &wire::Located::index);
  if (old == earlier.end() || old->index != index) {
    Found now;
    add_lease(now, leases, index);
    return !now.empty();
  }
  const auto image = [](const Location& at) {
    return std::tie(at.kind, at.device, at.file, at.inode, at.mount.source, at.handle);
  };
  const Location now = locate(old->location.path, system_root());
  if (now.kind == Location::Kind::kOther) return old->location.kind != now.kind;
  return image(now) != image(old->location);
}

Found locate_names(const std::vector<std::string>& names) {
  Found found;
  for (uint32_t index = 0; index < names.size(); ++index) add_if_image(found, index, names[index]);
  return found;
}

Found locate_paths(const std::vector<std::string>& paths) {
  Found found;
  for (uint32_t index = 0; index < paths.size(); ++index) add(found, index, paths[index]);
  return found;
}

Found locate_files(const std::vector<LeaseRequest>& leases) {
  Found found;
  for (uint32_t index = 0; index < leases.size(); ++index) {
    const LeaseRequest& lease = leases[index];
    if (std::error_code missing;
        !lease.shared && std::filesystem::is_regular_file(lease.image, missing))
      add(found, index, lease.image);
  }
  return found;
}

Found locate_devices(const std::vector<LeaseRequest>& leases) {
  Found found;
  for (uint32_t index = 0; index < leases.size(); ++index) {
    if (std::error_code missing; std::filesystem::is_block_file(leases[index].image, missing))
      add(found, index, leases[index].image);
  }
  return found;
}

}  // namespace tenure
