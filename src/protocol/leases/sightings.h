#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/hosts/vigil.h"
#include "protocol/leases/areas.h"

namespace tenure {

// What this host has seen of those who hold or claim one lease alone. It has them polled, and reads
// an area only when its record says that it has changed.
class Sightings {
 public:
  Sightings(Roster& roster, Areas& areas, Vigil& vigil, const std::string& lease)
      : roster_(roster), areas_(areas), vigil_(vigil), key_(LeaseKey::of(lease)), status_{lease} {}

  // Catches up with the roster. Returns false if some area must be read again.
  Task<bool> update();
  // Its generation never falls, and nor does its value go back.
  const LeaseStatus& status() const { return status_; }
  // Whether the next holder could come with no change at a host that is polled.
  bool open_to_all() const { return !status_.holder || status_.offered; }

 private:
  struct Sighting {
    std::optional<std::pair<Epoch, uint32_t>> read_for;  // The record's epoch and changes.
    Stamp newest;
    LeaseStatus status;
    Generation published = 0;
    std::optional<Vigil::Watch> polled;
  };

  Task<bool> read(HostId id, Sighting& sighting);
  void conclude();

  Roster& roster_;
  Areas& areas_;
  Vigil& vigil_;
  const LeaseKey key_;
  std::map<HostId, Sighting> hosts_;
  LeaseStatus status_;
  std::pair<Generation, Generation> newest_;  // The generation, and when its value was published.
};

}  // namespace tenure
