#include "protocol/lost/will_sectors.h"

#include <xxhash.h>
#include <zstd.h>

#include <msgpack.hpp>

#include "protocol/layout/filler.h"

namespace tenure::wills {
namespace {

constexpr size_t kProbes = 8;
constexpr size_t kRoomForNames = kPayloadBytes - 42 - sizeof(Names) - 2 * Head::kMostDropped;
static_assert(kRoomForNames >= kMaxHostNameBytes);
constexpr size_t kMostUnpackedBytes = Layout::kMostWillSectors * kSectorBytes;

enum class Kind : uint8_t { kReceipt = 1, kTrial = 2 };

// An index is MessagePack. These are the order of its fields. An item's last is its trial's slot if
// no definition has that, and release 0.4 leaves it out.
using PackedDefinition =
    std::tuple<Slot, std::string, std::string, int32_t, uint64_t, std::vector<uint32_t>, uint32_t,
               uint32_t, uint64_t, uint8_t, bool>;
using PackedItem =
    std::tuple<std::string, Generation, std::string, uint8_t, uint8_t, bool, bool, uint8_t, uint8_t,
               Slot, std::optional<PackedDefinition>, std::optional<Slot>>;
// Each is of the item at that place. Release 0.4.1 passes over them, and writes none.
using PackedLabels = std::vector<std::pair<uint16_t, std::string>>;
using PackedTexts = std::vector<std::tuple<uint16_t, std::string, std::string, std::string>>;
using PackedHost =
    std::optional<std::tuple<uint64_t, std::string, bool, bool, std::optional<uint64_t>>>;
using PackedMarks = std::vector<std::tuple<uint16_t, uint8_t, Generation>>;
using PackedIndex =
    std::tuple<Slot, std::vector<PackedItem>, PackedLabels, PackedTexts, PackedHost, PackedMarks>;
constexpr size_t kMarkBytes = 15;
constexpr size_t kHostOverhead = 25;
constexpr size_t kLabelOverhead = 7;
constexpr size_t kTextsOverhead = 10;
constexpr size_t kItemOverhead = 28;
constexpr size_t kDefinitionOverhead = 47;

size_t bytes_of_texts(const GuestFacts& guest) {
  const size_t bytes = guest.needs.size() + guest.apart.size() + guest.caveat.size();
  return bytes == 0 ? 0 : kTextsOverhead + bytes;
}

PackedItem pack(const Item& item) {
  const GuestFacts& guest = item.guest;
  std::optional<PackedDefinition> definition;
  if (item.was_defined) {
    definition.emplace(item.trial, guest.name, guest.kind, guest.priority, guest.memory_bytes,
                       guest.image_disks, item.body.first, item.body.bytes, item.body.tag,
                       item.power_cuts, guest.has_ordinary_pages);
  }
  return {item.lease,
          item.generation,
          item.holder,
          item.image_disks.to_ulong(),
          static_cast<uint8_t>(item.state),
          item.inherited,
          item.sure,
          item.hosts_lost,
          static_cast<uint8_t>(item.defined),
          item.receipt,
          std::move(definition),
          item.was_defined ? std::nullopt : std::optional(item.trial)};
}

Item unpack(PackedItem packed) {
  Item item;
  GuestFacts& guest = item.guest;
  uint8_t state = 0;
  uint8_t defined = 0;
  std::optional<PackedDefinition> definition;
  std::optional<Slot> trial;
  std::tie(item.lease, item.generation, item.holder, item.image_disks, state, item.inherited,
           item.sure, item.hosts_lost, defined, item.receipt, definition, trial) =
      std::move(packed);
  item.state = std::min(Item::State{state}, Item::State::kDropped);
  item.defined = std::min(Defined{defined}, Defined::kReady);
  item.trial = trial.value_or(kNoSlot);
  item.was_defined = definition.has_value();
  if (definition) {
    std::tie(item.trial, guest.name, guest.kind, guest.priority, guest.memory_bytes,
             guest.image_disks, item.body.first, item.body.bytes, item.body.tag, item.power_cuts,
             guest.has_ordinary_pages) = std::move(*definition);
  }
  return item;
}

bool fits(const Blob& blob, const Layout& layout) {
  return blob.bytes <= kMostUnpackedBytes &&
         uint64_t{blob.first} + blob.sectors() <= layout.will_sectors;
}

bool fits(const Item& item, const Layout& layout) {
  return item.receipt < layout.will_sectors && fits(item.body, layout) &&
         (item.trial == kNoSlot || item.trial < layout.will_sectors);
}

size_t probe(Names::Hash name, size_t number) {
  const uint32_t mixed = name + number * (name >> 32);
  return uint64_t{mixed} * (8 * sizeof(Names::bytes)) >> 32;
}

ExtentBuilder begin_about(const Item& item, Kind kind, const Cluster& cluster, SectorNo sector) {
  ExtentBuilder out = build_at(cluster, sector);
  out.begin_sector({0, item.generation}).put(Names::hash(item.lease)).put(kind);
  return out;
}

std::optional<FieldReader> fields_about(const Item& item, Kind kind, SectorView sector) {
  FieldReader fields(sector);
  if (stamp_of(sector).version != item.generation ||
      fields.get<Names::Hash>() != Names::hash(item.lease) || fields.get<Kind>() != kind)
    return std::nullopt;
  return fields;
}

}  // namespace

size_t Item::bytes() const {
  return kItemOverhead + lease.size() + holder.size() + bytes_of_texts(guest) +
         (parked ? kMarkBytes : 0) + (label.empty() ? 0 : kLabelOverhead + label.size()) +
         (was_defined ? kDefinitionOverhead + guest.name.size() + guest.kind.size() : 0);
}

size_t bytes_of(const std::optional<HostFacts>& host) {
  return host ? kHostOverhead + host->labels.size() : 0;
}

LostLease Item::as_lease(HostId id, GuestState now) const {
  // A guest that was not running is not to blame for its host's death.
  const bool counts_a_death = now == GuestState::kLost && parked.at == 0;
  if (now == GuestState::kRunning && parked.stage == ParkMark::Stage::kStopped)
    now = GuestState::kParked;
  const bool is_due = parked.stage == ParkMark::Stage::kDue;
  if (now == GuestState::kRunning && is_due) now = GuestState::kLost;
  return {.name = lease,
          .generation = generation,
          .host_id = id,
          .host_name = holder,
          .estate = id,
          .image_disks = places_in(image_disks),
          .defined = defined,
          .guest = defined == Defined::kNone ? GuestFacts{.caveat = guest.caveat} : guest,
          .hosts_lost = hosts_lost + (counts_a_death ? 1U : 0U),
          .power_cuts = power_cuts,
          .label = label,
          .state = now,
          .parked_at = is_due ? 0 : parked.at};
}

Names::Hash Names::hash(std::string_view lease) { return XXH3_64bits(lease.data(), lease.size()); }

void Names::add(Hash name) {
  for (size_t i = 0; i < kProbes; ++i) bytes[probe(name, i) / 8] |= 1U << probe(name, i) % 8;
}

bool Names::may_have(Hash name) const {
  for (size_t i = 0; i < kProbes; ++i) {
    if ((bytes[probe(name, i) / 8] >> probe(name, i) % 8 & 1) == 0) return false;
  }
  return true;
}

size_t most_compressed(size_t bytes) { return ZSTD_compressBound(bytes); }

std::string compress(std::string_view bytes) {
  std::string packed(most_compressed(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();
  return packed.substr(0, size);
}

std::optional<std::string> decompress(std::string_view packed) {
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMostUnpackedBytes) return std::nullopt;
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), size, packed.data(), packed.size()) != size)
    return std::nullopt;
  return bytes;
}

