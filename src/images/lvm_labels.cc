#include "images/lvm_labels.h"

#include <endian.h>

#include <cstring>

#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSector = 512;

// 0 beyond the end.
uint64_t number_at(std::string_view bytes, size_t at) {
  uint64_t number = 0;
  if (at + sizeof number <= bytes.size()) std::memcpy(&number, &bytes[at], sizeof number);
  return le64toh(number);
}

// After 72 bytes, a label lists the offset and size of each data area, and then of each metadata
// area. Each list ends with zeros. A version and flags follow, of 4 bytes each.
constexpr size_t kDataAreas = 72;

size_t after_list(std::string_view label, size_t at) {
  while (number_at(label, at) != 0) at += 16;
  return at + 16;
}

// The device, its partitions, and the maps that kpartx has made of those.
std::vector<fs::path> with_partitions(const fs::path& device) {
  std::vector<fs::path> all{device};
  for (const fs::path& entry : entries_of(device)) {
    if (entry.filename().native().starts_with(device.filename().native())) all.push_back(entry);
  }
  for (const fs::path& holder : entries_of(device / "holders")) {
    if (first_line(holder / "dm/uuid").starts_with("part")) all.push_back(holder);
  }
  return all;
}

}  // namespace

// It is in one of the first four sectors.
LvmLabel::LvmLabel(std::string device, MakeCall make)
    : device_(std::move(device)), make_(std::move(make)) {
  const std::string start = read(0, 4 * kSector);
  for (size_t at = 0; at < start.size() && label_.empty(); at += kSector) {
    if (start.compare(at, 8, "LABELONE") == 0) label_ = start.substr(at);
  }
}

std::string LvmLabel::read(uint64_t offset, size_t count) {
  const auto bytes = read_past_cache(device_, offset, count, make_);
  if (!bytes && bytes.error() != EMSGSIZE) error_ = bytes.error();
  return bytes.value_or("");
}

std::string LvmLabel::uuid() const {
  const std::string uuid = label_.substr(std::min<size_t>(32, label_.size()), kUuidBytes);
  return uuid.substr(0, uuid.find('\0'));
}

// An area is a header and a ring of text.
std::string LvmLabel::metadata(size_t most) {
  const uint64_t area = number_at(label_, after_list(label_, kDataAreas));
  const std::string header = area != 0 ? read(area, kSector) : "";
  const uint64_t end = number_at(header, 32);
  const uint64_t text = number_at(header, 40);
  const uint64_t bytes = std::min(number_at(header, 48), most);
  const bool is_ignored = (number_at(header, 60) & 1) != 0;
  if (is_ignored || text == 0 || text >= end) return "";
  const uint64_t first = std::min(bytes, end - text);
  std::string start = read(area + text, first);
  if (start.empty() || first == bytes) return start;
  return start + read(area + kSector, bytes - first);
}

bool LvmLabel::may_be_shared() {
  constexpr size_t kMostHeadBytes = 64 << 10;
  constexpr uint64_t kIsInAGroup = uint64_t{1} << 32;
  const std::string text = metadata(kMostHeadBytes);
  if (text.empty())
    return (number_at(label_, after_list(label_, after_list(label_, kDataAreas))) & kIsInAGroup) !=
           0;
  const std::string head = text.substr(0, text.find("\nphysical_volumes {"));
  return head.find("\nlock_type = \"") != std::string::npos &&
         head.find("\nlock_type = \"none\"") == std::string::npos;
}

Result<> check_in_no_shared_group(const fs::path& device, const MakeCall& make) {
  std::error_code gone;
  const fs::path folder = canonical(device, gone);
  // LVM looks for no label inside a logical volume.
  if (gone || first_line(folder / "dm/uuid").starts_with("LVM-")) return {};
  for (const fs::path& part : with_partitions(folder)) {
    const std::string node = "/dev" / part.filename();
    LvmLabel label(node, make);
    if (label.may_be_shared()) {
      return failure(
          "{} has the label of a shared volume group, whose volumes other hosts may be writing. "
          "Ask "
          "for a volume, or take it out of the group with vgreduce. If a guest wrote that label on "
          "its own disk, say so with `tenure run --nested-lvm`, or the request's nested_lvm",
          node);
    }
    if (label.error() != 0) {
      return failure("cannot read whether {} is in a shared volume group: {}", node,
                     std::strerror(label.error()));
    }
  }
  return {};
}

}  // namespace tenure
