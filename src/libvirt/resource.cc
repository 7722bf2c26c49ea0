#include "libvirt/resource.h"

#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>

#include "base/in_quotes.h"
#include "base/names.h"
#include "images/leases.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kImageDisk = "image-disk-";
constexpr size_t kLongestPart = SANLK_NAME_LEN;

std::string_view last_part(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::optional<std::vector<uint32_t>> parse_numbers(std::string_view list) {
  std::vector<uint32_t> numbers;
  for (const char* next = list.begin();;) {
    const auto [end, error] = std::from_chars(next, list.end(), numbers.emplace_back());
    if (error != std::errc() || (end != list.end() && *end != ',')) return std::nullopt;
    if (end == list.end()) return numbers;
    next = end + 1;
  }
}

}  // namespace

std::string automatic_key(std::string_view image_path) { return md5_of(image_path); }

std::string automatic_lease(std::string_view image_path) {
  return lease_name(kAutomaticLockspace, automatic_key(image_path));
}

bool is_automatic(std::string_view lease) {
  return lease.starts_with(kAutomaticLockspace) &&
         lease.substr(kAutomaticLockspace.size()).starts_with('/');
}

std::string lease_name(std::string_view lockspace, std::string_view key) {
  std::string name;
  name.reserve(lockspace.size() + 1 + key.size());
  name.append(lockspace).append(lockspace.empty() ? "" : "/").append(key);
  return name;
}

std::string lease_name(const sanlk_resource& resource) {
  return lease_name(text_of(resource.lockspace_name), text_of(resource.name));
}

// Either part may have slashes of its own.
bool set_lease_name(sanlk_resource& resource, std::string_view name) {
  const size_t earliest = std::max(name.size(), kLongestPart + 2) - kLongestPart - 1;
  const size_t slash = name.find('/', earliest);
  const bool split = slash <= kLongestPart;
  const std::string_view key = split ? name.substr(slash + 1) : name;
  if (key.size() > kLongestPart || name.find('\0') != std::string_view::npos) return false;
  name.copy(resource.lockspace_name, split ? slash : 0);
  key.copy(resource.name, key.size());
  return true;
}

Result<std::optional<std::vector<uint32_t>>> image_disks_at(std::string_view path) {
  std::array<char, PATH_MAX> target;
  std::string_view name = last_part(path);
  if (!name.starts_with(kImageDisk)) {
    const ssize_t size = readlink(std::string(path).c_str(), target.data(), target.size());
    name = last_part({target.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))});
  }
  if (!name.starts_with(kImageDisk)) return std::nullopt;
  auto disks = parse_numbers(name.substr(kImageDisk.size()));
  if (disks) return disks;
  return failure("{} must list disk numbers, as in {}0 or {}0,2", in_quotes(name), kImageDisk,
                 kImageDisk);
}

// Each part is checked by itself, since a blank next to the slash is as much a slip as one at an
// end.
Result<LeaseRequest> to_request(std::string_view lockspace, std::string_view key,
                                std::string_view path) {
  if (key.empty()) return failure("a lease needs a key");
  for (const auto& [part, text] : {std::pair("lockspace", lockspace), std::pair("key", key)}) {
    if (const Result<> letters = check_letters(text); !letters)
      return failure("the {} {} {}", part, in_quotes(text), letters.error());
  }
  return image_disks_at(path).map([&](auto&& disks) {
    return LeaseRequest{.name = lease_name(lockspace, key),
                        .image_disks = std::forward<decltype(disks)>(disks)};
  });
}

Result<LeaseRequest> to_request(const sanlk_resource& resource) {
  constexpr uint32_t kMeaningful = SANLK_RES_LVER | SANLK_RES_SHARED;
  constexpr uint32_t kOnlyAboutLayout = SANLK_RES_ALIGN1M | SANLK_RES_ALIGN2M | SANLK_RES_ALIGN4M |
                                        SANLK_RES_ALIGN8M | SANLK_RES_SECTOR512 |
                                        SANLK_RES_SECTOR4K;
  if (const uint32_t others = resource.flags & ~(kMeaningful | kOnlyAboutLayout))
    return failure("the resource flags {:#x} are not supported", others);

  const std::string_view path = resource.num_disks == 1 ? text_of(resource.disks[0].path) : "";
  return to_request(text_of(resource.lockspace_name), text_of(resource.name), path)
      .map([&](LeaseRequest&& request) {
        request.presents = (resource.flags & SANLK_RES_LVER) != 0 ? resource.lver : 0;
        request.shared = (resource.flags & SANLK_RES_SHARED) != 0;
        return std::move(request);
      });
}

}  // namespace tenure::libvirt
