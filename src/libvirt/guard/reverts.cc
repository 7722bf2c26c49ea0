#include "libvirt/guard/reverts.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "libvirt/arrays.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/gates.h"
#include "libvirt/guard/caller.h"
#include "libvirt/guest_leases.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/plugs.h"
#include "libvirt/rewrites.h"
#include "libvirt/saved_guests.h"
#include "wire/guest_leases.h"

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

using Leases = std::vector<LeaseRequest>;

// What must be had alone: every image that gets no new overlay, or with no QEMU only those that
// qemu-img changes.
Result<Leases> leases_to_write(GuestStatus then, const Snapshot& snapshot, bool starts,
                               const Settings& settings) {
  std::erase_if(then.disks, [&](const GuestStatus::Disk& disk) {
    return std::ranges::count(snapshot.overlaid, disk.target) != 0 ||
           (!starts && std::ranges::count(snapshot.left_out, disk.target) != 0);
  });
  return leases_of(then, settings).map([](Leases leases) {
    std::erase_if(leases, [](const LeaseRequest& lease) { return lease.shared; });
    return leases;
  });
}

// Each lease passes to the next process only once its image disks have drained.
Result<> check_can_drain(const std::vector<Holding>& holdings) {
  for (const Holding& held : holdings) {
    const auto seen = held.shared ? std::nullopt : look_up(held.name, default_socket_path());
    if (const auto disk = seen ? lost_image_disk(*seen) : std::nullopt)
      return failure("this host cannot reach disk {}, which must drain in a revert", *disk);
  }
  return {};
}

// The images of the snapshot that the guest does not have to itself now.
Result<> check_rest_free(const GuestStatus& now, const std::vector<Holding>& holdings, Leases all,
                         const Leases& written) {
  std::erase_if(all, [&](const LeaseRequest& lease) { return find(holdings, lease) != nullptr; });
  Result<> free = check_unwritten(std::move(all));
  for (const LeaseRequest& lease : written) {
    const Holding* const held = find(holdings, lease);
    if (free && (held == nullptr || held->shared)) free = check_no_other_reader(now, lease);
  }
  return free;
}

// Has tenured keep those leases for the revert. One that it must share is free for a moment, so
// the gates are kept too.
Result<> reserve(const GuestStatus& guest, const std::vector<Holding>& holdings, Leases written) {
  // That would end the rescue of a guest that is lost.
  std::erase_if(written, [](const auto& lease) { return wire::is_guest_lease(lease.name); });
  Leases alone = written;
  for (const Holding& held : holdings) {
    if (!held.shared) alone.push_back({.name = held.name});
  }
  for (const LeaseRequest& gate : gates_of(alone)) alone.push_back(written.emplace_back(gate));
  std::vector<std::string> names;
  std::ranges::transform(alone, std::back_inserter(names), &LeaseRequest::name);
  std::erase_if(written,
                [&](const LeaseRequest& lease) { return find(holdings, lease) != nullptr; });
  for (LeaseRequest& lease : written) lease.image_disks = ImageDisks::none();
  const Proxy self = guest.uuid.empty() ? Proxy(getpid()) : working_on(guest.uuid);
  return self.reserve(names)
      .and_then([&] {
        return patiently([&] { return name_image(self.hold(written, kWaitForStart), written); });
      })
      .and_then([&] { return self.release(names); })
      .map_error(sentence_for);
}

void see_through(const GuestStatus& guest) {
  const FileDescriptor note = note_revert_is_on(guest.uuid);
  let_it_run();
}

// libvirt ends the guest first, and cannot undo that.
Result<> revert_running(const Libvirtd& libvirtd, const GuestStatus& now, const Leases& all,
                        const Leases& written) {
  const Proxy qemu(now.pid);
  const auto list = [&] { return qemu.list().map_error(sentence_for); };
  const Result<> ready =
      list()
          .and_then([&](const std::vector<Holding>& holdings) {
            return check_can_drain(holdings).and_then(
                [&] { return check_rest_free(now, holdings, all, written); });
          })
          .and_then([&] {
            return stop_sharing(written, libvirtd.settings(), qemu).map_error(sentence_for);
          })
          .and_then(list)
          .and_then([&](const auto& holdings) { return reserve(now, holdings, written); });
  return ready.map([&] { see_through(now); });
}

// A snapshot's definition, with the guest's present name.
GuestStatus guest_in(const std::string& snapshot, const std::string& name,
                     const Libvirtd& libvirtd) {
  GuestStatus then = read_definition(snapshot, libvirtd.pools());
  then.name = name;
  return then;
}

// qemu-img changes the images one by one, and libvirt goes on past one that is refused.
Result<> change_shut_off(const GuestStatus& then, const Leases& written) {
  return check_runs_nowhere(then.name)
      .and_then([&] { return reserve(then, {}, written); })
      .map([&] { see_through(then); });
}

}  // namespace

Result<> guard_revert(const std::string& guest, const std::string& snapshot, bool starts) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (!settings.locking) return Result<>().map([] { let_it_run(); });
  const Snapshot target = read_snapshot(snapshot);
  const GuestStatus then = guest_in(snapshot, guest, libvirtd);
  if (target.has_memory_file && needs_note(libvirtd, then))
    return refuse_restore(libvirtd, guest, "this host has no note of the snapshot's images");
  note_revert(then);
  starts = starts || target.runs;
  if (starts) {
    Result<> sound = settings.requires_leases ? check_guarded(then, settings) : Result<>();
    if (sound) sound = check_drained(then, settings);
    if (!sound) return failure("the guest could not start as it was then: {}", sound.error());
  }
  if (const auto seen = look_up(guest_lease(then), default_socket_path())) {
    if (Result<> open = check_not_cordoned(*seen); !open) return open;
  }
  return leases_to_write(then, target, starts, settings).and_then([&](const Leases& written) {
    const std::optional<GuestStatus> now = libvirtd.status(guest);
    if (!now) return change_shut_off(then, written);
    return leases_of(then, settings).and_then([&](const Leases& all) {
      return revert_running(libvirtd, *now, all, written);
    });
  });
}

Result<> guard_deletion(const std::string& guest, const std::string& snapshot) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (!settings.locking || libvirtd.status(guest)) return Result<>().map([] { let_it_run(); });
  const GuestStatus then = guest_in(snapshot, guest, libvirtd);
  return leases_to_write(then, read_snapshot(snapshot), false, settings)
      .and_then([&](const Leases& written) { return change_shut_off(then, written); });
}

}  // namespace tenure::libvirt
