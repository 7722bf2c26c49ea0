/* Verdicts across breaks of most connections: Probation::look_for_a_break and may_lack_last_pulses.
 *
 * The disks are alike, so they are one here. Its connections break at any step, any number of
 * times, and each break may be a restore that loses the pulses which the judge has yet to see. The
 * holder is cut off whenever it does not renew. Time moves in ticks.
 *
 * The code begins the judge's wait again at each break, and so gives no verdict while they keep
 * coming. CHEAPER is a rule that would, and is not built: see journal/breaks-and-verdicts.md. A
 * holder that finds its last pulse lost counts the next only once it has stood for two ticks. The
 * judge looks in every tick, and ignores the breaks that come after the holder would have expired.
 *
 * small: CHEAPER=0
 * small: CHEAPER=1
 *
 * without a_brief_break_counts breaks reset_first
 * without a_second_break_counts breaks reset_first
 * without an_intact_own_pulse_proves_nothing breaks reset_first
 * without holder_doubts_a_lossy_disk breaks reset_first CHEAPER=1
 * without judge_looks_in_every_tick breaks reset_first CHEAPER=1
 *
 * reach verdict_after_a_break
 * reach verdict_amid_breaks CHEAPER=1
 */
#include "common.inc"

mtype = { a_brief_break_counts, a_second_break_counts, an_intact_own_pulse_proves_nothing,
          holder_doubts_a_lossy_disk, judge_looks_in_every_tick };
mtype = { reset_first, verdict_after_a_break, verdict_amid_breaks };

#define EXPIRY 5
#define FENCE 6
#define RIPE 2
#define count_up(time) time = (time <= FENCE + EXPIRY -> time + 1 : time)

byte age;         /* Of the holder's last pulse that counted. */
bool was_lost;    /* The disk has lost that pulse, as the holder would find by reading it back. */
byte standing;    /* 1 more than the age of a pulse that does not count yet, or 0. */
byte unseen;      /* 1 more than the age of the disk's oldest pulse that the judge has not seen. */
byte silence;     /* Since the judge last saw a new pulse. */
byte waited = FENCE;    /* Since the last break that began its wait again. */
byte unbroken = FENCE;  /* Since the last break of all. */
bool has_waited_again;
bool has_looked;  /* In this tick. */

#define send() when(unseen == 0, unseen = 1)

/* A restore of one tick is all that a brief break hides, or that leaves the judge's own pulse. */
#define is_ignored(loses) \
  (!with(a_brief_break_counts) && unseen <= 1 || \
   !with(an_intact_own_pulse_proves_nothing) && (!(loses) || unseen <= 1) || \
   !with(a_second_break_counts) && has_waited_again || \
   CHEAPER && silence > EXPIRY)

inline break_connections(loses) {
  when(!is_ignored(loses), waited = 0; has_waited_again = true);
  when(loses && unseen > 0, was_lost = true; unseen = 0);
  standing = 0; unbroken = 0
}

active proctype world() {
  do
  :: d_step { has_looked || !CHEAPER || !with(judge_looks_in_every_tick) ->
       count_up(age); count_up(silence); count_up(waited); count_up(unbroken);
       when(unseen > 0, count_up(unseen)); when(standing > 0, count_up(standing));
       has_looked = false }
  :: d_step { break_connections(false) }
  :: d_step { break_connections(true) }

  /* The holder renews. */
  :: d_step { age < EXPIRY ->
       send();
       if
       :: CHEAPER && was_lost && with(holder_doubts_a_lossy_disk) ->
            when(standing == 0, standing = 1)
       :: else -> age = 0; was_lost = false
       fi }
  :: d_step { age < EXPIRY && standing > RIPE ->
       age = standing - 1; standing = 0; was_lost = false }

  /* The judge looks. */
  :: d_step { unseen > 0 -> unseen = 0; silence = 0; has_waited_again = false; has_looked = true }
  :: d_step { unseen == 0 ->
       has_looked = true;
       when(silence >= FENCE && waited >= FENCE,
            check(reset_first, age >= FENCE);
            reach(verdict_after_a_break, has_waited_again);
            reach(verdict_amid_breaks, unbroken == 0));
       skip }
  od
}
