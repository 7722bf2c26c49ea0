#include "protocol/requests/bells.h"

#include <algorithm>
#include <bit>

namespace tenure {

Bells::Bells(Disks& disks, HostId own_id) : disks_(disks), own_id_(own_id) {
  disks.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(write_due(place)); });
}

Range Bells::span(Set wanted) const {
  const uint64_t bits = wanted.to_ullong();
  const SectorNo first = disks_.layout().bells().first;
  return Range::between(first + std::countr_zero(bits), first + std::bit_width(bits));
}

void Bells::ring(size_t bell) {
  nonces_[bell] = disks_.scheduler().random();
  for (Set& due : due_) due.set(bell);
  rung_.notify();
}

Task<> Bells::write_due(size_t place) {
  Link& link = disks_[place];
  for (;;) {
    co_await rung_.until([&] { return due_[place].any(); });
    co_await disks_.changed().until([&] { return link.may_write(disks_.layout().bells()); });
    const Set due = std::exchange(due_[place], {});
    std::vector<Extent> extents;
    for (size_t bell = 0; bell < due.size(); ++bell) {
      if (!due[bell]) continue;
      ExtentBuilder out(disks_.cluster().id, disks_.layout().bells().first + bell);
      extents.push_back(out.begin_sector({0, nonces_[bell]}).put(own_id_).finish());
    }
    if (!co_await link.write(std::move(extents), Lane::kHint)) due_[place] |= due;
  }
}

Task<std::vector<Bells::Ring>> Bells::listen(Set wanted, From from) {
  const Reading reading = co_await read(disks_, span(wanted), {from, Lane::kHint});
  std::vector<Ring> rings;
  for (size_t bell = 0; bell < wanted.size(); ++bell) {
    const SectorNo sector = disks_.layout().bells().first + bell;
    for (size_t place = 0; wanted[bell] && place < disks_.size(); ++place) {
      if (!reading.intact(sector)[place]) continue;
      const SectorView copy = reading.copy(place, sector);
      const uint64_t nonce = stamp_of(copy).version;
      const auto host = FieldReader(copy).get<HostId>();
      const Layout& layout = disks_.layout();
      if (layout.has_gate(host) && host <= layout.host_ids &&
          disks_.scheduler().defends("a-ring-shows-its-gate-open"))
        disks_.note_open_gate(layout.gate_of(host));
      const bool known = host >= 1 && host <= layout.open_ids();
      if (known && std::ranges::count(heard_[bell], nonce) == 0) rings.push_back({bell, host});
      heard_[bell][place] = nonce;
    }
  }
  co_return rings;
}

}  // namespace tenure
