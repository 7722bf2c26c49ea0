#include "protocol/io/raw_disk.h"

#include <algorithm>

#include "protocol/io/drain_check.h"
#include "protocol/io/failed_reads.h"
#include "protocol/io/other_data.h"
#include "protocol/io/ranges.h"

namespace tenure {
namespace {

// NBD allows 32 MiB, and a sector may take 4 KiB.
constexpr uint32_t kLargestRequest = 8192;
constexpr Duration kConnectPatience = 2500ms;

}  // namespace

bool is_unreadable(SectorView sector) {
  return std::ranges::all_of(sector, [](uint8_t byte) { return byte == kUnreadableByte; });
}

Task<Result<>> RawDisk::connect() {
  const Time deadline = scheduler_.now() + kConnectPatience;
  while (disk_.connection() == 0 && scheduler_.now() < deadline) co_await scheduler_.sleep(5ms);
  connection_ = disk_.connection();
  if (connection_ == 0) co_return fault("cannot be reached: {}", disk_.connection_error());
  if (disk_.size() < Layout::kSignpost.end()) co_return fault("is too small");
  co_return {};
}

Result<> RawDisk::check_size(const Layout& layout) const {
  if (disk_.size() >= layout.sectors()) return {};
  const size_t slot = disk_.slot_bytes();
  return fault("has {} bytes, and needs {}", disk_.size() * slot, layout.sectors() * slot);
}

template <typename T, typename Send>
Task<Result<T>> RawDisk::request(Send send, Duration patience) {
  if (disk_.connection() != connection_) co_return fault("broke its connection");
  const auto answer = std::make_shared<Answer<Result<T>>>(scheduler_);
  send([answer](Result<T> result) { answer->set(std::move(result)); });
  auto result = co_await with_deadline(scheduler_, scheduler_.now() + patience, answer->get());
  silent_ = !result;
  if (result && *result) co_return std::move(*result);
  disk_.abort();
  co_return result ? fault("failed: {}", result->error()) : fault("does not answer");
}

Task<Result<Buffer>> RawDisk::read(Range range) {
  for (Bytes bytes;;) {
    const Range part = range.take(kLargestRequest);
    Result<Buffer> data = co_await request<Buffer>(
        [this, part](auto done) { disk_.read(part.first, part.count, done); });
    if (!data || (range.count == 0 && bytes.empty())) co_return data;
    bytes.insert(bytes.end(), (*data)->begin(), (*data)->end());
    if (range.count == 0) co_return std::make_shared<const Bytes>(std::move(bytes));
  }
}

Task<Result<Buffer>> RawDisk::read_past_errors(Range range) {
  Bytes bytes(range.count * kSectorBytes, kUnreadableByte);
  size_t unreadable = 0;
  const Result<> read = co_await read_into(range, bytes, unreadable);
  co_return read.map([&]() -> Buffer { return std::make_shared<const Bytes>(std::move(bytes)); });
}

// Sectors far apart, since any one of them may be unreadable itself.
Task<bool> RawDisk::reads_elsewhere() {
  for (const SectorNo sector : {SectorNo{0}, size() / 2, size() - 1}) {
    if (co_await read({sector})) co_return true;
    if (silent_) break;
  }
  co_return false;
}

// Each failure is followed by a read elsewhere, which shows whether the whole disk fails.
Task<Result<>> RawDisk::read_into(Range range, std::span<uint8_t> bytes, size_t& unreadable) {
  for (int tries = range.count == 1 ? FailedReads::kProofOfUnreadable : 1; tries > 0; --tries) {
    const Result<Buffer> data = co_await read(range);
    if (data) std::ranges::copy(**data, bytes.begin());
    if (data || silent_ || unreadable == FailedReads::kMostUnreadable ||
        !co_await reads_elsewhere())
      co_return data.map([](const Buffer&) {});
  }
  if (range.count == 1) {
    ++unreadable;
    co_return {};
  }
  const Range front = range.take(range.count / 2);
  if (Result<> read = co_await read_into(front, bytes, unreadable); !read) co_return read;
  co_return co_await read_into(range, bytes.subspan(front.count * kSectorBytes), unreadable);
}

Range RawDisk::start(const Layout& layout) const {
  return Range::between(0, std::min(disk_.size(), layout.front().end()));
}

Task<Result<Label>> RawDisk::read_label() {
  Label label{Label::Kind::kBlank};
  if (size() >= Layout::kHeaders.end()) {
    const Result<Buffer> headers = co_await read_past_errors(Layout::kHeaders);
    if (!headers) co_return tl::make_unexpected(headers.error());
    label = decode_headers(**headers);
  }
  if (label.kind == Label::Kind::kTenure) co_return label;
  const Result<Buffer> start = co_await read_signatures();
  co_return start.map([&](const Buffer& sectors) { return with_signatures(label, *sectors); });
}

Task<Result<Buffer>> RawDisk::read_signatures() {
  return read_past_errors(Range::between(0, std::min(size(), kSignatures.end())));
}

Task<Result<>> RawDisk::check_mark() {
  if (!mark_.data || !disk_.is_numbered()) co_return {};
  const Result<Buffer> found = co_await read({mark_.first});
  if (found && **found != *mark_.data)
    co_return fault("has lost a write, so its address may now lead to another LUN");
  co_return found.map([](const Buffer&) {});
}

Task<Result<>> RawDisk::erase_end() {
  constexpr SectorNo kLargestBlock = 4096 / kSectorBytes;
  const Range end = Range::between(size() - kLargestBlock, size());
  const Result<Buffer> found = co_await read_past_errors(end);
  if (!found || is_blank(**found)) co_return found.map([](const Buffer&) {});
  const Extent zeros{end.first, std::make_shared<const Bytes>(end.count * kSectorBytes, 0)};
  co_return co_await write(zeros);
}

void RawDisk::send_write(const Extent& extent, std::function<void(Result<>)> done) {
  disk_.write(extent.first, extent.data,
              [ended = on_write_(), done = std::move(done)](Result<> result) {
                ended(result.has_value());
                done(std::move(result));
              });
}

Task<Result<>> RawDisk::write_all(std::vector<Extent> extents) {
  for (const Extent& extent : extents) {
    if (Result<> written = co_await write(extent); !written) co_return written;
  }
  co_return {};
}

Task<Result<>> RawDisk::write(Extent extent) {
  Result<> written;
  for (Range rest = range_of(extent); written && rest.count > 0;) {
    const Extent part = part_of(extent, rest.take(kLargestRequest));
    written = co_await check_mark();
    if (written) written = co_await request<void>([&](auto done) { send_write(part, done); });
  }
  co_return written;
}

Task<Result<>> RawDisk::write_together(std::vector<Extent> extents) {
  if (Result<> ours = co_await check_mark(); !ours) co_return ours;
  size_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.data->size();
  const auto send = [this, extents = std::move(extents)](auto done) {
    const auto left = std::make_shared<size_t>(extents.size());
    for (const Extent& extent : extents) {
      send_write(extent, [left, done](Result<> result) {
        if (*left == 0) return;
        *left = result ? *left - 1 : 0;
        if (*left == 0) done(std::move(result));
      });
    }
  };
  const auto mebibytes = static_cast<int64_t>(bytes >> 20);
  co_return co_await request<void>(send, kPatience * std::max<int64_t>(mebibytes, 1));
}

Task<Result<>> RawDisk::drain(Duration least, Range scratch, size_t writes) {
  const Time began = scheduler_.now();
  for (DrainCheck check(least, Backlog::kAHosts, writes); !check.drained_since(began);) {
    co_await scheduler_.sleep_until(check.next_round(began));
    const Time sent = scheduler_.now();
    const size_t count = std::min<size_t>(check.round_size(), scratch.count / 4);
    const auto probes = make_probes(scheduler_, scratch, count);
    if (Result<> round = co_await write_together(probes); !round) co_return round;
    check.passed(probes.size(), sent, scheduler_.now());
  }
  co_return {};
}

}  // namespace tenure
