#include "protocol/format.h"

#include <algorithm>

#include "protocol/layout/header.h"

namespace tenure {
namespace {

constexpr Duration kPatience = 10s;
constexpr HostId kLeastSpareIds = 2;
constexpr uint32_t kMostLeases = 10'000'000;
// File systems and volume managers all leave a signature within the first MiB.
constexpr SectorNo kSignatureSectors = 2048;

Layout layout_for(const FormatOptions& options) {
  return {.host_ids = host_ids_for(options.hosts), .areas = 2 * options.leases + 17};
}

// One disk, used one request at a time. Nothing is retried: any failure ends the format.
class Target {
 public:
  Target(Scheduler& scheduler, Disk& disk, size_t place)
      : scheduler_(scheduler), disk_(disk), place_(place) {}

  template <typename... Args>
  tl::unexpected<std::string> fault(fmt::format_string<Args...> format, Args&&... args) const {
    return failure("disk {} ({}) {}", place_, disk_.address(),
                   fmt::format(format, std::forward<Args>(args)...));
  }

  Task<Result<>> check_blank(const Layout& layout) {
    const Time deadline = scheduler_.now() + kPatience / 4;
    while (disk_.connection() == 0 && scheduler_.now() < deadline) co_await scheduler_.sleep(5ms);
    if (disk_.connection() == 0) co_return fault("cannot be reached: {}", disk_.connection_error());
    if (disk_.size() < Layout::kHeaders.count) co_return fault("is too small");
    const SectorNo count =
        std::min(disk_.size(), std::max(kSignatureSectors, layout.table().end()));
    const Result<Buffer> start = co_await read(Range::between(0, count));
    if (!start) co_return tl::make_unexpected(start.error());
    const Label::Kind kind = decode_headers(**start).kind;
    if (kind == Label::Kind::kTenure || kind == Label::Kind::kOtherVersion) {
      co_return fault("already belongs to a Tenure cluster, which may be in use");
    }
    if (kind != Label::Kind::kBlank) co_return fault("holds other data");
    if (disk_.size() < layout.sectors()) {
      co_return fault("has {} bytes, and needs {}", disk_.size() * kSectorBytes,
                      layout.sectors() * kSectorBytes);
    }
    co_return {};
  }

  Task<Result<Buffer>> read(Range range) {
    const auto answer = std::make_shared<Answer<Result<Buffer>>>(scheduler_);
    disk_.read(range.first, range.count,
               [answer](Result<Buffer> data) { answer->set(std::move(data)); });
    co_return co_await in_time(*answer);
  }

  Task<Result<>> write(Extent extent) {
    const auto answer = std::make_shared<Answer<Result<>>>(scheduler_);
    disk_.write(extent.first, extent.data,
                [answer](Result<> result) { answer->set(std::move(result)); });
    co_return co_await in_time(*answer);
  }

 private:
  template <typename T>
  Task<Result<T>> in_time(Answer<Result<T>>& answer) {
    auto result = co_await with_deadline(scheduler_, scheduler_.now() + kPatience, answer.get());
    if (!result) co_return fault("does not answer");
    if (!*result) co_return fault("failed: {}", result->error());
    co_return std::move(*result);
  }

  Scheduler& scheduler_;
  Disk& disk_;
  size_t place_;
};

// Two addresses can lead to one disk, which only a write can show. The sector is blanked again.
Task<Result<>> check_distinct(std::vector<Target>& targets, ClusterId cluster) {
  const Range sector{Layout::kHeaders.end()};
  const Extent blank{sector.first, std::make_shared<const std::vector<uint8_t>>(kSectorBytes)};
  for (size_t place = 0; place + 1 < targets.size(); ++place) {
    Result<> result =
        co_await targets[place].write(ExtentBuilder(cluster, sector.first).begin_sector().finish());
    for (size_t other = place + 1; result && other < targets.size(); ++other) {
      const Result<Buffer> seen = co_await targets[other].read(sector);
      if (!seen) result = tl::make_unexpected(seen.error());
      if (seen && !is_blank(**seen))
        result = targets[other].fault("is disk {} listed twice", place);
    }
    const Result<> blanked = co_await targets[place].write(blank);
    if (!result || !blanked) co_return result ? blanked : result;
  }
  co_return {};
}

Result<> check_options(size_t disks, const FormatOptions& options) {
  if (disks % 2 == 0 || disks > kMaxDisks) return failure("list 1, 3 or 5 disks");
  if (options.hosts < 1 || options.hosts > kMaxHosts) {
    return failure("the number of hosts must be from 1 to {}", kMaxHosts);
  }
  if (options.leases < 1 || options.leases > kMostLeases) {
    return failure("the number of leases must be from 1 to {}", kMostLeases);
  }
  return options.timers.check();
}

}  // namespace

HostId host_ids_for(HostId hosts) { return hosts + std::max(kLeastSpareIds, (hosts + 2) / 3); }

SectorNo sectors_needed(const FormatOptions& options) { return layout_for(options).sectors(); }

Task<Result<>> format_disks(Scheduler& scheduler, std::vector<Disk*> disks, FormatOptions options) {
  Result<> result = check_options(disks.size(), options);
  if (!result) co_return result;
  const Cluster cluster{scheduler.random(), static_cast<uint8_t>(disks.size()), options.timers,
                        layout_for(options)};
  std::vector<Target> targets;
  for (Disk* disk : disks) {
    result =
        co_await targets.emplace_back(scheduler, *disk, targets.size()).check_blank(cluster.layout);
    if (!result) co_return result;
  }
  result = co_await check_distinct(targets, cluster.id);
  // The headers go last, so that no host uses a disk that is half formatted.
  for (size_t place = 0; result && place < targets.size(); ++place) {
    result = co_await targets[place].write(encode_fresh_hosts(cluster));
  }
  for (size_t place = 0; result && place < targets.size(); ++place) {
    result = co_await targets[place].write(encode_headers(cluster, place));
  }
  co_return result;
}

}  // namespace tenure
