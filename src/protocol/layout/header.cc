#include "protocol/layout/header.h"

#include "protocol/layout/protective_mbr.h"

#include "protocol/layout/cell.h"

namespace tenure {
namespace {

constexpr std::string_view kMagic = "tenure";
// The header names the cluster, so its own checksum cannot depend on it.
constexpr ClusterId kAnyCluster = 0;

bool is_sound(const Layout& layout) {
  return layout.host_ids <= kMaxHostIds && layout.gated_ids < layout.host_ids &&
         layout.grouping.is_sound() &&
         (layout.gated_ids == 0 || !layout.has_cache() ||
          layout.ungated_ids() % layout.grouping.group_size == 0);
}

bool is_sound(const Label& label) {
  const Cluster& cluster = label.cluster;
  // A disk that is added has a place beyond the others. A maintenance seals it, and hosts give it a
  // later copy number.
  const bool may_be_added = label.state == Label::State::kSealed || label.copy > 0;
  return check_disk_count(cluster.disks) &&
         label.place < (may_be_added ? kMaxDisks : cluster.disks) && cluster.timers.check() &&
         is_sound(cluster.layout) && label.state <= Label::State::kSealed &&
         label.step.fits(cluster.disks);
}

// Every version's headers and signposts begin alike, and go on with the version.
std::optional<FieldReader> after_magic(SectorView sector, SectorNo address) {
  FieldReader fields(sector);
  if (!is_intact(sector, kAnyCluster, address) || fields.get_text() != kMagic) return std::nullopt;
  return fields;
}

void encode_seal(const Seal& seal, ExtentBuilder& out) {
  for (const uint32_t copy : seal.copies) out.put(copy);
  for (const uint64_t lun : seal.luns) out.put(lun);
  encode_setting(seal.setting, out);
  out.put(seal.will_sectors).put<uint8_t>(seal.was_behind);
}

Seal decode_seal(FieldReader& fields) {
  Seal seal;
  for (uint32_t& copy : seal.copies) copy = fields.get<uint32_t>();
  for (uint64_t& lun : seal.luns) lun = fields.get<uint64_t>();
  seal.setting = decode_setting(fields);
  seal.will_sectors = std::min(fields.get<uint32_t>(), Layout::kMostWillSectors);
  seal.was_behind = fields.get<uint8_t>() != 0;
  return seal;
}

Label decode_header(const Bytes& sectors, size_t copy) {
  auto found = after_magic(sector_at(sectors, copy), Layout::kHeaders.first + copy);
  if (!found) return {Label::Kind::kOtherData};
  FieldReader& fields = *found;
  const auto version = fields.get<uint32_t>();
  if (version == 2) return {Label::Kind::kVersion2};
  if (version != kFormatVersion) return {Label::Kind::kOtherVersion};
  Label label{Label::Kind::kTenure};
  Cluster& cluster = label.cluster;
  cluster.level = fields.get<uint8_t>();
  if (cluster.level > kFeatureLevel) return {Label::Kind::kOtherVersion};
  cluster.id = fields.get<ClusterId>();
  cluster.disks = fields.get<uint8_t>();
  label.place = fields.get<uint8_t>();
  cluster.timers.renew = Duration(fields.get<uint32_t>());
  cluster.timers.expiry = Duration(fields.get<uint32_t>());
  cluster.timers.fence = Duration(fields.get<uint32_t>());
  cluster.timers.watchdog_most = std::chrono::seconds(fields.get<uint16_t>());
  cluster.timers.watchdog_least = std::chrono::seconds(fields.get<uint8_t>());
  cluster.timers.by_intent = fields.get<uint8_t>() != 0;
  cluster.layout.host_ids = fields.get<HostId>();
  cluster.origin = fields.get<ClusterId>();
  cluster.revision = fields.get<uint32_t>();
  cluster.floor = fields.get<Generation>();
  label.copy = fields.get<uint32_t>();
  label.state = static_cast<Label::State>(fields.get<uint8_t>());
  label.keeper = fields.get<uint64_t>();
  cluster.timers.drain = Duration(fields.get<uint32_t>());
  cluster.dated = WallTime(Duration(fields.get<int64_t>()));
  cluster.allows_no_wwid = fields.get<uint8_t>() != 0;
  cluster.queue_bound = std::clamp(fields.get<uint32_t>(), kLeastQueueBound, kMostQueueBound);
  cluster.layout.will_sectors = std::min(fields.get<uint32_t>(), Layout::kMostWillSectors);
  cluster.layout.gated_ids = fields.get<HostId>();
  cluster.layout.grouping = {fields.get<uint16_t>(), fields.get<uint16_t>(),
                             fields.get<uint16_t>()};
  label.wwid = fields.get_text();
  if (label.state == Label::State::kSealed) label.seal = decode_seal(fields);
  label.guests_as_of = fields.get<Generation>();
  label.kept_ids = fields.get<HostId>();
  cluster.stated_limit = decode_tenths(fields);
  label.step = decode_step(fields);
  if (label.step.is_taken()) cluster.level = std::min(cluster.level, fields.get<uint8_t>());
  return is_sound(label) ? label : Label{Label::Kind::kOtherData};
}

}  // namespace

// A cluster that was formatted before there was a limit may have been set to any profile.
Duration Cluster::fence_limit() const {
  if (stated_limit != 0s) return std::max<Duration>(stated_limit, timers.claim_span().fence);
  const Duration patient = Timers::profile("patient")->ride_out();
  return std::max(timers.longest_fence(), timers.longest_fence_for(patient).value_or(0s));
}

bool Label::predates(const Cluster& current) const {
  return kind == Kind::kTenure && cluster.origin == current.origin && !cluster.follows(current) &&
         (cluster != current || state == State::kSealed);
}

// One LUN can have names of several kinds, as over SCSI and NVMe.
bool Label::was_copied_to(std::string_view lun) const {
  return !wwid.empty() && lun != wwid && lun.starts_with(wwid.substr(0, wwid.find('.') + 1));
}

Extent encode_headers(const Cluster& cluster, size_t place, std::string wwid) {
  return encode_headers({.kind = Label::Kind::kTenure,
                         .cluster = cluster,
                         .place = static_cast<uint8_t>(place),
                         .wwid = std::move(wwid)});
}

Extent encode_headers(const Label& label) {
  const Cluster& cluster = label.cluster;
  ExtentBuilder out(kAnyCluster, Layout::kHeaders.first);
  for (uint32_t copy = 0; copy < Layout::kHeaders.count; ++copy) {
    // Release 0.4.1 would go by the disks that were formatted, so it must not read on.
    out.begin_sector().put_text(kMagic).put(kFormatVersion);
    out.put(label.step.is_taken() ? kFeatureLevel : cluster.level);
    out.put(cluster.id).put(cluster.disks).put(label.place);
    out.put<uint32_t>(cluster.timers.renew.count());
    out.put<uint32_t>(cluster.timers.expiry.count());
    out.put<uint32_t>(cluster.timers.fence.count());
    out.put<uint16_t>(cluster.timers.watchdog_most.count());
    out.put<uint8_t>(cluster.timers.watchdog_least.count()).put<uint8_t>(cluster.timers.by_intent);
    out.put(cluster.layout.host_ids);
    out.put(cluster.origin).put(cluster.revision).put(cluster.floor);
    out.put(label.copy).put(label.state).put(label.keeper);
    out.put<uint32_t>(cluster.timers.drain.count());
    out.put(cluster.dated.time_since_epoch().count());
    out.put<uint8_t>(cluster.allows_no_wwid).put(cluster.queue_bound);
    out.put(cluster.layout.will_sectors).put(cluster.layout.gated_ids);
    const auto& [group_size, gate_span, cache_above] = cluster.layout.grouping;
    out.put(group_size).put(gate_span).put(cache_above);
    out.put_text(label.wwid);
    if (label.state == Label::State::kSealed) encode_seal(label.seal, out);
    out.put(label.guests_as_of).put(label.kept_ids).put(cluster.stated_limit.count());
    if (!label.step.is_taken()) continue;
    encode_step(label.step, out);
    out.put(cluster.level);
  }
  return out.finish();
}

Label decode_headers(const Bytes& sectors) {
  if (is_blank(sectors)) return {Label::Kind::kBlank};
  const Label first = decode_header(sectors, 0);
  return first.kind != Label::Kind::kOtherData ? first : decode_header(sectors, 1);
}

Extent mend_headers(const Bytes& sectors) {
  const size_t good = decode_header(sectors, 0).kind == Label::Kind::kOtherData ? 1 : 0;
  ExtentBuilder out(kAnyCluster, Layout::kHeaders.first);
  for (uint32_t copy = 0; copy < Layout::kHeaders.count; ++copy)
    out.begin_sector().put_bytes(sector_at(sectors, good).subspan(kFrameBytes));
  return out.finish();
}

bool has_bad_header(const Bytes& sectors) {
  return !is_intact(sector_at(sectors, 0), kAnyCluster, Layout::kHeaders.first) ||
         !is_intact(sector_at(sectors, 1), kAnyCluster, Layout::kHeaders.first + 1) ||
         decode_header(sectors, 0).cluster.id != decode_header(sectors, 1).cluster.id;
}

Extent encode_signpost(uint32_t mended_at, uint32_t version) {
  ExtentBuilder out(kAnyCluster, Layout::kSignpost.first);
  for (uint32_t copy = 0; copy < Layout::kSignpost.count; ++copy) {
    out.begin_sector().put_text(kMagic).put(version).put(mended_at);
    if (copy == 0 && version == kFormatVersion)
      out.skip_to(kProtectiveMbrAt).put_bytes(kProtectiveMbr);
  }
  return out.finish();
}

Signpost decode_signpost(const Bytes& sectors) {
  for (SectorNo copy = 0; copy < Layout::kSignpost.count; ++copy) {
    auto fields = after_magic(sector_at(sectors, copy), copy);
    if (!fields) continue;
    const auto version = fields->get<uint32_t>();
    if (version == 1) return {Signpost::Kind::kVersion1};
    if (version != 2 && version != kFormatVersion) return {Signpost::Kind::kOtherVersion};
    return {Signpost::Kind::kOurs, fields->get<uint32_t>(), version};
  }
  const bool blank = is_blank(std::span(sectors).first(Layout::kSignpost.count * kSectorBytes));
  return {blank ? Signpost::Kind::kBlank : Signpost::Kind::kOtherData};
}

Label with_signpost(const Label& headers, const Bytes& signpost) {
  if (headers.kind != Label::Kind::kBlank && headers.kind != Label::Kind::kOtherData)
    return headers;
  switch (decode_signpost(signpost).kind) {
    case Signpost::Kind::kVersion1:
      return {Label::Kind::kVersion1};
    case Signpost::Kind::kOtherVersion:
      return {Label::Kind::kOtherVersion};
    case Signpost::Kind::kOtherData:
      return {Label::Kind::kOtherData};
    default:
      return headers;
  }
}

Label decode_start(const Bytes& start) {
  if (start.size() < Layout::kHeaders.end() * kSectorBytes)
    return with_signpost({Label::Kind::kBlank}, start);
  const Bytes headers(&start[Layout::kHeaders.first * kSectorBytes],
                      start.data() + Layout::kHeaders.end() * kSectorBytes);
  return with_signpost(decode_headers(headers), start);
}

// Every kind of sector here starts life with all its fields zero.
Extent encode_fresh_hosts(const Cluster& cluster) {
  ExtentBuilder out(cluster.id, Layout::kHeaders.end());
  const Range gates = cluster.layout.open_gates();
  for (SectorNo i = Layout::kHeaders.end(); i < cluster.layout.front().end(); ++i) {
    if (gates.contains(i)) {
      encode_open_gate(out);
    } else {
      out.begin_sector();
    }
  }
  return out.finish();
}

}  // namespace tenure
