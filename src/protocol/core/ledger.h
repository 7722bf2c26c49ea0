#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/layout/page.h"
#include "protocol/layout/record.h"

namespace tenure {

// This host's own entries, placed in the sectors of its area. An entry never moves, so a reader
// who sees each sector at a different moment cannot miss one that stays. Only values move.
class Ledger {
 public:
  explicit Ledger(Generation floor, uint32_t changes = 0) : floor_(floor), changes_(changes) {}

  // Adds or changes the lease's entry or its value, in `sector` or after it. Returns false if there
  // is no room. A value goes when the lease's entry no longer says that it has one.
  bool put(const Entry& entry, size_t sector = 0);
  // Returns whether there was an entry.
  bool drop(std::string_view lease);
  // Its release is to write no page. Until the row next changes, the old slot makes this host a
  // suspect, whose record then clears it and gives the floor.
  void let_slot_linger(std::string_view lease) { items_.find(lease)->second.slot_lingers = true; }

  void publish_again(std::string_view lease) {
    unpublished_.rows.set(row_of(items_.find(lease)->second.key));
  }

  // They also go when anything else needs their room.
  void drop_bequests();
  // Whether it has them all, and the disks of one lease's: see bequests.h.
  bool lists_bequests() const;
  NamedDisks bequeathed(std::string_view lease) const;

  // Shows in the filter and a slot, or no longer, that this host wants to hear of the lease's next
  // holder.
  void set_watching(const std::string& lease, bool watching);

  const Entry* find(std::string_view lease) const;
  std::vector<Entry> entries() const;
  std::vector<std::string> leases_with_value(std::string_view value) const;

  // Values are not counted.
  size_t size() const { return items_.size(); }
  // How many would fit in all, if the rest were as long as the longest.
  size_t capacity() const;
  bool has_offers() const;
  Rows rows_with_claims() const;
  size_t in_line() const { return in_line_; }
  // The room that spent entries take, in leases with short names. They go within seconds.
  size_t spent_room() const { return spent_room_; }
  // It takes over the generation of each entry that stops being held.
  Generation floor() const { return floor_; }
  void raise_floor(Generation floor) { floor_ = std::max(floor_, floor); }
  uint32_t changes() const { return changes_; }

  // For the Publisher.
  using Sectors = std::bitset<Layout::kAreaSectors>;
  struct Edits {
    Sectors sectors;
    Rows rows;
  };
  Rows unpublished_rows() const { return unpublished_.rows; }
  Edits take_unpublished() { return std::exchange(unpublished_, {}); }
  size_t sectors_in_use() const;
  const std::vector<Slot>& slots(size_t row) const { return slots_[row]; }
  void add_watches_to(Filter& filter) const;
  void add_sector_to(Filter& filter, size_t index) const;
  void compose_sector(size_t index, Stamp stamp, ExtentBuilder& out) const;

  // For the notebook: the sectors that have changed since the last call.
  std::vector<size_t> take_changed_sectors();

 private:
  struct Item {
    Entry entry;
    size_t sector;
    LeaseKey key;
    std::string value;
    bool offers = false;  // It is an offer, or a claim that stands in an offer's place.
    bool slot_lingers = false;

    Slot slot() const { return Slot::of(entry, key, sector); }
  };
  using Items = std::map<std::string, Item, std::less<>>;
  struct Sector {
    std::vector<const Item*> items;
    size_t free = kEntryBytesPerSector;
    bool changed = false;
  };

  std::optional<size_t> find_room(size_t bytes, size_t first) const;
  std::optional<size_t> make_room(size_t bytes, size_t first);
  void add_item(Items& items, const Entry& entry, size_t sector);
  void remove_item(Items& items, std::string_view lease);
  bool put_value(const Entry& entry, size_t sector);
  bool put_bequest(const Entry& entry, size_t sector);
  void add_slot(size_t row, Slot slot);
  void remove_slot(size_t row, Slot slot);
  void note_change(size_t sector);
  void supersede(const Item& item, const Entry& entry);

  Items items_;
  Items values_;
  Items bequests_;
  std::map<std::string, LeaseKey> watched_;
  size_t in_line_ = 0;
  size_t spent_room_ = 0;
  std::array<uint16_t, Layout::kRows> claims_{};
  std::vector<Sector> sectors_;
  std::vector<size_t> changed_sectors_;
  std::array<std::vector<Slot>, Layout::kRows> slots_;
  Edits unpublished_;
  Generation floor_;
  uint32_t changes_;
};

}  // namespace tenure
