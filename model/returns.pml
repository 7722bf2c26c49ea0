/* Verdicts beside a disk that goes back, in ticks of one renewal: core/renewal_limit.h and
 * Roster::verdict_due.
 *
 * Disk 0 goes back once to any earlier moment, and breaks no connection. The host renews at any time
 * before its deadline, on any majority, and its pulse names any majority or none. The judge hears
 * the disks in HEARS. It catches a rollback of RIPE ticks or more, unless that lies in a gap of its
 * own pulses: see ripening.pml. It needs a tick to do so.
 *
 * small: RIPE=2 SLACK=1 FENCE=4 HEARS=5
 * small: RIPE=2 SLACK=1 FENCE=4 HEARS=7
 * large: RIPE=3 SLACK=2 FENCE=6 HEARS=5
 *
 * without a_return_ripens breaks reset_first
 * without the_later_pulse_is_on_the_named_disks breaks reset_first
 * without a_verdict_has_slack breaks reset_first
 * without the_judge_shares_two_named_disks breaks reset_first
 * without a_gap_puts_off_a_verdict breaks reset_first
 *
 * reach prompt_verdict
 * reach late_verdict
 * reach limit_is_lifted
 */
#include "common.inc"

mtype = { a_return_ripens, the_later_pulse_is_on_the_named_disks, a_verdict_has_slack,
          the_judge_shares_two_named_disks, a_gap_puts_off_a_verdict };
mtype = { reset_first };
mtype = { prompt_verdict, late_verdict, limit_is_lifted };

#define size(set) (has((set), 0) + has((set), 1) + has((set), 2))
#define grow(age, most) age = (age < (most) -> age + 1 : age)
#define OLDEST (2 * FENCE)
#define NONE 255

/* The newest pulse on disk 0, on its copy, and on the honest disks that the judge hears. */
typedef Pulse { byte age; byte names = 7 };
Pulse liar, old, honest;
bit has_copy, has_lied, is_in_a_gap;
byte copy_age;

byte left = FENCE;      /* Until the host's deadline. */
byte last_age;          /* Of its newest pulse. */
/* By age, the pulses that a judge may take for the last: what each names, or NONE, and for how long
 * the next has stood. */
byte names[FENCE + SLACK + 1] = NONE, stood[FENCE + SLACK + 1];

byte gap_age = FENCE;   /* Since the judge's last gap ended. */
bit has_caught;

#define seen_age (liar.age < honest.age -> liar.age : honest.age)
#define seen_names (liar.age < honest.age -> liar.names : honest.names)

hidden byte i, limit;

inline put(pulse, new_age, new_names) { pulse.age = new_age; pulse.names = new_names }

proctype world() {
  do
  :: d_step {
       grow(liar.age, OLDEST); grow(honest.age, OLDEST); grow(last_age, FENCE);
       when(has_copy, grow(old.age, OLDEST); grow(copy_age, RIPE));
       when(!is_in_a_gap, grow(gap_age, FENCE));
       count_down(left);
       for (i : 1 .. FENCE + SLACK) {
         limit = FENCE + SLACK - i;
         names[limit + 1] = (left > 0 -> names[limit] : NONE);
         stood[limit + 1] = (names[limit + 1] == NONE || limit + 1 == last_age -> 0 : stood[limit]);
         when(names[limit + 1] != NONE && limit + 1 != last_age, grow(stood[limit + 1], RIPE))
       }
       names[0] = NONE }
  :: d_step { !has_copy && !has_lied -> put(old, liar.age, liar.names); has_copy = true }
  :: d_step { has_copy && !is_in_a_gap -> is_in_a_gap = true; gap_age = 0 }
  :: d_step { has_copy ->
       has_caught = copy_age == RIPE && !is_in_a_gap;
       put(liar, old.age, old.names); put(old, 0, 7);
       has_copy = false; has_lied = true; copy_age = 0; is_in_a_gap = false }
  od
}

proctype renewal(byte disks; byte word) {
  do
  :: d_step { left > 0 && last_age > 0 ->
       when(has(disks, 0), put(liar, 0, word));
       when((disks & HEARS & ~1) != 0, put(honest, 0, word));
       limit = FENCE;
       for (i : 1 .. FENCE + SLACK) {
         if
         :: names[i] == NONE
         :: names[i] != NONE &&
            (stood[i] == RIPE || !with(a_return_ripens) || (names[i] & ~disks) == 0 ||
             size(names[i] & disks) == 2 && !with(the_later_pulse_is_on_the_named_disks)) ->
              reach(limit_is_lifted, stood[i] == RIPE && i > RIPE + 1); names[i] = NONE; stood[i] = 0
         :: else -> limit = FENCE + SLACK - i; when(limit > FENCE, limit = FENCE)
         fi
       }
       raise(left, limit); last_age = 0; names[0] = word }
  od
}

#define TRUSTS_THE_WORD (size(seen_names & HEARS) >= 2 || !with(the_judge_shares_two_named_disks))
#define IS_SURE (seen_age >= FENCE + SLACK * with(a_verdict_has_slack) && TRUSTS_THE_WORD && \
                 (gap_age == FENCE || !with(a_gap_puts_off_a_verdict)))

/* A rollback after the proof of the expiry erases nothing that counts, so the longest wait is as if
 * the host had renewed until then. */
proctype judge() {
  do
  :: d_step { !has_caught && (HEARS == 7 -> seen_age >= FENCE : IS_SURE) ->
       check(reset_first, left == 0); reach(prompt_verdict, seen_age == FENCE + SLACK) }
  :: d_step { !has_caught && seen_age == OLDEST && (gap_age == FENCE || !has_lied) ->
       check(reset_first, left == 0); reach(late_verdict, !IS_SURE) }
  od
}

init {
  atomic {
    names[0] = 7;
    run world(); run judge();
    for (i : 0 .. 3) {
      limit = (i == 3 -> 7 : 7 & ~(1 << i));
      run renewal(limit, 0); run renewal(limit, 3); run renewal(limit, 5); run renewal(limit, 6);
      run renewal(limit, 7)
    }
  }
}
