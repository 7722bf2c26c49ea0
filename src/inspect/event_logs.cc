#include "inspect/event_logs.h"

#include "protocol/layout/filler.h"

namespace tenure::inspect {
namespace {

using events::EventPage;

constexpr HostId kMostIds = 512;
constexpr size_t kEnoughBytes = 1 << 20;
constexpr size_t kLogsAtOnce = 16;
// Most questions are about the last few pages.
constexpr uint32_t kPagesInTheFirstRead = 8;

class BatchReader {
 public:
  BatchReader(Scheduler& scheduler, const Cluster& cluster, DiskSet places, ReadDisk read,
              WallTime since)
      : scheduler_(scheduler),
        cluster_(cluster),
        places_(places_in(places)),
        read_(std::move(read)),
        since_(since) {}

  Task<wire::EventBatch> run(HostId first) {
    first_ = next_ = first;
    end_ = std::min(first + kMostIds, cluster_.layout.host_ids + 1);
    std::vector<Task<>> steps;
    steps.reserve(kLogsAtOnce);
    for (const size_t place : places_) steps.push_back(read_heads(place));
    co_await run_together(scheduler_, std::exchange(steps, {}));
    while (steps.size() < kLogsAtOnce) steps.push_back(read_logs());
    co_await run_together(scheduler_, std::move(steps));
    batch_.next = next_ <= cluster_.layout.host_ids ? next_ : 0;
    batch_.disks = places_.size();
    batch_.unread = places_in(unread_);
    co_return std::move(batch_);
  }

 private:
  // Some of a ring, from one disk.
  struct Window {
    Range range{0, 0};
    Buffer data;
  };

  Task<> read_heads(size_t place) {
    const Range range{cluster_.layout.event_head(first_), end_ - first_};
    heads_[place] = co_await read_(place, range);
    unread_[place] = !heads_[place];
  }

  Task<> read_logs() {
    while (next_ < end_ && batch_.pages.size() < kEnoughBytes) {
      const HostId id = next_++;
      if (std::optional<EventPage> head = take_head(id)) co_await take_ring(id, std::move(*head));
    }
  }

  // Returns the newest copy. Another may have events that it lacks, if a host died as it wrote.
  std::optional<EventPage> take_head(HostId id) {
    std::optional<EventPage> newest;
    bool is_used = false;
    for (const Buffer& heads : heads_) {
      if (!heads) continue;
      const SectorView sector = sector_at(*heads, id - first_);
      is_used |= !is_unused(sector);
      auto page = events::decode_page(sector, cluster_, cluster_.layout.event_head(id));
      if (!page || (newest && page->events == newest->events)) continue;
      batch_.pages.append(sector.begin(), sector.end());
      if (!newest || newest->is_behind(*page)) newest = std::move(page);
    }
    batch_.damaged += is_used && !newest;
    return newest;
  }

  // Goes back from the head for as long as earlier events are wanted.
  Task<> take_ring(HostId id, EventPage head) {
    const Range ring = cluster_.layout.event_ring(id);
    std::array<Window, kMaxDisks> windows;
    WallTime earlier = head.earlier;
    const uint64_t oldest = head.number - std::min<uint64_t>(head.number, ring.count);
    for (uint64_t number = head.number; number-- > oldest && earlier >= since_;) {
      const SectorNo slot = events::slot_of(number, ring);
      std::optional<EventPage> page;
      for (size_t turn = 0; turn < places_.size() && !page; ++turn) {
        const size_t place = places_[(id + turn) % places_.size()];
        if (!heads_[place]) continue;
        Window& window = windows[place];
        if (!window.range.contains(slot)) {
          const SectorNo most = window.range.count == 0 ? kPagesInTheFirstRead : ring.count;
          window.range = Range::between(std::max(ring.first, slot + 1 - most), slot + 1);
          window.data = co_await read_(place, window.range);
        }
        page = take_page(window, slot, number);
      }
      if (page) {
        earlier = page->earlier;
      } else {
        note_dropped(earlier);
      }
    }
    note_dropped(earlier);
  }

  std::optional<EventPage> take_page(const Window& window, SectorNo slot, uint64_t number) {
    if (!window.data) return std::nullopt;
    const SectorView sector = sector_at(*window.data, slot - window.range.first);
    std::optional<EventPage> page = events::decode_page(sector, cluster_, slot);
    if (!page || page->number != number) return std::nullopt;
    batch_.pages.append(sector.begin(), sector.end());
    return page;
  }

  void note_dropped(WallTime until) {
    if (until >= since_)
      batch_.dropped_until_us = std::max(batch_.dropped_until_us, until.time_since_epoch().count());
  }

  Scheduler& scheduler_;
  const Cluster cluster_;
  const std::vector<uint32_t> places_;
  const ReadDisk read_;
  const WallTime since_;
  HostId first_ = 0;
  HostId next_ = 0;
  HostId end_ = 0;
  std::array<Buffer, kMaxDisks> heads_;
  DiskSet unread_;
  wire::EventBatch batch_;
};

}  // namespace

Task<Result<wire::EventBatch>> read_event_logs(Scheduler& scheduler, Cluster cluster,
                                               DiskSet places, ReadDisk read, WallTime since,
                                               HostId first) {
  if (cluster.layout.events().count == 0)
    co_return failure("the disks have no room for events. Grow them, and run `tenure maintain`");
  if (first > cluster.layout.host_ids) co_return failure("there is no host ID {}", first);
  BatchReader reader(scheduler, cluster, places, std::move(read), since);
  co_return co_await reader.run(first);
}

}  // namespace tenure::inspect
