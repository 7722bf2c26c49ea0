// Which images a ward writes under each of its leases, so that their ends wait for nothing else.

#include <set>

#include "daemon/wards/ward.h"

namespace tenure {

Ward::Guarded Ward::guarded_by(const LeaseRequest& lease, const Use& use) {
  using enum Guarded::Kind;
  const auto device = use.devices.find(lease.name);
  if (device != use.devices.end()) return {kDevice, device->second, lease.value, lease.is_alias};
  if (const auto file = use.files.find(lease.name); file != use.files.end()) {
    return {.kind = kOtherImage,
            .value = lease.value,
            .is_alias = lease.is_alias,
            .file = ImageWriters::File::at(file->second),
            .counted = CountedFile::at(file->second)};
  }
  if (!lease.image.empty()) return {kOtherImage, {}, lease.value, lease.is_alias};
  return {
      lease.guards_only_named_images ? kNamedImages : kAnything, {}, lease.value, lease.is_alias};
}

// Empty if it may write anywhere. A share of a LUN names only the first of its parts that the ward
// has, so it counts as guarding them all.
std::vector<BlockDevice> Ward::images_under(const Lease& lease) const {
  using enum Guarded::Kind;
  if (lease.guarded.kind == kAnything) return {};
  if (lease.guarded.kind == kDevice && !lease.shared) return {lease.guarded.device};
  std::set<BlockDevice> images;
  for (const auto& [name, other] : leases_) {
    if (other.guarded.kind == kOtherImage && has_image(other.image_disks)) return {};
    if (other.guarded.kind == kDevice) images.insert(other.guarded.device);
  }
  return {images.begin(), images.end()};
}

}  // namespace tenure
