#include "base/in_quotes.h"
#include "base/words.h"
#include "cli/doctor/doctor.h"
#include "libvirt/adoption.h"
#include "libvirt/arrays.h"
#include "libvirt/caches.h"
#include "libvirt/guest_leases.h"
#include "libvirt/mounts.h"
#include "libvirt/releases.h"

namespace tenure::doctor {
namespace {

void check_set_up(Check& check, const libvirt::Libvirtd& libvirtd) {
  if (!libvirtd.settings().locking) {
    check.warn("libvirt's lock manager is off, so the guests that it starts take no lease",
               "Install tenure-libvirt, put lock_manager = \"sanlock\" in /etc/libvirt/qemu.conf, "
               "and restart libvirtd");
  } else if (!libvirtd.has_hook()) {
    check.warn("libvirt lacks Tenure's hook, so a guest that arrives paused loses its leases",
               "Reinstall tenure-libvirt, and restart libvirtd");
  }
  if (libvirtd.settings().locking && libvirtd.lacks_preload())
    check.fail(std::string(libvirt::kUnguarded), std::string(libvirt::kHowToGuard));
  for (const pid_t daemon : libvirtd.daemons()) {
    if (const auto release = libvirt::untested_release(daemon))
      return check.fail(libvirt::refusal_of(*release), std::string(libvirt::kHowToGetTested));
  }
}

// No such guest starts, but it may have been adopted, or had the disk plugged in.
void check_caches(Check check, const libvirt::GuestStatus& guest,
                  const libvirt::Settings& settings) {
  for (const libvirt::GuestStatus::Disk& disk : guest.disks) {
    const Result<> sound = libvirt::check_cache_mode(disk, settings);
    if (sound) continue;
    check.fail(fmt::format("guest {}: {}", in_quotes(guest.name), sound.error()),
               "Give the disk's <driver> cache='none', and stop and start the guest");
  }
}

// No such guest starts, but it may have been adopted, or arrived by migration.
void check_arrays(Check check, const libvirt::GuestStatus& guest,
                  const libvirt::Settings& settings) {
  if (const Result<> drained = libvirt::check_drained(guest, settings); !drained) {
    check.fail(fmt::format("guest {}: {}", in_quotes(guest.name), drained.error()),
               "Mend that now: the guest could not start again");
  }
}

// Likewise.
void check_images(Check check, const libvirt::GuestStatus& guest,
                  const libvirt::Settings& settings) {
  if (const Result<> named = libvirt::check_images_named(guest, settings); !named) {
    check.fail(fmt::format("guest {}: {}", in_quotes(guest.name), named.error()),
               "Mend that, and stop and start the guest");
  }
}

}  // namespace

void check_guests(const Config& config, Findings& findings) {
  Check check(findings, "guests");
  const libvirt::Libvirtd libvirtd;
  const std::vector<libvirt::Libvirtd::Qemu> qemus = libvirtd.qemus();
  if (qemus.empty() && !libvirtd.is_installed()) return;

  bool sound = true;
  for (const auto& qemu : qemus) {
    if (const auto guest = libvirtd.status(qemu.guest)) {
      check_caches({findings, "guest-cache"}, *guest, libvirtd.settings());
      check_arrays({findings, "guest-arrays"}, *guest, libvirtd.settings());
      check_images({findings, "guest-images"}, *guest, libvirtd.settings());
    }
    const auto now = libvirt::examine(libvirtd, qemu.guest, config.socket);
    if (!now) {
      return check.warn("cannot tell whether libvirt's guests hold leases: " + now.error().message,
                        "Run this as root, with tenured running");
    }
    if (now->is_sound()) continue;
    sound = false;
    check.fail(fmt::format("guest {} is not protected: {}", in_quotes(qemu.guest), now->detail),
               now->remedy);
  }
  for (const libvirt::Pool& pool : libvirt::mounted_pools(libvirtd)) {
    const libvirt::Protection now = libvirt::examine(pool, libvirtd.settings(), config.socket);
    if (!now.is_sound())
      check.fail(fmt::format("pool {} is not protected: {}", in_quotes(pool.name), now.detail),
                 now.remedy);
  }
  if (sound)
    check.ok(
        fmt::format("libvirt runs {}, and none lacks a lease", counted(qemus.size(), "guest")));
  check_set_up(check, libvirtd);
}

}  // namespace tenure::doctor
