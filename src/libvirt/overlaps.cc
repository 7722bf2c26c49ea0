#include "libvirt/overlaps.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/patience.h"

namespace tenure::libvirt {

Expected<> check_no_overlap(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait) {
  const auto held = proxy.list();
  for (const std::string& other : rivals_of_mark(mark.name)) {
    if (held && std::ranges::count(*held, other, &Holding::name) != 0) {
      const std::string readers = mark_of_readers("");
      const bool reads = mark.name.ends_with(readers) || other.ends_with(readers);
      return tl::make_unexpected(as_refusal(
          fmt::format("with {}, the guest would {}", in_quotes(mark.image),
                      reads ? "read a disk and write a part of it. Give it only one of them"
                            : "have a <shareable/> disk and a part of it that is not. Make both "
                              "<shareable/>, or neither")));
    }
    if (Expected<> alone = check_nobody_has({.name = other, .image = mark.image}, proxy, wait);
        !alone)
      return alone;
  }
  return {};
}

// Status never shows a held lease as free. To take it each time would make all the guests on a LUN
// start one by one, and wait for a host that died meanwhile.
Expected<> check_nobody_has(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait) {
  const std::optional<Status> seen = look_up(mark.name, proxy.socket_path());
  if (seen && seen->problem.empty() && seen->leases.size() == 1 && seen->leases[0].is_free())
    return {};
  const std::vector<LeaseRequest> alone{
      {.name = mark.name, .image_disks = ImageDisks::none(), .image = mark.image}};
  return name_image(proxy.hold(alone, wait), alone).and_then([&] {
    return proxy.release({mark.name});
  });
}

}  // namespace tenure::libvirt
