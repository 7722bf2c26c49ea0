#pragma once

#include <string_view>

#include "protocol/layout/sector.h"

namespace tenure {

// A 128-bit hash of a lease's name.
struct LeaseKey {
  uint64_t low = 0;
  uint64_t high = 0;

  static LeaseKey of(std::string_view lease);
  auto operator<=>(const LeaseKey&) const = default;
};

// What a ballot decides: who holds which lease in one generation of an area.
struct Value {
  LeaseKey lease;
  HostId id = 0;
  Epoch epoch = 0;

  bool operator==(const Value&) const = default;
};

// One host ID's Disk Paxos block in one lease area. A host starts on a generation only once the one
// before it is decided and over.
struct Block {
  Generation generation = 0;
  uint64_t promised = 0;  // The paper's mbal.
  uint64_t accepted = 0;  // The paper's bal, or 0 if there is no value.
  Value value;            // The paper's inp.
  bool decided = false;   // `value` is known to be chosen.
  bool closed = false;    // If this generation went to the writer, the writer does not hold it.
};

void encode_block(const Block& block, Stamp stamp, ExtentBuilder& out);
Block decode_block(SectorView sector);

}  // namespace tenure