Extent encode_blob(const Cluster& cluster, HostId id, const Blob& blob, std::string_view packed) {
  ExtentBuilder out = build_at(cluster, blob.in(cluster.layout.will(id)).first);
  for (size_t at = 0; at < packed.size(); at += kPayloadBytes) {
    const std::string_view part = packed.substr(at, kPayloadBytes);
    out.begin_sector({0, blob.tag});
    out.put_bytes({reinterpret_cast<const uint8_t*>(part.data()), part.size()});
  }
  return out.finish();
}

std::string decode_blob(const Blob& blob, const Bytes& sectors) {
  std::string packed;
  for (size_t i = 0; i < blob.sectors(); ++i) {
    const auto payload = sector_at(sectors, i).subspan(kFrameBytes);
    packed.append(payload.begin(), payload.end());
  }
  packed.resize(blob.bytes);
  return packed;
}

std::string encode_index(const Index& index) {
  std::vector<PackedItem> items;
  items.reserve(index.items.size());
  PackedLabels labels;
  PackedTexts texts;
  PackedMarks marks;
  for (const Item& item : index.items) {
    if (item.parked)
      marks.emplace_back(items.size(), static_cast<uint8_t>(item.parked.stage), item.parked.at);
    if (const GuestFacts& guest = item.guest; bytes_of_texts(guest) != 0)
      texts.emplace_back(items.size(), guest.needs, guest.apart, guest.caveat);
    if (!item.label.empty()) labels.emplace_back(items.size(), item.label);
    items.push_back(pack(item));
  }
  PackedHost host;
  if (const auto& facts = index.host)
    host.emplace(facts->memory_bytes, facts->labels, facts->starts_libvirt, facts->starts_commands,
                 facts->spare_bytes);
  msgpack::sbuffer bytes;
  msgpack::pack(bytes, PackedIndex(index.inherited_slots, std::move(items), std::move(labels),
                                   std::move(texts), std::move(host), std::move(marks)));
  return compress({bytes.data(), bytes.size()});
}

