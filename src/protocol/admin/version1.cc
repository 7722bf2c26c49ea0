// Disk format 1. See old_formats.h.

#include "protocol/admin/old_formats.h"

namespace tenure {
namespace {

constexpr Range kHeaders{0, 2};
constexpr HostId kNoticesPerPage = 28;
constexpr SectorNo kAreaSectors = 1024;

// Where the fields that matter lie in their sectors.
namespace header {
constexpr size_t kCluster = 31, kRenew = 41, kFence = 49, kIds = 57, kFloor = 73, kEnd = 94;
}
namespace record {
constexpr size_t kFlags = 24, kHighest = 39, kName = 447;
}
namespace notice {
constexpr size_t kBytes = 17, kHighest = 9;
}
constexpr size_t kCopiesInMarks = 188;

// header x2 | nonces | doors | notices | marks | records | areas | bells
struct Map {
  SectorNo doors(HostId id) const { return kHeaders.end() + ids + 2 * SectorNo{id - 1}; }
  SectorNo notices(HostId id) const { return doors(ids + 1) + (id - 1) / kNoticesPerPage; }
  SectorNo marks() const { return notices(ids) + 1; }
  SectorNo record(HostId id) const { return marks() + id; }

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
    if (!is_intact(sector, 0, copy) || fields.get_text() != "tenure") continue;
    return fields.get<uint32_t>() == 1 ? std::optional(sector) : std::nullopt;
  }
  return std::nullopt;
}

Marks decode_old_marks(SectorView sector) {
  Marks marks;
  FieldReader losses(sector);
  FieldReader copies(sector, kCopiesInMarks);
  for (size_t place = 0; place < 5; ++place) {
    marks.lost[place] = losses.get<uint32_t>();
    marks.healed[place] = losses.get<uint32_t>();
    marks.copies[place] = copies.get<uint32_t>();
    marks.admitted[place] = copies.get<uint32_t>();
  }
  return marks;
}

std::optional<Label> decode_old_headers(const Bytes& sectors) {
  const std::optional<SectorView> sector = find_header(sectors);
  if (!sector) return std::nullopt;
  Label label{Label::Kind::kVersion1};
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
  const bool sound = check_disk_count(cluster.disks) && label.place < cluster.disks && ids >= 1 &&
                     ids <= kMaxHostIds && label.state <= Label::State::kSealed;
  return sound ? std::optional(label) : std::nullopt;
}

Extent relabel(const Bytes& sectors, const Label& label) {
  const SectorView old = *find_header(sectors);
  ExtentBuilder out(0, kHeaders.first);
  for (uint32_t copy = 0; copy < kHeaders.count; ++copy) {
    out.begin_sector().put_bytes(old.subspan(kFrameBytes, header::kFloor - kFrameBytes));
    out.put(label.cluster.floor).put(label.copy).put(label.state).put(label.keeper);
    out.put_bytes(old.subspan(header::kEnd));
  }
  return out.finish();
}

Range survey(HostId ids) { return Range::between(Map{ids}.doors(1), Map{ids}.record(ids) + 1); }

// An old host that is still running needs these least: the nonces, which a claim writes before it
// reads them, or else the very end of the first area.
Range probes(HostId ids) {
  constexpr uint32_t kCount = 64;
  static_assert(kHeaders.count + 4 * kCount + 4 + kAreaSectors <= Layout::kHeaders.first);
  return {ids >= kCount ? kHeaders.end() : survey(ids).end() + kAreaSectors - kCount, kCount};
}

Remains decode_old_remains(const Label& label, const Bytes& sectors) {
  const Map map{label.cluster.layout.host_ids};
  const SurveyedSectors disk{sectors, survey(label.cluster.layout.host_ids), label.cluster.id};
  Remains remains{label};
  if (const auto marks = disk.intact(map.marks())) remains.marks = decode_old_marks(*marks);
  for (HostId id = 1; id <= map.ids; ++id) {
    Remains::Host& host = remains.hosts.emplace_back();
    host.bad_doors = !disk.intact(map.doors(id)) + !disk.intact(map.doors(id) + 1);
    host.add_renewal(map.record(id), disk.bytes(map.record(id)));
    Epoch retired = 0;
    if (const auto page = disk.intact(map.notices(id))) {
      const size_t place = kFrameBytes + (id - 1) % kNoticesPerPage * notice::kBytes;
      retired = field<Epoch>(*page, place);
      host.highest = field<Generation>(*page, place + notice::kHighest);
    }
    const auto sector = disk.intact(map.record(id));
    if (!sector) continue;
    const bool left = (field<uint8_t>(*sector, record::kFlags) & 1) != 0;
    host.has_record = true;
    host.may_live = !left && stamp_of(*sector).epoch > retired;
    host.highest = std::max(host.highest, field<Generation>(*sector, record::kHighest));
    host.name = FieldReader(*sector, record::kName).get_text();
  }
  return remains;
}

}  // namespace

constexpr OldFormat kFormat1{kHeaders, decode_old_headers, relabel,
                             survey,   decode_old_remains, probes};

}  // namespace tenure
