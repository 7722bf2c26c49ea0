// Disk format 2. See old_formats.h.

#include <algorithm>
#include <array>

#include "protocol/admin/old_formats.h"

namespace tenure {
namespace {

constexpr Range kScratch{256, 4096};
constexpr Range kHeaders{4352, 2};
static_assert(kHeaders.first == Layout::kHeaders.first, "one write converts a disk");
constexpr HostId kNoticesPerPage = 28;
constexpr size_t kPulseSlots = 4;

// Where the fields that matter lie in their sectors.
namespace header {
constexpr size_t kCluster = 31, kRenew = 41, kFence = 49, kIds = 57, kRevision = 69, kDrain = 94;
}
namespace record {
constexpr size_t kFlags = 24, kHighest = 39, kFilter = 63, kName = 447;
}
namespace pulse {
constexpr size_t kClock = 20, kSaved = 32;
}
namespace notice {
constexpr size_t kBytes = 17, kHighest = 9;
}
namespace marks {
constexpr size_t kCopies = 188, kDepth = 244;
}

// header x2 | nonces | doors | notices | marks | records | pulses
struct Map {
  SectorNo doors(HostId id) const { return kHeaders.end() + ids + 2 * SectorNo{id - 1}; }
  SectorNo notices(HostId id) const { return doors(ids + 1) + (id - 1) / kNoticesPerPage; }
  SectorNo marks() const { return notices(ids) + 1; }
  SectorNo record(HostId id) const { return marks() + id; }
  SectorNo pulse(HostId id, size_t slot) const { return record(ids) + slot * ids + id; }

