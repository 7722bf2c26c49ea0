/* A verdict past a bad slot, in discrete time: io/pulses.cc and verdicts.cc.
 *
 * One disk that the host and its judge share. ring.pml shows that no slot falls, so a slot is its
 * highest pulse, and a pulse is its date. Any slot may wait for a drain check, so the host picks
 * freely among those that its rule allows. A pulse may also count on other disks, where the judge
 * sees it. The judge may find any slots bad in any read, as when only its own path garbles them.
 * The disk may lose the whole ring once, and the host may go on counting what it acknowledged.
 * From some pulse on, the host's span may be GROWTH longer.
 *
 * small: SLOTS=2 TICKS=8 FENCE=3 COVER=1 GROWTH=0
 * small: SLOTS=3 TICKS=5 FENCE=2 COVER=1 GROWTH=0
 * small: SLOTS=2 TICKS=7 FENCE=2 COVER=1 GROWTH=1
 * large: SLOTS=2 TICKS=11 FENCE=3 COVER=2 GROWTH=0
 * large: SLOTS=2 TICKS=9 FENCE=2 COVER=2 GROWTH=1
 *
 * without cover_is_another_slot breaks reset_before_verdict
 * without late_pulse_goes_twice breaks reset_before_verdict
 * without wait_out_the_cover breaks reset_before_verdict
 * without settle_for_the_cover breaks reset_before_verdict
 * without one_bad_slot_at_most breaks reset_before_verdict
 * without longer_span_goes_twice breaks reset_before_verdict FENCE=2 GROWTH=1
 *
 * reach retired_past_a_hidden_pulse
 * reach sent_one_twice
 */
#include "common.inc"

mtype = { cover_is_another_slot, late_pulse_goes_twice, wait_out_the_cover, settle_for_the_cover,
          one_bad_slot_at_most, longer_span_goes_twice };
mtype = { reset_before_verdict };
mtype = { retired_past_a_hidden_pulse, sent_one_twice };

/* Dates begin at 1, which is the claim's. 0 is no pulse. */
byte now = 1;

byte stored[SLOTS];
byte lost_at;

/* The host. Its expiry is its fence time, which is the worst case. */
byte newest = 1;
byte counted = 1;
byte acknowledged[SLOTS];
byte has_newest;
byte grown_at;
#define span(pulse) (FENCE + (grown_at > 0 && pulse >= grown_at -> GROWTH : 0))
#define deadline(pulse) (pulse + span(pulse) * with(longer_span_goes_twice))
#define live (now < counted + span(counted))

/* The judge. It has seen the claim, and `bound` is when it first saw its highest pulse. */
byte seen = 1;
byte bound = 1;
#define settled(extra) (lost_at == 0 || now >= lost_at + FENCE + GROWTH + (extra))

hidden byte i, covering, found, bad;

inline see(pulse) { when(pulse > seen, seen = pulse; bound = now) }

proctype host() {
  do
  :: d_step { now < TICKS -> now++ }
  :: d_step { live && counted == newest && now > newest -> newest = now; has_newest = 0 }
  :: d_step { live && counted == newest && now > newest && GROWTH > 0 && grown_at == 0 ->
       newest = now; has_newest = 0; grown_at = now }
  :: d_step { live && counted < newest -> counted = newest; see(newest) }
  :: d_step { live && counted < newest && has_newest != 0 ->
       covering = 0;
       for (i : 0 .. SLOTS - 1) {
         when(acknowledged[i] > 0 &&
              (deadline(acknowledged[i]) + COVER >= deadline(newest) ||
               !with(late_pulse_goes_twice)), covering++)
       }
       when(covering >= 1 + with(cover_is_another_slot),
            reach(sent_one_twice, has_newest == 3 && newest > counted + COVER); counted = newest) }
  :: d_step { lost_at == 0 ->
       lost_at = now;
       for (i : 0 .. SLOTS - 1) { stored[i] = 0 }
       skip }
  od
}

/* A write may land unanswered. */
proctype slot(byte s) {
  do
  :: d_step { live -> stored[s] = newest }
  :: d_step { live -> stored[s] = newest; acknowledged[s] = newest; add(has_newest, s) }
  od
}

proctype read(byte bad_slots) {
  do
  :: d_step {
       found = 0; bad = 0;
       for (i : 0 .. SLOTS - 1) {
         if :: has(bad_slots, i) -> bad++ :: else -> raise(found, stored[i]) fi
       }
       see(found);
       if
       :: bad == 0 && now >= bound + span(seen) && settled(0) -> check(reset_before_verdict, !live)
       :: (bad == 1 || bad > 1 && !with(one_bad_slot_at_most)) &&
          now >= bound + span(seen) + COVER * with(wait_out_the_cover) &&
          settled(COVER * with(settle_for_the_cover)) ->
            check(reset_before_verdict, !live); reach(retired_past_a_hidden_pulse, counted > seen)
       :: else
       fi }
  od
}

init {
  atomic {
    run host();
    for (i : 0 .. SLOTS - 1) { run slot(i) }
    for (i : 0 .. (1 << SLOTS) - 1) { run read(i) }
  }
}
