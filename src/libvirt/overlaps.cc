#include "libvirt/overlaps.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/patience.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kParts = "-parts";
constexpr std::string_view kSharers = "-sharers";

}  // namespace

std::string mark_of_parts(const std::string& lease) { return lease + std::string(kParts); }

std::string mark_of_sharers(const std::string& lease) { return lease + std::string(kSharers); }

bool is_mark(const std::string& lease) {
  return is_identity(lease) && (lease.ends_with(kParts) || lease.ends_with(kSharers));
}

// Status never shows a held lease as free. To take it each time would make all the guests on a LUN
// start one by one, and wait for a host that died meanwhile.
Expected<> check_no_overlap(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait) {
  const std::string whole = mark.name.substr(0, mark.name.rfind('-'));
  const std::vector<LeaseRequest> other{
      {.name = mark.name.ends_with(kParts) ? mark_of_sharers(whole) : mark_of_parts(whole),
       .image_disks = ImageDisks::none(),
       .image = mark.image}};
  const auto held = proxy.list();
  if (held && std::ranges::count(*held, other[0].name, &Holding::name) != 0) {
    return tl::make_unexpected(as_refusal(fmt::format(
        "with {}, the guest would have a <shareable/> disk and a part of it that is not. Make both "
        "<shareable/>, or neither",
        in_quotes(mark.image))));
  }
  const std::optional<Status> seen = look_up(other[0].name, proxy.socket_path());
  if (seen && seen->problem.empty() && seen->leases.size() == 1 && seen->leases[0].is_free())
    return {};
  return name_image(proxy.hold(other, wait), other).and_then([&] {
    return proxy.release({other[0].name});
  });
}

}  // namespace tenure::libvirt
