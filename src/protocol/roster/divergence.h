#pragma once

#include <algorithm>
#include <map>

#include "protocol/io/quorum_read.h"

namespace tenure {

class Roster;

// Notices that a disk is not the one that peers use in its place, as when one of us has been shown
// a snapshot. Two majorities then need not meet.
//
// Each pulse says what each disk has in its first slot. A disk that lacks that is *unshared*
// for as long as the peer says so and has no verdict. It then gives this host no votes and no drain
// checks. A disk that was restored is unshared too, until each host has renewed there.
//
// Both sides of a split see that, and one stray host must not stop the fleet. So a host that most
// hosts contradict *disowns* the disk: it stops counting its writes there, and says so in its
// pulses. Its peers then go on. With a majority disowned it grants nothing, and keeps its leases
// while it can renew on all of the other disks.
//
// It may lose those before it has heard enough to disown. So once a majority is unshared, it renews
// as if it had, until it has seen most hosts renew there too.
class Divergence {
 public:
  Divergence(Disks& disks, Roster& roster);

  // For the disks that this host's last daemon had disowned.
  void resume(DiskSet disowned, HostId own_id);
  // For those that it had only found deserted. Peers are never told of a mere suspicion.
  void resume_desertion(DiskSet deserted, Generation split_by);
  Generation split_by() const { return std::ranges::max(split_by_); }

  // The reading has the first slot of the ID's ring, and the roster has absorbed it.
  void look_at(const Reading& reading, HostId id);
  // Returns once each disk that has looked unshared has been examined.
  Task<> settle();
  // Whether a running peer uses other disks than this host for most places.
  bool has_split_from_peers() const;

 private:
  enum class Slot { kFirst, kAny };

  // The pulse that the ID says the disk has acknowledged, if any.
  std::optional<Stamp> claim(HostId id, size_t place, Slot slot = Slot::kAny) const;
  Task<> keep_examining(size_t place);
  Task<> look_again(size_t place);
  Task<> await_company(size_t place, HostId own_id);
  void share_if_agreed(size_t place);
  Task<> look_for_a_running_witness(size_t place);
  bool are_most_hosts(size_t count) const;
  Task<> keep_taking_sides();
  Task<> take_sides();
  bool shows_company(const Reading& reading, size_t place) const;
  Task<> review_desertion();
  DiskSet unexamined() const;
  Task<bool> lacks_what_is_claimed(HostId id, size_t place);

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  // For each disk, the IDs whose pulses it seemed to lack, and their newest pulse then.
  std::array<std::map<HostId, Stamp>, kMaxDisks> witnesses_;
  // For each unshared disk, the generation clock of a pulse that came after the split.
  std::array<Generation, kMaxDisks> split_by_{};
  DiskSet inherited_;  // Disowned by the last daemon, whose witnesses are not known.
  Signal changed_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
