#include "libvirt/guard/reverts.h"

#include <algorithm>

#include "libvirt/arrays.h"
#include "libvirt/guest_leases.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/rewrites.h"
#include "libvirt/saved_guests.h"

namespace tenure::libvirt {
namespace {

// The images of the snapshot that the guest does not have now.
Result<> check_rest_unwritten(const GuestStatus& now, const GuestStatus& then,
                              const Settings& settings) {
  const auto holdings = Proxy(now.pid).list();
  if (!holdings) return failure("{}", sentence_for(holdings.error()));
  return leases_of(then, settings).and_then([&](std::vector<LeaseRequest> leases) {
    std::erase_if(leases, [&](const LeaseRequest& lease) {
      return std::ranges::count(*holdings, lease.name, &Holding::name) != 0;
    });
    return check_unwritten(std::move(leases));
  });
}

}  // namespace

Result<> check_may_revert(const std::string& guest, const std::string& snapshot, bool starts) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (!settings.locking) return {};
  const Snapshot target = read_snapshot(snapshot);
  GuestStatus then = read_definition(snapshot, libvirtd.pools());
  then.name = guest;
  if (target.has_memory_file && needs_note(libvirtd, then))
    return refuse_restore(libvirtd, guest, "this host has no note of the snapshot's images");
  if (starts || target.runs) {
    Result<> sound = settings.requires_leases ? check_guarded(then, settings) : Result<>();
    if (sound) sound = check_drained(then, settings);
    if (const auto seen = look_up(guest_lease(then), default_socket_path()); sound && seen)
      sound = check_not_cordoned(*seen);
    if (!sound) return failure("the guest could not start as it was then: {}", sound.error());
  }
  const std::optional<GuestStatus> now = libvirtd.status(guest);
  return now ? check_rest_unwritten(*now, then, settings) : check_runs_nowhere(guest);
}

}  // namespace tenure::libvirt
