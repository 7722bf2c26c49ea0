/* One host's daemons and their notebook, on three disks: core/membership_notes.cc,
 * requests/leases_notes.cc and io/mirror.cc.
 *
 * A daemon may die at any step, with writes on their way, and the next starts from the notebook.
 * It checks what ballots.pml assumes of a host that never restarts: every majority shows a lease
 * that a client holds, and a generation as high as any granted. The record and the area are one
 * sector here. ring.pml and renewal.pml have the restart of pulses.
 *
 * small: VERSIONS=5 DEATHS=2 GRANTS=2
 * large: VERSIONS=7 DEATHS=3 GRANTS=3
 *
 * without one_process breaks holding_shown
 * without commit_before_send breaks holding_shown
 * without commit_before_grant breaks holding_shown
 * without drain_unended breaks holding_shown
 * without keep_unended breaks holding_shown
 * without keep_version breaks holding_shown
 * without keep_floor breaks generation_shown
 *
 * reach held_through_every_death
 * reach granted_after_a_drain
 * reach dropped_a_claim
 */
#include "common.inc"

mtype = { one_process, commit_before_send, commit_before_grant, drain_unended, keep_unended,
          keep_version, keep_floor };
mtype = { holding_shown, generation_shown };
mtype = { held_through_every_death, granted_after_a_drain, dropped_a_claim };

/* A sector's contents, as one number. 0 is no sector, and an entry of 0 is none. */
#define sector(version, entry, floor) (16 * version + 4 * entry + floor)
#define version_of(s) ((s) / 16)
#define entry_of(s) ((s) / 4 % 4)
#define floor_of(s) ((s) % 4)

typedef Disk {
  short stored = sector(1, 0, 0);
  short in_flight;
  bool orphaned;      /* Its sender has died, so only a drain check ends it. */
  bool acknowledged;  /* The daemon's newest version. */
  bool unended;       /* Mirror::Progress::unended, */
  bool noted_unended; /* and the notebook's copy of it. */
  bool must_drain
};
Disk disk[DISKS];

/* What a daemon knows, and the notebook keeps. */
typedef Memory {
  byte version = 1;
  byte highest;
  byte entry;      /* The generation that it claims or holds. */
  bool holding
};
Memory current;
Memory notebook;

bool running = true;
byte floor;
bool changed;    /* Since `composed`. */
short composed;
short straggler; /* What an earlier daemon that still runs may send. */

byte deaths;
byte held;       /* The generation that the client holds. */
byte granted;
bool drained;
hidden byte i;

#define acknowledged_by(d) disk[d].acknowledged
#define saved (running && !changed && MAJORITY(acknowledged_by))
#define may_write(d) (running && composed > 0 && !disk[d].acknowledged && !disk[d].must_drain)

/* A reader of disks a and b goes by a's copy, unless b's is newer. */
#define hides_holding(a) (held > 0 && entry_of(disk[a].stored) != held)
#define hides_generation(a) (MAX(entry_of(disk[a].stored), floor_of(disk[a].stored)) < granted)
#define as_new(a, b) (version_of(disk[a].stored) >= version_of(disk[b].stored))
#define may_count(a) (as_new(a, (a + 1) % DISKS) || as_new(a, (a + 2) % DISKS))

#define DISK_KEY(d) (disk[d].stored + 512 * disk[d].in_flight + \
                     262144 * (disk[d].orphaned + 2 * disk[d].acknowledged + 4 * disk[d].unended + \
                               8 * disk[d].noted_unended + 16 * disk[d].must_drain))
hidden short spare_sector;
#define swap_sectors(a, b) spare_sector = a; a = b; b = spare_sector
inline swap_disks(a, b) {
  swap_sectors(disk[a].stored, disk[b].stored);
  swap_sectors(disk[a].in_flight, disk[b].in_flight);
  swap(disk[a].orphaned, disk[b].orphaned);
  swap(disk[a].acknowledged, disk[b].acknowledged);
  swap(disk[a].unended, disk[b].unended);
  swap(disk[a].noted_unended, disk[b].noted_unended);
  swap(disk[a].must_drain, disk[b].must_drain)
}

