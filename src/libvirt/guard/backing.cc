#include "libvirt/guard/backing.h"

#include <cerrno>
#include <fstream>

#include "libvirt/images.h"
#include "libvirt/storage.h"

namespace tenure::libvirt {
namespace {

// libvirt's limit.
constexpr size_t kLongestChain = 200;
// The header, its extensions and the backing file's name lie in the first cluster.
constexpr size_t kLargestCluster = 2 << 20;
constexpr uint64_t kBackingFormat = 0xe2792aca;

std::string_view part_of(std::string_view header, uint64_t at, uint64_t size) {
  return header.substr(std::min<uint64_t>(at, header.size()), size);
}

uint64_t number_at(std::string_view header, uint64_t at, size_t size) {
  uint64_t number = 0;
  for (const unsigned char byte : part_of(header, at, size)) number = number << 8 | byte;
  return number;
}

std::string_view backing_format_in(std::string_view header) {
  uint64_t at = number_at(header, 4, 4) == 2 ? 72 : number_at(header, 100, 4);
  while (const uint64_t kind = number_at(header, at, 4)) {
    const uint64_t size = number_at(header, at + 4, 4);
    if (kind == kBackingFormat) return part_of(header, at + 8, size);
    at += 8 + (size + 7) / 8 * 8;
  }
  return {};
}

}  // namespace

// A raw file's first bytes are its guest's, so it is not read. libvirt refuses a file that is
// missing, and a base of no stated format that has a base itself.
Result<std::vector<std::string>> backing_files_of(Overlay overlay) {
  std::vector<std::string> files;
  while (files.size() < kLongestChain && can_have_base(overlay.format)) {
    if (overlay.format != "qcow2" || overlay.image.empty() || is_address(overlay.image))
      return failure("{}", hides_its_base(overlay));
    std::string header(kLargestCluster, '\0');
    drop_page_cache(overlay.image);
    std::ifstream file(overlay.image);
    if (!file && errno == ENOENT) break;
    file.read(header.data(), std::ssize(header));
    const uint64_t at = header.starts_with("QFI\xfb") ? number_at(header, 8, 8) : 0;
    const std::string_view name = part_of(header, at, at != 0 ? number_at(header, 16, 4) : 0);
    const bool has_protocol = name.substr(0, name.find('/')).find(':') != std::string_view::npos;
    const bool is_another_kind = header.starts_with("QED") || header.starts_with("KDMV");
    if (is_another_kind || !file.is_open() || file.bad() || has_protocol)
      return failure("{}", hides_its_base(overlay));
    if (name.empty()) break;
    overlay = {std::filesystem::path(overlay.image).parent_path() / name,
               std::string(backing_format_in(header))};
    files.push_back(overlay.image);
  }
  return files;
}

}  // namespace tenure::libvirt
