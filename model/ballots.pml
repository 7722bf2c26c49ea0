/* Ballots for one lease, with release, deaths and ID reuse: core/ballots.cc.
 *
 * The disks are those of window.inc. A host may wait or withdraw at any step, which covers every
 * rule for priority, and the `held` mark. A death is also its verdict: see renewal.pml.
 *
 * small: IDS=2 ATTEMPTS=3 DEATHS=1 GENERATIONS=3
 * small: IDS=2 ATTEMPTS=2 DEATHS=2 GENERATIONS=2
 * small: IDS=3 ATTEMPTS=3 DEATHS=0 GENERATIONS=3
 * large: IDS=2 ATTEMPTS=4 DEATHS=2 GENERATIONS=3
 * large: IDS=3 ATTEMPTS=3 DEATHS=1 GENERATIONS=3
 *
 * without read_after_write breaks one_holder
 * without save_generation breaks saved
 * without save_generation breaks generations_rise
 * without release_raises_floor breaks generations_rise
 * without own_floor breaks generations_rise
 * without record_floor breaks generations_rise
 * without sector_floor breaks generations_rise
 * without highest_of_retired breaks generations_rise
 * without read_after_verdict breaks generations_rise
 * without inherit_highest breaks generations_rise
 * without drain_retired breaks no_interleaving
 * without inherit_filter breaks no_interleaving
 * without drain_inherited breaks no_interleaving
 * without drain_own_predecessor breaks no_interleaving
 * without inherit_until_drained breaks no_interleaving
 * without area_of_same_epoch breaks no_interleaving
 *
 * reach granted_after_release
 * reach granted_after_death
 * reach granted_to_successor
 * reach granted_past_a_rival
 */
#include "common.inc"

mtype = { read_after_write, save_generation, release_raises_floor, own_floor, record_floor,
          sector_floor, highest_of_retired, read_after_verdict, inherit_highest, drain_retired,
          inherit_filter, drain_inherited, drain_own_predecessor, inherit_until_drained,
          area_of_same_epoch };
mtype = { one_holder, generations_rise, no_interleaving, saved };
mtype = { granted_after_release, granted_after_death, granted_to_successor, granted_past_a_rival };
mtype = { DEAD, JOINING, IDLE, WRITING, READING, RAISING, WON, HOLDING };

#define WINDOW 4

typedef Version {
  unsigned epoch : 2;
  bit entry;           /* The area has an entry for the lease, so the filter matches. */
  bit inherited;       /* The filter matches because a predecessor's did. */
  unsigned floor : 3;
  unsigned highest : 3
};

typedef Id {
  Version window[WINDOW];
  byte versions;
  byte retired;
  byte drained;        /* The retired epoch after whose verdict the image's disk last drained. */

  /* The host that has the ID. */
  mtype phase;
  Version own;
  byte generation;
  byte to_exceed;
  byte cleared;        /* The IDs, as bits, that are not suspects. */
  byte suspect[IDS];   /* The epoch of a record that showed an entry. */
  byte old_highest[IDS]
};
Id id[IDS];

byte attempts, deaths;
byte last_granted;
byte dead_writer;      /* Bits: the IDs whose dead holder's image writes may still land. */
bool holder_died;
hidden byte i;

inline copy(to, from) {
  to.epoch = from.epoch; to.entry = from.entry; to.inherited = from.inherited;
  to.floor = from.floor; to.highest = from.highest
}
inline blank(version) {
  version.epoch = 0; version.entry = 0; version.inherited = 0;
  version.floor = 0; version.highest = 0
}
#include "window.inc"

inline write_entry() { me.own.entry = true; raise(me.own.highest, me.generation); flush() }
inline end_ballot(next) {
  me.generation = 0; me.to_exceed = 0; me.cleared = 0;
  for (i : 0 .. IDS - 1) { me.suspect[i] = 0; me.old_highest[i] = 0 }
  me.phase = next
}
inline clear() { add(me.cleared, r); me.suspect[r] = 0; me.old_highest[r] = 0 }

inline grant() {
  for (i : 0 .. IDS - 1) {
    check(one_holder, id[i].phase != HOLDING);
    reach(granted_past_a_rival, id[i].phase == READING)
  }
  for (i : 0 .. WINDOW - 1) {
    check(saved, i >= me.versions || me.window[i].entry && me.window[i].highest >= me.generation)
  }
  check(generations_rise, me.generation > last_granted);
  check(no_interleaving, dead_writer == 0);
  reach(granted_after_release, last_granted > 0 && !holder_died);
  reach(granted_after_death, holder_died && me.own.epoch == 1);
  reach(granted_to_successor, holder_died && me.own.epoch > 1);
  last_granted = me.generation;
  me.phase = HOLDING
}

