#include "libvirt/images.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/time.h"
#include "images/storage.h"
#include "libvirt/overlaps.h"
#include "libvirt/resource.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

bool has_cached_pages(int device) {
  constexpr off_t kStep = off_t{1} << 30;
  const off_t page = getpagesize();
  const off_t size = lseek(device, 0, SEEK_END);
  std::vector<unsigned char> pages;
  for (off_t at = 0; at < size; at += kStep) {
    const off_t length = std::min(kStep, size - at);
    void* const view = mmap(nullptr, length, PROT_NONE, MAP_SHARED, device, at);
    if (view == MAP_FAILED) return true;
    pages.assign((length + page - 1) / page, 1);
    mincore(view, length, pages.data());
    munmap(view, length);
    if (std::ranges::any_of(pages, [](unsigned char bits) { return (bits & 1) != 0; })) return true;
  }
  return false;
}

}  // namespace

std::vector<std::string> identity_leases(const std::string& path, const Settings& settings) {
  return identity_leases(settings.storage_of(path));
}

std::optional<std::string> identity_lease(const std::string& path, const Settings& settings) {
  const std::string identity = settings.storage_of(path).identity;
  return identity.empty() ? std::nullopt : std::optional(lease_of_identity(identity));
}

bool lacks_identity(const std::string& path, const Settings& settings) {
  return !settings.storage_of(path).local && !identity_lease(path, settings);
}

std::vector<std::string> leases_of_wholes(const std::string& path, const Settings& settings) {
  std::vector<std::string> names;
  for (const std::string& whole : settings.storage_of(path).wholes)
    names.push_back(lease_of_identity(whole));
  return names;
}

bool can_have_parts(const std::string& image) {
  std::error_code missing;
  return is_address(image) || fs::is_block_file(image, missing);
}

std::vector<std::string> leases_of_image(const std::string& path, const Settings& settings) {
  std::vector<std::string> names;
  if (settings.automatic && !is_address(path)) names.push_back(automatic_lease(path));
  std::ranges::move(identity_leases(path, settings), std::back_inserter(names));
  return names;
}

std::vector<std::string> every_lease_of(const std::string& image, const Settings& settings) {
  std::vector<std::string> names = leases_of_image(image, settings);
  for (const std::string& identity : identity_leases(image, settings))
    names.insert(names.end(), {mark_of_sharers(identity), mark_of_readers(identity)});
  for (const std::string& whole : leases_of_wholes(image, settings))
    names.insert(names.end(), {whole, mark_of_parts(whole)});
  return names;
}

std::string image_of(const GuestStatus& guest, const std::string& lease) {
  if (!is_automatic(lease)) return "";
  const auto found = std::ranges::find(guest.images, lease, automatic_lease);
  return found != guest.images.end() ? *found : "";
}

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

bool has_data(const std::string& path) {
  std::error_code missing;
  return fs::is_block_file(path, missing) ||
         (fs::is_regular_file(path, missing) && fs::file_size(path, missing) != 0);
}

// Root may be unable to open a file on NFS, but there QEMU's own open checks the cache.
void drop_page_cache(const std::string& path) {
  const FileDescriptor image(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (image) posix_fadvise(image.get(), 0, 0, POSIX_FADV_DONTNEED);
}

// udev may be reading it just now.
bool keeps_pages(const std::string& path) {
  constexpr int kTries = 5;
  std::error_code missing;
  if (!fs::is_block_file(path, missing)) return false;
  const FileDescriptor device(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  for (int tries = 0; device && tries < kTries; ++tries, std::this_thread::sleep_for(200ms)) {
    drop_page_cache(path);
    if (!has_cached_pages(device.get())) return false;
  }
  return static_cast<bool>(device);
}

}  // namespace tenure::libvirt
