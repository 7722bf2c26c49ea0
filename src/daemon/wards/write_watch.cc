#include "daemon/wards/write_watch.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "daemon/holders/block_devices.h"
#include "daemon/wards/open_images.h"

namespace tenure {
namespace {

Result<std::vector<OpenImage>> look_at(pid_t pid) try {
  return images_open_in(pid);
} catch (const std::exception& error) {
  return failure("its descriptors cannot be read: {}", error.what());
}

}  // namespace

Result<WriteWatch> WriteWatch::begin(pid_t pid, const std::vector<Location>& images) {
  const auto open = look_at(pid);
  if (!open) return failure("{}", open.error());
  WriteWatch watch;
  watch.pid_ = pid;
  for (const Location& location : images) {
    if (location.kind == Location::Kind::kAddress)
      return failure("{} is a network disk", in_quotes(location.path));
    const auto locked = std::ranges::find_if(
        *open, [&](const OpenImage& file) { return file.may_write && file.is_at(location); });
    if (locked == open->end()) return failure("it has not locked {}", in_quotes(location.path));
    Image& image = watch.images_.emplace_back(location, locked->mount);
    const Result<FailureCounts> failures = watch.failures_of(image);
    if (!failures) return failure("{}: {}", in_quotes(location.path), failures.error());
    image.failures = *failures;
  }
  return watch;
}

// A write can fail for as long as QEMU has its lock, so the counts are read last.
Result<bool> WriteWatch::have_writes_ended() const {
  if (Result<bool> let_go = has_let_go(); !let_go || !*let_go) return let_go;
  for (const Image& image : images_) {
    if (failures_of(image) != image.failures)
      return failure("a write to {} may have failed", in_quotes(image.location.path));
  }
  return true;
}

bool WriteWatch::needs_kernel_log() const {
  return std::ranges::any_of(images_,
                             [](const Image& image) { return image.failures.needs_kernel_log; });
}

Result<FailureCounts> WriteWatch::failures_of(const Image& image) const {
  if (image.location.kind == Location::Kind::kDevice)
    return failures_of_device(block_devices::folder_of(image.location.device.number));
  return failures_of_mount(image.mount, system_root() / "proc" / std::to_string(pid_));
}

// It looks twice: QEMU moves its lock when it reopens an image, and one look could miss it in both
// places. A process that dies loses its locks too, with its writes in flight, so each image must
// still be open.
Result<bool> WriteWatch::has_let_go() const {
  for (int look = 0; look < 2; ++look) {
    const auto open = look_at(pid_);
    if (!open) return failure("{}", open.error());
    if (std::ranges::any_of(*open, &OpenImage::may_write)) return false;
    for (const Image& image : images_) {
      const auto is_it = [&](const OpenImage& file) { return file.is_at(image.location); };
      if (std::ranges::none_of(*open, is_it)) return false;
    }
  }
  return true;
}

}  // namespace tenure
