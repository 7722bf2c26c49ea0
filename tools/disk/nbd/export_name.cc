#include "disk/nbd/export_name.h"

#include <charconv>

namespace tenure::disk {
namespace {

constexpr std::string_view kLocks = "locks-";
constexpr std::string_view kImages = "images-";

}  // namespace

std::string lock_export(LabHost host) { return fmt::format("{}{}", kLocks, host); }
std::string image_export(LabHost host) { return fmt::format("{}{}", kImages, host); }

Result<Export> parse_export(std::string_view name) {
  if (name.empty()) return Export{};
  const bool images = name.starts_with(kImages);
  if (images || name.starts_with(kLocks)) {
    name.remove_prefix(images ? kImages.size() : kLocks.size());
    LabHost host = 0;
    const auto [end, error] = std::from_chars(name.begin(), name.end(), host);
    if (error == std::errc() && end == name.end()) return Export{images, host};
  }
  return failure("an export name is empty, locks-HOST or images-HOST");
}

}  // namespace tenure::disk
