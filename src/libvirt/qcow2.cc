#include "libvirt/qcow2.h"

#include <limits>
#include <sstream>

#include "base/in_quotes.h"
#include "images/storage.h"
#include "libvirt/headers.h"

namespace tenure::libvirt {
namespace {

// libvirt's limit.
constexpr size_t kLongestChain = 200;
constexpr uint64_t kBackingFormat = 0xe2792aca;
constexpr uint64_t kDataFile = 0x44415441;
constexpr uint64_t kHasDataFile = 4;  // Among the incompatible features.

std::string_view part_of(std::string_view header, uint64_t at, uint64_t size) {
  return header.substr(std::min<uint64_t>(at, header.size()), size);
}

uint64_t number_at(std::string_view header, uint64_t at, size_t size) {
  uint64_t number = 0;
  for (const unsigned char byte : part_of(header, at, size)) number = number << 8 | byte;
  return number;
}

std::string_view extension_in(std::string_view header, uint64_t wanted) {
  uint64_t at = number_at(header, 4, 4) == 2 ? 72 : number_at(header, 100, 4);
  while (const uint64_t kind = number_at(header, at, 4)) {
    const uint64_t size = number_at(header, at + 4, 4);
    if (kind == wanted) return part_of(header, at + 8, size);
    at += 8 + (size + 7) / 8 * 8;
  }
  return {};
}

bool has_data_file(std::string_view header) {
  return header.starts_with("QFI\xfb") && number_at(header, 4, 4) > 2 &&
         (number_at(header, 72, 8) & kHasDataFile) != 0;
}

// A VMDK's descriptor has a line like this for each: RW 32768 VMFS "name". One that lies inside a
// sparse file of no capacity is not searched.
std::vector<std::string> extents_in(std::string_view header, const std::string& image) {
  if (header.starts_with("KDMV") && number_at(header, 12, 8) == 0) return {"other extents"};
  std::istringstream lines(std::string(header.substr(0, header.find('\0'))));
  if (lines.str().find("createType") == std::string::npos) return {};
  std::vector<std::string> files;
  for (std::string word; lines >> word;) {
    if (word != "RW" || !lines.ignore(std::numeric_limits<std::streamsize>::max(), '"')) continue;
    std::getline(lines, word, '"');
    files.push_back(std::filesystem::path(image).parent_path() / word);
  }
  return files;
}

// QEMU does not take a qcow2 file's relative name from the image's folder.
std::vector<std::string> data_files_in(std::string_view header, const std::string& image) {
  if (has_data_file(header)) return {std::string(extension_in(header, kDataFile))};
  return extents_in(header, image);
}

}  // namespace

// A raw file's first bytes are its guest's, so it is not read. libvirt refuses a file that is
// missing, and a base of no stated format that has a base itself.
Result<std::vector<Overlay>> backing_files_of(Overlay overlay) {
  std::vector<Overlay> files;
  while (files.size() < kLongestChain && can_have_base(overlay.format)) {
    if (overlay.format != "qcow2" || overlay.image.empty() || is_address(overlay.image))
      return failure("{}", hides_its_base(overlay));
    const auto read = header_of_file(overlay.image);
    if (!read) return failure("{}", hides_its_base(overlay));
    const std::string_view header = *read;
    const uint64_t at = header.starts_with("QFI\xfb") ? number_at(header, 8, 8) : 0;
    const std::string_view name = part_of(header, at, at != 0 ? number_at(header, 16, 4) : 0);
    const bool has_protocol = name.substr(0, name.find('/')).find(':') != std::string_view::npos;
    const bool is_another_kind = header.starts_with("QED") || header.starts_with("KDMV");
    if (is_another_kind || has_protocol) return failure("{}", hides_its_base(overlay));
    if (name.empty()) break;
    overlay = {std::filesystem::path(overlay.image).parent_path() / name,
               std::string(extension_in(header, kBackingFormat))};
    files.push_back(overlay);
  }
  return files;
}

Result<> check_data_file(const GuestStatus::Disk& disk, const Settings& settings) {
  const std::string image = disk.image().empty() ? "a volume" : in_quotes(disk.image());
  const Result<std::string> header = header_of(disk, settings);
  if (!header) {
    return failure(
        "{} may keep its data in a file that would get no lease, and its header cannot be read: "
        "{}. Name it by the path of a file or a device that this host can read, or make it raw",
        image, header.error());
  }
  for (const std::string& data : data_files_in(*header, disk.image())) {
    if (data.starts_with('/') && settings.storage_of(data).local) continue;
    return failure(
        "{} keeps its data in {}, which would get no lease. Make them one image with qemu-img "
        "convert",
        image, in_quotes(data));
  }
  return {};
}

Result<> check_data_files(const GuestStatus& guest, const Settings& settings) {
  for (const GuestStatus::Disk& disk : guest.headed) {
    if (Result<> sound = check_data_file(disk, settings); !sound) return sound;
  }
  return {};
}

}  // namespace tenure::libvirt
