#pragma once

#include <set>
#include <string>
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
  using Qemu = libvirt::Libvirtd::Qemu;

  // Make it just before the command starts.
  explicit StartedGuests(const Job& job);

  // The keeper waits for the named ones with these, as `tenure run` may be killed at any time.
  //
  // Whether libvirtd may be starting one. It goes on with that when virsh is killed.
  bool may_be_starting() const;
  // Has the daemon follow them too, if it can, and returns them.
  std::vector<Qemu> claim() const;
  static void announce(const std::vector<Qemu>& guests);
  // Takes out those that have ended. A revert to a snapshot only gives one another QEMU. That
  // gets no mark, as the command of another run may have asked for it.
  void follow(std::vector<Qemu>& guests) const;

  // For `tenure run`. Returns once they have ended, or a signal has come.
  void await_unnamed(Ending& ending) const;

 private:
  struct Awaited {
    std::vector<Qemu> guests;
    bool named = false;
  };

  Awaited awaited() const;
  bool may_ask() const;
  std::set<std::string> yet_to_start() const;
  bool is_named(const Qemu& qemu) const;
  bool is_paused(const Qemu& qemu) const;
  bool is_new(const Qemu& qemu) const;

  const Job& job_;
  libvirt::Libvirtd libvirtd_;
  std::vector<Qemu> before_;
  std::vector<Qemu> paused_before_;  // Only those that are named.
  bool is_in_a_hook_;                // libvirtd could then not answer until we had ended.
};

}  // namespace tenure::cli
