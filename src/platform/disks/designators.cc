#include "platform/disks/designators.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <fstream>
#include <sstream>
#include <vector>

#include "platform/disks/block_paths.h"

namespace tenure {
namespace {

// The kinds are, from the surest to be unique: NAA, EUI-64, UUID, SCSI name, T10 and the vendor's.
constexpr std::string_view kKinds = "32a810";
// Those that udev's ID_SERIAL has as the kind's digit and then the designator.
constexpr std::string_view kKindsInWwids = "3281";

// udev and multipath each replace blanks and odd characters in their own way.
std::string simplified(std::string_view text) {
  std::string words;
  bool between = false;
  for (const char letter : text) {
    const bool is_word = std::isalnum(static_cast<unsigned char>(letter)) != 0;
    if (is_word && between && !words.empty()) words += '_';
    if (is_word) words += letter;
    between = !is_word;
  }
  return words;
}

std::string in_hexadecimal(std::string_view bytes) {
  std::string digits;
  for (const char byte : bytes) digits += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  return digits;
}

// Its kind's digit, and then its value.
std::string spelling_of(int kind, bool is_binary, std::string_view value) {
  std::string text = is_binary ? in_hexadecimal(value) : simplified(value);
  // A SCSI name may only spell out a number.
  if (kind == 8 && (text.starts_with("naa_") || text.starts_with("eui_"))) {
    kind = text.starts_with("naa_") ? 3 : 2;
    text.erase(0, 4);
  }
  // udev keeps each such prefix, and multipath drops it.
  if (kind == 8 && text.starts_with("iqn_")) text.erase(0, 4);
  if (kind == 2 || kind == 3)
    std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  return fmt::format("{:x}{}", kind, text);
}

// Only those of the LUN: a port's and a target's are the same for many. The best comes first.
std::vector<std::string> designators_in(std::string_view page) {
  constexpr size_t kHeader = 4;
  const auto byte = [&](size_t at) -> size_t { return static_cast<uint8_t>(page[at]); };
  std::vector<std::string> designators;
  if (page.size() < kHeader || byte(1) != 0x83) return designators;
  const size_t end = std::min(page.size(), kHeader + byte(2) * 256 + byte(3));
  for (size_t at = kHeader; at + kHeader <= end && at + kHeader + byte(at + 3) <= end;
       at += kHeader + byte(at + 3)) {
    const bool is_the_luns = (byte(at + 1) & 0x30) == 0;
    std::string spelling = spelling_of(static_cast<int>(byte(at + 1) & 0xf), (byte(at) & 0xf) == 1,
                                       page.substr(at + kHeader, byte(at + 3)));
    if (is_the_luns && spelling.size() > 1 && kKinds.find(spelling[0]) != std::string_view::npos)
      designators.push_back(std::move(spelling));
  }
  std::ranges::sort(designators, {}, [](const std::string& designator) {
    return std::pair(kKinds.find(designator[0]), -std::ssize(designator));
  });
  return designators;
}

// Empty if it has another form.
std::string designator_of_wwid(std::string_view wwid) {
  if (wwid.empty() || kKindsInWwids.find(wwid[0]) == std::string_view::npos) return "";
  if (wwid[0] == '8') return spelling_of(8, false, wwid.substr(1));
  return wwid[0] + simplified(wwid.substr(1));
}

}  // namespace

std::string scanned_page_of(const std::filesystem::path& path) {
  std::ostringstream page;
  page << std::ifstream(path / "device/vpd_pg83").rdbuf();
  return page.str();
}

bool is_wwid_from(std::string_view wwid, std::string_view page) {
  return std::ranges::count(designators_in(page), designator_of_wwid(wwid)) != 0;
}

// A map's WWID is the better witness, as a rescan replaces the page that Linux has kept.
Leads leads_by_page(const std::filesystem::path& owner, const std::filesystem::path& path,
                    std::string_view page) {
  std::string expected = is_multipath(owner) ? designator_of_wwid(wwid_of(owner)) : "";
  if (const auto scanned = designators_in(scanned_page_of(path));
      expected.empty() && !scanned.empty())
    expected = scanned.front();
  const std::vector<std::string> found = designators_in(page);
  if (expected.empty() || found.empty()) return Leads::kUnknown;
  return std::ranges::count(found, expected) != 0 ? Leads::kToItsLun : Leads::kElsewhere;
}

}  // namespace tenure
