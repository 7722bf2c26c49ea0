#include "inspect/dump.h"

#include <algorithm>
#include <numeric>

#include "inspect/disk_table.h"
#include "inspect/fields.h"
#include "protocol/layout/cell.h"
#include "protocol/layout/entry.h"
#include "protocol/layout/filler.h"

namespace tenure::inspect {
namespace {

// What one or more disks have in a sector.
struct Copy {
  std::vector<size_t> disks;
  std::string_view state;  // ok, bad, blank, unreadable or missing
  std::optional<SectorView> bytes;
  Json fields;
};

bool contains(const std::vector<std::string>& words, const std::string& word) {
  return std::ranges::find(words, word) != words.end();
}

std::string first_bytes(SectorView sector) {
  std::string hex;
  for (const uint8_t byte : sector.first(32)) hex += fmt::format("{:02x}", byte);
  return hex;
}

// Lists the sectors of one cluster that the options ask for.
class Lister {
 public:
  Lister(Group& group, const DumpOptions& options) : group_(group), options_(options) {}

  Task<Json> list() {
    const std::vector<HostId> ids = chosen_ids();
    co_await group_.read_areas(ids);
    co_await group_.settle(ids);
    const bool whole = options_.hosts.empty() && options_.leases.empty();
    if (whole) {
      for (const Range range : {Layout::kHeaders, layout().marks_and_head()}) {
        for (SectorNo sector = range.first; sector < range.end(); ++sector) add(sector);
      }
    }
    for (const HostId id : ids) {
      add_host(id);
      if (!options_.hosts.empty() && options_.leases.empty()) co_await add_pages(id);
    }
    if (whole && layout().has_cache()) co_await add_cells_and_calls();
    co_await add_cells_of_leases();
    if (whole && !options_.only_disagreements) co_await add_bells();
    co_return std::move(sectors_);
  }

 private:
  const Layout& layout() const { return group_.cluster.layout; }

  std::vector<HostId> chosen_ids() const {
    std::vector<HostId> ids(layout().open_ids());
    std::iota(ids.begin(), ids.end(), 1);
    const auto is_named = [this](SectorView record) {
      return contains(options_.hosts, decode_record(record).host_name);
    };
    std::erase_if(ids, [&](HostId id) {
      return !options_.hosts.empty() && !contains(options_.hosts, std::to_string(id)) &&
             std::ranges::none_of(group_.intact(layout().record(id)), is_named);
    });
    return ids;
  }

  // With leases named, an ID is shown only if it has entries for them, or may have.
  void add_host(HostId id) {
    const Range area = group_.area(id);
    if (!options_.leases.empty()) {
      bool wanted = false;
      for (SectorNo sector = area.first; sector < area.end(); ++sector)
        wanted = wanted || may_have_lease(sector);
      if (!wanted) return;
      groups_with_leases_.insert(layout().group_of(id));
    } else {
      add(layout().nonce(id));
      add(layout().doors(id).first);
      add(layout().doors(id).first + 1);
    }
    add(layout().notice_page(id), id);
    add(layout().record(id));
    for (size_t slot = 0; slot < Layout::kPulseSlots && options_.leases.empty(); ++slot)
      add(layout().pulse(id, slot));
    for (SectorNo sector = area.first; sector < area.end(); ++sector) {
      if (options_.leases.empty() || may_have_lease(sector)) add(sector);
    }
  }

  // Those that its record names. Each is a request, so a dump of every host leaves them out.
  Task<> add_pages(HostId id) {
    const Record record = group_.record(id).value_or(Record());
    std::vector<Range> pages;
    for (size_t row = 0; row < Layout::kRows; ++row) {
      if (record.page_stamp(row)) pages.push_back({layout().page(id, row)});
    }
    return add_all(std::move(pages));
  }

  Task<> add_cells_and_calls() {
    return add_all({Range::between(layout().cells().first, layout().calls().end())});
  }

