#include "daemon/wards/open_images.h"

#include <fmt/format.h>

#include <optional>
#include <sstream>

#include "platform/procfs.h"

namespace tenure {
namespace {

constexpr uint64_t kWritersByte = 101;

// A lock's line ends with its first byte and its last, as in
// "lock:  1: OFDLCK ADVISORY  READ -1 00:06:412 100 101". NFS may show that same lock as POSIX.
bool has_writers_lock(const std::string& fdinfo) {
  std::istringstream words(fdinfo);
  for (std::string word; words >> word;) {
    if (word != "OFDLCK" && word != "POSIX") continue;
    uint64_t first = 0;
    std::string last;
    words >> word >> word >> word >> word >> first >> last;
    if (first <= kWritersByte && (last == "EOF" || std::stoull(last) >= kWritersByte)) return true;
  }
  return false;
}

}  // namespace

std::vector<OpenImage> images_open_in(pid_t pid) {
  const std::filesystem::path process = fmt::format("/proc/{}", pid);
  std::vector<OpenImage> images;
  for (const std::filesystem::path& link : procfs::listing_of(process / "fd")) {
    std::optional<OpenImage> image = open_files::behind(link);
    if (!image) continue;
    image->may_write = has_writers_lock(procfs::text_of(process / "fdinfo" / link.filename()));
    images.push_back(std::move(*image));
  }
  return images;
}

}  // namespace tenure
