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
constexpr std::string_view kReaders = "-readers";

}  // namespace

std::string mark_of_parts(const std::string& lease) { return lease + std::string(kParts); }

std::string mark_of_sharers(const std::string& lease) { return lease + std::string(kSharers); }

std::string mark_of_readers(const std::string& lease) { return lease + std::string(kReaders); }

bool is_mark(const std::string& lease) {
  return is_identity(lease) &&
         (lease.ends_with(kParts) || lease.ends_with(kSharers) || lease.ends_with(kReaders));
}

Expected<> check_no_overlap(const LeaseRequest& mark, const Proxy& proxy,
                            std::chrono::seconds wait) {
  const std::string whole = mark.name.substr(0, mark.name.rfind('-'));
  const std::vector<std::string> others =
      mark.name.ends_with(kParts) ? std::vector{mark_of_sharers(whole), mark_of_readers(whole)}
                                  : std::vector{mark_of_parts(whole)};
  const auto held = proxy.list();
  for (const std::string& other : others) {
    if (held && std::ranges::count(*held, other, &Holding::name) != 0) {
      const bool reads = mark.name.ends_with(kReaders) || other.ends_with(kReaders);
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
