#include "judge/files/workload.h"

#include <zlib.h>

#include <algorithm>

#include "judge/files/names.h"

namespace tenure::judge {

std::string_view name_of(Action action) { return word_for(action); }
std::string_view name_of(CutMode mode) { return word_for(mode); }

const Event* Workload::event_at(Line line) const {
  auto found = std::ranges::lower_bound(events, line, {}, &Event::line);
  return found != events.end() && found->line == line ? &*found : nullptr;
}

DiskNumber image_disk(std::string_view lease, uint32_t disks) {
  return crc32_z(0, reinterpret_cast<const Bytef*>(lease.data()), lease.size()) % disks;
}

}  // namespace tenure::judge
