#include "model/cache/instant_rival.h"

namespace tenure::model::cache {
namespace {

bool is_open(const World& world, const Image& image, int group) {
  return !world.has_gate(group) || image.gates[group];
}

bool is_posted(const World& world, int id) {
  const auto has_paged_heir = [&](const Disk& disk) {
    const Record& record = disk.image.records[id];
    return record.stamp.incarnation > world.posted_laggards[id] && !record.unpaged;
  };
  return world.posted_laggards[id] != 0 && std::ranges::none_of(world.disks, has_paged_heir);
}

// What a writer would get from that disk's cache for the grant's ID: nothing if it would suspect
// the ID, and otherwise a floor.
std::optional<Generation> floor_if_passed(const World& world, const Image& image,
                                          const Grant& grant) {
  const int row = row_of(grant.name);
  const int group = group_of(grant.id);
  if (!is_open(world, image, group)) return 0;
  if (image.table_flag != image.table_note.nonce || image.table_note.unpaged[grant.id]) return {};
  const Keys keys = world.key_of(grant.name, false) | world.key_of(grant.name, true);
  const Note& note = image.notes[row][group];
  if (note.nonce == image.flags[row][group] && (note.keys & keys).none()) return note.floor;
  const Page& page = image.pages[row][grant.id];
  return (page.keys & keys).none() ? std::optional(page.floor) : std::nullopt;
}

bool cache_hides(const World& world, const Grant& grant, Generation telling_floor) {
  DiskSet hiding = world.with_a_sound_cache();
  for (int disk = 0; disk < world.weather.disks; ++disk) {
    const auto floor = floor_if_passed(world, world.disks[disk].image, grant);
    if (!floor || *floor >= telling_floor) hiding.reset(disk);
  }
  return world.is_majority(hiding) && !is_posted(world, grant.id);
}

bool table_hides(const World& world, const Grant& held) {
  DiskSet hiding;
  for (int place = 0; place < world.weather.disks; ++place) {
    const Disk& disk = world.disks[place];
    const bool counts = disk.vouched_for == disk.session || !world.keeps(Rule::kUntrustedReadsAll);
    const bool shows = is_open(world, disk.image, group_of(held.id)) &&
                       disk.image.records[held.id].entries[held.name].state != Entry::State::kNone;
    hiding[place] = counts && !shows;
  }
  return world.is_majority(hiding);
}

}  // namespace

void check_nothing_is_hidden(World& world) {
  constexpr Generation kNoFloorTells = std::numeric_limits<Generation>::max();
  Judge& judge = world.judge;
  for (int name = 0; name < kNames; ++name) {
    for (const Grant& held : judge.holders(name)) {
      judge.require(!cache_hides(world, held, kNoFloorTells) && !table_hides(world, held),
                    "a holder was hidden");
    }
    const Grant& last = judge.last_writer(name);
    if (last.generation > world.posted_highest)
      judge.require(!cache_hides(world, last, last.generation), "a generation was hidden");
    const Offer& offer = world.offers[name];
    if (offer.open && last.presents == offer.generation && last.presents >= world.posted_highest) {
      judge.require(!cache_hides(world, last, date_of(world.fates[offer.giver].verdict)),
                    "the taking of an offer was hidden");
    }
  }
}

}  // namespace tenure::model::cache
