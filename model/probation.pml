/* The wait for disks that were all restored: trust/probation.cc, check_ins.cc and voters.cc.
 *
 * Every disk loses a holder's grant, in one long outage. The disks are alike, so they are one here,
 * but a host connects to two of them one after the other. Of the HOSTS rivals, RUNNING ran before
 * the restore, and the others may start at any time after it. Any daemon may restart at any step.
 * With OLD, the outage is short instead, and the copies lack the running rivals' last pulses.
 *
 * The holder may come back and renew, with or without writing its record again. If it does not, it
 * is reset within a fence time, and its writes can land until a later drain check.
 *
 * small: HOSTS=2 RUNNING=1 OLD=0
 * small: HOSTS=3 RUNNING=1 OLD=0
 * small: HOSTS=3 RUNNING=2 OLD=0
 * small: HOSTS=3 RUNNING=2 OLD=1
 *
 * without absent_disks_count breaks one_holder
 * without only_a_voter_speaks breaks one_holder
 * without wait_is_noted breaks one_holder
 * without loss_is_noted breaks one_holder OLD=1
 * without saved_records breaks one_holder
 * without drains_are_owed breaks no_late_write
 * without drains_are_noted breaks no_late_write
 * without drains_are_passed_on breaks no_late_write
 *
 * reach granted_on_a_word
 * reach served_beside_the_holder
 */
#include "common.inc"

mtype = { absent_disks_count, only_a_voter_speaks, wait_is_noted, loss_is_noted, saved_records,
          drains_are_owed, drains_are_noted, drains_are_passed_on };
mtype = { one_holder, no_late_write, granted_on_a_word, served_beside_the_holder };

bool renewed;    /* The holder has, since the restore. That pulse names its record. */
bool rewritten;  /* The disks have that record again. */
bool reset;
bool drained;    /* No write of the holder's can land any more. */

typedef Host {
  bool up;
  byte connected;  /* To so many of the two disks. */
  bool lost;       /* The disks lack its last pulse, and it has yet to read that back. */
  bool waits;
  bool outlasted;  /* It has found that the holder has renewed, or has been reset. */
  bool owes;       /* A drain check. */
  bool took_a_word
};
Host hosts[HOSTS];
hidden byte i;

#define me hosts[h]
#define pulses(k) (hosts[k].connected == 2 && !hosts[k].lost)
#define speaks(k) (pulses(k) && (!hosts[k].waits || !with(only_a_voter_speaks)))

proctype host(byte h) {
  do
  :: d_step { !me.up -> me.up = true; me.waits = true; me.connected = 2 }
  /* The first disk is audited by the time that the second is back, so each returns as a minority. */
  :: d_step { me.up && me.connected < 2 ->
       when(!OLD && me.connected == 0 && with(absent_disks_count), me.waits = true);
       me.connected++ }
  :: d_step { me.connected == 2 && me.lost -> me.lost = false; me.waits = true }

  :: d_step { me.waits && pulses(h) && (renewed || reset) -> me.outlasted = true }
  /* A host whose record is still missing must have had its verdict. */
  :: d_step { me.waits && me.outlasted && (rewritten || reset || !with(saved_records)) ->
       me.waits = false; me.outlasted = false; me.owes = reset && with(drains_are_owed) }
  :: d_step { me.owes -> me.owes = false; drained = true }

  /* A restart. */
  :: d_step { pulses(h) ->
       me.outlasted = false;
       when(h < RUNNING && !(OLD -> with(loss_is_noted) : with(wait_is_noted)), me.waits = false);
       when(!with(drains_are_noted), me.owes = false); skip }

  /* A ballot that finds no holder. */
  :: d_step { pulses(h) && !me.waits && !me.owes && !rewritten ->
       check(one_holder, reset);
       check(no_late_write, drained || !reset);
       reach(granted_on_a_word, me.took_a_word) }
  :: d_step { pulses(h) && !me.waits -> reach(served_beside_the_holder, !reset) }
  od
}

proctype word(byte h; byte k) {
  do
  :: d_step { me.waits && speaks(k) ->
       me.waits = false; me.outlasted = false; me.took_a_word = true;
       me.owes = hosts[k].owes && with(drains_are_passed_on) }
  :: d_step { !me.waits && speaks(k) -> me.owes = me.owes && hosts[k].owes }
  od
}

active proctype holder() {
  do
  :: d_step { !reset -> renewed = true }
  :: d_step { !reset -> rewritten = true }
  :: reset = true
  od
}

init {
  byte k;
  atomic {
    for (i : 0 .. HOSTS - 1) {
      hosts[i].up = i < RUNNING; hosts[i].lost = OLD && i < RUNNING;
      run host(i);
      for (k : 0 .. HOSTS - 1) { when(k != i, run word(i, k)) }
    }
  }
}
