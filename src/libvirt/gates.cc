#include "libvirt/gates.h"

#include <algorithm>

#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/overlaps.h"
#include "wire/guest_leases.h"

namespace tenure::libvirt {
namespace {

// For leases that the process has just got. One that came by an offer could not be had again.
Expected<> keep_unless_overlapped(const std::vector<LeaseRequest>& leases, const Proxy& proxy,
                                  std::chrono::seconds wait) {
  Expected<> alone;
  std::vector<std::string> names;
  for (const LeaseRequest& lease : leases) {
    if (alone && is_mark(lease.name)) alone = check_no_overlap(lease, proxy, wait);
    if (lease.presents == 0) names.push_back(lease.name);
  }
  if (!alone) (void)proxy.release(names);
  return alone;
}

// A refusal then names a lease that the operator knows, if one is in the way too. An offer that has
// been won cannot be handed back, so a handover is never split.
Expected<> take_guests_last(const std::vector<LeaseRequest>& leases, const Proxy& proxy,
                            std::chrono::seconds wait, Take take) {
  std::vector<LeaseRequest> first;
  std::vector<LeaseRequest> last;
  for (const LeaseRequest& lease : leases)
    (wire::is_guest_lease(lease.name) ? last : first).push_back(lease);
  if (first.empty() || last.empty() || std::ranges::any_of(leases, &LeaseRequest::presents))
    return (proxy.*take)(leases, wait);
  return (proxy.*take)(first, wait).and_then([&] { return (proxy.*take)(last, wait); });
}

}  // namespace

// The daemon waits for leases in the order of their names, and meanwhile keeps only the earlier
// ones. So a writer that waits for an image in use does not keep its gate.
std::vector<LeaseRequest> gates_of(const std::vector<LeaseRequest>& leases) {
  std::vector<LeaseRequest> gates;
  for (const LeaseRequest& lease : leases) {
    const std::string name = gate_of(lease.name);
    if (is_identity(lease.name) && std::ranges::count(gates, name, &LeaseRequest::name) == 0)
      gates.push_back({.name = name,
                       .image_disks = ImageDisks::none(),
                       .value = lease.value,
                       .image = lease.image});
  }
  return gates;
}

Expected<> shut_gates(const std::vector<LeaseRequest>& gates, const Proxy& proxy) {
  return gates.empty() ? Expected<>() : name_image(proxy.hold(gates, kWaitForStart), gates);
}

// One that stays shut until the process ends keeps out only those that its image's lease would.
void open_gates(const std::vector<LeaseRequest>& gates, const Proxy& proxy) {
  std::vector<std::string> names;
  std::ranges::transform(gates, std::back_inserter(names), &LeaseRequest::name);
  if (!names.empty()) (void)proxy.release(names);
}

Expected<> hold_through_gates(std::vector<LeaseRequest> leases, const Proxy& proxy,
                              std::chrono::seconds wait, Take take) {
  std::vector<LeaseRequest> fresh;
  std::ranges::copy_if(leases, std::back_inserter(fresh), [](const LeaseRequest& lease) {
    return is_identity(lease.name) && !lease.shared && lease.presents == 0;
  });
  const bool has_marks = std::ranges::any_of(leases, is_mark, &LeaseRequest::name);
  const auto holdings = fresh.empty() && !has_marks ? std::vector<Holding>() : proxy.list();
  if (!holdings) return tl::make_unexpected(holdings.error());
  const auto is_held = [&](const LeaseRequest& lease) {
    return std::ranges::count(*holdings, lease.name, &Holding::name) != 0;
  };
  std::erase_if(fresh, is_held);
  std::vector<LeaseRequest> gates = gates_of(fresh);
  std::erase_if(gates, is_held);
  std::ranges::copy(gates, std::back_inserter(leases));
  if (Expected<> held = take_guests_last(leases, proxy, wait, take); !held)
    return name_image(held, leases);
  open_gates(gates, proxy);
  std::erase_if(leases, is_held);
  return keep_unless_overlapped(leases, proxy, wait);
}

}  // namespace tenure::libvirt