std::optional<Index> decode_index(std::string_view packed, const Head& head, const Layout& layout) {
  const std::optional<std::string> bytes = decompress(packed);
  if (!bytes) return std::nullopt;
  Index index;
  std::vector<PackedItem> items;
  PackedLabels labels;
  PackedTexts texts;
  PackedHost host;
  PackedMarks marks;
  try {
    const msgpack::unpack_limit limit(Layout::kMostWillSectors, 0, kMaxLeaseNameBytes, 0, 0, 6);
    std::tie(index.inherited_slots, items, labels, texts, host, marks) =
        msgpack::unpack(bytes->data(), bytes->size(), nullptr, nullptr, limit)->as<PackedIndex>();
  } catch (const std::exception&) {
    return std::nullopt;
  }
  if (host) {
    HostFacts& facts = index.host.emplace();
    std::tie(facts.memory_bytes, facts.labels, facts.starts_libvirt, facts.starts_commands,
             facts.spare_bytes) = *host;
  }
  index.items.reserve(items.size());
  for (size_t place = 0; place < items.size(); ++place) {
    Item& item = index.items.emplace_back(unpack(std::move(items[place])));
    if (!fits(item, layout)) return std::nullopt;
    item.sure = item.sure || head.confirmed;
    const bool has_left = head.listed.leases == 0 || std::ranges::count(head.dropped, place) > 0;
    if (has_left && item.state == Item::State::kListed) item.state = Item::State::kResting;
  }
  for (auto& [place, label] : labels) {
    if (place >= index.items.size()) return std::nullopt;
    index.items[place].label = std::move(label);
  }
  for (auto& [place, needs, apart, caveat] : texts) {
    if (place >= index.items.size()) return std::nullopt;
    GuestFacts& guest = index.items[place].guest;
    std::tie(guest.needs, guest.apart, guest.caveat) = std::tie(needs, apart, caveat);
  }
  for (const auto& [place, stage, at] : marks) {
    if (place >= index.items.size()) return std::nullopt;
    index.items[place].parked = {std::min(ParkMark::Stage{stage}, ParkMark::Stage::kDue), at};
  }
  return index;
}

