#include "libvirt/gates.h"

#include <algorithm>

#include "libvirt/guest_leases.h"
#include "libvirt/images.h"

namespace tenure::libvirt {

// The daemon waits for leases in the order of their names, and meanwhile keeps only the earlier
// ones. So a writer that waits for an image in use does not keep its gate.
std::vector<LeaseRequest> gates_of(const std::vector<LeaseRequest>& leases) {
  std::vector<LeaseRequest> gates;
  for (const LeaseRequest& lease : leases) {
    const std::string name = lease.name + "-gate";
    if (is_identity(lease.name) && std::ranges::count(gates, name, &LeaseRequest::name) == 0)
      gates.push_back({.name = name, .image_disks = ImageDisks::none(), .image = lease.image});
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
  const auto holdings = fresh.empty() ? std::vector<Holding>() : proxy.list();
  if (!holdings) return tl::make_unexpected(holdings.error());
  const auto is_held = [&](const LeaseRequest& lease) {
    return std::ranges::count(*holdings, lease.name, &Holding::name) != 0;
  };
  std::erase_if(fresh, is_held);
  std::vector<LeaseRequest> gates = gates_of(fresh);
  std::erase_if(gates, is_held);
  std::ranges::copy(gates, std::back_inserter(leases));
  return name_image((proxy.*take)(leases, wait), leases).map([&] { open_gates(gates, proxy); });
}

}  // namespace tenure::libvirt
