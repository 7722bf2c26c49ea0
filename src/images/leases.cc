#include "images/leases.h"

#include <fmt/format.h>
#include <md5.h>

#include <array>

#include "base/in_quotes.h"
#include "protocol/types.h"

namespace tenure {
namespace {

constexpr std::string_view kIdentities = "__LIBVIRT__IMAGES__/";
constexpr std::string_view kParts = "-parts";
constexpr std::string_view kSharers = "-sharers";
constexpr std::string_view kReaders = "-readers";

// A label is a NUL, the guest, another NUL and the path.
constexpr size_t kMostGuestBytes = 64;

// It cuts no character in two.
std::string end_of(std::string_view text, size_t bytes) {
  constexpr std::string_view kCut = "...";
  if (text.size() <= bytes) return std::string(text);
  text.remove_prefix(text.size() - bytes + kCut.size());
  while (!text.empty() && (text.front() & 0xc0) == 0x80) text.remove_prefix(1);
  return std::string(kCut).append(text);
}

}  // namespace

std::string md5_of(std::string_view text) {
  std::array<char, MD5_DIGEST_STRING_LENGTH> hex;
  return MD5Data(reinterpret_cast<const uint8_t*>(text.data()), text.size(), hex.data());
}

std::string lease_of_identity(std::string_view identity) {
  return std::string(kIdentities) + md5_of(identity);
}

std::vector<std::string> identity_leases(const Storage& storage) {
  if (storage.identity.empty()) return {};
  std::vector leases{lease_of_identity(storage.identity)};
  for (const std::string& alias : storage.aliases) leases.push_back(lease_of_identity(alias));
  return leases;
}

bool is_identity(std::string_view lease) { return lease.starts_with(kIdentities); }

std::string mark_of_parts(const std::string& lease) { return lease + std::string(kParts); }

std::string mark_of_sharers(const std::string& lease) { return lease + std::string(kSharers); }

std::string mark_of_readers(const std::string& lease) { return lease + std::string(kReaders); }

bool is_mark(const std::string& lease) {
  return is_identity(lease) &&
         (lease.ends_with(kParts) || lease.ends_with(kSharers) || lease.ends_with(kReaders));
}

bool is_mark_of_sharers(const std::string& lease) {
  return is_identity(lease) && lease.ends_with(kSharers);
}

std::vector<std::string> rivals_of_mark(const std::string& mark) {
  const std::string whole = mark.substr(0, mark.rfind('-'));
  if (mark.ends_with(kParts)) return {mark_of_sharers(whole), mark_of_readers(whole)};
  return {mark_of_parts(whole)};
}

std::string gate_of(const std::string& lease) { return lease + "-gate"; }

std::vector<std::string> shares_beside(const Storage& storage, ImageUse use) {
  std::vector<std::string> shares;
  for (const std::string& own : identity_leases(storage)) {
    if (use == ImageUse::kShares) shares.push_back(mark_of_sharers(own));
    if (use == ImageUse::kReadsDevice) shares.push_back(mark_of_readers(own));
  }
  for (const std::string& whole : storage.wholes) {
    shares.push_back(lease_of_identity(whole));
    if (use == ImageUse::kWritesAlone) shares.push_back(mark_of_parts(shares.back()));
  }
  return shares;
}

std::optional<ImageLabel> ImageLabel::in(std::string_view lease, std::string_view value) {
  const size_t between = value.find('\0', 1);
  if (!lease.starts_with(kLibvirtLeases) || !value.starts_with('\0') || between == value.npos)
    return std::nullopt;
  return ImageLabel{std::string(value.substr(between + 1)),
                    std::string(value.substr(1, between - 1))};
}

std::string ImageLabel::as_value() const {
  const std::string start = '\0' + end_of(guest, kMostGuestBytes) + '\0';
  return start + end_of(image, kMaxValueBytes - start.size());
}

std::string ImageLabel::describe() const {
  if (image.empty()) return "guest " + in_quotes(guest);
  return "image " + in_quotes(image) + (guest.empty() ? "" : " of guest " + in_quotes(guest));
}

std::string ImageLabel::describe_lease(const std::string& lease) const {
  if (image.empty()) return describe();
  if (!is_identity(lease)) return "the path of " + describe();
  if (is_mark(lease)) return "a mark for " + describe();
  return lease.ends_with(gate_of("")) ? "the gate of " + describe() : describe();
}

}  // namespace tenure
