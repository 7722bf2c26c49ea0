#include "inspect/parts.h"

#include <array>

namespace tenure::inspect {

Part Part::at(const Layout& layout, SectorNo sector) {
  const auto id = [&](SectorNo first, SectorNo each) -> HostId {
    return (sector - first) / each + 1;
  };
  if (sector < Layout::kHeaders.first || sector >= layout.bells().end()) return {Kind::kOther};
  if (Layout::kHeaders.contains(sector)) return {Kind::kHeader};
  if (sector < layout.doors(1).first) return {Kind::kNonce, id(layout.nonce(1), 1)};
  if (sector < layout.doors(layout.host_ids).end())
    return {Kind::kDoor, id(layout.doors(1).first, 2)};
  if (sector == layout.table_note()) return {Kind::kTableNote};
  if (sector == layout.table_flag()) return {Kind::kFlag};
  if (layout.head().contains(sector)) return {Kind::kGate};
  if (sector < layout.marks()) return {Kind::kNotices};
  if (sector == layout.marks()) return {Kind::kMarks};
  if (sector < layout.table().end()) return {Kind::kRecord, id(layout.record(1), 1)};
  if (layout.pulses().contains(sector))
    return {Kind::kPulse,
            static_cast<HostId>((sector - layout.pulses().first) % layout.host_ids + 1)};
  if (layout.pages().contains(sector))
    return {Kind::kPage,
            static_cast<HostId>((sector - layout.pages().first) % layout.host_ids + 1)};
  if (layout.cells().contains(sector)) {
    const size_t row = (sector - layout.cells().first) / layout.groups() / 2;
    if (sector >= layout.flag(row, 0)) return {Kind::kFlag, 0, sector - layout.flag(row, 0), row};
    return {Kind::kNote, 0, layout.note(row, 0) - sector, row};
  }
  if (layout.calls().contains(sector)) {
    const uint32_t group = (sector - layout.calls().first) / 2;
    return {sector == layout.call(group) ? Kind::kCall : Kind::kReply, 0, group};
  }
  if (sector >= layout.bells().first) return {Kind::kBell};
  return {Kind::kArea, id(layout.area(1), Layout::kAreaSectors)};
}

std::string_view Part::name() const {
  constexpr std::array kNames{"header",     "nonce", "door", "notices", "marks", "record",
                              "pulse",      "page",  "area", "bell",    "flag",  "note",
                              "table note", "reply", "call", "gate",    "other"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string Part::phrase() const {
  if (group) return fmt::format("{} of group {}", name(), *group);
  return id == 0 ? std::string(name()) : fmt::format("{} of ID {}", name(), id);
}

bool is_sound(SectorView sector, ClusterId cluster, SectorNo address) {
  return is_intact(sector, Layout::kHeaders.contains(address) ? 0 : cluster, address);
}

void list_bad_sectors(const std::set<SectorNo>& bad, const Layout& layout, Status::Disk& disk) {
  constexpr size_t kMostListed = 64;
  disk.bad_sector_count = bad.size();
  for (const SectorNo sector : bad) {
    if (disk.bad_sectors.size() == kMostListed) break;
    disk.bad_sectors.push_back({sector, Part::at(layout, sector).phrase()});
  }
}

const char* name_of(Label::State state) {
  return std::array{"open", "closed", "sealed"}.at(static_cast<size_t>(state));
}

std::string cluster_name(ClusterId id) { return fmt::format("{:016x}", id); }

}  // namespace tenure::inspect
