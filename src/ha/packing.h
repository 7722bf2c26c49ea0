#pragma once

// Which host should get which guest, given every host's room. It is a function of what the wills
// hold, so the hosts of a team each work out the same answer, and `tenure capacity` can work it out
// beforehand. Nothing but the fit rests on that: a guest starts only where its lease is won.

#include <map>
#include <span>

#include "ha/line.h"

namespace tenure::ha {

// What a guest asks of a host. It must not outlive the guest.
struct Wants {
  explicit Wants(const LostLease& guest);

  const LostLease* guest;
  int32_t priority;
  uint64_t memory;
  bool is_libvirts;
  DiskSet arrays;
  std::vector<std::string> labels;
  size_t group;               // A hash of its name, or 0.
  std::vector<HostId> shuns;  // Hosts that have refused it.
};

// A host that runs tenure-ha, with what it has left.
struct Berth {
  // With no guests.
  static Berth of(const HostFacts& host, DiskSet lacks = {});

  HostId id = 0;
  uint64_t free = 0;
  bool starts_libvirt = false;
  bool starts_commands = false;
  DiskSet lacks;
  std::vector<std::string> labels;
  std::vector<size_t> groups;  // Of its guests, as in Wants, and in order.

  bool can_start(const Wants& guest) const {
    return guest.is_libvirts ? starts_libvirt : starts_commands;
  }
  bool has_labels_for(const Wants& guest) const;
  bool reaches(const Wants& guest) const { return (lacks & guest.arrays).none(); }
  // Whatever its room.
  bool suits(const Wants& guest) const {
    return can_start(guest) && reaches(guest) && has_labels_for(guest) &&
           std::ranges::count(guest.shuns, id) == 0;
  }
  bool fits(const Wants& guest) const { return free >= guest.memory && suits(guest); }
  void take(const GuestFacts& guest);
};

// For those of the view's takers that `fleet` has facts of.
std::map<HostId, Berth> berths_of(const View& view, const LostList& fleet);
// Those of its hosts that have one, in order of name.
std::vector<const Berth*> berths_in(const Team& team, const std::map<HostId, Berth>& berths);

// The hosts that have died with it and count against it, if the one that runs it now dies too.
uint32_t deaths_with_its_host(const LostLease& guest);
// Whether a packing gives room to that guest of a host that has failed.
bool is_to_be_packed(const LostLease& guest, uint32_t give_up_after);

// Puts the guests in order, and returns the host of each, or 0 for one that is left over.
//
// It spreads the guests evenly if that fits them all and keeps each group apart. Otherwise it also
// tries best fit and first fit, largest first, and takes whichever leaves out the least important.
std::vector<HostId> pack(std::span<const Berth* const> team, std::vector<Wants>& guests);

}  // namespace tenure::ha
