#include "disk/nbd/export_name.h"

#include <charconv>
#include <regex>

#include "protocol/disk.h"

namespace tenure::disk {
namespace {

constexpr std::string_view kLocks = "locks-";
constexpr std::string_view kImages = "images-";
// A daemon that follows a disk to a new address puts its name there.
constexpr std::string_view kHostName = "host-";

}  // namespace

std::string lock_export(LabHost host) { return fmt::format("{}{}", kLocks, host); }
std::string image_export(LabHost host) { return fmt::format("{}{}", kImages, host); }

std::string lun_suffix(uint64_t offset, uint64_t size) {
  return fmt::format("@{}+{}", offset, size);
}

Result<Export> parse_export(std::string_view name) {
  static const std::regex lun(R"(((?:locks-(?:host-)?[0-9]+)?)@([0-9]{1,15})\+([0-9]{1,15}))");
  std::cmatch parts;
  if (name.find('@') != std::string_view::npos &&
      std::regex_match(name.begin(), name.end(), parts, lun)) {
    return parse_export(parts.str(1)).map([&](Export whole) {
      whole.offset = std::stoull(parts.str(2)) / kSectorBytes * kSectorBytes;
      whole.size = std::stoull(parts.str(3));
      return whole;
    });
  }
  if (name.empty()) return Export{};
  const bool images = name.starts_with(kImages);
  if (images || name.starts_with(kLocks)) {
    name.remove_prefix(images ? kImages.size() : kLocks.size());
    if (name.starts_with(kHostName)) name.remove_prefix(kHostName.size());
    LabHost host = 0;
    const auto [end, error] = std::from_chars(name.begin(), name.end(), host);
    if (error == std::errc() && end == name.end()) return Export{images, host};
  }
  return failure("an export name is empty, locks-HOST or images-HOST");
}

}  // namespace tenure::disk
