#pragma once

#include <map>

#include "model/cache/judge.h"
#include "model/cache/rules.h"
#include "model/cache/weather.h"

namespace tenure::model::cache {

// How often each situation came about.
using Tally = std::map<std::string_view, int64_t>;

struct Disk {
  Image image;
  int session = 1;      // A loss breaks every connection, and begins the next.
  int vouched_for = 1;  // The last session in which some host found its records sound.
  int cache_vouched_for = 1;
};

// The end of one incarnation.
struct Fate {
  static constexpr int kNoVerdict = 1 << 20;

  int verdict = kNoVerdict;  // They count from 1. None of its own sectors' writes lands after that.
  Time drained = kNever;     // Its holders' writes may until then.
};

// The newest record of an ID that a majority has acknowledged, which its pulses name.
struct Saved {
  Stamp stamp;
  Generation highest = 0;
};

struct Offer {
  Generation generation = 0;
  int giver = 0;  // Its incarnation.
  bool open = false;
};

// A host that knows of a verdict has a generation clock that is at least this. It stands for the
// dead host's fence deadline.
constexpr Generation date_of(int verdict) { return Generation{verdict} << 32; }

// The disks, and the facts that other models show hosts to learn: verdicts, drains and vouchers.
struct World {
  World(uint64_t seed, Rule without) : time(seed), without(without) {}

  bool keeps(Rule rule) const { return rule != without; }
  // Faults stop once it is calm.
  bool strikes(double probability) { return !calm && time.chance(probability); }
  // Of one way between a host and a disk.
  Duration lag() {
    return 1us + time.about(strikes(weather.slow) ? time.one_of({10ms, 60ms}) : 500us);
  }
  bool is_majority(DiskSet set) const { return 2 * static_cast<int>(set.count()) > weather.disks; }
  bool is_everything(DiskSet set) const { return static_cast<int>(set.count()) == weather.disks; }
  bool has_gate(int group) const { return group >= weather.open_groups; }
  Keys key_of(int name, bool reader) const {
    return Keys().set(2 * (weather.fingerprints_collide ? row_of(name) : name) + reader);
  }
  DiskSet with_a_sound_cache() const {
    const auto vouched =
        keeps(Rule::kCacheNeedsVoucher) ? &Disk::cache_vouched_for : &Disk::vouched_for;
    DiskSet sound;
    for (int disk = 0; disk < weather.disks; ++disk)
      sound[disk] = disks[disk].*vouched == disks[disk].session;
    return sound;
  }
  void reach(std::string_view situation) { ++tally[situation]; }

  VirtualTime time;
  const Rule without;
  const Weather weather{time};
  bool calm = false;
  Judge judge;
  Tally tally;

  ByDisk<Disk> disks;
  std::vector<Fate> fates{{.verdict = 0, .drained = kLongAgo}};  // By incarnation. 0 is nobody.
  int verdicts = 0;
  ById<Saved> saved;
  // The board's word for dead hosts' records that too few disks have.
  Generation posted_highest = 0;
  // And for their pages: the last such incarnation of each ID.
  ById<int> posted_laggards{};
  // The last offer of each name. Clients go on presenting it after it has been taken or closed.
  std::array<Offer, kNames> offers;

  Tasks writes;  // They outlive their senders.
};

// What every part of one host knows.
struct Self {
  World& world;
  const int id;
  const int incarnation;
  DiskSet cut_off;
  int verdicts_heard = 0;
  Tasks errands;  // Which nobody waits for.
};

}  // namespace tenure::model::cache
