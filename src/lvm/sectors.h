#pragma once

// A group's hidden `lvmlock` volume. sanlock keeps its leases there, one in each slot. Tenure keeps
// only the slots' names, by which lvmlockd finds a free one, and a LunList.

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace tenure::lvm {

// An error is one of sanlock's results.
template <typename T = void>
using Outcome = tl::expected<T, int>;

inline constexpr size_t kBlockBytes = 4096;

struct Slot {
  std::string lockspace;
  std::string name;    // Of its lock. The first slot has the ID of the group's cluster.
  uint32_t sizes = 0;  // sanlock's flags for the sizes of a sector and a slot.
};

// These three fail with -EMSGSIZE beyond the volume's end.
Outcome<> check_slot_exists(const std::string& volume, uint64_t offset);
// It fails with SANLK_LEADER_MAGIC for a slot that Tenure has not written.
Outcome<Slot> read_slot(const std::string& volume, uint64_t offset);
Outcome<> write_slot(const std::string& volume, uint64_t offset, const Slot& slot);

// Any bytes of a device that other hosts write.
Outcome<std::string> read_uncached(const std::string& device, uint64_t offset, size_t count);
// At the start of a block. At least one zero follows it, up to the end of a block.
Outcome<> write_text(const std::string& volume, uint64_t offset, const std::string& text);

}  // namespace tenure::lvm
