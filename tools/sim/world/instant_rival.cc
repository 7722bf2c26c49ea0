#include "sim/world/instant_rival.h"

#include <fmt/ranges.h>

#include "protocol/layout/notices.h"
#include "protocol/layout/pulse.h"
#include "sim/world/world.h"

namespace tenure::sim {
namespace {

constexpr Generation kNoFloorTells = std::numeric_limits<Generation>::max();

ClusterId cluster_on(Array& array) {
  return decode_headers(*array.storage().read(Layout::kHeaders.first, Layout::kHeaders.count))
      .cluster.id;
}

SectorView view(const Buffer& sector) { return sector_at(*sector, 0); }

}  // namespace

InstantRival::InstantRival(World& world)
    : world_(world), layout_(world.setup().layout()), cluster_(cluster_on(world.array(0))) {
  if (layout_.has_cache() && world.setup().kept.none()) world.context().rival = this;
}

InstantRival::~InstantRival() { world_.context().rival = nullptr; }

void InstantRival::note_grant(BootName boot, HostId id, const Ask& ask, Generation generation) {
  Grant grant{boot, id, {ask.lease, generation, ask.shared}, LeaseKey::of(ask.lease)};
  std::vector<Grant>& grants = grants_[row_of(grant.key)][ask.lease];
  const auto writer = std::ranges::find_if(grants.rbegin(), grants.rend(),
                                           [](const Grant& last) { return !last.tag.shared; });
  if (!ask.shared && writer != grants.rend()) {
    if (writer->tag.generation == ask.presents && writer->id != id) {
      grant.presents = ask.presents;
      grant.givers_id = writer->id;
    }
    grants.erase(grants.begin(), std::prev(writer.base()));
  }
  std::erase_if(grants, [&](const Grant& other) {
    return ask.shared && other.tag.shared && other.id == id && !may_still_write(other);
  });
  check(grants.emplace_back(std::move(grant)));
}

// Nobody drains for a flag or a note, so only a reset keeps it from outlasting a maintenance.
void InstantRival::note_sending(const Request& write) {
  const SectorView sector = view(write.data);
  if (!layout_.is_cache(write.first) || nonce_of(sector) <= 1) return;
  Boot* const boot = world_.boot(write.host);
  if (boot != nullptr && boot->fence().deadline() == kForever &&
      is_intact(sector, cluster_, write.first))
    world_.context().fail("host {} writes to the cache while it is not armed", write.host);
}

void InstantRival::note_write(DiskNumber disk, const Request& write) {
  const Range range{write.first, write.count};
  if (layout_.pulses().overlaps(range)) return note_pulse(disk, write);
  if (layout_.board().overlaps(range)) return note_notices(write);
  if (layout_.head().overlaps(range)) return check_all();
  if (!layout_.pages().overlaps(range) && !layout_.cells().overlaps(range)) return;
  for (size_t row = 0; row < Layout::kRows; ++row) {
    for (auto& [lease, grants] : grants_[row]) {
      for (Grant& grant : grants) {
        const uint32_t group = layout_.group_of(grant.id);
        if (range.contains(layout_.page(grant.id, row)) ||
            range.contains(layout_.flag(row, group)) || range.contains(layout_.note(row, group)))
          check(grant);
      }
    }
  }
}

void InstantRival::note_unseen_loss(DiskNumber disk) {
  vouchers_[disk] = {.session = world_.array(disk).session(), .are_void = true};
}

// The first pulse in a slot may have been made for an earlier connection, and sent again.
void InstantRival::note_pulse(DiskNumber disk, const Request& write) {
  if (write.session != world_.array(disk).session()) return;
  if (!is_intact(view(write.data), cluster_, write.first)) return;
  Vouchers& known = vouchers_[disk];
  if (known.session != write.session) known = {write.session};
  if (known.are_void || (known.records && known.cache)) return;
  const Pulse pulse = decode_pulse(view(write.data));
  if (known.first_pulses.try_emplace(write.first, pulse.stamp).first->second >= pulse.stamp) return;
  const auto before = std::tuple(known.records, known.blind_cache, known.cache);
  known.records |= pulse.vouches;
  known.blind_cache |= pulse.cache.word != Voucher::kNone;
  known.cache |= pulse.cache.word == Voucher::kFull;
  if (std::tie(known.records, known.blind_cache, known.cache) != before) check_all();
}

void InstantRival::note_notices(const Request& write) {
  if (write.first == layout_.marks()) return;
  const NoticePage notices = decode_notices(view(write.data));
  for (HostId id = 1; id <= layout_.host_ids; ++id) {
    const Notice& notice = notices[Layout::place_in_notice_page(id)];
    if (layout_.notice_page(id) == write.first && notice.laggard)
      laggards_[id] = std::max(laggards_[id], notice.retired);
  }
}

void InstantRival::check_all() {
  for (auto& row : grants_) {
    for (auto& [lease, grants] : row) {
      for (Grant& grant : grants) check(grant);
    }
  }
}

// A blind host drains for dead holders that it cannot see, and may miss their generations.
void InstantRival::check(Grant& grant) {
  if (is_held(grant)) {
    require_shown(grant, cached(false), kNoFloorTells, "the holder");
    DiskSet shut = vouched(&Vouchers::records);
    for (const size_t disk : places_in(shut)) shut[disk] = is_shut_out(disk, grant.id);
    return require_shown(grant, shut, kNoFloorTells, "the record");
  }
  require_shown(grant, cached(), grant.tag.generation, "the generation");
  if (may_still_write(grant)) require_shown(grant, cached(), kNoFloorTells, "an unended write");
  if (grant.presents == 0) return;
  const std::optional<Record> giver = giver_with_the_offer(grant);
  if (!giver) {
    grant.presents = 0;
  } else {
    require_shown(grant, cached(), giver->vouched, "the taking of an open offer");
  }
}

// A floor of `telling` or more does as well as a suspect.
void InstantRival::require_shown(const Grant& grant, DiskSet disks, Generation telling,
                                 std::string_view what) {
  const size_t majority = majority_of(world_.setup().disks);
  if (disks.count() < majority) return;
  for (const size_t disk : places_in(disks)) {
    const std::optional<Generation> floor = floor_if_passed(disk, grant);
    if (!floor || *floor >= telling) disks.reset(disk);
    if (disks.count() < majority) return;
  }
  if (is_posted(grant.id)) return world_.context().reach("sim: only a post shows a laggard");
  world_.context().fail("the cache hides {} of {}, generation {}, ID {}, on disks {}", what,
                        grant.tag.lease, grant.tag.generation, grant.id, places_in(disks));
}

DiskSet InstantRival::vouched(bool Vouchers::* kind) const {
  DiskSet disks;
  for (DiskNumber disk = 0; disk < world_.setup().disks; ++disk)
    disks[disk] = vouchers_[disk].*kind && vouchers_[disk].session == world_.array(disk).session();
  return disks;
}

bool InstantRival::is_held(const Grant& grant) const {
  Boot* boot = world_.boot(grant.boot.host);
  if (boot == nullptr || boot->number() != grant.boot.boot) return false;
  const auto [first, end] = boot->clients().holdings().equal_range(grant.tag.lease);
  return std::any_of(first, end, [&](const auto& holding) {
    return holding.second.generation == grant.tag.generation;
  });
}

bool InstantRival::may_still_write(const Grant& grant) const {
  const DiskNumber disk = judge::image_disk(grant.tag.lease, world_.setup().disks);
  const ImageTag next{grant.tag.lease, grant.tag.generation + 1};
  return !world_.context().destroyed[disk] &&
         world_.array(disk).straggler_before(next) == grant.tag.generation;
}

// The giver's record, if a majority still shows the offer as open.
std::optional<Record> InstantRival::giver_with_the_offer(const Grant& grant) const {
  const auto is_the_offer = [&](const Entry& entry) {
    return entry.lease == grant.tag.lease && entry.state == EntryState::kOffered &&
           entry.generation == grant.presents;
  };
  std::optional<Record> newest;
  for (const DiskNumber disk : world_.all_disks()) {
    const Buffer copy = read(disk, layout_.record(grant.givers_id));
    if (!copy) return std::nullopt;
    if (!newest || stamp_of(view(copy)) > newest->stamp) newest = decode_record(view(copy));
  }
  uint32_t showing = 0;
  for (const DiskNumber disk : world_.all_disks()) {
    for (uint32_t index = 0; index < newest->area_sectors; ++index) {
      const Buffer sector = read(disk, layout_.area(grant.givers_id) + index);
      if (!sector || stamp_of(view(sector)) < newest->area_stamp(index)) continue;
      std::vector<Entry> entries;
      decode_entries(view(sector), entries);
      showing += std::ranges::count_if(entries, is_the_offer);
    }
  }
  return showing > world_.setup().minority() ? newest : std::nullopt;
}

bool InstantRival::is_posted(HostId id) const {
  const auto posted = laggards_.find(id);
  const auto has_a_paged_heir = [&](DiskNumber disk) {
    const Buffer copy = read(disk, layout_.record(id));
    return copy && stamp_of(view(copy)).epoch > posted->second &&
           !decode_record(view(copy)).unpaged;
  };
  return posted != laggards_.end() && std::ranges::none_of(world_.all_disks(), has_a_paged_heir);
}

bool InstantRival::is_shut_out(DiskNumber disk, HostId id) const {
  const Buffer gate =
      layout_.has_gate(id) ? read(disk, layout_.gate(layout_.gate_of(id))) : nullptr;
  return gate && !is_open_gate(view(gate));
}

// What a rival would get from that disk for the grant's ID: nothing if it would suspect the ID, and
// otherwise a floor.
std::optional<Generation> InstantRival::floor_if_passed(DiskNumber disk, const Grant& grant) const {
  if (is_shut_out(disk, grant.id)) return 0;
  const auto fresh = [&](SectorNo note_at, SectorNo flag_at) {
    const Buffer note = read(disk, note_at);
    const Buffer flag = read(disk, flag_at);
    return note && flag && nonce_of(view(note)) == nonce_of(view(flag)) ? note : nullptr;
  };
  const Buffer table = fresh(layout_.table_note(), layout_.table_flag());
  if (!table || decode_table_note(view(table)).lists(grant.id)) return std::nullopt;

  // Only a writer seeks readers.
  const std::array keys{
      Slot::key_of(grant.key, Slot::Role::kAny),
      Slot::key_of(grant.key, grant.tag.shared ? Slot::Role::kReader : Slot::Role::kAny)};
  const size_t row = row_of(grant.key);
  const uint32_t group = layout_.group_of(grant.id);
  if (const Buffer sector = fresh(layout_.note(row, group), layout_.flag(row, group))) {
    const Note note = decode_note(view(sector));
    if (!note.matches(keys[0]) && !note.matches(keys[1])) return note.floor;
  }
  const Buffer sector = read(disk, layout_.page(grant.id, row));
  if (!sector) return std::nullopt;
  const Page page = decode_page(view(sector));
  const auto is_sought = [&](Slot slot) { return std::ranges::count(keys, slot.key()) > 0; };
  return std::ranges::any_of(page.slots, is_sought) ? std::nullopt : std::optional(page.floor);
}

Buffer InstantRival::read(DiskNumber disk, SectorNo sector) const {
  Buffer copy = world_.array(disk).storage().read(sector, 1);
  return is_intact(view(copy), cluster_, sector) ? copy : nullptr;
}

}  // namespace tenure::sim
