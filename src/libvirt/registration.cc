// The calls that libvirt's child makes just before it becomes QEMU.

#include <dlfcn.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <string_view>
#include <thread>

#include "base/in_quotes.h"
#include "base/time.h"
#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/caches.h"
#include "libvirt/calls.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/comeback/persistent.h"
#include "libvirt/devices.h"
#include "libvirt/early_opens.h"
#include "libvirt/failure.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/releases.h"
#include "libvirt/sanlock_api.h"
#include "libvirt/saved_guests.h"
#include "wire/mark.h"

namespace tenure::libvirt {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPatience = 30s;

// libvirtd saves the status as soon as it has read our process ID, and only then waits for us.
std::optional<GuestStatus> await_own_status(const Libvirtd& libvirtd, const std::string& name) {
  const auto deadline = Clock::now() + kPatience;
  for (; Clock::now() < deadline; std::this_thread::sleep_for(2ms)) {
    std::optional<GuestStatus> guest = libvirtd.status(name);
    if (guest && guest->pid == getpid()) return guest;
  }
  return std::nullopt;
}

// This process is a copy of libvirtd, unless it has no libvirt.
bool lacks_preload() {
  Dl_info found{};
  return dladdr(dlsym(RTLD_DEFAULT, "virConnectOpenAuth"), &found) != 0 &&
         !std::string_view(found.dli_fname).ends_with(kPreload);
}

// Where the preloaded library does not say, this copy of libvirtd must stand for it.
pid_t own_daemon() {
  const auto ask = reinterpret_cast<pid_t (*)()>(dlsym(RTLD_DEFAULT, "tenure_libvirtd"));
  return ask != nullptr && ask() != 0 ? ask() : getpid();
}

Result<> check_definition(const GuestStatus& guest, const Settings& settings) {
  // The driver makes this check too, but not for network disks.
  Result<> sound = settings.requires_leases ? check_guarded(guest, settings) : Result<>();
  if (sound) sound = check_images_named(guest, settings);
  return sound.and_then([&] { return check_drained(guest, settings); });
}

// A <lease> stays with the source until the switch, so it is left out if each image has a lease of
// its own. A local file needs none.
Result<std::vector<LeaseRequest>> leases_for_copy(GuestStatus guest, const Settings& settings) {
  guest.uuid.clear();      // Its own lease is handed over at the switch.
  guest.firmware.clear();  // It comes with the guest's memory, and is written after the switch.
  std::erase_if(guest.disks, [&](const GuestStatus::Disk& disk) {
    return disk.shared || (!disk.path.empty() && settings.storage_of(disk.path).local);
  });
  const auto has_identity = [&](const GuestStatus::Disk& disk) {
    return !disk.image().empty() && identity_lease(disk.image(), settings);
  };
  if (guest.leases.empty() && count_unknown_volumes(guest) != 0 && settings.requires_leases)
    return failure("a copy would write to a volume whose path only libvirtd knows, with no lease");
  auto all = leases_of(guest, settings);
  if (!all || !std::ranges::all_of(guest.disks, has_identity)) return all;
  std::vector<LeaseRequest> leases;
  std::ranges::copy_if(*all, std::back_inserter(leases),
                       [](const LeaseRequest& lease) { return !lease.image.empty(); });
  return leases;
}

// A migration to a host with no daemon fails here, before the guest is stopped for it.
int meet_daemon(const std::string& guest) {
  if (const Result<> marked = wire::mark_this_process(); !marked) return refuse(marked.error());
  const auto reached = with_reverts_patience(guest, [] { return Proxy(getpid()).list(); });
  return reached ? 0 : fail(reached.error());
}

// The driver asks for the leases only when the CPUs are to run. QEMU writes before that: it repairs
// a qcow2 image that looks dirty, as one in use elsewhere does, and it reverts to snapshots. So
// they are taken now, except in a migration, where QEMU leaves the images alone until the source
// has, unless it is sent a copy of them.
int take_leases_before_qemu(const Libvirtd& libvirtd, const std::string& name) {
  const std::optional<GuestStatus> guest = await_own_status(libvirtd, name);
  if (!guest) return refuse("libvirtd has not saved the guest's status");
  if (const int met = meet_daemon(guest->uuid); met != 0) return met;

  const Settings settings = libvirtd.settings();
  const auto cannot_start = [&](const std::string& why) {
    return refuse(fmt::format("guest {} cannot start: {}", in_quotes(name), why));
  };
  if (lacks_preload()) return cannot_start(fmt::format("{}. {}", kUnguarded, kHowToGuard));
  if (const Result<> tested = check_release(own_daemon()); !tested)
    return cannot_start(tested.error());
  if (const Result<> sound = check_caches(*guest, settings); !sound)
    return cannot_start(sound.error());
  const auto unless_mounted = [&] {
    const Result<> unused = check_not_mounted(*guest, settings);
    return unused ? 0 : cannot_start(unused.error());
  };
  if (const Result<> open = guest->is_arriving() ? let_qemu_open(*guest) : Result<>(); !open)
    return cannot_start(open.error());
  if (guest->is_arriving() && !guest->arrives_with_storage()) return unless_mounted();
  if (const Result<> sound = check_definition(*guest, settings); !sound)
    return cannot_start(sound.error());
  const auto leases =
      guest->is_arriving() ? leases_for_copy(*guest, settings) : leases_of(*guest, settings);
  if (!leases) return fail({ErrorCode::kRefused, leases.error()}, kDriversRefusal);
  if (const Result<> fresh = check_not_outdated(libvirtd, *guest); !fresh)
    return cannot_start(fresh.error());
  // A late start would keep the guest's next rescuer waiting for its leases.
  if (const Result<> open = check_rescue_is_open(*guest); !open) return cannot_start(open.error());
  const Proxy self = Proxy(getpid()).for_guest(guest_lease(*guest));
  const Result<int> taken = vet_launch(libvirtd, *guest, [&] {
    const Expected<> held = with_reverts_patience(guest->uuid, [&] {
      return patiently([&] { return hold_through_gates(*leases, self, kWaitForStart); });
    });
    return held ? 0 : fail(held.error(), kDriversRefusal);
  });
  if (!taken) return cannot_start(taken.error());
  if (*taken != 0) return *taken;
  // It may have ended while the leases were awaited.
  if (const Result<> open = check_rescue_is_open(*guest); !open) return cannot_start(open.error());
  const Result<> fresh = with_reverts_patience(
      guest->uuid, [&] { return check_not_older_than_lost(libvirtd, *guest); });
  if (!fresh) return cannot_start(fresh.error());
  std::ranges::for_each(guest->cached, drop_page_cache);
  return unless_mounted();
}

// The driver would begin any refusal with "Failed to open socket to sanlock daemon", and then end
// this child in the same way. libvirtd reports whatever the child has printed.
[[noreturn]] int end_launch(int refusal) {
  constexpr int kCancelled = 125;
  std::fprintf(stderr, "%s\n", sanlock_strerror(refusal));
  _exit(kCancelled);
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure;
using namespace tenure::libvirt;

// The daemon follows the process itself, so the descriptor that QEMU inherits is only a token: a
// guest that takes over its QEMU finds no way to the daemon.
int sanlock_register() {
  const Libvirtd libvirtd;
  const std::optional<std::string> guest = libvirtd.guest_of(getpid());
  const int result = guest ? take_leases_before_qemu(libvirtd, *guest) : meet_daemon("");
  if (result < 0) return guest ? end_launch(result) : result;
  const int token = eventfd(0, 0);
  return token >= 0 ? token : -errno;
}

int libvirt::restrict_holder(uint32_t flags) {
  constexpr uint32_t kAlwaysSo = SANLK_RESTRICT_ALL | SANLK_RESTRICT_SIGTERM;
  return (flags & ~kAlwaysSo) == 0 ? 0 : unsupported("keeping SIGKILL from a holder");
}

// libvirt's helper would do what the last word says. Powering off is what happens anyway.
int libvirt::set_killpath(const char* args) {
  if (args != nullptr && std::string_view(args).ends_with(" poweroff")) return 0;
  return refuse("on_lockfailure can only be poweroff: a host that loses its leases is reset");
}