  // Those by which a ballot finds the hosts that have the named leases.
  Task<> add_cells_of_leases() {
    std::set<size_t> rows;
    for (const std::string& lease : options_.leases) rows.insert(row_of(LeaseKey::of(lease)));
    std::vector<Range> cells;
    for (const size_t row : rows) {
      for (const uint32_t group : groups_with_leases_)
        cells.insert(cells.end(), {{layout().flag(row, group)}, {layout().note(row, group)}});
    }
    if (layout().has_cache()) co_await add_all(std::move(cells));
  }

  Task<> add_all(std::vector<Range> ranges) {
    co_await group_.read(ranges);
    for (const Range range : ranges) {
      for (SectorNo sector = range.first; sector < range.end(); ++sector) add(sector);
    }
  }

  // They are only hints, and a format leaves them as they were, so no state of one is damage.
  Task<> add_bells() {
    const Range bells = layout().bells();
    co_await group_.read({bells});
    for (SectorNo sector = bells.first; sector < bells.end(); ++sector) {
      if (group_.newest(sector)) add(sector);
    }
  }

  bool may_have_lease(SectorNo sector) const {
    std::vector<Entry> entries;
    for (const SectorView copy : group_.intact(sector)) decode_entries(copy, entries);
    const auto is_named = [this](const Entry& entry) {
      return contains(options_.leases, std::string(entry.lease));
    };
    return std::ranges::any_of(entries, is_named) ||
           (!group_.newest(sector) && group_.is_damaged(sector));
  }

  Copy copy_on(const DiskCopy& disk, SectorNo sector) const {
    const std::optional<SectorView> bytes = disk.sector(sector);
    if (!bytes) return {.state = disk.unreadable().contains(sector) ? "unreadable" : "missing"};
    if (is_sound(*bytes, group_.cluster.id, sector)) return {.state = "ok", .bytes = bytes};
    return {.state = is_unused(*bytes) ? "blank" : "bad", .bytes = bytes};
  }

  bool is_fresh(SectorView note, const Part& part, const DiskCopy& disk) const {
    const Copy flag =
        copy_on(disk, part.row ? layout().flag(*part.row, *part.group) : layout().table_flag());
    return flag.state == "ok" && nonce_of(*flag.bytes) == nonce_of(note);
  }

  // Disks that agree share one.
  std::vector<Copy> copies_of(const Part& part, SectorNo sector) const {
    std::vector<Copy> copies;
    const bool is_note = part.kind == Part::Kind::kNote || part.kind == Part::Kind::kTableNote;
    for (const Group::Member& member : group_.members) {
      if (!member.copy->problem().empty() && !member.copy->sector(sector)) continue;
      Copy copy = copy_on(*member.copy, sector);
      auto same = std::ranges::find_if(copies, [&](const Copy& other) {
        return !is_note && copy.bytes && other.bytes &&
               std::ranges::equal(*copy.bytes, *other.bytes);
      });
      if (same == copies.end()) {
        if (copy.state == "ok") copy.fields = fields_of(part, sector, *copy.bytes);
        if (is_note && !copy.fields.is_null())
          copy.fields["fresh"] = is_fresh(*copy.bytes, part, *member.copy);
        if (copy.state == "bad") copy.fields = {{"first_bytes", first_bytes(*copy.bytes)}};
        same = std::ranges::find_if(copies, [&](const Copy& other) {
          return copy.state == other.state && copy.fields == other.fields;
        });
      }
      if (same == copies.end()) same = copies.insert(same, std::move(copy));
      same->disks.push_back(member.number);
    }
    return copies;
  }

  // A claim need not reach every disk, and a host picks a pulse's slot, and a flag's nonce, for
  // each disk by itself.
  bool may_differ(const Part& part) const {
    const auto lacks = [&](const Group::Member& member) {
      return group_.lacks_renewals(*member.copy, part.id);
    };
    if (part.kind == Part::Kind::kPulse) return std::ranges::none_of(group_.members, lacks);
    return part.has_a_nonce() || part.kind == Part::Kind::kDoor;
  }

