#include "protocol/layout/header.h"

namespace tenure {
namespace {

constexpr std::string_view kMagic = "tenure";
constexpr uint32_t kFormatVersion = 1;
// The header names the cluster, so its own checksum cannot depend on it.
constexpr ClusterId kAnyCluster = 0;

bool is_sound(const Label& label) {
  const Cluster& cluster = label.cluster;
  return check_disk_count(cluster.disks) && label.place < cluster.disks && cluster.timers.check() &&
         cluster.layout.host_ids >= 1 && cluster.layout.host_ids <= kMaxHostIds &&
         label.state <= Label::State::kSealed;
}

Label decode_header(SectorView sector, SectorNo address) {
  FieldReader fields(sector);
  if (!is_intact(sector, kAnyCluster, address) || fields.get_text() != kMagic) {
    return {Label::Kind::kOtherData};
  }
  if (fields.get<uint32_t>() != kFormatVersion) return {Label::Kind::kOtherVersion};
  Label label{Label::Kind::kTenure};
  Cluster& cluster = label.cluster;
  cluster.id = fields.get<ClusterId>();
  cluster.disks = fields.get<uint8_t>();
  label.place = fields.get<uint8_t>();
  cluster.timers.renew = Duration(fields.get<uint32_t>());
  cluster.timers.expiry = Duration(fields.get<uint32_t>());
  cluster.timers.fence = Duration(fields.get<uint32_t>());
  cluster.timers.watchdog_most = std::chrono::seconds(fields.get<uint16_t>());
  cluster.timers.watchdog_least = std::chrono::seconds(fields.get<uint16_t>());
  cluster.layout.host_ids = fields.get<HostId>();
  cluster.origin = fields.get<ClusterId>();
  cluster.revision = fields.get<uint32_t>();
  cluster.floor = fields.get<Generation>();
  label.copy = fields.get<uint32_t>();
  label.state = static_cast<Label::State>(fields.get<uint8_t>());
  label.keeper = fields.get<uint64_t>();
  return is_sound(label) ? label : Label{Label::Kind::kOtherData};
}

}  // namespace

bool Label::predates(const Cluster& current) const {
  return kind == Kind::kTenure && cluster.origin == current.origin &&
         cluster.revision <= current.revision && (cluster != current || state == State::kSealed);
}

Extent encode_headers(const Cluster& cluster, size_t place) {
  return encode_headers({Label::Kind::kTenure, cluster, static_cast<uint8_t>(place)});
}

Extent encode_headers(const Label& label) {
  const Cluster& cluster = label.cluster;
  ExtentBuilder out(kAnyCluster, Layout::kHeaders.first);
  for (uint32_t copy = 0; copy < Layout::kHeaders.count; ++copy) {
    out.begin_sector().put_text(kMagic).put(kFormatVersion);
    out.put(cluster.id).put(cluster.disks).put(label.place);
    out.put<uint32_t>(cluster.timers.renew.count());
    out.put<uint32_t>(cluster.timers.expiry.count());
    out.put<uint32_t>(cluster.timers.fence.count());
    out.put<uint16_t>(cluster.timers.watchdog_most.count());
    out.put<uint16_t>(cluster.timers.watchdog_least.count());
    out.put(cluster.layout.host_ids);
    out.put(cluster.origin).put(cluster.revision).put(cluster.floor);
    out.put(label.copy).put(label.state).put(label.keeper);
  }
  return out.finish();
}

Label decode_headers(const Bytes& sectors) {
  if (is_blank(sectors)) return {Label::Kind::kBlank};
  const Label first = decode_header(sector_at(sectors, 0), 0);
  return first.kind != Label::Kind::kOtherData ? first : decode_header(sector_at(sectors, 1), 1);
}

bool has_bad_header(const Bytes& sectors) {
  return !is_intact(sector_at(sectors, 0), kAnyCluster, 0) ||
         !is_intact(sector_at(sectors, 1), kAnyCluster, 1);
}

// Every kind of sector here starts life with all its fields zero.
Extent encode_fresh_hosts(const Cluster& cluster) {
  ExtentBuilder out(cluster.id, Layout::kHeaders.end());
  for (SectorNo i = Layout::kHeaders.end(); i < cluster.layout.table().end(); ++i) {
    out.begin_sector();
  }
  return out.finish();
}

}  // namespace tenure
