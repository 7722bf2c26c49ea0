#include "libvirt/acquire.h"

#include <algorithm>
#include <functional>

#include "base/time.h"
#include "libvirt/arrays.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/plugs.h"
#include "libvirt/resource.h"
#include "libvirt/uses.h"

namespace tenure::libvirt {
namespace {

// Giving up costs a migration, so this rides out a stall of the disks.
constexpr auto kWaitForResume = 30s;

bool are_alike(const LeaseRequest& one, const LeaseRequest& other) {
  using Disks = std::optional<std::vector<uint32_t>>;
  return one.name == other.name && one.shared == other.shared &&
         Disks(one.image_disks) == Disks(other.image_disks);
}

// The daemon would pin a lease that is listed twice.
void drop_repeats(const GuestStatus& guest, std::vector<LeaseRequest>& leases) {
  std::vector<LeaseRequest> kept;
  for (LeaseRequest& lease : leases) {
    const bool repeats = std::ranges::any_of(kept, std::bind_front(are_alike, lease));
    if (!repeats || !knows_uses(guest, lease.name)) kept.push_back(std::move(lease));
  }
  leases = std::move(kept);
}

// A reboot asks again for the leases that the guest holds, and libvirt kills it if that fails. It
// would fail if a lease's image disks had been changed since its grant.
void drop_held(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
               std::vector<LeaseRequest>& leases) {
  const auto defined = leases_of(guest, settings);
  const auto holdings = proxy.list();
  if (!defined || !holdings) return;
  std::erase_if(leases, [&](const LeaseRequest& lease) {
    const auto held = std::ranges::find(*holdings, lease.name, &Holding::name);
    return held != holdings->end() && !held->offered &&
           std::ranges::any_of(*defined, std::bind_front(are_alike, lease));
  });
}

// So does the reboot of a guest with one disk. The driver asks for nothing for a read-only one.
bool looks_like_a_disks_plug(const GuestStatus& guest, const std::vector<LeaseRequest>& leases) {
  if (guest.is_starting() || guest.is_arriving()) return false;
  return leases.empty() || (leases.size() == 1 && is_automatic(leases[0].name));
}

// Finds the image of each automatic lease, and asks for its identity lease too.
void add_identities(const GuestStatus& guest, const Settings& settings,
                    std::vector<LeaseRequest>& leases) {
  for (size_t i = 0, asked = leases.size(); i < asked; ++i) {
    leases[i].image = search_for_image(guest, leases[i].name);
    LeaseRequest twin = leases[i];
    const auto identity = twin.image.empty() ? std::nullopt : identity_lease(twin.image, settings);
    twin.name = identity.value_or(twin.name);
    if (std::ranges::count(leases, twin.name, &LeaseRequest::name) == 0) leases.push_back(twin);
  }
}

// Adds the guest's leases that the driver knows nothing of. Only a resume takes back their offers.
Expected<> add_unasked(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                       const std::optional<State>& state, std::vector<LeaseRequest>& leases) {
  auto unasked = leases_of(guest, settings).value_or(std::vector<LeaseRequest>());
  std::erase_if(unasked, [&](const LeaseRequest& lease) {
    const bool drivers_own = !is_identity(lease.name) && !only_reads(guest, lease);
    return drivers_own || std::ranges::count(leases, lease.name, &LeaseRequest::name) != 0;
  });
  if (unasked.empty()) return {};
  return proxy.list().map([&](const std::vector<Holding>& holdings) {
    for (LeaseRequest& lease : unasked) {
      const auto own = std::ranges::find(holdings, lease.name, &Holding::name);
      if (own != holdings.end() && !(own->offered && state)) continue;
      if (only_reads(guest, lease)) keep_exclusive(holdings, state.value_or(State()), lease);
      leases.push_back(std::move(lease));
    }
  });
}

// The images that the status lacks were not looked at when QEMU started.
std::vector<std::string> new_images(const GuestStatus& guest,
                                    const std::vector<LeaseRequest>& leases) {
  std::vector<std::string> images;
  for (const LeaseRequest& lease : leases) {
    if (is_automatic(lease.name) && !lease.image.empty() && image_of(guest, lease.name).empty())
      images.push_back(lease.image);
  }
  return images;
}

Expected<> check_drained(const GuestStatus& guest, const Settings& settings,
                         const std::vector<std::string>& images) {
  for (const std::string& image : images) {
    const Result<> drained = check_drained(guest, {.local = true, .path = image}, settings);
    if (!drained) return tl::make_unexpected(Error{ErrorCode::kRefused, drained.error()});
  }
  return {};
}

Expected<> hold(const Proxy& proxy, std::vector<LeaseRequest> leases,
                const std::optional<State>& state, bool may_need_pin) {
  if (leases.empty()) return {};
  if (!state) {
    return may_need_pin ? proxy.add(std::move(leases), kWaitForStart)
                        : proxy.hold(std::move(leases), kWaitForStart);
  }
  for (LeaseRequest& lease : leases) {
    if (const uint64_t generation = generation_in(*state, lease.name)) lease.presents = generation;
  }
  return proxy.hold(std::move(leases), kWaitForResume);
}

}  // namespace

Expected<> acquire(pid_t pid, std::vector<LeaseRequest> leases, std::optional<State> state) {
  const Proxy proxy(pid);
  const Libvirtd libvirtd;
  const std::optional<GuestStatus> guest = libvirtd.status_of(pid);
  // The driver plugs one lease at a time. If its release could not be checked, it is pinned
  // instead.
  const bool may_need_pin = leases.size() == 1 && !(guest && knows_uses(*guest, leases[0].name));
  // libvirt keeps a defined guest's state when its QEMU ends, and passes it for the next one.
  if (guest && guest->is_starting()) state.reset();
  if (!guest) return hold(proxy, std::move(leases), state, may_need_pin);

  const Settings settings = libvirtd.settings();
  const bool running = guest->state == "running";
  const bool may_be_plug = !state && looks_like_a_disks_plug(*guest, leases);
  drop_repeats(*guest, leases);
  if (running && !may_need_pin) drop_held(*guest, settings, proxy, leases);
  add_identities(*guest, settings, leases);
  const std::vector<std::string> fresh = new_images(*guest, leases);
  // A guest that is under way is not refused the volumes that it already has.
  const bool checked = guest->is_starting() || (may_be_plug && !may_need_pin);
  Expected<> done = checked ? check_drained(*guest, settings, fresh) : Expected<>();
  if (done && may_be_plug) done = stop_sharing(leases, settings, proxy);
  if (done && (state || !running)) done = add_unasked(*guest, settings, proxy, state, leases);
  if (done) done = name_image(hold(proxy, leases, state, may_need_pin), leases);
  if (!done) return done;
  if (!state) std::ranges::for_each(fresh, drop_page_cache);
  if (may_be_plug) follow_plug(libvirtd, *guest);
  return {};
}

}  // namespace tenure::libvirt
