#include "libvirt/comeback/power_offs.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/programs.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

using Qemu = Libvirtd::Qemu;

constexpr Duration kLookEvery = 500ms;
constexpr int kStillLooks = 4;
constexpr std::string_view kMayComeBack = "may be restarted although it has powered off";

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

void stand_in(const Libvirtd& libvirtd) {
  std::map<Qemu, std::pair<std::string, int>> seen;
  for (; !is_up(libvirtd) && has_guests(libvirtd); std::this_thread::sleep_for(kLookEvery)) {
    for (const Qemu& qemu : libvirtd.qemus()) {
      auto& [last, looks] = seen[qemu];
      const std::string now = parked_at(qemu);
      looks = std::exchange(last, now) == now && !now.empty() ? looks + 1 : 0;
      if (looks != kStillLooks) continue;
      if (const Result<> noted = note_power_off(libvirtd, qemu.guest); !noted) {
        report(qemu.guest, kMayComeBack, noted.error());
        looks = 0;
      }
    }
  }
}

Result<> watch(const Libvirtd& libvirtd) {
  const FileDescriptor lock(open(libvirtd.notes("power-offs").c_str(), O_RDONLY | O_CLOEXEC));
  // A guest may start just before the lock is free.
  while (has_guests(libvirtd) && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    for (; has_guests(libvirtd); std::this_thread::sleep_for(kLookEvery)) stand_in(libvirtd);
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
