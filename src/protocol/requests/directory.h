#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/core/areas.h"

namespace tenure {

// A host's filter shows every lease that it has been granted, or whose offer it has used up, in one
// of these.
inline constexpr std::array kHoldingStates{EntryState::kHeld, EntryState::kSharing,
                                           EntryState::kClaiming, EntryState::kClaimingShare,
                                           EntryState::kSpent};
bool has_held(const Filter& filter);

// Leaves out what its record's filter denies. A sector that is behind its record may be left over
// from when the area was last this large.
std::vector<Entry> current_entries(const Area& area, const Filter& filter);

// The value that goes with a holder's entry, among its host's sorted entries. Null if it has none,
// or if the area was read in mid-write.
const Entry* find_value(std::span<const Entry> entries, const Entry& holding);

// Works out who holds what from hosts' entries, which may be read at different moments.
class Directory {
 public:
  Directory() = default;
  // It keeps nothing of other leases, unless there are no names.
  explicit Directory(ImageArrays arrays, const std::vector<std::string>& only = {})
      : arrays_(arrays), only_(only.begin(), only.end()) {}

  // Add hosts in the order of their IDs, with their entries sorted by name. The generation in
  // `host` is not used.
  void add(const Holder& host, std::span<const Entry> entries);
  // The same for a host that may be dead, or answer for dead holders of its ID. Their writes may
  // still land on `undrained`. A filter can be asked only about the leases that are `named`.
  void add(HostId id, const Record& record, const Area& area, bool dead, DiskSet undrained,
           const std::vector<std::string>& named);
  // The named leases, or all that are not free if there are no names.
  std::vector<LeaseStatus> report(const std::vector<std::string>& leases) const;
  bool shows_an_offer() const;
  // A lease whose holder's writes may land on that disk, now or later. Its name is empty if it is
  // known only by a filter.
  std::optional<std::string> writer_to(size_t place) const;

 private:
  // What is left of the holders that have ended.
  struct Remains {
    std::optional<Holder> last_holder;
    DiskSet undrained;
    DiskSet connected;
    std::string connected_host;
    Generation ended = 0;          // No holder up to this generation has the lease any more.
    Generation being_taken = 0;    // An offer up to this generation may have been taken just now.
    std::optional<Holder> closer;  // It has yet to close an offer that cannot be taken.
  };

  void add_live(const Holder& holder, const Entry& entry, std::span<const Entry> entries);
  void add_dead(const Holder& host, std::span<const Entry> entries, DiskSet undrained, bool exact);
  void add_unknown(const Filter& filter, const std::vector<std::string>& leases, DiskSet undrained);
  static void add_holding(Holder host, const Entry& entry, const Entry* value, LeaseStatus& status);
  LeaseStatus& status_of(std::string_view lease);
  Remains& remains_of(std::string_view lease);
  Remains& add_strays(std::string_view lease, const Holder& holder, DiskSet undrained);
  LeaseStatus conclude(LeaseStatus status) const;

  ImageArrays arrays_;
  std::set<std::string, std::less<>> only_;
  std::map<std::string, LeaseStatus, std::less<>> known_;
  std::map<std::string, Remains, std::less<>> remains_;
  DiskSet undrained_for_unknown_;
};

// Says why a status cannot be given.
std::string describe_damage(SectorNo sector, HostId id);
// For a host with no verdict. It fails if the area may lack a grant, so that no status can be
// given.
Result<> check_area_is_there(HostId id, const Record& record, const Pulse& pulse, const Area& area);

// The hosts that may show one of the named leases, or any lease if there are no names. Unless it
// `searches` for each name, the roster must have just read the table.
Task<std::vector<HostId>> hosts_concerned(Disks& disks, const Roster& roster, Areas& areas,
                                          const std::vector<std::string>& leases, bool searches);

// Reads those hosts' areas. As for an acquire, a holder counts until its verdict.
Task<Result<Directory>> read_directory(Disks& disks, Roster& roster, Areas& areas,
                                       const std::vector<std::string>& leases,
                                       std::vector<HostId> ids);

}  // namespace tenure
