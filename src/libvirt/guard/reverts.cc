#include "libvirt/guard/reverts.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "libvirt/arrays.h"
#include "libvirt/guest_leases.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/rewrites.h"
#include "libvirt/saved_guests.h"

namespace tenure::libvirt {
namespace {

const Holding* find(const std::vector<Holding>& holdings, const LeaseRequest& lease) {
  const auto held = std::ranges::find(holdings, lease.name, &Holding::name);
  return held != holdings.end() ? &*held : nullptr;
}

Result<> check_no_other_reader(const GuestStatus& guest, const LeaseRequest& lease) {
  const auto read_by = [&](const std::string& reader) {
    return failure("the guest would then write {}, which is in use by {}",
                   in_quotes(lease.image.empty() ? lease.name : lease.image), reader);
  };
  const std::optional<Status> seen = look_up(lease.name, default_socket_path());
  if (!seen || !seen->problem.empty() || seen->leases.empty())
    return failure("tenured cannot say who else shares {}", in_quotes(lease.name));
  for (const LeaseHolder& reader : seen->leases.front().readers) {
    if (reader.host_id != seen->host_id) return read_by("host " + reader.host_name);
  }
  for (const Libvirtd::Qemu& other : Libvirtd().qemus()) {
    if (other.pid != guest.pid &&
        find(Proxy(other.pid).list().value_or(std::vector<Holding>()), lease) != nullptr)
      return read_by("guest " + in_quotes(other.guest));
  }
  return {};
}

// The new QEMU must have each image to itself that gets no new overlay.
Result<> check_written_unread(const GuestStatus& now, GuestStatus then, const Snapshot& snapshot,
                              const Settings& settings) {
  std::erase_if(then.disks, [&](const GuestStatus::Disk& disk) {
    return std::ranges::count(snapshot.overlaid, disk.target) != 0;
  });
  const auto holdings = Proxy(now.pid).list();
  if (!holdings) return failure("{}", sentence_for(holdings.error()));
  return leases_of(then, settings).and_then([&](const std::vector<LeaseRequest>& leases) {
    Result<> unread;
    for (const LeaseRequest& lease : leases) {
      const Holding* const held = find(*holdings, lease);
      if (unread && !lease.shared && (held == nullptr || held->shared))
        unread = check_no_other_reader(now, lease);
    }
    return unread;
  });
}

// The images of the snapshot that the guest does not have now.
Result<> check_rest_unwritten(const GuestStatus& now, const GuestStatus& then,
                              const Settings& settings) {
  const auto holdings = Proxy(now.pid).list();
  if (!holdings) return failure("{}", sentence_for(holdings.error()));
  return leases_of(then, settings).and_then([&](std::vector<LeaseRequest> leases) {
    std::erase_if(leases,
                  [&](const LeaseRequest& lease) { return find(*holdings, lease) != nullptr; });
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
  if (!now) return check_runs_nowhere(guest);
  return check_rest_unwritten(*now, then, settings).and_then([&] {
    return starts || target.runs ? check_written_unread(*now, then, target, settings) : Result<>();
  });
}

}  // namespace tenure::libvirt
