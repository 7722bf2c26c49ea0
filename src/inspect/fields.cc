#include "inspect/fields.h"

#include <bit>

#include "protocol/layout/entry.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/record.h"

namespace tenure::inspect {
namespace {

using Json = nlohmann::ordered_json;

Json numbers_of(DiskSet disks) {
  Json numbers = Json::array();
  for (size_t place = 0; place < kMaxDisks; ++place) {
    if (disks[place]) numbers.push_back(place);
  }
  return numbers;
}

// It leaves out the disk's own number, in which the disks rightly differ.
Json header(SectorView sector, SectorNo address) {
  Bytes alone(Layout::kHeaders.count * kSectorBytes);
  std::ranges::copy(sector, &alone[address * kSectorBytes]);
  const Cluster cluster = decode_headers(alone).cluster;
  return {{"disks", cluster.disks},
          {"host_ids", cluster.layout.host_ids},
          {"renew", to_seconds(cluster.timers.renew)},
          {"expiry", to_seconds(cluster.timers.expiry)},
          {"fence", to_seconds(cluster.timers.fence)},
          {"watchdog_most", cluster.timers.watchdog_most.count()},
          {"watchdog_least", cluster.timers.watchdog_least.count()}};
}

Json notice(const Notice& notice) {
  return {{"retired", notice.retired},
          {"drained", numbers_of(notice.drained)},
          {"claimed", notice.claimed},
          {"highest", notice.highest}};
}

Json marks(const Marks& marks) {
  DiskSet stale;
  for (size_t place = 0; place < kMaxDisks; ++place) stale[place] = marks.stale(place);
  Json compared = Json::array();
  for (size_t set = 0; set < marks.compared.size(); ++set) {
    if (marks.compared[set] > 0)
      compared.push_back({{"disks", numbers_of(set)}, {"times", marks.compared[set]}});
  }
  return {{"stale", numbers_of(stale)},
          {"lost", marks.lost},
          {"healed", marks.healed},
          {"compared", compared}};
}

Json record(const Record& record) {
  int filter_bits = 0;
  for (const uint64_t word : record.filter.words) filter_bits += std::popcount(word);
  return {{"host_name", record.host_name},
          {"epoch", record.stamp.epoch},
          {"version", record.stamp.version},
          {"renewal", record.renewal},
          {"left", record.left},
          {"inherited", record.inherited},
          {"area_sectors", record.area_sectors},
          {"changes", record.changes},
          {"floor", record.floor},
          {"highest", record.highest},
          {"renewed", record.renewed},
          {"vouched", record.vouched},
          {"filter_bits", filter_bits}};
}

Json entry(const Entry& entry) {
  Json json{{"lease", entry.lease},
            {"state", name_of(entry.state)},
            {"generation", entry.generation},
            {"ticket", entry.ticket}};
  if (entry.taken != 0) json["taken"] = entry.taken;
  if (entry.has_value) json["has_value"] = true;
  if (entry.state == EntryState::kValue) json["value"] = entry.value;
  return json;
}

Json area(SectorView sector) {
  std::vector<Entry> entries;
  const Stamp stamp = stamp_of(sector);
  Json json{{"epoch", stamp.epoch},
            {"version", stamp.version},
            {"floor", decode_entries(sector, entries)},
            {"entries", Json::array()}};
  for (const Entry& each : entries) json["entries"].push_back(entry(each));
  return json;
}

}  // namespace

Json fields_of(const Part& part, SectorNo address, SectorView sector) {
  if (is_blank(sector.subspan(sizeof(uint64_t)))) return nullptr;
  const Stamp stamp = stamp_of(sector);
  switch (part.kind) {
    case Part::Kind::kHeader:
      return header(sector, address);
    case Part::Kind::kNonce:
      return {{"epoch", stamp.epoch}, {"nonce", fmt::format("{:016x}", stamp.version)}};
    case Part::Kind::kDoor:
      return {{"epoch", stamp.epoch}};
    case Part::Kind::kNotices: {
      const Notice one = decode_notices(sector)[(part.id - 1) % Layout::kNoticesPerPage];
      return one == Notice() ? Json() : notice(one);
    }
    case Part::Kind::kMarks:
      return marks(decode_marks(sector));
    case Part::Kind::kRecord:
      return record(decode_record(sector));
    case Part::Kind::kArea:
      return area(sector);
    case Part::Kind::kBell:
      return {{"nonce", fmt::format("{:016x}", stamp.version)},
              {"rung_by", FieldReader(sector).get<HostId>()}};
  }
}

}  // namespace tenure::inspect
