#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "protocol/leases/areas.h"

namespace tenure {

// A host's filter shows every lease that it has been granted in one of these.
inline constexpr std::array kHoldingStates{EntryState::kHeld, EntryState::kSharing,
                                           EntryState::kClaiming, EntryState::kClaimingShare};

// Leaves out what its record's filter denies. A sector that is behind its record may be left over
// from when the area was last this large.
std::vector<Entry> current_entries(const Area& area, const Filter& filter);

// The value that goes with a holder's entry, among its host's entries. Null if it has none, or if
// the area was read in mid-write.
const Entry* find_value(std::span<const Entry> entries, const Entry& holding);

// Works out who holds what from the entries of live hosts, which may be read at different moments.
class Directory {
 public:
  // Add hosts in the order of their IDs. The generation in `host` is not used.
  void add(const Holder& host, std::span<const Entry> entries);
  // The named leases, or all that are held or claimed if there are no names.
  std::vector<LeaseStatus> report(const std::vector<std::string>& leases) const;

 private:
  static void add_holding(Holder host, const Entry& entry, const Entry* value, LeaseStatus& status);

  std::map<std::string, LeaseStatus, std::less<>> known_;
};

// Says why a status cannot be given.
std::string describe_damage(SectorNo sector, HostId id);

// Says who holds or claims the named leases, or any lease if there are no names. As for an acquire,
// a holder counts until its verdict. The roster must have just read the table.
Task<Result<std::vector<LeaseStatus>>> look_up_holders(Roster& roster, Areas& areas,
                                                       const std::vector<std::string>& leases);

}  // namespace tenure
