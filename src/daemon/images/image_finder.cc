#include "daemon/images/image_finder.h"

#include "base/in_quotes.h"
#include "daemon/holders/device_calls.h"
#include "daemon/images/device_rights.h"
#include "daemon/images/own_view.h"
#include "images/leases.h"
#include "images/lock_arrays.h"
#include "images/lvm_labels.h"
#include "images/renames.h"
#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

std::vector<ImageFinder::Found> find_each(const std::vector<Location>& locations, pid_t client,
                                          const std::vector<std::string>& lock_disks,
                                          const ImageNames& names) {
  const std::filesystem::path root = system_root();
  std::optional<LockArrays> arrays;
  NameSet summary;
  std::vector<ImageFinder::Found> all;
  for (const Location& claimed : locations) {
    ImageFinder::Found& found = all.emplace_back();
    const Result<Location> own = in_own_view(claimed, client, names, root);
    const Location& location = found.location = own.value_or(claimed);
    if (!own) found.unseen = own.error();
    if (!own || location.kind == Location::Kind::kOther) continue;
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

Result<> call_aside(const std::string& path, std::function<void()> call) {
  static constexpr Duration kPatience = 5s;
  const auto make = [call = std::move(call)](const char*) {
    call();
    return true;
  };
  bool gave_up = false;
  const auto gives_up = [&, limit = host_now() + kPatience](const std::string&, Duration) {
    return gave_up = host_now() > limit;
  };
  const Result<bool> made = device_calls::make_all({{make, path}}, gives_up);
  if (gave_up) return failure("{} does not answer", in_quotes(path));
  return made.map([](bool) {});
}

// Only root changes flags.
bool needs_rights(const ImageFinder::Client& client) {
  return !client.privileged && geteuid() == 0;
}

bool may_carry_a_name(const ImageFinder::Found& image, const ImageNames& names) {
  return image.location.kind == Location::Kind::kFile && image.storage.identity.empty() &&
         !line_for(image.location.file, names);
}

Result<> check_is_local(const Location& file, pid_t client, const ImageNames& names) {
  const bool may_have_links = !is_beside_a_named_folder(file, client, names, system_root());
  return check_carries_no_name(file, client, may_have_links, call_aside);
}

// A device that has no identity has no lease to refuse.
Result<ImageFinder::Checked> check_device(const ImageFinder::Found& image,
                                          const ImageFinder::Client& client) {
  const Location& device = image.location;
  const Result<DeviceRights> rights =
      needs_rights(client)
          ? rights_to(device, procfs::live_thread_of(client.pid), client.user, call_aside)
          : DeviceRights{true, true};
  if (!rights) return failure("{}", rights.error());
  if (!rights->reads && !rights->writes && !image.storage.identity.empty())
    return failure("user {} may neither read nor write it. Ask as a user that may", client.user);
  const Result<> unlabelled =
      device.nested_lvm
          ? Result<>()
          : check_in_no_shared_group(folder_of_number(device.device.number, "/"), call_aside);
  return unlabelled.map([&] { return ImageFinder::Checked{.may_write = rights->writes}; });
}

template <typename Work, typename Done>
std::function<void()> run_on(IoThreads& threads, bool privileged, Work work, Done done) {
  // What `done` keeps alive must not be destroyed on a thread, so only the loop empties this.
  const auto waiting = std::make_shared<Done>(std::move(done));
  const IoThreads::Ticket ticket =
      threads.run(privileged ? IoThreads::Turn::kFirst : IoThreads::Turn::kLater,
                  [work = std::move(work), waiting] {
                    return [found = work(), waiting]() mutable {
                      std::exchange(*waiting, {})(std::move(found));
                    };
                  });
  return [&threads, ticket, waiting] {
    if (threads.withdraw(ticket)) *waiting = {};
  };
}

}  // namespace

std::function<void()> ImageFinder::find(std::vector<Location> locations, Client client,
                                        std::function<void(std::vector<Found>)> done) {
  return run_on(
      threads_, client.privileged,
      [locations = std::move(locations), client, disks = lock_disks_.addresses(), names = names_] {
        return find_each(locations, procfs::live_thread_of(client.pid), disks, names);
      },
      std::move(done));
}

bool ImageFinder::is_needed(Check check, const Found& image, Client client) const {
  const Location& location = image.location;
  const bool is_device = location.kind == Location::Kind::kDevice;
  if (check == Check::kDevice) return is_device && (!location.nested_lvm || needs_rights(client));
  return is_device ? !names_.empty()
                   : line_for(location.file, names_) || may_carry_a_name(image, names_);
}

std::function<void()> ImageFinder::check(Check check, std::vector<Image> images, Client client,
                                         std::function<void(std::vector<Result<Checked>>)> done) {
  const auto check_one = [check, client, names = names_,
                          uncarried = uncarried_](const Image& image) {
    if (check == Check::kDevice) return check_device(image.found, client);
    const Result<> agreed =
        may_carry_a_name(image.found, names)
            ? check_is_local(image.claimed, procfs::live_thread_of(client.pid), names)
            : check_carried_name(image.found.location, names, system_root(), uncarried, call_aside);
    return agreed.map([] { return Checked(); });
  };
  return run_on(
      readers_, client.privileged,
      [images = std::move(images), check_one] {
        std::vector<Result<Checked>> results;
        for (const Image& image : images) {
          if (!results.emplace_back(check_one(image))) break;
        }
        return results;
      },
      std::move(done));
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
