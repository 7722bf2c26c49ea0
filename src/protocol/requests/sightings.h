#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/core/areas.h"
#include "protocol/policy/poller.h"
#include "protocol/requests/newest_terms.h"

namespace tenure {

// What this host has seen of those who hold or claim one lease alone. It has them polled, and reads
// an area only when its record says that it has changed.
class Sightings {
 public:
  Sightings(Roster& roster, Areas& areas, Poller& poller, NewestTerms& told,
            const std::string& lease);

  // Finds the hosts to look at. Call it first.
  Task<> search();
  // Catches up with the roster, for those and any that have since rung the lease's bell. Returns
  // false if some area must be read again.
  Task<bool> update(std::vector<HostId> ringers);
  // It never goes back: not to an earlier generation or value, nor to a term that has ended.
  const LeaseStatus& status() const { return status_; }
  // Whether the status is as new as the roster. A host that claims the lease, or could not be read,
  // may be the holder.
  bool is_sure() const;
  // Whether the next holder could come with no change at a host that is polled.
  bool open_to_all() const { return !status_.holder || status_.offered; }

 private:
  struct Sighting {
    std::optional<std::pair<Epoch, uint32_t>> read_for;  // The record's epoch and changes.
    Stamp newest;
    LeaseStatus status;
    Generation published = 0;
    bool claims = false;
    bool unread = false;
    std::optional<Poller::Watch> polled;
  };

  Task<bool> read(HostId id, Sighting& sighting);
  Task<> heed_dead_takers(const std::vector<HostId>& ids);
  void conclude();

  Roster& roster_;
  Areas& areas_;
  Poller& poller_;
  NewestTerms& told_;
  const LeaseKey key_;
  const Pages::Pin pin_{areas_.pages(), Rows().set(row_of(key_))};
  Sight sight_;
  std::map<HostId, Sighting> hosts_;
  LeaseStatus status_;
  bool behind_ = false;  // The disks show less than has been told already.
  NewestTerms::Point newest_ = told_.of(status_.lease);
};

}  // namespace tenure