  HostId ids;
};

template <typename T>
T field(SectorView sector, size_t offset) {
  return FieldReader(sector, offset).get<T>();
}

// The first copy counts unless it is bad.
std::optional<SectorView> find_header(const Bytes& sectors) {
  for (SectorNo copy = 0; copy < kHeaders.count; ++copy) {
    const SectorView sector = sector_at(sectors, copy);
    FieldReader fields(sector);
    if (!is_intact(sector, 0, kHeaders.first + copy) || fields.get_text() != "tenure") continue;
    return fields.get<uint32_t>() == 2 ? std::optional(sector) : std::nullopt;
  }
  return std::nullopt;
}

Marks decode_old_marks(SectorView sector) {
  Marks found;
  FieldReader losses(sector);
  FieldReader copies(sector, marks::kCopies);
  for (size_t place = 0; place < 5; ++place) {
    found.lost[place] = losses.get<uint32_t>();
    found.healed[place] = losses.get<uint32_t>();
    found.copies[place] = copies.get<uint32_t>();
    found.admitted[place] = copies.get<uint32_t>();
  }
  return found;
}

// How many writes a record's host may have left in flight. Four bits of its filter choose the
// number, and a fifth inverts them.
size_t queue_depth(SectorView sector) {
  constexpr std::array kBits{0, 5, 11, 14};
  constexpr std::array<size_t, 16> kDepths{0,     512,    1024,   1280,   1536,  2048,
                                           2560,  4096,   8192,   10240,  16384, 32768,
                                           65536, 131072, 262144, 1048576};
  auto word = field<uint64_t>(sector, record::kFilter);
  if ((word >> 15 & 1) != 0) word = ~word;
  size_t step = 0;
  for (size_t i = 0; i < kBits.size(); ++i) step |= (word >> kBits[i] & 1) << i;
  return kDepths[step];
}

std::optional<Label> decode_old_headers(const Bytes& sectors) {
  const std::optional<SectorView> sector = find_header(sectors);
  if (!sector) return std::nullopt;
  Label label{Label::Kind::kVersion2};
  Cluster& cluster = label.cluster;
  FieldReader fields(*sector, header::kCluster);
  cluster.id = fields.get<ClusterId>();
  cluster.disks = fields.get<uint8_t>();
  label.place = fields.get<uint8_t>();
  cluster.timers.renew = Duration(field<uint32_t>(*sector, header::kRenew));
  cluster.timers.fence = Duration(field<uint32_t>(*sector, header::kFence));
  fields = FieldReader(*sector, header::kIds);
  const HostId ids = cluster.layout.host_ids = fields.get<HostId>();
  cluster.origin = fields.get<ClusterId>();
  cluster.revision = fields.get<uint32_t>();
  cluster.floor = fields.get<Generation>();
  label.copy = fields.get<uint32_t>();
  label.state = static_cast<Label::State>(fields.get<uint8_t>());
  label.keeper = fields.get<uint64_t>();
  cluster.timers.drain = Duration(fields.get<uint32_t>());
  label.wwid = fields.get_text();
  // A sealed disk has the longest queues of its revision.
  cluster.queue_bound = std::clamp(fields.get<uint32_t>(), kLeastQueueBound, kMostQueueBound);
  const bool sound = check_disk_count(cluster.disks) && label.place < cluster.disks && ids >= 1 &&
                     ids <= 4000 && label.state <= Label::State::kSealed &&
                     cluster.timers.fence <= 1h && cluster.timers.drain <= 1min;
  return sound ? std::optional(label) : std::nullopt;
}

Extent relabel(const Bytes& sectors, const Label& label) {
  const SectorView old = *find_header(sectors);
  ExtentBuilder out(0, kHeaders.first);
  for (uint32_t copy = 0; copy < kHeaders.count; ++copy) {
    out.begin_sector().put_bytes(old.subspan(kFrameBytes, header::kRevision - kFrameBytes));
    out.put(label.cluster.revision).put(label.cluster.floor);
    out.put(label.copy).put(label.state).put(label.keeper);
    out.put(field<uint32_t>(old, header::kDrain)).put_text(label.wwid);
    out.put<uint32_t>(label.state == Label::State::kSealed ? label.cluster.queue_bound : 0);
  }
  return out.finish();
}

// From the doors to the pulses.
Range survey(HostId ids) {
  return Range::between(Map{ids}.doors(1), Map{ids}.pulse(1, kPulseSlots));
}

Remains decode_old_remains(const Label& label, const Bytes& sectors) {
  const Map map{label.cluster.layout.host_ids};
  const SurveyedSectors disk{sectors, survey(label.cluster.layout.host_ids), label.cluster.id};
  Remains remains{label};
  if (const auto sector = disk.intact(map.marks())) {
    remains.marks = decode_old_marks(*sector);
    remains.depth = field<uint32_t>(*sector, marks::kDepth);
  }
  for (HostId id = 1; id <= map.ids; ++id) {
    Remains::Host& host = remains.hosts.emplace_back();
    host.bad_doors = !disk.intact(map.doors(id)) + !disk.intact(map.doors(id) + 1);
    host.add_sign_of_life(map.record(id), disk.bytes(map.record(id)));
    for (size_t slot = 0; slot < kPulseSlots; ++slot) {
      host.add_renewal(map.pulse(id, slot), disk.bytes(map.pulse(id, slot)));
      if (const auto sector = disk.intact(map.pulse(id, slot))) {
        host.highest = std::max({host.highest, field<Generation>(*sector, pulse::kClock),
                                 field<Generation>(*sector, pulse::kSaved)});
      }
    }
    Epoch retired = 0;
    if (const auto page = disk.intact(map.notices(id))) {
      const size_t place = kFrameBytes + (id - 1) % kNoticesPerPage * notice::kBytes;
      retired = field<Epoch>(*page, place);
      host.highest = std::max(host.highest, field<Generation>(*page, place + notice::kHighest));
    }
    const auto sector = disk.intact(map.record(id));
    if (!sector) continue;
    const bool left = (field<uint8_t>(*sector, record::kFlags) & 1) != 0;
    host.has_record = true;
    host.may_live = !left && stamp_of(*sector).epoch > retired;
    host.highest = std::max(host.highest, field<Generation>(*sector, record::kHighest));
    host.name = FieldReader(*sector, record::kName).get_text();
    remains.depth = std::max(remains.depth, queue_depth(*sector));
  }
  return remains;
}

Range probes(HostId /*ids*/) { return kScratch; }

}  // namespace

constexpr OldFormat kFormat2{kHeaders, decode_old_headers, relabel,
                             survey,   decode_old_remains, probes};

}  // namespace tenure
