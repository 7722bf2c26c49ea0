#include "daemon/images/image_finder.h"

#include "images/leases.h"
#include "images/lock_arrays.h"
#include "images/renames.h"
#include "platform/disks/mounted_devices.h"

namespace tenure {
namespace {

std::vector<ImageFinder::Found> find_each(const std::vector<Location>& locations,
                                          const std::vector<std::string>& lock_disks,
                                          const ImageNames& names) {
  const std::filesystem::path root = system_root();
  std::optional<LockArrays> arrays;
  NameSet summary;
  std::vector<ImageFinder::Found> all;
  for (const Location& location : locations) {
    ImageFinder::Found& found = all.emplace_back();
    if (location.kind == Location::Kind::kOther) continue;
    found.storage = storage_at(location, root, names);
    if (found.storage.is_named && summary.empty()) summary = summary_of(names, root);
    if (found.storage.is_named) found.names = summary;
    found.is_mounted = location.kind == Location::Kind::kDevice &&
                       !mounts_on(device_path_of(location.device.number), root).empty();
    if (found.storage.arrays.empty()) continue;
    if (!arrays) arrays.emplace(lock_disks, root);
    found.disks = arrays->disks_on_each(found.storage.arrays);
  }
  return all;
}

}  // namespace

std::function<void()> ImageFinder::find(std::vector<Location> locations, bool privileged,
                                        std::function<void(std::vector<Found>)> done) {
  // What `done` keeps alive must not be destroyed on a thread, so only the loop empties this.
  const auto waiting = std::make_shared<decltype(done)>(std::move(done));
  const IoThreads::Ticket ticket = threads_.run(
      privileged ? IoThreads::Turn::kFirst : IoThreads::Turn::kLater,
      [locations = std::move(locations), disks = lock_disks_, names = names_, waiting] {
        return [found = find_each(locations, disks, names), waiting]() mutable {
          std::exchange(*waiting, {})(std::move(found));
        };
      });
  return [this, ticket, waiting] {
    if (threads_.withdraw(ticket)) *waiting = {};
  };
}

std::string explain_no_identity(const Location& location, const Storage& storage) {
  if (location.kind == Location::Kind::kOther)
    return "this process finds no block device or file there. If it is a logical volume, activate "
           "it first";
  if (location.kind == Location::Kind::kAddress)
    return "that does not show which network disk is meant. Write it as in nbd://SERVER/EXPORT, "
           "nbd://SERVER:PORT, iscsi://SERVER/IQN/LUN or rbd://POOL/IMAGE";
  if (storage.local)
    return "only this host can reach it, so it has no identity lease. If other hosts can after "
           "all, name it under [image_names] in tenure.toml";
  return std::string(kHasNoIdentity);
}

}  // namespace tenure