void encode_head(const Head& head, ExtentBuilder& out) {
  out.begin_sector(head.stamp).put(head.revision).put(head.epoch).put(head.salt);
  out.put(head.index.first).put(head.index.bytes).put(head.index.tag);
  out.put<uint8_t>((head.confirmed ? 1 : 0) | (head.is_bare ? 2 : 0) | (head.is_filled ? 4 : 0));
  for (const Head::Count& count : {head.listed, head.inherited})
    out.put(count.leases).put(count.defined);
  out.put(head.unlisted).put_bytes(head.names.bytes).put<uint8_t>(head.dropped.size());
  for (const uint16_t place : head.dropped) out.put(place);
  const bool has_room = head.writer.size() + head.forebear.size() <= kRoomForNames;
  out.put_text(head.writer).put_text(has_room ? head.forebear : "");
}

std::optional<Head> decode_head(SectorView sector, const Layout& layout) {
  if (is_filler(sector)) return std::nullopt;
  FieldReader fields(sector);
  Head head{fields.get<uint32_t>(), stamp_of(sector), fields.get<Epoch>(), fields.get<uint32_t>()};
  head.index = {fields.get<uint32_t>(), fields.get<uint32_t>(), fields.get<uint64_t>()};
  const auto flags = fields.get<uint8_t>();
  head.confirmed = (flags & 1) != 0;
  head.is_bare = (flags & 2) != 0;
  head.is_filled = (flags & 4) != 0;
  for (Head::Count* count : {&head.listed, &head.inherited})
    *count = {fields.get<uint16_t>(), fields.get<uint16_t>()};
  head.unlisted = fields.get<uint16_t>();
  std::ranges::copy(fields.get_bytes(head.names.bytes.size()), head.names.bytes.begin());
  head.dropped.resize(fields.get<uint8_t>());
  for (uint16_t& place : head.dropped) place = fields.get<uint16_t>();
  head.writer = fields.get_text();
  head.forebear = fields.get_text();
  const bool sound = head.dropped.size() <= Head::kMostDropped && head.index.bytes != 0;
  return sound && fits(head.index, layout) ? std::optional(std::move(head)) : std::nullopt;
}

Extent encode_receipt(const Cluster& cluster, HostId id, const Item& item) {
  return begin_about(item, Kind::kReceipt, cluster, cluster.layout.will(id).first + item.receipt)
      .finish();
}

bool is_receipt(SectorView sector, const Item& item) {
  return fields_about(item, Kind::kReceipt, sector).has_value();
}

Extent encode_trial(const Cluster& cluster, HostId id, const Item& item, const Trial& trial) {
  ExtentBuilder out =
      begin_about(item, Kind::kTrial, cluster, cluster.layout.will(id).first + item.trial);
  out.put(trial.generation).put<uint8_t>(trial.given_back);
  out.put(trial.id).put(trial.revision).put(trial.epoch).put_text(trial.host_name);
  return out.put(trial.tries)
      .put(trial.hosts_lost)
      .put<uint8_t>(trial.ends_definition)
      .put(trial.power_cuts)
      .put_text(trial.failure)
      .finish();
}

std::optional<Trial> decode_trial(SectorView sector, const Item& item) {
  std::optional<FieldReader> fields = fields_about(item, Kind::kTrial, sector);
  if (!fields) return std::nullopt;
  return Trial{.generation = fields->get<Generation>(),
               .given_back = fields->get<uint8_t>() != 0,
               .id = fields->get<HostId>(),
               .revision = fields->get<uint32_t>(),
               .epoch = fields->get<Epoch>(),
               .host_name = std::string(fields->get_text()),
               .tries = fields->get<uint32_t>(),
               .hosts_lost = fields->get<uint8_t>(),
               .ends_definition = fields->get<uint8_t>() != 0,
               .power_cuts = fields->get<uint8_t>(),
               .failure = std::string(fields->get_text())};
}

}  // namespace tenure::wills
