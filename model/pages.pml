/* One dense host's record, one of its pages and two sectors of its area, on disks that forget:
 * core/publisher.cc, pages.cc and areas.cc.
 *
 * The disks are as bad as can be. Each read of the page or a sector returns any version that was
 * ever sent, which covers restores, lost and torn writes, and reads that fall between two writes.
 * The claimant starts from any version of the record, as other models show which it may accept.
 *
 * It checks that pages add nothing to what those models must assume. What the claimant finds of the
 * lease was true in that record's version or a later one, and if it finds nothing, it has a floor
 * for every generation that the host had held by that record's version.
 *
 * small: VERSIONS=5
 *
 * without page_as_new_as_named breaks fresh
 * without sector_as_new_as_named breaks fresh
 * without role_changes_the_page breaks fresh
 * without newer_page_rules_nothing_out breaks floored
 * without page_has_a_floor breaks floored
 * without sector_has_a_floor breaks floored
 *
 * reach ruled_out_by_an_old_page
 * reach entry_in_an_old_sector
 * reach entry_has_moved
 */
#include "common.inc"

mtype = { page_as_new_as_named, sector_as_new_as_named, role_changes_the_page,
          newer_page_rules_nothing_out, page_has_a_floor, sector_has_a_floor };
mtype = { fresh, floored, ruled_out_by_an_old_page, entry_in_an_old_sector, entry_has_moved };

#define ABSENT 0
#define IN_LINE 1
#define HELD 2
#define OFFERED 3
#define role(state) (state == OFFERED -> HELD : state)
#define PAGE 2   /* The sectors are parts 0 and 1. */

typedef Version {
  byte state;        /* Of the lease's entry. */
  byte sector;       /* That has it. */
  byte generation;   /* The last that the host has held. */
  byte floor;
  byte named[3]      /* The version in which each part was last written. */
};
Version ledger[VERSIONS + 1];
byte newest;
hidden byte i;
hidden byte was_so, seen, seen_floor;

#define was_sent(part, v) (v <= newest && ledger[v].named[part] == v)
#define last ledger[newest]
#define WRITE(guard, action) d_step { newest < VERSIONS && guard -> action; skip }

inline next_version() {
  newest++;
  last.state = ledger[newest - 1].state;
  last.sector = ledger[newest - 1].sector;
  last.generation = ledger[newest - 1].generation;
  last.floor = ledger[newest - 1].floor;
  for (i : 0 .. PAGE) { last.named[i] = ledger[newest - 1].named[i] }
}

/* Ledger::put and drop, and then Publisher::publish. */
inline change(new_state, new_sector) {
  next_version();
  when(with(role_changes_the_page) && role(new_state) != role(last.state) ||
       new_state == ABSENT || last.state == ABSENT,
       last.named[PAGE] = newest);
  when(last.state == HELD, last.floor = last.generation);
  when(new_state == HELD, last.generation = newest);
  last.sector = new_sector;
  last.state = new_state;
  last.named[last.sector] = newest
}

proctype host(byte part) {
  do
  :: WRITE(last.state == ABSENT && part < PAGE, change(IN_LINE, part))
  :: WRITE(last.state == ABSENT && part < PAGE, change(HELD, part))
  :: WRITE(last.state % 2 == 1 && part == last.sector, change(HELD, part))
  :: WRITE(last.state == HELD && part == last.sector, change(OFFERED, part))
  :: WRITE(last.state != ABSENT && part == last.sector, change(ABSENT, part))
  /* Another lease changes that part, or it has grown too old to be named. */
  :: WRITE(true, next_version(); last.named[part] = newest)
  od
}

/* A ballot passes an entry in line as it does an absent one. */
inline conclude(found, floor_read) {
  was_so = false;
  for (i : r .. VERSIONS) {
    was_so = was_so || ledger[i].state == found || ledger[i].state < HELD && found < HELD
  }
  check(fresh, was_so);
  check(floored, found >= HELD || ledger[r].floor >= ledger[r].generation ||
                 floor_read >= ledger[r].generation)
}

#define page_counts (r <= newest && was_sent(PAGE, p) && \
                     (p >= ledger[r].named[PAGE] || !with(page_as_new_as_named)))
#define slot ledger[p].sector
#define page_floor (with(page_has_a_floor) -> ledger[p].floor : 0)
#define both_floors (with(sector_has_a_floor) && s > p -> ledger[s].floor : page_floor)
#define in_sector (ledger[s].sector == slot -> ledger[s].state : ABSENT)

/* It gets version r of the record, p of the page, and s of the sector that the page points to. */
proctype claimant() {
  byte r, p, s;
  atomic {
    newest == VERSIONS;
    select(r : 0 .. VERSIONS);
    select(p : 0 .. VERSIONS);
    select(s : 0 .. VERSIONS);
    if
    /* Pages::rules_out. */
    :: d_step { page_counts && ledger[p].state < HELD &&
                (p <= r || !with(newer_page_rules_nothing_out)) ->
         conclude(ABSENT, 0);
         reach(ruled_out_by_an_old_page, p < r) }
    /* Areas::load_part. */
    :: d_step { page_counts && ledger[p].state == ABSENT ->
         seen_floor = page_floor; conclude(ABSENT, seen_floor) }
    :: d_step { page_counts && ledger[p].state != ABSENT && was_sent(slot, s) &&
                (s >= ledger[r].named[slot] || !with(sector_as_new_as_named)) ->
         seen = in_sector; seen_floor = both_floors; conclude(seen, seen_floor);
         reach(entry_in_an_old_sector, in_sector == HELD && s < p && p < r);
         reach(entry_has_moved, ledger[r].state == HELD && ledger[r].sector != slot) }
    :: else
    fi;
    r = 0; p = 0; s = 0
  }
}

init {
  atomic {
    run claimant();
    for (i : 0 .. PAGE) { run host(i) }
  }
}
