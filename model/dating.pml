/* Dating a pulse by the ones before it: roster/renewals.h, and the age in membership.cc.
 *
 * renewal.pml dates a pulse by one earlier sighting. Here the watcher keeps KEPT of them, and
 * sees each pulse at any time after its date, or never. Time is the watcher's clock. The holder's
 * may lose a tick in each interval, and the ID may pass to a new holder.
 *
 * small: PULSES=4 KEPT=4 TICKS=6 EPOCHS=1
 * small: PULSES=3 KEPT=2 TICKS=6 EPOCHS=2
 * large: PULSES=6 KEPT=4 TICKS=7 EPOCHS=1
 *
 * without skipped_intervals_count breaks never_too_early
 * without one_epoch breaks never_too_early PULSES=3 KEPT=2 EPOCHS=2
 * without every_bound_moves breaks never_too_early
 * without drift_in_each_interval breaks never_too_early
 * without interval_from_the_date breaks never_too_early
 *
 * reach dated_by_the_oldest_sighting
 */
#include "common.inc"

mtype = { skipped_intervals_count, one_epoch, every_bound_moves, drift_in_each_interval,
          interval_from_the_date };
mtype = { never_too_early, dated_by_the_oldest_sighting };

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define NEVER 100

byte now;

/* The holder, and what it has sent in this epoch. */
byte epoch = 1;
byte sent;
bool acknowledged = true;
byte elapsed;        /* By its own clock, since the newest pulse's date. */
bool lost_a_tick;
byte date[PULSES + 1];
byte interval[PULSES + 1];

/* The watcher. */
byte seen_epoch;
byte seen;
byte bound[KEPT];

hidden byte i, earliest, later;

#define follows(n) (seen > 0 && (seen_epoch == epoch || !with(one_epoch)))

proctype holder() {
  do
  :: d_step { now < TICKS -> now++; elapsed++ }
  :: d_step { now < TICKS && !lost_a_tick -> now++; lost_a_tick = true }
  :: d_step { acknowledged && sent < PULSES ->
       sent++; date[sent] = now; interval[sent] = elapsed;
       elapsed = 0; lost_a_tick = false; acknowledged = false }
  :: d_step { !acknowledged ->
       acknowledged = true; when(!with(interval_from_the_date), elapsed = 0) }
  :: d_step { epoch < EPOCHS ->
       epoch++; sent = 0; acknowledged = true; elapsed = 0; lost_a_tick = false;
       for (i : 1 .. PULSES) { date[i] = 0; interval[i] = 0 }
       skip }
  od
}

/* Renewals::note_pulse. */
proctype watcher(byte n) {
  do
  :: d_step { n <= sent && (seen_epoch < epoch || n > seen) ->
       /* The difference of two ages is the sum of the intervals between them. */
       later = 0;
       for (i : 1 .. n) {
         when(i == n || i > seen && with(skipped_intervals_count),
              later = later + interval[i] + with(drift_in_each_interval))
       }
       for (i : 1 .. KEPT - 1) {
         if
         :: !follows(n) -> bound[KEPT - i] = now
         :: follows(n) && KEPT - i > 1 && !with(every_bound_moves) ->
              bound[KEPT - i] = bound[KEPT - i - 1]
         :: else -> bound[KEPT - i] = bound[KEPT - i - 1] + later
         fi
       }
       bound[0] = now; seen = n; seen_epoch = epoch;

       earliest = NEVER;
       for (i : 0 .. KEPT - 2) { earliest = MIN(earliest, bound[i]) }
       reach(dated_by_the_oldest_sighting, bound[KEPT - 1] < earliest);
       check(never_too_early, MIN(earliest, bound[KEPT - 1]) >= date[n]);
       /* Nothing looks at these again. */
       for (i : 1 .. n) { date[i] = 0; interval[i] = 0 }
       skip }
  od
}

init {
  byte n;
  atomic {
    run holder();
    for (n : 1 .. PULSES) { run watcher(n) }
  }
}
