#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/layout/entry.h"
#include "protocol/layout/record.h"

namespace tenure {

// This host's own entries, placed in the sectors of its area. An entry never moves, so a reader
// who sees each sector at a different moment cannot miss one that stays.
class Ledger {
 public:
  explicit Ledger(Generation floor) : floor_(floor) {}

  // Adds or changes the lease's entry, in `sector` or after it. Returns false if there is no room.
  bool put(const Entry& entry, size_t sector = 0);
  // Returns whether there was an entry.
  bool drop(std::string_view lease);

  const Entry* find(std::string_view lease) const;
  std::vector<Entry> entries() const;

  size_t size() const { return slots_.size(); }
  // It takes over the generation of each entry that stops being held.
  Generation floor() const { return floor_; }

  // Fills in what the record says of the area, and encodes the area.
  void compose(Record& record, ExtentBuilder& area) const;

 private:
  struct Slot {
    Entry entry;
    size_t sector;
    LeaseKey key;
  };
  struct Sector {
    std::vector<const Slot*> slots;
    size_t free = kEntryBytesPerSector;
  };

  std::map<std::string, Slot, std::less<>> slots_;
  std::vector<Sector> sectors_;
  Generation floor_;
  uint32_t changes_ = 0;
};

}  // namespace tenure
