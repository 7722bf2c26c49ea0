#pragma once

#include <bit>
#include <deque>
#include <map>
#include <vector>

#include "inspect/disk_copy.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/pulse.h"
#include "protocol/layout/record.h"

namespace tenure::inspect {

inline size_t places_up_to_the_last(DiskSet places) { return std::bit_width(places.to_ulong()); }

// The listed disks that hold one cluster's sectors.
class Group {
 public:
  struct Member {
    size_t number = 0;  // Its place in the list.
    DiskCopy* copy = nullptr;
  };

  // From every disk, none of which waits for another.
  Task<> read(std::vector<Range> ranges) const;
  Task<> read_areas(const std::vector<HostId>& ids);
  // Reads again what each of those IDs wrote, if its copies differ. One that was caught in
  // mid-write then agrees.
  Task<> settle(std::vector<HostId> ids);

  // Of every disk that has the sector with a good checksum.
  std::vector<SectorView> intact(SectorNo sector) const;
  std::optional<SectorView> newest(SectorNo sector) const;
  // The same for a sector that only the ID's holder writes.
  std::optional<SectorView> newest(SectorNo sector, HostId id) const;
  // Whether some disk has it unreadable, or with a bad checksum and not just blank.
  bool is_damaged(SectorNo sector) const;
  std::optional<Record> record(HostId id) const;
  // The newest in the ID's ring, on any disk.
  Pulse pulse(HostId id) const { return pulse(id, holder(id)); }
  Pulse pulse(HostId id, std::optional<Incarnation> only) const;
  // The places where that very pulse vouches for its disk.
  DiskSet vouched_by(HostId id) const;
  // Whether that disk lacks more than the last renewal of a host that has no verdict.
  bool lacks_renewals(const DiskCopy& copy, HostId id) const;
  // As much of it as any copy of the record counts.
  Range area(HostId id) const;
  // These two merge every copy.
  Notice notice(HostId id) const;
  Marks marks() const;
  // The newest in the marks and the headers.
  Step step() const;
  DiskSet places() const { return step().all(cluster.disks); }
  // Whether the members that pass are a majority, as hosts count one.
  bool are_most(const std::function<bool(const DiskCopy&)>& passes) const;
  // The highest epoch in any copy of the ID's doors.
  Epoch door(HostId id) const;

  Cluster cluster;
  std::vector<Member> members;
  // The places at whose addresses anything answers. Unless every disk is listed, only members
  // count.
  DiskSet reached;
  // Strays that are known to run. Other holders' sectors do not count, even with higher stamps.
  std::map<HostId, Incarnation> revived;

 private:
  std::optional<Incarnation> holder(HostId id) const;
  bool copies_differ(HostId id) const;
};

// One look at some disks, with no cluster to join and no write.
class Snapshot {
 public:
  // Reads all but the areas, of the disks that are connected by the deadline. `host_ids` gives the
  // layout of a cluster that has no header left, or is 0.
  Task<> take(Scheduler& scheduler, const std::vector<Disk*>& disks, Time deadline,
              HostId host_ids = 0);

  // Whether maintenance has left that disk behind, or a majority.
  bool is_outdated(const DiskCopy& copy) const;
  bool is_mostly_outdated() const;

  std::deque<DiskCopy> disks;
  // First the newest revision of the cluster that has the largest, and then by size.
  std::vector<Group> groups;

 private:
  void form_groups(HostId host_ids);
};

}  // namespace tenure::inspect
