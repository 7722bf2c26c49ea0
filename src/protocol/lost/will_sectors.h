#pragma once

// What the disks hold of lost leases. Each host ID has a *will*: a head, which names an index of
// items, which name definitions. Only the ID's holder changes those. Each item also has a sector
// for a *receipt*, which whoever is next granted its lease writes.

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "protocol/layout/header.h"
#include "tenure/lost.h"

namespace tenure::wills {

// Compressed bytes in consecutive sectors of a will's space. They never change, and each sector
// bears the tag, so any disk's copy is either right or plainly not it.
struct Blob {
  uint32_t first = 0;
  uint32_t bytes = 0;
  uint64_t tag = 0;

  uint32_t sectors() const { return (bytes + kPayloadBytes - 1) / kPayloadBytes; }
  Range in(Range space) const { return {space.first + first, sectors()}; }
};

using Slot = uint16_t;  // A sector of a will's space.
inline constexpr Slot kNoSlot = 0xffff;

// See Parking.
struct ParkMark {
  // The guest has been told to stop, has stopped, and is to be started.
  enum class Stage : uint8_t { kNone, kAsked, kStopped, kDue };

  Stage stage = Stage::kNone;
  Generation at = 0;  // By the generation clock. The mark of an arrival has none.

  explicit operator bool() const { return stage != Stage::kNone; }
  bool is_an_arrivals() const { return stage != Stage::kNone && at == 0; }
};

struct Item {
  enum class State : uint8_t {
    kListed,
    kResting,  // On offer, or ending. It keeps its definition in case it is taken back.
    kDropped,  // It stays until a majority shows that, so that no grant overlooks it meanwhile.
  };

  std::string lease;
  Generation generation = 0;
  std::string holder;
  DiskSet image_disks;
  State state = State::kListed;
  bool inherited = false;  // From an earlier holder of the ID.
  bool sure = false;       // It has been on a majority, so every later grant finds it.
  uint8_t hosts_lost = 0;  // Before this holder.
  Defined defined = Defined::kNone;
  Slot receipt = kNoSlot;
  Slot trial = kNoSlot;      // A full will keeps one only for a guest.
  bool was_defined = false;  // It has had a definition. Only then is the rest there, but a caveat.
  GuestFacts guest;
  Blob body;
  uint8_t power_cuts = 0;  // Among `hosts_lost`.
  std::string label;       // Its grant's value, if that says what a name that is a hash stands for.
  ParkMark parked;

  // At least what it adds to an index.
  size_t bytes() const;
  // As the will of that host ID has it.
  LostLease as_lease(HostId id, GuestState now) const;
};

struct Index {
  Slot inherited_slots = 0;       // Other hosts may have written to those below this one.
  std::vector<Item> items;        // By lease.
  std::optional<HostFacts> host;  // Of its writer, while that runs tenure-ha.
};
// At least what they add to an index.
size_t bytes_of(const std::optional<HostFacts>& host);

// A Bloom filter of an index's names.
class Names {
 public:
  using Hash = uint64_t;
  static Hash hash(std::string_view lease);

  void add(Hash name);
  bool may_have(Hash name) const;

  std::array<uint8_t, 352> bytes{};
};

struct Head {
  static constexpr size_t kMostDropped = 16;
  struct Count {
    uint16_t leases = 0;
    uint16_t defined = 0;

    void add(const Item& item) {
      ++leases;
      if (item.defined != Defined::kNone) ++defined;
    }
  };

  uint32_t revision = 0;
  Stamp stamp;
  Epoch epoch = 0;  // Of the host that holds the items which are not inherited.
  uint32_t salt = 0;
  Blob index;
  bool confirmed = false;         // Every item is sure.
  bool is_bare = false;           // A sweep has copied it without what it names.
  bool is_filled = false;         // Of a spare ID: no slot in use was blank on this disk.
  std::vector<uint16_t> dropped;  // The places of items that have left the list since the index.
  Count listed;                   // If there are none, `dropped` need not say so.
  Count inherited;                // Among those.
  uint16_t unlisted = 0;          // The leases for which there is no room.
  Names names;
  std::string writer;    // The name of the host of that epoch.
  std::string forebear;  // That of the newest inherited item's, if there is room for it.

  auto order() const { return std::pair(revision, stamp); }
};

// The last rescue of an item. It is only news: the receipt alone ends an item.
struct Trial {
  Generation generation = 0;
  bool given_back = false;
  HostId id = 0;
  uint32_t revision = 0;
  Epoch epoch = 0;
  std::string host_name;
  uint32_t tries = 0;      // With this one.
  uint8_t hosts_lost = 0;  // Without this one.
  // An ordinary grant may have been made, by this trial or an earlier one.
  bool ends_definition = false;
  uint8_t power_cuts = 0;  // Among `hosts_lost`.
  std::string failure;     // Why it was given back, if its rescuer said.

  auto order() const { return std::pair(generation, given_back); }
};

// Maintenance leaves these sectors where they are, so their checksums use the cluster's first ID.
inline ExtentBuilder build_at(const Cluster& cluster, SectorNo first) {
  return {cluster.origin, first};
}

std::string compress(std::string_view bytes);
size_t most_compressed(size_t bytes);
std::optional<std::string> decompress(std::string_view packed);

Extent encode_blob(const Cluster& cluster, HostId id, const Blob& blob, std::string_view packed);
std::string decode_blob(const Blob& blob, const Bytes& sectors);

// These two are of compressed bytes. The second also applies the head's changes.
std::string encode_index(const Index& index);
std::optional<Index> decode_index(std::string_view packed, const Head& head, const Layout& layout);

// Each decoder gives nothing for a sector that is unused, or is about another item.
void encode_head(const Head& head, ExtentBuilder& out);
std::optional<Head> decode_head(SectorView sector, const Layout& layout);

Extent encode_receipt(const Cluster& cluster, HostId id, const Item& item);
bool is_receipt(SectorView sector, const Item& item);

Extent encode_trial(const Cluster& cluster, HostId id, const Item& item, const Trial& trial);
std::optional<Trial> decode_trial(SectorView sector, const Item& item);

}  // namespace tenure::wills
