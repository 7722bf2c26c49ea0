#include "client/c_api/arguments.h"

#include <algorithm>
#include <array>
#include <bit>

#include "client/errors.h"

namespace tenure::c_api {
namespace {

template <typename T>
std::span<const T> list_of(const T* items, size_t count) {
  if (const Expected<> counted = check_count(count); !counted)
    throw BadArgument(counted.error().message);
  return {&given(items, "the list of leases"), count};
}

std::string_view view_value(const void* value, size_t size) {
  if (size == 0) return {};
  if (size > wire::kMaxRequestBytes) throw BadArgument("a value is far too long");
  return {&given(static_cast<const char*>(value), "a value"), size};
}

// An option that is ignored could cost its caller a safety that it asked for.
void check_options(const tenure_request& request) {
  if ((request.flags & ~(TENURE_SHARED | TENURE_NO_IMAGE | TENURE_NESTED_LVM)) != 0 ||
      std::ranges::any_of(request.reserved, std::identity())) {
    throw BadArgument("a request has a flag or a reserved field that this libtenure does not know");
  }
  if ((request.flags & TENURE_NO_IMAGE) != 0 && request.image_disks != 0)
    throw BadArgument("a request has both TENURE_NO_IMAGE and image disks");
}

}  // namespace

std::chrono::microseconds to_wait(uint64_t wait_us) {
  return std::chrono::microseconds(std::min<uint64_t>(wait_us, kWaitForever.count()));
}

std::string to_name(const char* name) { return &given(name, "a name"); }

std::string to_value(const void* value, size_t size) {
  return std::string(view_value(value, size));
}

std::vector<uint32_t> to_disks(uint32_t mask) {
  std::vector<uint32_t> disks;
  for (; mask != 0; mask &= mask - 1) disks.push_back(std::countr_zero(mask));
  return disks;
}

GuestFacts to_guest(const tenure_guest* guest) {
  const auto& [name, kind, memory_bytes, priority, image_disks] = given(guest, "the guest");
  return {name != nullptr ? name : "", kind != nullptr ? kind : "", priority, memory_bytes,
          to_disks(image_disks)};
}

Writes to_writes(uint32_t flags) {
  if ((flags & ~(TENURE_WRITES_ABORTED | TENURE_OFFERS_ONLY | TENURE_GRANTS_FIRST |
                 TENURE_END_OF_SCOPE)) != 0)
    throw BadArgument("a release has a flag that this libtenure does not know");
  return (flags & TENURE_WRITES_ABORTED) != 0 ? Writes::kAborted : Writes::kEnded;
}

Picks to_release(Picks picks, uint32_t flags) {
  picks.ends_a_scope = (flags & TENURE_END_OF_SCOPE) != 0;
  return picks;
}

Ends to_ends(uint32_t flags) {
  if ((flags & TENURE_OFFERS_ONLY) != 0) return Ends::kOfferOnly;
  return (flags & TENURE_GRANTS_FIRST) != 0 ? Ends::kGrantFirst : Ends::kOfferFirst;
}

std::vector<std::string_view> to_views(const char* const* names, size_t count) {
  const auto list = list_of(names, count);
  std::vector<std::string_view> views;
  views.reserve(count);
  for (const char* name : list) views.emplace_back(&given(name, "a name"));
  return views;
}

std::vector<std::string> to_names(const char* const* names, size_t count) {
  const std::vector<std::string_view> views = to_views(names, count);
  return {views.begin(), views.end()};
}

Picks to_picks(const char* const* names, const uint64_t* generations, size_t count) {
  return {to_views(names, count), std::span(&given(generations, "the list of generations"), count)};
}

wire::Packed to_requests(const tenure_request* requests, size_t count) {
  const auto list = list_of(requests, count);
  wire::Packed packed(count);
  std::array<uint32_t, 32> disks{};
  for (const tenure_request& request : list) {
    check_options(request);
    const char* const image = request.image != nullptr ? request.image : "";
    const bool has_only_an_image = request.name == nullptr && request.image != nullptr;
    wire::LeaseView lease{has_only_an_image ? "" : &given(request.name, "a name"),
                          std::nullopt,
                          request.presents,
                          (request.flags & TENURE_SHARED) != 0,
                          view_value(request.value, request.value_size),
                          image,
                          (request.flags & TENURE_NESTED_LVM) != 0};
    size_t named = 0;
    for (uint32_t rest = request.image_disks; rest != 0; rest &= rest - 1)
      disks[named++] = std::countr_zero(rest);
    if (named > 0 || (request.flags & TENURE_NO_IMAGE) != 0)
      lease.image_disks.emplace(disks.data(), named);
    packed.add(lease);
  }
  return packed;
}

}  // namespace tenure::c_api
