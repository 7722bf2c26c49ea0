#include "libvirt/backing.h"

#include <fstream>

#include "libvirt/images.h"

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

// A raw file's first bytes are its guest's, so only a base that is said to be qcow2 is read.
std::vector<std::string> backing_files_of(std::filesystem::path image) {
  std::vector<std::string> files;
  while (files.size() < kLongestChain) {
    std::string header(kLargestCluster, '\0');
    drop_page_cache(image);
    std::ifstream(image).read(header.data(), std::ssize(header));
    const uint64_t at = header.starts_with("QFI\xfb") ? number_at(header, 8, 8) : 0;
    const std::string_view name = part_of(header, at, at != 0 ? number_at(header, 16, 4) : 0);
    const bool has_protocol = name.substr(0, name.find('/')).find(':') != std::string_view::npos;
    if (name.empty() || has_protocol) break;
    image = image.parent_path() / name;
    files.push_back(image);
    if (backing_format_in(header) != "qcow2") break;
  }
  return files;
}

}  // namespace tenure::libvirt
