#include "protocol/admin/catch_up.h"

#include "protocol/events/event_page.h"
#include "protocol/layout/cordon_list.h"
#include "protocol/layout/filler.h"
#include "protocol/lost/estates.h"

namespace tenure {
namespace {

class CatchUp {
 public:
  CatchUp(Workbench& bench, const Cluster& cluster) : bench_(bench), cluster_(cluster) {}

  Task<Chore<>> run() {
    co_await copy_cordons();
    if (layout_.will_sectors == 0) co_return outcome_;
    co_await copy_wills();
    co_await copy_logs();
    co_return outcome_;
  }

 private:
  Task<> copy_cordons() {
    const Reading found = co_await read(Layout::kCordons);
    CordonList list(cluster_.origin);
    for (SectorNo sector = Layout::kCordons.first; sector < Layout::kCordons.end(); ++sector) {
      for (const size_t index : places_in(found.answered()))
        list.absorb(sector, found.copy(index, sector));
      if (list.version(sector) > 0) co_await spread(list.encode(sector), found);
    }
  }

  // As in a sweep, the head goes last, and to the second of its sectors.
  Task<> copy_wills() {
    const Reading heads = co_await read(
        Range::between(layout_.wills().first, layout_.will_heads(layout_.open_ids()).end()));
    for (HostId id = 1; id <= layout_.open_ids(); ++id) {
      const wills::FoundHead found = wills::find_head(heads, layout_, id);
      if (!found.head) continue;
      const DiskSet lacking = heads.answered() & ~found.written_to;
      if (lacking.any() || found.head->listed.leases > 0)
        co_await copy_will(id, *found.head, lacking.any());
      ExtentBuilder head = wills::build_at(cluster_, layout_.will_heads(id).end() - 1);
      wills::encode_head(*found.head, head);
      co_await spread(head.finish(), heads, lacking);
    }
  }

  Task<> copy_will(HostId id, const wills::Head& head, bool with_definitions) {
    using namespace wills;
    const Range space = layout_.will(id);
    const std::string packed = co_await copy_blob(space, head.index);
    const std::vector<Item> items = decode_index(packed, head, layout_).value_or(Index()).items;
    const Reading slots = co_await read(slots_of(items, space));
    for (const Item& item : items) {
      if (with_definitions) co_await copy_blob(space, item.body);
      if (with_receipt(slots, space, item).any()) {
        co_await spread(encode_receipt(cluster_, id, item), slots);
      } else if (const std::optional<Trial> trial = last_trial(slots, space, item)) {
        co_await spread(encode_trial(cluster_, id, item, *trial), slots);
      }
    }
  }

  // Returns its bytes, or none if no disk has it.
  Task<std::string> copy_blob(Range space, wills::Blob blob) {
    if (blob.bytes == 0) co_return "";
    const Reading found = co_await read(blob.in(space));
    const Extent whole{blob.in(space).first, wills::find_blob(found, space, blob)};
    if (!whole.data) co_return "";
    co_await spread(whole, found);
    co_return wills::decode_blob(blob, *whole.data);
  }

  Task<> copy_logs() {
    const Reading heads = co_await read(Range{layout_.event_head(0), layout_.open_ids() + 1});
    for (HostId id = events::kMaintenanceLog; id <= layout_.open_ids(); ++id) {
      const std::optional<Extent> head = newest_page(heads, layout_.event_head(id));
      if (!head || without(*head, heads).none()) continue;
      const Range ring = layout_.event_ring(id);
      const Reading pages = co_await read(ring);
      for (SectorNo sector = ring.first; sector < ring.end(); ++sector) {
        if (const auto page = newest_page(pages, sector)) co_await spread(*page, pages);
      }
      co_await spread(*head, heads);
    }
  }

  std::optional<Extent> newest_page(const Reading& found, SectorNo sector) const {
    events::EventPage newest;
    for (const size_t index : places_in(found.answered())) {
      const auto page = events::decode_page(found.copy(index, sector), cluster_, sector);
      if (page && newest.is_behind(*page)) newest = *page;
    }
    if (newest.events.empty()) return std::nullopt;
    return events::encode_page(newest, cluster_, sector);
  }

  static DiskSet without(const Extent& extent, const Reading& found) {
    DiskSet disks;
    for (const size_t index : places_in(found.answered())) {
      for (SectorNo sector = 0; sector < extent.data->size() / kSectorBytes; ++sector) {
        if (!std::ranges::equal(found.copy(index, extent.first + sector),
                                sector_at(*extent.data, sector)))
          disks.set(index);
      }
    }
    return disks;
  }

  // After a failure, these find nothing and write nothing.
  Task<Reading> read(Ranges ranges) {
    Reading found(cluster_, ranges, kLongAgo);
    found.rely_on({}, {}, bench_.size() == bench_.listed());
    for (size_t index = 0; outcome_ && index < bench_.size(); ++index) {
      const Result<Buffer> sectors = co_await bench_.read(index, ranges);
      outcome_ = as(Setback::kUnavailable,
                    sectors.map([&](const Buffer& data) { found.add(index, data); }));
    }
    if (bench_.size() == bench_.listed()) co_await fill_unreadable(found);
    co_return found;
  }

  // A write mends them, and every other copy is at hand to be spread.
  Task<> fill_unreadable(const Reading& found) {
    for (const size_t index : places_in(found.answered())) {
      for (const Range range : found.ranges()) {
        for (SectorNo sector = range.first; sector < range.end(); ++sector) {
          if (is_unreadable(found.copy(index, sector)))
            co_await spread(encode_filler({sector}).front(), found, DiskSet().set(index));
        }
      }
    }
  }

  Task<> spread(Extent extent, const Reading& found, DiskSet among = ~DiskSet()) {
    for (const size_t index : places_in(without(extent, found) & among)) {
      if (outcome_) outcome_ = co_await bench_.write(index, extent);
    }
  }

  Workbench& bench_;
  const Cluster& cluster_;
  const Layout& layout_ = cluster_.layout;
  Chore<> outcome_;
};

}  // namespace

Task<Chore<>> catch_up(Workbench& bench, Cluster cluster) {
  CatchUp work(bench, cluster);
  co_return co_await work.run();
}

}  // namespace tenure
