#pragma once

#include <array>
#include <string>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure {

// Where the disks are that have been added or replaced, so that no host's list needs an edit.
//
// No promise rests on it. A host goes to an address only if the header there is that of the newest
// disk for the place: see DiskPlaces. Its checksums go by Cluster::origin, so it outlasts
// maintenance.
struct AddressBook {
  static constexpr size_t kLongestAddress = 230;

  struct Entry {
    Generation version = 0;
    std::string address;  // Empty if the disk has never moved.
    std::string retired;  // Of the disk before it: see keep_telling_retired_disks.

    bool operator==(const Entry&) const = default;
  };
  // A replacement that has begun, for whoever finishes it: see Replacer.
  struct Plan : Entry {
    uint8_t place = 0;
    uint32_t old_copy = 0;  // Marks::copies, as it began.
    Generation term = 0;    // Of its first step.
    bool vacated = false;   // See check_vacated.
    bool old_voted = false;

    bool operator==(const Plan&) const = default;
  };

  // Takes what is newer in one disk's Layout::kAddresses.
  void absorb(const Bytes& sectors, ClusterId origin);
  Extent encode(ClusterId origin) const;
  // At least every version in it, or 0 if nothing was ever written.
  Generation version() const;

  static constexpr Range kDisks{Layout::kAddresses.first, kMaxDisks};
  static constexpr Range kPlan{Layout::kAddresses.first + kMaxDisks};

  std::array<Entry, kMaxDisks> disks;
  Plan plan;
};

}  // namespace tenure
