/* Spans that differ and change, in discrete time: core/own_span.h, renewals.h and verdicts.cc.
 *
 * One host wants any span from 1 to LONGEST at each pulse. A disk is its highest pulse, and a write
 * may land at any time. The judge reads any two disks, and any pulse may go unseen. One disk may
 * lose all its pulses once. The expiry is the fence time, which is the worst case.
 *
 * small: PULSES=3 TICKS=6 LONGEST=3
 * large: PULSES=4 TICKS=8 LONGEST=4
 *
 * without spans_shrink_slowly breaks reset_before_verdict
 * without last_span_is_stated breaks reset_before_verdict
 * without settle_for_the_longest breaks reset_before_verdict
 * without claims_last_longest breaks reset_before_verdict
 *
 * reach retired_sooner_than_the_longest
 * reach ignored_a_shorter_pulse
 */
#include "common.inc"

mtype = { spans_shrink_slowly, last_span_is_stated, settle_for_the_longest, claims_last_longest };
mtype = { reset_before_verdict, retired_sooner_than_the_longest, ignored_a_shorter_pulse };

#define CLAIM 2

byte now;
byte stored[DISKS];
bool lost;      /* It is disk 0, as the disks are alike. */
byte lost_at;

/* The host. Pulse 0 is its claim. The feeder never moves the deadline back. */
byte newest, counted;
byte date;
byte span = CLAIM;
byte stated[PULSES + 1];
byte holders;
byte deadline = CLAIM;
#define live (now < deadline)

/* The judge. It doubts a pulse if it has a bound on the one before. */
byte seen, bound, bound_before;
bool doubts;
#define SPAN (seen > 0 -> stated[seen] : (with(claims_last_longest) -> CLAIM : 1))
#define settled(d) (d != 0 || !lost || \
                    now >= lost_at + (with(settle_for_the_longest) -> LONGEST : SPAN))

hidden byte last, found;

proctype clock() {
  do
  :: d_step { now < TICKS -> now++ }
  :: d_step { !lost -> lost = true; lost_at = now; stored[0] = 0; remove(holders, 0) }
  :: d_step { live && counted < newest && (holders & (holders - 1)) != 0 ->
       counted = newest; holders = 0; raise(deadline, date + span) }
  od
}

proctype renew(byte wanted) {
  do
  :: d_step { live && counted == newest && newest < PULSES && now > date ->
       last = span;
       span = (with(spans_shrink_slowly) -> MAX(wanted, date + last - now) : wanted);
       newest++; date = now;
       stated[newest] = (with(last_span_is_stated) -> MAX(span, last) : span) }
  od
}

proctype write(byte d) {
  do
  :: d_step { stored[d] = newest }
  :: d_step { counted < newest -> stored[d] = newest; add(holders, d) }
  od
}

proctype read(byte a; byte b) {
  do
  :: d_step {
       found = MAX(stored[a], stored[b]);
       when(found > seen, doubts = (found == seen + 1); bound_before = doubts * bound;
                          seen = found; bound = now);
       if
       :: !settled(a)
       :: settled(a) && doubts && found < seen && now >= bound_before + SPAN ->
            check(reset_before_verdict, !live);
            reach(ignored_a_shorter_pulse, span < SPAN && now < bound + SPAN)
       :: else ->
            when(now >= bound + SPAN, check(reset_before_verdict, !live);
                 reach(retired_sooner_than_the_longest,
                       stated[1] == LONGEST && now < bound + LONGEST))
       fi }
  od
}

init {
  byte n;
  atomic {
    run clock();
    for (n : 1 .. LONGEST) { run renew(n) }
    for (n : 0 .. DISKS - 1) { run write(n) }
    run read(0, 1); run read(0, 2); run read(1, 2)
  }
}
