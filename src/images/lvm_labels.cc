#include "images/lvm_labels.h"

#include <endian.h>

#include <cstring>
#include <set>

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

Result<> cannot_read(const std::string& node, int error) {
  return failure("cannot read whether {} is in a shared volume group: {}", node,
                 std::strerror(error));
}

// Where each partition starts, by the disk's own table: this host may not have read that since
// another wrote it. A guest may have written anything there. `block` is 0 for a partition.
tl::expected<std::set<uint64_t>, int> partitions_on(const std::string& node, uint64_t block,
                                                    const MakeCall& make) {
  constexpr uint64_t kMostPartitions = 128;
  constexpr size_t kGptEntry = 128;
  constexpr uint64_t kLow = 0xffffffff;
  constexpr uint64_t kMostBlocks = uint64_t{1} << 48;
  int error = 0;
  const auto read = [&](uint64_t number, size_t count) {
    const auto bytes = read_past_cache(node, number % kMostBlocks * block, count, make);
    if (!bytes && bytes.error() != EMSGSIZE) error = bytes.error();
    return bytes.value_or("");
  };
  std::set<uint64_t> starts;
  // Each logical partition has a table of its own, which leads to the next.
  uint64_t extended = 0;
  for (uint64_t table = 0, tables = 0; block != 0 && tables < kMostPartitions; ++tables) {
    const std::string sector = read(table, kSector);
    uint64_t next = 0;
    for (size_t at = 446; at < 510 && sector.ends_with("\x55\xaa"); at += 16) {
      const auto kind = static_cast<uint8_t>(sector[at + 4]);
      const uint64_t start = number_at(sector, at + 8) & kLow;
      if (kind == 0x05 || kind == 0x0f || kind == 0x85) {
        next = extended + start;
      } else if (kind == 0xee && table == 0) {
        const std::string entries =
            read(number_at(read(1, kSector), 72), kMostPartitions * kGptEntry);
        for (size_t entry = 0; entry < entries.size(); entry += kGptEntry)
          starts.insert(number_at(entries, entry + 32) % kMostBlocks * block);
      } else if (kind != 0) {
        starts.insert((table + start) * block);
      }
    }
    if (next == 0) break;
    if (extended == 0) extended = next;
    table = next;
  }
  starts.erase(0);
  if (error != 0) return tl::make_unexpected(error);
  return starts;
}

}  // namespace

// It is in one of the first four sectors.
LvmLabel::LvmLabel(std::string device, MakeCall make, uint64_t start)
    : device_(std::move(device)), make_(std::move(make)), start_(start) {
  const std::string first = read(0, 4 * kSector);
  for (size_t at = 0; at < first.size() && label_.empty(); at += kSector) {
    if (first.compare(at, 8, "LABELONE") == 0) label_ = first.substr(at);
  }
}

std::string LvmLabel::read(uint64_t offset, size_t count) {
  const auto bytes = read_past_cache(device_, start_ + offset, count, make_);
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
  const std::string whole = "/dev" / folder.filename();
  const auto starts = partitions_on(whole, count_in(folder / "queue/logical_block_size"), make);
  if (!starts) return cannot_read(whole, starts.error());
  std::vector<std::pair<std::string, uint64_t>> places;
  for (const fs::path& part : with_partitions(folder))
    places.emplace_back("/dev" / part.filename(), 0);
  for (const uint64_t start : *starts) places.emplace_back(whole, start);
  for (const auto& [node, start] : places) {
    LvmLabel label(node, make, start);
    if (label.may_be_shared()) {
      return failure(
          "{} has the label of a shared volume group, whose volumes other hosts may be writing. "
          "Ask "
          "for a volume, or take it out of the group with vgreduce. If a guest wrote that label on "
          "its own disk, say so with `tenure run --nested-lvm`, or the request's nested_lvm",
          node);
    }
    if (label.error() != 0) return cannot_read(node, label.error());
  }
  return {};
}

}  // namespace tenure
