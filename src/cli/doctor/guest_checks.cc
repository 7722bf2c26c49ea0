#include <fmt/format.h>

#include "base/in_quotes.h"
#include "base/words.h"
#include "cli/doctor/doctor.h"
#include "libvirt/adoption.h"
#include "libvirt/arrays.h"
#include "libvirt/caches.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/guest_leases.h"
#include "libvirt/mounts.h"
#include "libvirt/own_lease.h"
#include "libvirt/releases.h"
#include "tenure/client.h"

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
  if (const auto obstacle = libvirt::obstacle_to_starts())
    check.fail(obstacle->what, obstacle->remedy);
  if (const std::vector<std::string> refused = libvirt::refused_by_name(); !refused.empty()) {
    check.warn(fmt::format("these are not guarded in this build of libvirt, and are refused: {}",
                           fmt::join(refused, ", ")),
               "If you need those, run tenure libvirt qualify to see why");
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

// `defined` has this host's guests as the disks have them. Unset if the daemon does not say.
void check_comeback(Check check, const libvirt::Libvirtd& libvirtd,
                    const libvirt::GuestStatus& guest,
                    const Expected<std::vector<LostLease>>& defined) {
  const std::string name = "guest " + in_quotes(guest.name);
  const Result<bool> wanted = libvirt::is_to_come_back(libvirtd, guest);
  if (!wanted) {
    return check.warn(fmt::format("{} {}: {}", name, libvirt::kCannotComeBack, wanted.error()),
                      "Mend that, as by moving local files to shared storage, or give it "
                      "restart='no' in its metadata");
  }
  if (!*wanted) return;
  for (const std::string& image : guest.read_only) {
    if (!libvirtd.settings().storage_of(image).local) continue;
    check.warn(fmt::format("{} can be restarted only on a host that has its own copy of {}", name,
                           in_quotes(image)),
               "Eject it, move it to shared storage, or see that every host has it");
  }
  const auto is_ready = [&](const LostLease& held) {
    return held.name == libvirt::guest_lease(guest) && held.defined == Defined::kReady;
  };
  if (defined && guest.state == "running" && std::ranges::none_of(*defined, is_ready)) {
    check.warn(
        fmt::format("{} {}: the disks do not have its definition", name, libvirt::kCannotComeBack),
        "If it is starting or its disks are changing, wait. Otherwise syslog says why");
  }
}

}  // namespace

void check_guests(const Config& config, Findings& findings) {
  Check check(findings, "guests");
  const libvirt::Libvirtd libvirtd;
  const std::vector<libvirt::Libvirtd::Qemu> qemus = libvirtd.qemus();
  if (qemus.empty() && !libvirtd.is_installed()) return;

  Expected<std::vector<LostLease>> defined;
  if (!qemus.empty())
    defined = Client::connect(config.socket).and_then([](Client own) { return own.guests_here(); });
  bool sound = true;
  for (const auto& qemu : qemus) {
    if (const auto guest = libvirtd.status(qemu.guest)) {
      check_caches({findings, "guest-cache"}, *guest, libvirtd.settings());
      check_arrays({findings, "guest-arrays"}, *guest, libvirtd.settings());
      check_images({findings, "guest-images"}, *guest, libvirtd.settings());
      const size_t before = findings.size();
      check_comeback({findings, "guest-restart"}, libvirtd, *guest, defined);
      sound = sound && findings.size() == before;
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