proctype host(byte h) {
  do
  :: atomic { me.phase == IDLE && attempts < ATTEMPTS && has_room ->
       me.generation = 1;
       do :: me.generation < GENERATIONS -> me.generation++ :: break od;
       d_step {
         attempts++;
         me.to_exceed = (with(own_floor) -> me.own.floor : 0);
         add(me.cleared, h);
         write_entry();
         me.phase = (with(read_after_write) -> WRITING : READING) } }
  :: d_step { me.phase == WRITING -> await_majority(); me.phase = READING }
  /* No suspects are left. If the guess was too low, write again, and read no more. */
  :: d_step { me.phase == READING && me.cleared == (1 << IDS) - 1 && has_room ->
       if
       :: me.generation > me.to_exceed -> me.phase = WON
       :: else ->
            me.generation = me.to_exceed + 1;
            write_entry();
            me.phase = (with(save_generation) -> RAISING : WON)
       fi;
       me.to_exceed = 0 }
  :: d_step { me.phase == RAISING -> await_majority(); me.phase = WON }
  :: d_step { me.phase == WON &&
              (!me.own.inherited || me.drained == me.retired || !with(drain_own_predecessor)) ->
       grant() }
  /* Withdraw or release. A holder releases only once its image writes have ended. */
  :: d_step { me.own.entry && has_room ->
       when(me.phase == HOLDING && with(release_raises_floor), raise(me.own.floor, me.generation));
       me.own.entry = false;
       flush();
       end_ballot(IDLE) }
  :: d_step { me.own.inherited && has_room &&
              (me.drained == me.retired || !with(inherit_until_drained)) ->
       me.own.inherited = false;
       flush() }
  :: d_step { me.phase == JOINING || me.phase == IDLE && !has_room ->
       await_majority(); me.phase = IDLE }
  :: d_step { me.phase != DEAD && deaths < DEATHS ->
       deaths++;
       when(me.phase == HOLDING, add(dead_writer, h); holder_died = true);
       me.retired = me.own.epoch;
       blank(me.own);
       end_ballot(DEAD) }
  :: d_step { me.drained < me.retired -> me.drained = me.retired; remove(dead_writer, h) }
  od
}

/* The ID's next holder, whose read of the record returns version k. */
proctype successor(byte h; byte k) {
  do
  :: d_step { me.phase == DEAD && k < me.versions && has_room ->
       me.own.epoch = me.retired + 1;
       me.own.highest = (with(inherit_highest) -> me.window[k].highest : me.window[k].floor);
       me.own.floor = me.own.highest;
       me.own.inherited = with(inherit_filter) && (me.window[k].entry || me.window[k].inherited);
       flush();
       me.phase = JOINING }
  od
}

/* What host h makes of ID r when a read returns version k. The wait for a drain comes here, where
 * its need arises. The code puts it off until the ballot is won. */
#define reads (me.phase == READING && !has(me.cleared, r) && k < id[r].versions)
#define drained_up_to(epoch) (id[r].drained >= epoch)
proctype reader(byte h; byte r; byte k) {
  do
  /* The record, of a host that is not known to be retired. */
  :: d_step { reads &&
              (!seen.inherited || drained_up_to(seen.epoch - 1) || !with(drain_inherited)) ->
       when(with(record_floor), raise(me.to_exceed, seen.floor));
       if
       :: seen.entry ->
            me.suspect[r] = seen.epoch;
            when(!with(read_after_verdict), me.old_highest[r] = seen.highest)
       :: else -> clear()
       fi }
  /* A suspect's area. A sector of a later epoch shows only that the suspect has been retired. */
  :: d_step { reads && me.suspect[r] > 0 && !seen.entry &&
              (seen.epoch <= me.suspect[r] || !with(area_of_same_epoch)) ->
       when(with(sector_floor), raise(me.to_exceed, seen.floor));
       clear() }
  /* The record, read after the verdict. */
  :: d_step { reads && seen.epoch <= id[r].retired &&
              (drained_up_to(seen.epoch) || !with(drain_retired)) ->
       raise(me.to_exceed, (with(highest_of_retired) -> seen.highest : seen.floor));
       clear() }
  :: d_step { reads && me.old_highest[r] > 0 && drained_up_to(me.suspect[r]) ->
       raise(me.to_exceed, me.old_highest[r]);
       clear() }
  od
}

init {
  byte h, r, k;
  atomic {
    for (h : 0 .. IDS - 1) {
      me.own.epoch = 1; me.phase = IDLE; flush();
      run host(h);
      for (k : 0 .. WINDOW - 1) {
        run successor(h, k);
        for (r : 0 .. IDS - 1) { when(r != h, run reader(h, r, k)) }
      }
    }
  }
}
