/* Passing over a disk that answers, in ticks of one renewal: trust/laggards.cc.
 *
 * Any host may lose or find any one disk, or come to find one slow. Each pulse names the disks that
 * its host may skip. It names a lost one for sure, as that has not acknowledged the pulse before.
 * A survey reads the pulses, and its post may land at any later time, over newer ones. The marks
 * keep an age for each disk, and an age of LASTS is no mark.
 *
 * A host that passes over a disk must share two with its peer, unless that peer has only just lost
 * a disk, or found one slow. A peer that joins without a disk has no such excuse.
 *
 * small: LASTS=2 CHANGES=3
 * large: LASTS=3 CHANGES=4
 *
 * without pulses_name_lost_disks breaks shares_two
 * without pulses_name_laggards breaks shares_two
 * without dated_from_the_read breaks shares_two
 * without leave_runs_out breaks shares_two
 * without only_a_minority breaks shares_two
 * without needs_the_rest breaks shares_two
 * without joiner_waits breaks shares_two
 * without late_hosts_count breaks shares_two
 *
 * reach both_pass
 */
#include "common.inc"

mtype = { pulses_name_lost_disks, pulses_name_laggards, dated_from_the_read, leave_runs_out,
          only_a_minority, needs_the_rest, joiner_waits, late_hosts_count };
mtype = { shares_two };
mtype = { both_pass };

#define EVERY 7
#define size(set) (has((set), 0) + has((set), 1) + has((set), 2))
#define grow(age, most) age = (age < (most) -> age + 1 : age)

byte mark_age[DISKS] = LASTS;
byte changes;

/* Host 1 joins at any time, and may be frozen for any ticks. */
bit joined, frozen, is_late;
byte joiner_waits_for;

byte lost[2], laggards[2], pulse[2];
byte unchanged_for[2] = LASTS + 1;
byte found[2], found_age[2];
byte needed[2], leave_age[2];

#define passes(h) (needed[h] != 0 && (laggards[h] & ~needed[h] & ~lost[h]) != 0 && \
                   ((needed[h] & lost[h]) == 0 || !with(needs_the_rest)))
#define uses(h) (EVERY & ~lost[h] & ~(passes(h) -> laggards[h] & ~needed[h] : 0))
#define word(h) (lost[h] * with(pulses_name_lost_disks) | laggards[h] * with(pulses_name_laggards))
#define is_fair_to(h) (!passes(1 - h) || size(uses(0) & uses(1)) >= 2 || unchanged_for[h] <= LASTS)

hidden byte i, marked;

inline judge() {
  check(shares_two, !joined || joiner_waits_for > 0 || is_fair_to(0) && is_fair_to(1));
  reach(both_pass, passes(0) && passes(1))
}

proctype clock() {
  do
  :: d_step {
       for (i : 0 .. DISKS - 1) { grow(mark_age[i], LASTS) }
       for (i : 0 .. 1) {
         when(i == 0 || joined && !frozen, pulse[i] = word(i));
         grow(unchanged_for[i], LASTS + 1);
         when(found[i] != 0 && with(dated_from_the_read), grow(found_age[i], LASTS));
         when(needed[i] != 0 && with(leave_runs_out), leave_age[i]++);
         when(leave_age[i] == LASTS, needed[i] = 0; leave_age[i] = 0)
       }
       count_down(joiner_waits_for);
       is_late = frozen;
       judge() }
  :: d_step { joined -> frozen = !frozen }
  :: d_step { !joined ->
       joined = true; pulse[1] = word(1);
       joiner_waits_for = LASTS * (lost[1] != 0 && with(joiner_waits));
       judge() }
  od
}

/* `set` has one disk or none. */
proctype fault(byte h; byte set) {
  do
  :: d_step { changes < CHANGES && lost[h] != set ->
       changes++; lost[h] = set; when(set != 0, unchanged_for[h] = 0); judge() }
  :: d_step { changes < CHANGES && laggards[h] != set && (h == 0 || joined) ->
       changes++; laggards[h] = set; when(set != 0, unchanged_for[h] = 0); judge() }
  od
}

proctype host(byte h) {
  do
  :: d_step { laggards[h] != 0 && found[h] == 0 ->
       found[h] = lost[h] | laggards[h] | pulse[1 - h] | EVERY * is_late * with(late_hosts_count) }
  :: d_step { found[h] != 0 ->
       for (i : 0 .. DISKS - 1) { mark_age[i] = (has(found[h], i) -> found_age[h] : LASTS) }
       found[h] = 0; found_age[h] = 0 }
  :: d_step { laggards[h] != 0 ->
       marked = 0; needed[h] = 0; leave_age[h] = 0;
       for (i : 0 .. DISKS - 1) { when(mark_age[i] < LASTS, add(marked, i)) }
       if
       :: size(marked) == 1 || marked != 0 && !with(only_a_minority) ->
            needed[h] = EVERY & ~marked;
            for (i : 0 .. DISKS - 1) { when(has(marked, i), leave_age[h] = mark_age[i]) }
       :: else
       fi;
       judge() }
  od
}

init {
  atomic {
    run clock();
    for (i : 0 .. 1) {
      run host(i); run fault(i, 0); run fault(i, 1); run fault(i, 2); run fault(i, 4)
    }
  }
}
