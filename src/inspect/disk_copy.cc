#include "inspect/disk_copy.h"

#include <algorithm>

#include "inspect/parts.h"
#include "protocol/io/other_data.h"
#include "protocol/layout/filler.h"
#include "protocol/layout/record.h"

namespace tenure::inspect {
namespace {

// Small enough that a host's renewal never waits long behind one.
constexpr uint32_t kLargestRead = 512;
constexpr size_t kMostUnreadable = 64;
// The headers, and sectors that even the smallest format has.
constexpr Range kStart{Layout::kHeaders.first, 12};

}  // namespace

Task<> DiskCopy::open(Time deadline) {
  if (!co_await connect(deadline)) co_return;
  size_ = disk_.size();
  slot_bytes_ = disk_.slot_bytes();
  if (size_ < Layout::kSignpost.end()) problem_ = fmt::format("it has only {} sectors", size_);
  co_await read(kStart);
  co_await read(Layout::kSignpost);
  if (is_blank(bytes_of(Layout::kHeaders))) co_await read(kSignatures);
  if (!problem_.empty()) co_return;
  identify();
  // The first request also waits for the connection to be finished.
  const Time sent = scheduler_.now();
  co_await request({Layout::kSignpost.first});
  latency_ = scheduler_.now() - sent;
}

Task<> DiskCopy::read(Range range) {
  const SectorNo end = std::min(range.end(), size_);
  for (SectorNo first = range.first; first < end; first += kLargestRead) {
    co_await read_around_errors(Range::between(first, std::min(end, first + kLargestRead)));
  }
}

std::optional<SectorView> DiskCopy::sector(SectorNo number) const {
  const auto kept = sectors_.find(number);
  if (kept == sectors_.end()) return std::nullopt;
  return sector_at(*kept->second.data, kept->second.index);
}

std::set<SectorNo> DiskCopy::bad_sectors() const {
  std::set<SectorNo> bad(unreadable_.lower_bound(Layout::kHeaders.first), unreadable_.end());
  for (const auto& [number, kept] : sectors_) {
    const SectorView bytes = sector_at(*kept.data, kept.index);
    if (!is_sound(bytes, label_.cluster.id, number) && was_written(number)) bad.insert(number);
  }
  return bad;
}

// An area holds anything at all until its host has written it to this disk.
bool DiskCopy::was_written(SectorNo number) const {
  const Layout& layout = label_.cluster.layout;
  const Part part = Part::at(layout, number);
  if (part.kind != Part::Kind::kArea) return layout.front().contains(number);
  const auto record = sector(layout.record(part.id));
  return record && !is_unused(*sector(number)) &&
         number < layout.area(part.id) + decode_record(*record).area_sectors;
}

Task<bool> DiskCopy::connect(Time deadline) {
  while (disk_.connection() == 0 && scheduler_.now() < deadline) co_await scheduler_.sleep(2ms);
  if (disk_.connection() == 0) problem_ = "not connected: " + disk_.connection_error();
  co_return disk_.connection() != 0;
}

Task<Buffer> DiskCopy::request(Range range) {
  // An error can end the connection.
  if (!problem_.empty() || !co_await connect(scheduler_.now() + kPatience)) co_return nullptr;
  const auto answer = std::make_shared<Answer<Result<Buffer>>>(scheduler_);
  disk_.read(range.first, range.count,
             [answer](Result<Buffer> data) { answer->set(std::move(data)); });
  const auto data = co_await with_deadline(scheduler_, scheduler_.now() + kPatience, answer->get());
  if (data && *data) co_return **data;
  if (!problem_.empty()) co_return nullptr;
  if (!data) {
    problem_ = fmt::format("no answer for {} s", to_seconds(kPatience));
    disk_.abort();
  } else if (unreadable_.size() >= kMostUnreadable ||
             (sectors_.empty() && unreadable_.size() + 1 == kStart.count)) {
    problem_ = data->error();
  }
  co_return nullptr;
}

Task<> DiskCopy::read_around_errors(Range range) {
  if (const Buffer data = co_await request(range)) co_return keep(range.first, data);
  if (!problem_.empty()) co_return;
  if (range.count == 1) {
    unreadable_.insert(range.first);
    sectors_.erase(range.first);
    co_return;
  }
  const SectorNo middle = range.first + range.count / 2;
  co_await read_around_errors(Range::between(range.first, middle));
  co_await read_around_errors(Range::between(middle, range.end()));
}

void DiskCopy::keep(SectorNo first, const Buffer& data) {
  for (uint32_t index = 0; index < data->size() / kSectorBytes; ++index) {
    sectors_[first + index] = {data, index};
    unreadable_.erase(first + index);
  }
}

Bytes DiskCopy::bytes_of(Range range) const {
  Bytes all(range.count * kSectorBytes, range.first < size_ ? 0xff : 0);
  for (uint32_t index = 0; index < range.count; ++index) {
    if (const auto bytes = sector(range.first + index))
      std::ranges::copy(*bytes, &all[index * kSectorBytes]);
  }
  return all;
}

void DiskCopy::identify() {
  label_ = with_signatures(decode_headers(bytes_of(Layout::kHeaders)), bytes_of(kSignatures));
  if (label_.is_old() || label_.kind == Label::Kind::kOtherVersion) return;
  if (label_.kind == Label::Kind::kTenure) {
    cluster_id_ = label_.cluster.id;
    return;
  }
  // Any sector is intact for one cluster ID, but two are for the same one only if we wrote them.
  std::set<ClusterId> seen;
  for (SectorNo number = Layout::kHeaders.end(); number < kStart.end(); ++number) {
    const auto bytes = sector(number);
    if (bytes && !seen.insert(cluster_of(*bytes, number)).second)
      cluster_id_ = cluster_of(*bytes, number);
  }
}

}  // namespace tenure::inspect
