#include "rival/flags.h"

namespace tenure::rival {

Flags::Flags(const Voter& voter)
    : voter_(voter), changed_(voter.scheduler()), scans_(voter.scheduler(), [this] {
        return voter_.read(flag_sectors(voter_.disks.layout()));
      }) {
  tasks_.spawn(keep_written());
}

uint64_t Flags::raise(BucketNo bucket) {
  up_.insert(bucket);
  changed_.notify();
  return ++wanted_;
}

void Flags::lower(BucketNo bucket) {
  if (up_.erase(bucket) == 0) return;
  ++wanted_;
  changed_.notify();
}

Task<bool> Flags::await_written(uint64_t version) {
  return changed_.until([this, version] { return written_ >= version; });
}

Task<> Flags::keep_written() {
  const Cluster& cluster = voter_.disks.cluster();
  for (;;) {
    co_await changed_.until([this] { return written_ < wanted_; });
    const uint64_t version = wanted_;
    ExtentBuilder out(cluster.id, flag_sectors(cluster.layout).first + voter_.member.id() - 1);
    out.begin_sector({voter_.member.epoch(), version}).put<uint8_t>(up_.size());
    for (const BucketNo bucket : up_) out.put(bucket);
    if (co_await voter_.write(out.finish())) written_ = version;
    changed_.notify();
  }
}

std::optional<Token> Flags::raised(HostId id, SectorView sector, BucketNo bucket) const {
  const Cluster& cluster = voter_.disks.cluster();
  if (is_blank(sector)) return std::nullopt;
  if (!is_intact(sector, cluster.id, flag_sectors(cluster.layout).first + id - 1))
    return Token{id, voter_.roster.newest_epoch(id)};
  FieldReader fields(sector);
  for (size_t left = fields.get<uint8_t>(); left > 0; --left) {
    if (fields.get<BucketNo>() == bucket) return Token{id, stamp_of(sector).epoch};
  }
  return std::nullopt;
}

Task<> Flags::await_others(BucketNo bucket) {
  const Time began = voter_.scheduler().now();
  const Range sectors = flag_sectors(voter_.disks.layout());
  const Buffer scan = co_await scans_.next();
  for (HostId id = 1; id <= sectors.count; ++id) {
    if (id == voter_.member.id()) continue;
    std::optional<Token> owner = raised(id, sector_at(*scan, id - 1), bucket);
    while (owner && !voter_.gone(*owner)) {
      co_await voter_.linger(*owner, began);
      const Buffer again = co_await voter_.read({sectors.first + id - 1});
      owner = raised(id, sector_at(*again, 0), bucket);
    }
  }
}

}  // namespace tenure::rival
