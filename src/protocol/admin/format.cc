#include "protocol/admin/format.h"

#include <algorithm>

#include "protocol/admin/old_formats.h"
#include "protocol/io/porch.h"
#include "protocol/io/queue_bound.h"
#include "protocol/layout/filler.h"
#include "protocol/layout/wall_floor.h"

namespace tenure {
namespace {

constexpr HostId kLeastSpareIds = 2;

// 2 MiB are enough for 400 guests, and 4 MiB for all the leases that a host may have.
constexpr uint32_t kUsualWillSectors = 4096;
constexpr HostId kMostIdsWithLargeWills = 16;

// The disk that is left knows better than the wall clock how high generations have come.
std::string advice_on_a_lost_cluster(const Bytes& start) {
  const Cluster cluster = decode_any_start(start).cluster;
  if (cluster.disks == 0) return "";
  return fmt::format(
      ". If its other disks are lost for good, stop every host, zero this one, and add --floor {}",
      cluster.floor + kLeap);
}

Result<> check_unused(const RawDisk& disk, const Bytes& start) {
  const Label::Kind kind = decode_start(start).kind;
  if (kind != Label::Kind::kBlank && kind != Label::Kind::kOtherData)
    return disk.fault("already belongs to a Tenure cluster, which may be in use{}",
                      advice_on_a_lost_cluster(start));
  if (decode_signpost(start).kind == Signpost::Kind::kOurs)
    return disk.fault("{}", kBeingFormatted);
  for (SectorNo address = 0; address < start.size() / kSectorBytes; ++address) {
    const SectorView sector = sector_at(start, address);
    if (!is_blank(sector) && !Porch::is_trace(sector, address))
      return disk.fault("holds other data");
  }
  return {};
}

Layout without_spares(FormatOptions options) {
  options.ids = 0;
  return layout_for(options);
}

Task<Result<>> check_blank(RawDisk& disk, const FormatOptions& options) {
  const Layout layout = layout_for(options, 0);
  if (auto connected = co_await disk.connect(); !connected) co_return connected;
  const Result<Buffer> start = co_await disk.read(disk.start(layout));
  co_return start.and_then([&](const Buffer& sectors) { return check_unused(disk, *sectors); })
      .and_then([&] {
        return disk.check_size(disk.size() < layout.sectors() ? without_spares(options) : layout);
      });
}

// Two addresses can lead to one disk, which only a write can show. The sector is blanked again.
Task<Result<>> check_distinct(std::vector<RawDisk>& targets, uint64_t run) {
  const Extent blank{Porch::kSpareSector, std::make_shared<const Bytes>(kSectorBytes)};
  for (size_t place = 0; place + 1 < targets.size(); ++place) {
    const Extent trace = Porch::trace(Porch::kSpareSector, run);
    Result<> result = co_await targets[place].write(trace);
    for (size_t other = place + 1; result && other < targets.size(); ++other) {
      const Result<Buffer> seen = co_await targets[other].read({trace.first});
      if (!seen) result = tl::make_unexpected(seen.error());
      if (seen && **seen == *trace.data)
        result = targets[other].fault("is disk {} listed twice", place);
    }
    const Result<> blanked = co_await targets[place].write(blank);
    if (!result || !blanked) co_return result ? blanked : result;
  }
  co_return {};
}

// A repair passes no porch, and a format for another sector size has its porch elsewhere.
Task<Result<>> check_still_unused(RawDisk& disk) {
  const Result<Buffer> start = co_await disk.read(Range::between(0, Layout::kPorch.end()));
  co_return start.and_then([&](const Buffer& sectors) { return check_unused(disk, *sectors); });
}

// Every disk is taken, because another run may list them in another order, or list only some.
Task<Result<>> take_all(Scheduler& scheduler, std::vector<RawDisk>& targets, uint64_t run) {
  std::vector<Porch> porches;
  Result<> result;
  for (size_t place = 0; result && place < targets.size(); ++place) {
    result = co_await porches.emplace_back(scheduler, targets[place], run).enter();
    if (result) targets[place].recognise_by(porches.back().claim());
    if (result) result = co_await check_still_unused(targets[place]);
  }
  if (result) co_return {};
  // If this fails too, the next format says what to do.
  for (Porch& porch : porches) std::ignore = co_await porch.withdraw();
  co_return result;
}

Task<> write_body(RawDisk& disk, const std::vector<Extent>& body, Result<>& outcome) {
  Result<> written = co_await disk.erase_end();
  if (written) written = co_await disk.write_all(body);
  if (!written) outcome = std::move(written);
}

// The headers go last, so that no host uses a disk that is half formatted.
Task<Result<>> write_all(Scheduler& scheduler, std::vector<RawDisk>& targets, Cluster cluster,
                         const GiveHeadStart& give_head_start) {
  std::vector<Extent> body{encode_signpost()};
  body.push_back(encode_no_cordons());
  std::ranges::copy(encode_filler(cluster.id, cluster.layout), std::back_inserter(body));
  body.push_back(encode_fresh_hosts(cluster));
  Result<> result;
  std::vector<Task<>> writers;
  writers.reserve(targets.size());
  for (RawDisk& disk : targets) writers.push_back(write_body(disk, body, result));
  co_await run_together(scheduler, std::move(writers));
  if (result) give_head_start(cluster.id);
  for (size_t place = 0; result && place < targets.size(); ++place)
    result = co_await targets[place].write(encode_headers(cluster, place, targets[place].wwid()));
  co_return result;
}

Result<> check_options(size_t disks, const FormatOptions& options) {
  if (auto counted = check_disk_count(disks); !counted) return counted;
  if (auto counted = check_host_count(options.hosts); !counted) return counted;
  if (auto ranged = check_queue_bound_range(options.queue_bound); !ranged) return ranged;
  return options.timers.check().and_then([&] { return options.timers.check_disks(disks); });
}

}  // namespace

HostId host_ids_for(HostId hosts) { return hosts + std::max(kLeastSpareIds, (hosts + 2) / 3); }

Layout layout_of_ids(HostId hosts, HostId ids, Grouping grouping) {
  return with_spare_ids({.host_ids = host_ids_for(hosts), .grouping = grouping}, ids, ~SectorNo{0});
}

Layout with_wills(Layout layout, SectorNo size, uint32_t most) {
  if (most == 0) most = kUsualWillSectors * (layout.host_ids <= kMostIdsWithLargeWills ? 2 : 1);
  layout.will_sectors = Layout::kLeastWillSectors;
  if (layout.sectors() > size) return layout.without_wills();
  const SectorNo more = (size - layout.sectors()) / layout.host_ids;
  layout.will_sectors = std::min<SectorNo>(most, layout.will_sectors + more);
  while (layout.sectors() > size) --layout.will_sectors;  // The events grow with the wills.
  return layout;
}

Layout with_spare_ids(Layout layout, HostId most, SectorNo size) {
  const HostId needed = layout.host_ids;
  for (Layout more = layout; more.host_ids <= most && more.sectors() <= size; ++more.host_ids)
    layout = more;
  layout.gated_ids = layout.host_ids - needed;
  if (layout.has_cache())
    layout.gated_ids = layout.host_ids - layout.last_in(layout.group_of(needed));
  return layout;
}

Layout layout_for(const FormatOptions& options, SectorNo size) {
  Layout layout = with_wills(layout_of_ids(options.hosts, 0, options.grouping), size);
  layout.will_sectors =
      options.will_sectors.value_or(std::max(layout.will_sectors, Layout::kLeastWillSectors));
  return with_spare_ids(layout, options.ids, size);
}

SectorNo sectors_needed(const FormatOptions& options) { return without_spares(options).sectors(); }

Task<Result<>> format_disks(Scheduler& scheduler, std::vector<Disk*> disks, FormatOptions options) {
  Result<> result = check_options(disks.size(), options);
  if (!result) co_return result;
  const ClusterId id = scheduler.random();
  const WallTime now = plausible(scheduler.wall_time());
  Cluster cluster{
      .id = id,
      .disks = static_cast<uint8_t>(disks.size()),
      .timers = options.timers,
      .origin = id,
      .floor = std::max(options.floor, first_floor(now)),
      .dated = now,
      .allows_no_wwid = options.allows_no_wwid,
      .queue_bound = options.queue_bound,
      .stated_limit = in_tenths(std::max(options.fence_limit, options.timers.longest_fence()))};
  std::vector<RawDisk> targets;
  for (Disk* disk : disks) {
    result = co_await check_blank(targets.emplace_back(scheduler, *disk, targets.size()), options);
    if (!result) co_return result;
    // What it holds where wide slots have the headers has decided its slots.
    if (disk->slot_bytes() < options.sector_bytes)
      co_return targets.back().fault("holds other data");
  }
  cluster.layout =
      layout_for(options, std::ranges::min_element(targets, {}, &RawDisk::size)->size());
  const uint64_t run = id | 1;
  result = co_await check_distinct(targets, run);
  if (result) result = co_await take_all(scheduler, targets, run);
  if (result) result = co_await write_all(scheduler, targets, cluster, options.give_head_start);
  co_return result;
}

}  // namespace tenure
