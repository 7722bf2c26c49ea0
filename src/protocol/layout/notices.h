#pragma once

// The board's sectors. Any host may write them, so they hold only facts that stay true: a late
// write can hide a fact for a while, but never state a false one.

#include <array>

#include "protocol/layout/layout.h"
#include "protocol/layout/record.h"
#include "protocol/layout/sector.h"
#include "protocol/layout/step.h"
#include "protocol/layout/timer_setting.h"

namespace tenure {

// What is known about one host ID.
struct Notice {
  Epoch retired = 0;  // Whoever held or claimed an epoch up to this one has left or been reset.
  DiskSet drained;    // These disks have passed a drain check since.
  // These two stand in for doors and records that too few disks hold.
  Epoch claimed = 0;       // Somebody has tried for this epoch.
  Generation highest = 0;  // A record with this `highest` was written.
  // The salt of the last holder known to have ended before those drain checks.
  uint32_t named = 0;
  // Counts the verdicts that have followed the first, with no new epoch to retire.
  uint8_t round = 0;
  // A holder that no verdict names, and whose record some disk still has. It has had an heir, or it
  // has ended and every disk has drained since.
  struct Stranded {
    uint8_t count = 0;  // Of such holders, so that a merge keeps the last.
    uint32_t salt = 0;

    auto operator<=>(const Stranded&) const = default;
  } stranded;
  // Too few disks have the pages of some holder that has ended: see trust/page_audit.h.
  bool laggard = false;
  // Release 0.4 names only a blind holder, and clears this whenever it writes the notice.
  bool names_every_host = false;
  // No rollback hid a grant of that host's from its judge, so `highest` is that of its last record.
  // The same goes for each earlier holder that some disk had not drained for. See Doubts.
  bool saw_every_grant = false;

  // A host that compared every disk knew of each earlier verdict, so any later one is on it too.
  bool has_verdict_on(Incarnation host) const {
    return retired >= host.epoch &&
           (!host.is_blind() || named == host.salt || stranded.salt == host.salt);
  }
  // The same for a record's writer. If a restore is undone, a verdict can come back that every disk
  // had lost. It names an earlier host, and so does not count for this one.
  bool has_verdict_on(const Record& record) const;
  // A verdict on that epoch which takes the place of this one, and has no drains yet.
  Notice next_verdict(Epoch epoch) const;
  // Whether `earlier`, which has been merged into this, had its drains after the same verdict.
  bool has_the_verdict_of(const Notice& earlier) const;
  void merge(const Notice& other);
  bool operator==(const Notice&) const = default;
};

using NoticePage = std::array<Notice, Layout::kNoticesPerPage>;

// An operator's order to one incarnation, to have its host reset.
struct ResetOrder {
  Generation lapses = 0;  // By the generation clock.
  HostId id = 0;
  Incarnation host;

  auto operator<=>(const ResetOrder&) const = default;
};

// A disk is stale from when a loss is counted until that count is healed, and from when it takes
// another's place until it is admitted.
struct Marks {
  std::array<uint32_t, kMaxDisks> lost{};
  std::array<uint32_t, kMaxDisks> healed{};
  // The newest Label::copy in each place, and the newest that every live host has heard of.
  std::array<uint32_t, kMaxDisks> copies{};
  std::array<uint32_t, kMaxDisks> admitted{};

  // For each set of disks, how often a host that reaches just those has compared them.
  std::array<uint32_t, 1 << kMaxDisks> compared{};
  // A hint: the generation clock until which a takeover needs the slow disks.
  Generation takeover_until = 0;
  // Names the last repair that asked the hosts which disks they cannot use: see Pulse::Word.
  Generation summons = 0;
  // The least kFeatureLevel that a host must have to join.
  uint8_t level = 0;
  // For each disk, the generation clock when a survey last gave leave to pass it over: see
  // Laggards.
  std::array<Generation, kMaxDisks> skipped{};
  // A hint: that clock when a survey last gave none.
  Generation no_leave = 0;
  // A hint: as of that generation clock, one host checks these disks for all dead hosts' writes.
  struct Checker {
    Generation date = 0;
    DiskSet disks;

    bool operator==(const Checker&) const = default;
  } checker;
  LoweredLimit limit;
  // For later feature levels. Hosts that do not know their meaning still merge and keep them.
  std::array<uint64_t, 8> spare{};
  // A hint: the last host to join on no peer's word. Its ID is in the place of the low 16 bits of
  // the generation clock.
  uint64_t pioneer = 0;
  // For each place, a copy number above a hash of the WWID of the LUN that was given it, or 0.
  std::array<uint64_t, kMaxDisks> luns{};
  TimerSetting setting;
  ResetOrder order;
  // A hint: as of that generation clock, that host audits the pages.
  struct Auditor {
    Generation date = 0;
    HostId id = 0;

    auto operator<=>(const Auditor&) const = default;
  } auditor;
  Step step;  // The newest. A late write can take it back, so records and pulses tell of it too.

  HostId pioneer_id() const { return pioneer & 0xffff; }
  void set_pioneer(HostId id, Generation date) { pioneer = date >> 16 << 16 | id; }
  bool stale(size_t place) const {
    return lost[place] > healed[place] || copies[place] > admitted[place];
  }
  // An odd copy number is no disk's: the array is gone for good. Disks get even ones, so that a
  // declaration which lands late is never taken to be about a later disk.
  bool gone(size_t place) const { return copies[place] % 2 == 1; }
  bool has_replaced(size_t place, uint32_t copy) const {
    return copy < copies[place] && !gone(place);
  }
  uint32_t next_copy(size_t place) const { return (copies[place] | 1) + 1; }
  // These are about the newest copy in that place.
  void name_lun(size_t place, std::string_view wwid);
  bool names_lun(size_t place, std::string_view wwid) const;
  bool names_another_lun(size_t place, std::string_view wwid) const;
  // Nothing is written to no disk, so it need not be admitted or catch up.
  void set_gone(size_t place) {
    admitted[place] = copies[place] |= 1;
    healed[place] = lost[place];
  }
  // The sum of the copy numbers, modulo 32, as a record says it.
  uint8_t replacements() const;
  // Whether a record that says so has heard of more.
  bool is_behind(uint8_t heard) const;
  void merge(const Marks& other);
  bool operator==(const Marks&) const = default;
};

void encode_marks(const Marks& marks, ExtentBuilder& out);
Marks decode_marks(SectorView sector);

void encode_notices(const NoticePage& page, ExtentBuilder& out);
NoticePage decode_notices(SectorView sector);
// The notices are followed by their writer's Disks::deepest_queue.
void encode_deepest_queue(uint32_t depth, ExtentBuilder& out);
uint32_t decode_deepest_queue(SectorView notices);

}  // namespace tenure
