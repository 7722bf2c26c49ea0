#include "libvirt/comeback/power_offs.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/guest_leases.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/programs.h"
#include "platform/small_files.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {
namespace {

using Qemu = Libvirtd::Qemu;

constexpr Duration kLookEvery = 500ms;
constexpr int kStillLooks = 4;
constexpr int kLooksPerQuestion = 20;
constexpr Duration kPatienceWithLibvirtd = 3s;
constexpr std::string_view kMayComeBack = "may be restarted although it has stopped";

bool is_in(const std::filesystem::path& thread, size_t call) {
  return count_in(thread / "syscall") == call;
}

// How long its processors have run, if QEMU has parked them all and is idle itself. One that has
// only halted waits in KVM, and not on a futex. To ask QEMU's monitor could keep libvirtd from it.
std::string parked_at(const Qemu& qemu) {
  const std::filesystem::path process = fmt::format("/proc/{}", qemu.pid);
  std::string times;
  for (const std::filesystem::path& thread : entries_of(process / "task")) {
    const std::string name = first_line(thread / "comm");
    if (!name.ends_with("/KVM") && !name.ends_with("/TCG")) continue;
    if (!is_in(thread, SYS_futex)) return "";
    times += first_line(thread / "schedstat");
  }
  return is_in(process, SYS_ppoll) ? times : "";
}

bool is_up(const Libvirtd& libvirtd) {
  return std::ranges::any_of(libvirtd.daemons(), [](pid_t pid) {
    return kill(pid, 0) == 0 && first_line(fmt::format("/proc/{}/comm", pid)) != "virtstoraged";
  });
}

bool has_guests(const Libvirtd& libvirtd) {
  return std::ranges::any_of(libvirtd.pid_files(), &Qemu::runs);
}

// One that answers has heard QEMU's news too.
bool answers_for(const Libvirtd& libvirtd, const GuestStatus& guest) {
  return is_up(libvirtd) && output_of({system_root() / "usr/bin/virsh", "--connect",
                                       "qemu:///system", "domstate", "--domain", guest.uuid},
                                      kPatienceWithLibvirtd);
}

// A pause takes a guest off the list by its offer. libvirt goes on if that fails, as with no
// daemon.
bool has_made_no_offer(const GuestStatus& guest) {
  if (!guest.stays_paused()) return false;
  const auto is_kept = [&](const Holding& held) {
    return held.name == guest_lease(guest) && !held.offered;
  };
  const Expected<std::vector<Holding>> holdings = Proxy(guest.pid).list();
  return !holdings || std::ranges::any_of(*holdings, is_kept);
}

bool is_on_offer(const GuestStatus& guest) {
  const auto is_offered = [&](const Holding& held) {
    return held.name == guest_lease(guest) && held.offered;
  };
  return std::ranges::any_of(Proxy(guest.pid).list().value_or(std::vector<Holding>()), is_offered);
}

// QEMU can resume by itself, and libvirt then takes nothing back.
bool runs_on_an_offer(const GuestStatus& guest) {
  return guest.state == "running" && guest.has_no_job() && is_on_offer(guest);
}

// Follows the guests' processors.
class StandIn {
 public:
  explicit StandIn(const Libvirtd& libvirtd) : libvirtd_(libvirtd) {}

  void look() {
    answers_.reset();
    std::map<Qemu, Seen> before = std::exchange(seen_, {});
    for (const Qemu& qemu : libvirtd_.qemus()) look_at(qemu, seen_[qemu] = before[qemu]);
  }

 private:
  struct Seen {
    std::string parked;
    int still_looks = 0;
    int running_looks = 0;
    bool was_on_offer = false;
    bool is_withdrawn = false;
    bool may_be_withdrawn = false;  // A request that has timed out may still take effect.
    std::filesystem::file_time_type saved;
  };

