#include "monitor/sector_check.h"

#include <algorithm>

#include "inspect/parts.h"
#include "inspect/stray_writes.h"
#include "protocol/io/other_data.h"
#include "protocol/io/ranges.h"

namespace tenure::monitor {
namespace {

// One read of this size is in flight at a time, so a renewal never waits long behind it.
constexpr uint32_t kSectorsAtOnce = 256;
constexpr Duration kPatience = 30s;

}  // namespace

void SectorCheck::start(const Cluster& cluster, Duration rest) {
  if (ended_ > scheduler_.now() - rest) return;
  started_ = scheduler_.now();
  ended_ = kNever;
  tasks_.spawn(run(cluster));
}

Task<bool> SectorCheck::await_end_within(Duration patience) {
  return changed_.until([this] { return ended_ != kNever; }, started_ + patience);
}

Task<bool> SectorCheck::finds_other_data() {
  const Result<Buffer> start =
      co_await read(Range::between(0, std::min(disk_.size(), kSignatures.end())));
  co_return start&& starts_with_other_data(**start);
}

Task<> SectorCheck::run(Cluster cluster) {
  const auto found =
      co_await with_deadline(scheduler_, scheduler_.now() + kPatience, find_bad(cluster));
  if (found && *found && **found != bad_) {
    bad_ = **found;
    if (bad_.empty()) {
      scheduler_.log(LogLevel::kInfo, "disk {} has no bad sectors now", place_);
    } else {
      scheduler_.log(LogLevel::kWarning, "disk {} has bad sectors: {} in all, from sector {} ({})",
                     place_, bad_.size(), *bad_.begin(),
                     inspect::Part::at(cluster.layout, *bad_.begin()).phrase());
    }
  }
  co_await with_deadline(scheduler_, scheduler_.now() + kPatience, tend_signpost(cluster));
  ended_ = scheduler_.now();
  changed_.notify();
}

Task<std::optional<std::set<SectorNo>>> SectorCheck::find_bad(const Cluster& cluster) {
  const uint64_t connection = disk_.connection();
  std::set<SectorNo> bad;
  for (Range rest : open_front_of(cluster.layout)) {
    while (rest.count > 0) {
      const auto [first, count] = rest.take(kSectorsAtOnce);
      const Buffer data = co_await node_.read(place_, {first, count});
      if (!data || disk_.connection() != connection) co_return std::nullopt;
      for (uint32_t i = 0; i < count; ++i) {
        if (!inspect::is_sound(sector_at(*data, i), cluster.id, first + i)) bad.insert(first + i);
      }
    }
  }
  co_return bad;
}

// The headers are read last, and on the same connection, so that no other disk is ever written to.
Task<bool> SectorCheck::tend_signpost(const Cluster& cluster) {
  const uint64_t connection = disk_.connection();
  const Result<Buffer> signpost = co_await read(Layout::kSignpost);
  const Result<Buffer> headers = co_await read(Layout::kHeaders);
  if (!headers || disk_.connection() != connection) co_return false;
  const Label label = decode_headers(**headers);
  if (label.cluster != cluster || label.state != Label::State::kOpen) co_return false;
  // Sectors that cannot be read are mended by a write.
  if (!signpost) co_return co_await write(encode_signpost());
  const bool known = stray_write_.has_value();
  stray_write_ = inspect::stray_write(**signpost);
  if (stray_write_ && !known)
    scheduler_.log(LogLevel::kWarning, "disk {} {}", place_, *stray_write_);
  const std::optional<Extent> mended = inspect::mended_signpost(**signpost);
  if (!mended) co_return true;
  co_return co_await write(*mended);
}

Task<bool> SectorCheck::write(Extent extent) {
  const auto send = [&](auto done) { disk_.write(extent.first, extent.data, done); };
  co_return (co_await await_callback<Result<>>(scheduler_, send)).has_value();
}

Task<Result<Buffer>> SectorCheck::read(Range range) {
  return await_callback<Result<Buffer>>(
      scheduler_, [this, range](auto done) { disk_.read(range.first, range.count, done); });
}

}  // namespace tenure::monitor
