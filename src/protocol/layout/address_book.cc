#include "protocol/layout/address_book.h"

#include <algorithm>

namespace tenure {

static_assert(Layout::kAddresses.count > kMaxDisks);

void AddressBook::absorb(const Bytes& sectors, ClusterId origin) {
  for (size_t index = 0; index <= kMaxDisks; ++index) {
    const SectorView sector = sector_at(sectors, index);
    if (!is_intact(sector, origin, Layout::kAddresses.first + index)) continue;
    FieldReader fields(sector);
    const Entry entry{fields.get<Generation>(), std::string(fields.get_text()),
                      std::string(fields.get_text())};
    if (index < kMaxDisks && entry.version > disks[index].version) disks[index] = entry;
    if (index < kMaxDisks || entry.version <= plan.version) continue;
    const Plan read{entry,
                    fields.get<uint8_t>(),
                    fields.get<uint32_t>(),
                    fields.get<Generation>(),
                    fields.get<uint8_t>() != 0,
                    fields.get<uint8_t>() != 0};
    if (read.place < kMaxDisks) plan = read;
  }
}

Generation AddressBook::version() const {
  return std::max(plan.version, std::ranges::max(disks, {}, &Entry::version).version);
}

Extent AddressBook::encode(ClusterId origin) const {
  ExtentBuilder out(origin, Layout::kAddresses.first);
  for (const Entry& entry : disks)
    out.begin_sector().put(entry.version).put_text(entry.address).put_text(entry.retired);
  out.begin_sector().put(plan.version).put_text(plan.address).put_text("");
  out.put(plan.place).put(plan.old_copy).put(plan.term);
  out.put<uint8_t>(plan.vacated ? 1 : 0).put<uint8_t>(plan.old_voted ? 1 : 0);
  return out.finish();
}

}  // namespace tenure
