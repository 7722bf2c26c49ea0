#include "cli/follow_mounts.h"

#include <libmount/libmount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <memory>

#include "base/in_quotes.h"
#include "cli/command.h"
#include "libvirt/mounts.h"
#include "platform/clock.h"

namespace tenure::cli {
namespace {

// `btrfs device add`, and a mount in a container, change no table of this process's.
constexpr Duration kLookEvery = 1s;
// A lease may have been refused, or have ended with a holder that left its mount.
constexpr Duration kCheckEvery = 5s;
// Just after a remount, the old mount's lease may be about to end. So checks begin this close.
constexpr Duration kFirstCheck = 100ms;

struct Adopter {
  pid_t pid = 0;  // 0 once it has ended.
  Time next = kLongAgo;
};

// The daemon keeps the leases of an ended holder until its device is unmounted. So each try is a
// process, which also lets none wait behind another.
pid_t start_adopting(const libvirt::SharedMount& mount, const std::string& socket) {
  if (const pid_t pid = fork(); pid != 0) return std::max(pid, 0);
  const libvirt::Protection now = adopt_mount(mount, libvirt::Libvirtd(), socket);
  if (!now.is_sound()) {
    say(fmt::format("{} is mounted without its lease: {}. {}", in_quotes(mount.device), now.detail,
                    now.remedy));
  } else if (now.kind == libvirt::Protection::Kind::kAdopted) {
    say(fmt::format("{} is mounted, and has its lease until it is unmounted",
                    in_quotes(mount.device)));
  }
  _exit(0);
}

}  // namespace

int follow_mounts(const std::string& socket) {
  const std::unique_ptr<libmnt_monitor, decltype(&mnt_unref_monitor)> monitor(mnt_new_monitor(),
                                                                              mnt_unref_monitor);
  std::map<libvirt::SharedMount, Adopter> adopters;
  Time last_change = kLongAgo;
  const auto pause = [&] {
    return std::clamp<Duration>(host_now() - last_change, kFirstCheck, kCheckEvery);
  };
  for (int changed = mnt_monitor_enable_kernel(monitor.get(), 1); changed >= 0;
       changed = mnt_monitor_wait(monitor.get(), std::min(kLookEvery, pause()) / 1ms)) {
    mnt_monitor_event_cleanup(monitor.get());
    if (changed > 0) last_change = host_now();
    for (auto& [mount, adopter] : adopters) {
      if (adopter.pid != 0 && waitpid(adopter.pid, nullptr, WNOHANG) != 0) adopter.pid = 0;
      if (changed > 0) adopter.next = kLongAgo;
    }
    std::erase_if(adopters, [](const auto& entry) {
      return entry.second.pid == 0 && entry.second.next <= host_now();
    });
    for (const libvirt::SharedMount& mount : shared_mounts(libvirt::Libvirtd().settings())) {
      if (!adopters.contains(mount))
        adopters[mount] = {start_adopting(mount, socket), host_now() + pause()};
    }
  }
  say("cannot watch the table of mounts");
  return kFailed;
}

}  // namespace tenure::cli