  void add(SectorNo sector, HostId notice_of = 0) {
    Part part = Part::at(layout(), sector);
    if (notice_of != 0) part.id = notice_of;
    std::vector<Copy> copies = copies_of(part, sector);
    if (copies.empty()) return;
    const bool unwritten = part.kind == Part::Kind::kArea && copies[0].state == "blank";
    const bool agreed = copies.size() == 1 && (copies[0].state == "ok" || unwritten);
    const bool harmless =
        may_differ(part) && std::ranges::count(copies, "ok", &Copy::state) == std::ssize(copies);
    if (harmless && options_.only_disagreements) return;
    if (agreed && (options_.only_disagreements || copies[0].fields.is_null())) return;

    Json json{{"sector", sector},
              {"part", part.name()},
              {"host_id", part.id != 0 ? Json(part.id) : Json()},
              {"agreed", agreed},
              {"copies", Json::array()}};
    if (part.group) json["group"] = *part.group;
    if (part.row) json["row"] = *part.row;
    for (Copy& copy : copies) json["copies"].push_back(as_json(std::move(copy), part, sector));
    sectors_.push_back(std::move(json));
  }

  Json as_json(Copy copy, const Part& part, SectorNo sector) const {
    // A nonce is no version, and the board's sectors have none.
    const bool behind = copy.state == "ok" && !part.has_a_nonce() &&
                        stamp_of(*copy.bytes) < stamp_of(*group_.newest(sector));
    if (!options_.leases.empty() && copy.fields.contains("entries")) {
      std::erase_if(copy.fields["entries"].get_ref<Json::array_t&>(), [this](const Json& entry) {
        return !contains(options_.leases, entry["lease"]);
      });
    }
    Json json{{"disks", copy.disks}, {"state", behind ? "behind" : copy.state}};
    json["fields"] = std::move(copy.fields);
    return json;
  }

  Group& group_;
  const DumpOptions& options_;
  std::set<uint32_t> groups_with_leases_;
  Json sectors_ = Json::array();
};

Json describe(const DiskCopy& copy) {
  const Identity identity = identify(copy);
  const bool labelled = copy.label().kind == Label::Kind::kTenure;
  Json json{{"address", copy.address()},
            {"kind", identity.kind},
            {"detail", identity.sentence},
            {"cluster", copy.cluster_id() ? Json(cluster_name(*copy.cluster_id())) : Json()},
            {"place", labelled ? Json(copy.label().place) : Json()},
            {"copy", labelled ? Json(copy.label().copy) : Json()},
            {"bytes", copy.size() * copy.slot_bytes()},
            {"sector_bytes", copy.slot_bytes()}};
  if (identity.kind == "other_data" && copy.sector(0))
    json["first_bytes"] = first_bytes(*copy.sector(0));
  return json;
}

}  // namespace

Task<Json> dump(Scheduler& scheduler, std::vector<Disk*> disks, DumpOptions options) {
  Snapshot snapshot;
  co_await snapshot.take(scheduler, disks, scheduler.now() + DiskCopy::kPatience, options.host_ids);
  Json json{{"disks", Json::array()}, {"clusters", Json::array()}};
  for (Group& group : snapshot.groups) {
    Json cluster{{"cluster", cluster_name(group.cluster.id)}, {"disks", Json::array()}};
    for (const Group::Member& member : group.members) cluster["disks"].push_back(member.number);
    Lister lister(group, options);
    cluster["sectors"] = co_await lister.list();
    json["clusters"].push_back(std::move(cluster));
  }
  // Last, so that a disk that stopped answering on the way says so.
  for (const DiskCopy& copy : snapshot.disks) json["disks"].push_back(describe(copy));
  co_return json;
}

}  // namespace tenure::inspect
