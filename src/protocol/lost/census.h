#pragma once

#include "protocol/lost/estates.h"

namespace tenure::wills {

// One look at the guests in the wills of live hosts. It is for people: no grant rests on it, it
// keeps nothing, and its reads give way to all other work.
//
// A guest that comes back is in its rescuer's will before its receipt is written. So list the
// guests that are down first, and then count these. The other way round would miss it:
//
//     this host                          the rescuer
//     reads its will: not there yet
//                                        lists the guest, and writes the receipt
//     reads the receipt: not lost
class Census {
 public:
  // Make it before that list. A host that has its verdict later counts as live here.
  // It counts the wills of those IDs, or of all if there are none.
  Census(Disks& disks, WillReader& reader, Estates& estates, const std::vector<HostId>& ids);

  // Adds them to that list, which keeps only the latest row of each guest.
  // A will does not tell a paused guest from one that has ended. This gives both as kPaused.
  Task<LostList> count(LostList down);

 private:
  Task<> count_host(HostId id, std::optional<Head> head);
  void add(LostLease guest);
  bool is_live(HostId id, const Head& head) const;

  Disks& disks_;
  WillReader& reader_;
  Estates& estates_;
  std::map<HostId, Epoch> ended_;  // For each ID that is to be counted.
  LostList found_;
  // To sort 60,000 at the end would hold the daemon up for 0.1 s.
  std::map<std::string, LostLease> guests_;
};

}  // namespace tenure::wills
