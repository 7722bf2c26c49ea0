#include "libvirt/images.h"

#include <fcntl.h>

#include <set>

#include "libvirt/resource.h"
#include "libvirt/storage.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIdentities = "__LIBVIRT__IMAGES__/";

std::vector<fs::path> names_in_dev() {
  std::vector<fs::path> names;
  std::error_code error;
  for (fs::recursive_directory_iterator next("/dev", error), end; !error && next != end;
       next.increment(error)) {
    names.push_back(next->path());
    if (names.back() == "/dev/shm") next.disable_recursion_pending();  // Any user can fill it.
  }
  return names;
}

}  // namespace

std::optional<std::string> identity_lease(const std::string& path, const Settings& settings) {
  const Storage storage = storage_of(path, settings.root);
  std::string identity = storage.identity;
  if (storage.local || (identity.empty() && !settings.automatic)) return std::nullopt;
  // A device's link leads to a name like /dev/sdb, which is another disk on the next host.
  std::error_code missing;
  if (identity.empty() && fs::is_regular_file(path, missing))
    identity = fs::canonical(path, missing);
  return std::string(kIdentities) + automatic_key(identity.empty() ? path : identity);
}

bool is_identity(std::string_view lease) { return lease.starts_with(kIdentities); }

std::vector<std::string> leases_of_image(const std::string& path, const Settings& settings) {
  std::vector<std::string> names;
  if (settings.automatic) names.push_back(automatic_lease(path));
  if (const auto identity = identity_lease(path, settings)) names.push_back(*identity);
  return names;
}

std::string image_of(const GuestStatus& guest, const std::string& lease) {
  if (!is_automatic(lease)) return "";
  const auto found = std::ranges::find(guest.images, lease, automatic_lease);
  return found != guest.images.end() ? *found : "";
}

std::string search_for_image(const GuestStatus& guest, const std::string& lease) {
  if (std::string listed = image_of(guest, lease); !listed.empty() || !is_automatic(lease))
    return listed;
  const auto among = [&](const std::vector<fs::path>& paths) {
    const auto found = std::ranges::find(
        paths, lease, [](const fs::path& path) { return automatic_lease(path.native()); });
    return found != paths.end() ? found->native() : "";
  };
  std::string found = among(names_in_dev());
  std::set<fs::path> searched;
  for (const fs::path image : guest.images) {
    if (found.empty() && searched.insert(image.parent_path()).second)
      found = among(entries_of(image.parent_path()));
  }
  return found;
}

// Root may be unable to open a file on NFS, but there QEMU's own open checks the cache.
void drop_page_cache(const std::string& path) {
  const FileDescriptor image(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (image) posix_fadvise(image.get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace tenure::libvirt
