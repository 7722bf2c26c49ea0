#include "protocol/events/event_page.h"

#include "base/words.h"

namespace tenure::events {
namespace {

constexpr size_t kRoom = kPayloadBytes - 8 - 1;
constexpr size_t kLeastBytes = 8 + 8 + 5;
constexpr size_t kMostKindBytes = 16;
static_assert(kLeastBytes + kMostKindBytes + 2 * kMaxHostNameBytes + kMaxLeaseNameBytes < kRoom);

size_t bytes_but_for_text(const Event& event) {
  return kLeastBytes + event.kind.size() + event.host.size() + event.lease.size() + event.by.size();
}

}  // namespace

bool EventPage::add(Event event) {
  size_t bytes = bytes_but_for_text(event);
  event.text.resize(cut_to(event.text, std::min<size_t>(kRoom - bytes, UINT8_MAX)).size());
  bytes += event.text.size();
  for (const Event& other : events) bytes += bytes_but_for_text(other) + other.text.size();
  if (bytes <= kRoom) events.push_back(std::move(event));
  return bytes <= kRoom;
}

EventPage EventPage::next() const {
  EventPage page{number + 1, earlier};
  for (const Event& event : events) page.earlier = std::max(page.earlier, event.time);
  return page;
}

bool EventPage::is_behind(const EventPage& other) const {
  return std::pair(number, events.size()) < std::pair(other.number, other.events.size());
}

std::optional<Extent> append_to(EventPage& head, const Event& event, const Cluster& cluster,
                                HostId id) {
  if (head.add(event)) return std::nullopt;
  const EventPage full = std::exchange(head, head.next());
  head.add(event);
  return encode_page(full, cluster, slot_of(full.number, cluster.layout.event_ring(id)));
}

Extent encode_page(const EventPage& page, const Cluster& cluster, SectorNo address) {
  ExtentBuilder out(cluster.origin, address);
  out.begin_sector({0, page.number}).put(page.earlier.time_since_epoch().count());
  out.put<uint8_t>(page.events.size());
  for (const Event& event : page.events) {
    out.put_text(event.kind).put_text(event.host).put_text(event.text).put_text(event.lease);
    out.put(event.key).put_text(event.by).put(event.time.time_since_epoch().count());
  }
  return out.finish();
}

std::optional<EventPage> decode_page(SectorView sector, const Cluster& cluster, SectorNo address) {
  if (!is_intact(sector, cluster.origin, address)) return std::nullopt;
  return decode_page(sector);
}

EventPage decode_page(SectorView sector) {
  FieldReader fields(sector);
  const auto text = [&](size_t most) { return std::string(fields.get_text().substr(0, most)); };
  const auto time = [&] { return WallTime(Duration(fields.get<int64_t>())); };
  EventPage page{stamp_of(sector).version, time()};
  for (auto left = fields.get<uint8_t>(); left > 0 && fields.ok(); --left) {
    Event event{.kind = text(kMostKindBytes),
                .host = text(kMaxHostNameBytes),
                .text = text(UINT8_MAX),
                .lease = text(kMaxLeaseNameBytes),
                .key = fields.get<uint64_t>(),
                .by = text(kMaxHostNameBytes),
                .time = time()};
    if (fields.ok()) page.events.push_back(std::move(event));
  }
  return page;
}

}  // namespace tenure::events
