#pragma once

#include <vector>

#include "cli/run/job.h"
#include "cli/run/supervise.h"
#include "libvirt/libvirtd.h"

namespace tenure::cli {

// `virsh start` returns at once, and its QEMU descends from libvirtd. So the guests that libvirt
// starts or resumes during a command count as processes that the command left running.
//
// Nothing shows who asked for a guest. Those that a lease or a word of the command names are taken
// to be the command's. If it names none, any might be that has no lease of its own.
class StartedGuests {
 public:
  // Make it just before the command starts.
  explicit StartedGuests(const Job& job);

  // Returns once they have ended, or a signal has come.
  void await(Ending& ending) const;

 private:
  using Qemu = libvirt::Libvirtd::Qemu;

  bool is_named(const Qemu& qemu) const;
  bool is_paused(const Qemu& qemu) const;
  bool is_new(const Qemu& qemu) const;

  const Job& job_;
  libvirt::Libvirtd libvirtd_;
  std::vector<Qemu> before_;
  std::vector<Qemu> paused_before_;  // Only those that are named.
};

}  // namespace tenure::cli