  void look_at(const Qemu& qemu, Seen& seen) {
    const std::string now = parked_at(qemu);
    const bool is_still = std::exchange(seen.parked, now) == now && !now.empty();
    seen.still_looks = is_still ? seen.still_looks + 1 : 0;
    seen.running_looks = is_still ? 0 : seen.running_looks + 1;
    look_for_an_offer(qemu, seen);
    look_for_an_eject(qemu, seen);
    const bool is_due =
        is_still ? !seen.is_withdrawn && seen.still_looks % kLooksPerQuestion == kStillLooks
                 : seen.may_be_withdrawn;
    const std::optional<GuestStatus> guest = is_due ? libvirtd_.status(qemu.guest) : std::nullopt;
    const bool is_overdue = seen.still_looks > kLooksPerQuestion;
    if (guest && !seen.is_withdrawn &&
        (has_made_no_offer(*guest) || (is_overdue && cannot_open_offer(*guest))))
      return withdraw(qemu, seen);
    // It may have been paused during a job, so that its offer has stayed listed.
    if (guest && guest->stays_paused() && guest->has_no_job())
      (void)Proxy(qemu.pid).unlist_offers();
    if (!guest || guest->state != "running") return;
    if (!answers_) answers_ = answers_for(libvirtd_, *guest);
    if (*answers_) {
      seen.is_withdrawn = false;
      if (std::exchange(seen.may_be_withdrawn, false)) publish_again(qemu);
    } else if (is_still) {
      withdraw(qemu, seen);
    }
  }

  void publish_again(const Qemu& qemu) const {
    std::ignore = output_of({libvirtd_.hook(), qemu.guest, "adopted", "begin", "-"});
  }

  // It also looks now and then, for an eject that came just as the definition was published.
  void look_for_an_eject(const Qemu& qemu, Seen& seen) const {
    std::error_code gone;
    const auto saved = last_write_time(libvirtd_.status_file(qemu.guest), gone);
    const bool is_due =
        std::exchange(seen.saved, saved) != saved || seen.running_looks % kLooksPerQuestion == 1;
    if (!gone && is_due && has_lost_a_disk(libvirtd_, qemu.guest)) publish_again(qemu);
  }

  // It takes two looks, since a pause makes its offer just before libvirtd saves the new state.
  void look_for_an_offer(const Qemu& qemu, Seen& seen) const {
    const bool is_second = std::exchange(seen.was_on_offer, false) && seen.running_looks > 0;
    if (!is_second && seen.running_looks % kLooksPerQuestion != 1) return;
    const std::optional<GuestStatus> guest = libvirtd_.status(qemu.guest);
    if (!guest || !runs_on_an_offer(*guest)) return;
    seen.was_on_offer = !is_second;
    const Expected<> kept = is_second ? Proxy(qemu.pid).take_back(kWaitForResume) : Expected<>();
    if (!kept) report(qemu.guest, "runs on an offer", kept.error().message);
  }

  // After a failure, the guest is soon due again.
  void withdraw(const Qemu& qemu, Seen& seen) const {
    const Result<> noted = note_power_off(libvirtd_, qemu.guest);
    if (!noted) report(qemu.guest, kMayComeBack, noted.error());
    seen.still_looks = 0;
    seen.is_withdrawn = noted.has_value();
    seen.may_be_withdrawn = true;
  }

  const Libvirtd& libvirtd_;
  std::map<Qemu, Seen> seen_;
  std::optional<bool> answers_;  // It is asked at most once in each look.
};

Result<> watch(const Libvirtd& libvirtd) {
  const FileDescriptor lock(open(libvirtd.notes("power-offs").c_str(), O_RDONLY | O_CLOEXEC));
  // A guest may start just before the lock is free.
  while (has_guests(libvirtd) && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    for (StandIn stand_in(libvirtd); has_guests(libvirtd); std::this_thread::sleep_for(kLookEvery))
      stand_in.look();
    flock(lock.get(), LOCK_UN);
  }
  return {};
}

}  // namespace

void watch_for_power_offs(const std::string& guest) {
  if (fork() != 0) return;
  in_the_background(guest, kMayComeBack, [] { return watch(Libvirtd()); });
  _exit(0);
}

}  // namespace tenure::libvirt