inline copy(to, from) {
  to.version = from.version; to.highest = from.highest; to.entry = from.entry;
  to.holding = from.holding
}
inline commit() {
  copy(notebook, current);
  for (i : 0 .. DISKS - 1) { disk[i].noted_unended = disk[i].unended }
}
inline land(contents) { disk[d].stored = contents }
inline note_answer(contents) {
  disk[d].acknowledged = contents == composed; disk[d].unended = false; commit()
}

/* Leases, with no rival: ballots.pml shows that what a majority shows keeps rivals out. */
proctype leases() {
  do
  :: STEP(running && current.entry == 0 && current.highest < GRANTS,
       current.highest++; current.entry = current.highest; changed = true)
  :: STEP(saved && current.entry > 0 && !current.holding,
       current.holding = true;
       when(with(commit_before_grant), commit());
       held = current.entry; raise(granted, held);
       reach(granted_after_a_drain, drained))
  /* A release, which a client sends again to a successor, or a cancellation. */
  :: STEP(running && current.entry > 0,
       when(current.holding, held = 0; raise(floor, current.entry));
       current.holding = false; current.entry = 0; changed = true)
  od
}

/* Membership::compose. */
proctype membership() {
  do
  :: STEP(running && changed && current.version < VERSIONS,
       current.version++; changed = false;
       composed = sector(current.version, current.entry, floor);
       for (i : 0 .. DISKS - 1) { disk[i].acknowledged = false })
  od
}

/* Mirror::keep_up, and the disk. */
proctype link(byte d) {
  do
  :: STEP(may_write(d) && disk[d].in_flight == 0,
       disk[d].unended = true;
       when(with(commit_before_send), commit());
       disk[d].in_flight = composed)
  :: STEP(disk[d].in_flight > 0, land(disk[d].in_flight))
  :: STEP(disk[d].in_flight > 0 && !disk[d].orphaned,
       land(disk[d].in_flight); note_answer(disk[d].in_flight); disk[d].in_flight = 0)
  /* A write overtakes a dead daemon's. */
  :: STEP(may_write(d) && disk[d].orphaned, land(composed); note_answer(composed))
  :: STEP(straggler > 0, land(straggler))
  /* A drain check. */
  :: STEP(disk[d].orphaned || disk[d].must_drain,
       drained = drained || disk[d].orphaned;
       disk[d].in_flight = 0; disk[d].orphaned = false; disk[d].must_drain = false)
  :: d_step { may_count(d) ->
       check(holding_shown, !hides_holding(d));
       check(generation_shown, !hides_generation(d)) }
  od
}

proctype restarts() {
  do
  :: STEP(running && deaths < DEATHS,
       running = false; deaths++;
       when(!with(one_process), straggler = composed);
       copy(current, notebook); floor = 0; composed = 0; changed = false;
       for (i : 0 .. DISKS - 1) {
         disk[i].orphaned = disk[i].in_flight > 0;
         disk[i].acknowledged = false; disk[i].unended = false; disk[i].must_drain = false
       })
  /* Membership::resume and Leases::resume. */
  :: STEP(!running,
       running = true; changed = true;
       for (i : 0 .. DISKS - 1) {
         disk[i].must_drain = disk[i].noted_unended && with(drain_unended);
         disk[i].unended = disk[i].noted_unended && with(keep_unended)
       }
       when(with(keep_floor), floor = current.highest);
       when(!with(keep_version), current.version = 0);
       reach(held_through_every_death, held > 0 && deaths == DEATHS);
       reach(dropped_a_claim, current.entry > 0 && !current.holding);
       when(!current.holding, current.entry = 0))
  od
}

init {
  atomic {
    run leases(); run membership(); run restarts();
    for (i : 0 .. DISKS - 1) { run link(i) }
  }
}
