/* Claims that ripen, in ticks of one renewal: core/ripening.cc and io/loss_watch.h.
 *
 * Disk 0 goes back once to any earlier moment, and breaks no connection. The others are honest.
 * USES0 and USES1 are the sets of disks that the two hosts use, of PLACES. A host may pause at any
 * step, and is reset once it has sent no pulse for FENCE ticks. It has no verdict before that: see
 * returns.pml. A host that catches the loss stops there, as Recovery then takes over.
 *
 * After the rollback, host 1 may start afresh, with no pulse that it could miss.
 *
 * With GONE, host 0 learns at some time that the disk which it lacks is gone, and puts that in the
 * marks. No host reaches that disk then, so every earlier claim is on the others. But it may come
 * back, and host 1 then uses it until it reads the marks.
 *
 * With LEAVE, host 0 lacks a disk, and host 1 has them all until it loses another. A survey gives
 * host 0 leave for that many ticks, unless it finds host 1 late or that loss RIPE ticks old: see
 * laggards.pml. It ignores a host that has had its verdict, and dates the marks. Host 0 does not wait
 * under leave that is ripe, and otherwise gives up. Host 1 can learn of that only from the marks on disk 0.
 *
 * small: RIPE=2 FENCE=4 PLACES=3 USES0=3 USES1=5 GONE=0 LEAVE=0
 * small: RIPE=2 FENCE=4 PLACES=3 USES0=7 USES1=5 GONE=0 LEAVE=0
 * small: RIPE=2 FENCE=4 PLACES=5 USES0=15 USES1=19 GONE=0 LEAVE=0
 * small: RIPE=2 FENCE=4 PLACES=3 USES0=3 USES1=5 GONE=1 LEAVE=0
 * large: RIPE=2 FENCE=4 PLACES=3 USES0=3 USES1=5 GONE=0 LEAVE=2
 * large: RIPE=2 FENCE=6 PLACES=3 USES0=3 USES1=5 GONE=0 LEAVE=0
 *
 * without claims_ripen breaks one_holder
 * without rounds_are_apart breaks one_holder
 * without claim_is_written_again breaks one_holder
 * without pulse_is_read_back breaks one_holder
 * without gaps_need_check_ins breaks one_holder
 * without a_start_ends_a_gap breaks one_holder
 * without a_silent_host_may_predate_a_gap breaks one_holder
 * without check_in_names_its_record breaks one_holder
 * without a_bare_majority_ripens breaks one_holder PLACES=5 USES0=7 USES1=25
 * without leave_is_a_gap breaks one_holder LEAVE=2
 * without leave_ripens breaks one_holder LEAVE=2
 * without a_loss_reads_the_marks breaks one_holder LEAVE=2
 * without the_marks_are_watched breaks one_holder LEAVE=2
 * without leave_needs_sure_verdicts breaks one_holder LEAVE=2
 * without gone_mark_is_old breaks one_holder GONE=1
 *
 * reach ripe_grant
 * reach takeover
 * reach grant_after_check_in
 * reach grant_at_once USES0=7
 * reach grant_at_once PLACES=5 USES0=15 USES1=19
 * reach grant_at_once GONE=1
 * reach grant_at_once LEAVE=2
 */
#include "common.inc"

mtype = { claims_ripen, rounds_are_apart, claim_is_written_again, pulse_is_read_back,
          gaps_need_check_ins, check_in_names_its_record, a_bare_majority_ripens,
          gone_mark_is_old, leave_is_a_gap, leave_ripens, a_loss_reads_the_marks, the_marks_are_watched,
          leave_needs_sure_verdicts, a_start_ends_a_gap, a_silent_host_may_predate_a_gap };
mtype = { one_holder };
mtype = { ripe_grant, takeover, grant_after_check_in, grant_at_once };
mtype = { idle, claimed, ripening, claimed_again, holding, out, reset };

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define grow(age, most) age = (age < (most) -> age + 1 : age)
#define unused(h) (PLACES - size((h == 0 -> USES0 : USES1)))
#define shares_two(h) (unused(h) + 2 <= PLACES / 2 + 1 || PLACES > 3 && !with(a_bare_majority_ripens))
#define SHARE_AN_HONEST_DISK ((USES0 & USES1 & ~1) != 0)

/* What a disk has of each host. Bit 0 of `pulses` is the last, and bit 1 the one before.
 * `was_silent` says that the host's last pulse is RIPE older than its rival's last before any gap. */
typedef Disk { bit claim[2]; byte pulses[2] = 3; byte pulse_age[2]; bit was_silent[2]; bit gone; bit dated };
Disk liar, old;
bit honest_claim[2];
bit has_copy, has_lied;

mtype state[2] = idle;
byte claim_age[2];
byte pulse_age[2], earlier_age[2];  /* Of its last two pulses. */
bit has_read_back[2];               /* The earlier one, so that the next may go over it. */
byte telling[2];                    /* The pulses whose read-back would cover its first search. */
bit is_watched[2];
bit has_gap[2];
bit hears[2];                       /* Its rival has sent a pulse since that gap. */
bit checked_in[2];
bit knows_gone;
byte gone_age;

#define LEAVE_IS_OUTLASTED (RIPE + LEAVE - 1 + RIPE)  /* The last claim under it is then ripe. */
bit has_lost = LEAVE == 0;
byte loss_age;
byte leave_left, leave_age;
byte leave_telling;                 /* As `telling`, for the time when the leave began. */
bit is_leave_watched;
bit has_read_marks = LEAVE == 0, fears_leave;

#define RECENT_PULSES(h) ((pulse_age[h] < RIPE) | (earlier_age[h] < RIPE) << 1)
#define is_done(h) (state[h] == holding || state[h] == out || state[h] == reset)
#define runs(h) (state[h] != reset)
#define is_judged(h) (!runs(h))
#define sees_rival(h) ((liar.claim[1 - h] || SHARE_AN_HONEST_DISK && honest_claim[1 - h]) && \
                       !is_judged(1 - h) || h == 1 && liar.gone)
#define has_no_doubt(h) (!has_gap[h] || checked_in[h] || !with(gaps_need_check_ins) || \
                         liar.was_silent[1 - h] || is_judged(1 - h))
#define HAS_RIPE_LEAVE (leave_left > 0 && (leave_age == RIPE || !with(leave_ripens)) && \
                        (is_leave_watched && has_no_doubt(0) || !with(leave_needs_sure_verdicts)))
#define needs_no_wait(h) (shares_two(h) || !with(claims_ripen) || h == 0 && HAS_RIPE_LEAVE || \
                          h == 0 && knows_gone && (gone_age >= RIPE || !with(gone_mark_is_old)))

hidden byte i;

inline copy(to, from) {
  for (i : 0 .. 1) {
    to.claim[i] = from.claim[i]; to.pulses[i] = from.pulses[i]; to.pulse_age[i] = from.pulse_age[i];
    to.was_silent[i] = from.was_silent[i]
  }
  to.gone = from.gone; to.dated = from.dated
}

inline note_gap(h) { has_gap[h] = !is_done(h); hears[h] = 0; checked_in[h] = 0 }

inline end_leave() { leave_left = 0; leave_age = 0; leave_telling = 0; is_leave_watched = false }

inline end_bid(h, next) {
  state[h] = next; claim_age[h] = 0; telling[h] = 0; is_watched[h] = 0;
  when(h == 0 && next != claimed_again, end_leave());
  when(is_done(h), note_gap(h); liar.was_silent[1 - h] = 0; old.was_silent[1 - h] = 0)
}

inline grant(h) {
  check(one_holder, state[1 - h] != holding);
  reach(takeover, liar.claim[1 - h]);
  end_bid(h, holding)
}

inline withdraw(h) { liar.claim[h] = 0; honest_claim[h] = 0; end_bid(h, out) }

proctype world() {
  do
  :: d_step {
       when(knows_gone, grow(gone_age, RIPE));
       for (i : 0 .. 1) {
         when(!SHARE_AN_HONEST_DISK && !GONE,
              grow(liar.pulse_age[i], RIPE); when(has_copy, grow(old.pulse_age[i], RIPE)));
         grow(pulse_age[i], FENCE); grow(earlier_age[i], RIPE);
         when(state[i] == claimed || state[i] == ripening, grow(claim_age[i], RIPE));
         when(pulse_age[i] == FENCE, end_bid(i, reset))
       }
       when(fears_leave && loss_age < LEAVE_IS_OUTLASTED && runs(1), note_gap(1));
       when(LEAVE > 0 && has_lost, grow(loss_age, LEAVE_IS_OUTLASTED));
       count_down(leave_left);
       grow(leave_age, RIPE);
       when(leave_left == 0, end_leave()) }
  :: d_step { !has_lost -> has_lost = true }
  :: d_step { LEAVE > 0 && (state[0] == idle || state[0] == claimed) && pulse_age[0] < RIPE &&
              (is_judged(1) || liar.pulse_age[1] < RIPE && loss_age < RIPE) ->
       when(leave_left == 0, leave_telling = RECENT_PULSES(0));
       leave_left = LEAVE; liar.dated = true }
  :: d_step { !has_read_marks && !is_done(1) && has_lost &&
              (loss_age >= RIPE || !with(a_loss_reads_the_marks)) ->
       has_read_marks = true;
       when(state[1] == ripening && with(the_marks_are_watched),
            is_watched[1] = false; telling[1] = RECENT_PULSES(1));
       fears_leave = liar.dated && with(leave_is_a_gap);
       when(fears_leave, note_gap(1); liar.was_silent[0] = false; old.was_silent[0] = false) }
  :: d_step { !has_copy && !has_lied -> copy(old, liar); has_copy = true }
  :: d_step { has_copy ->
       copy(liar, old); has_copy = false; has_lied = true;
       for (i : 0 .. 1) { old.claim[i] = 0; old.pulses[i] = 3; old.pulse_age[i] = 0; old.was_silent[i] = 0 }
       old.gone = 0; old.dated = 0 }
  :: d_step { has_lied && state[1] == idle ->
       liar.pulses[1] = 3; has_gap[1] = false;
       when(with(a_start_ends_a_gap), note_gap(1));
       liar.was_silent[0] = liar.pulse_age[0] >= RIPE && !with(a_silent_host_may_predate_a_gap) }
  :: d_step { GONE && !knows_gone && runs(0) && !honest_claim[1] -> knows_gone = true; liar.gone = true }
  od
}

proctype renewals(byte h) {
  do
  :: d_step { runs(h) && !has_read_back[h] ->
       has_read_back[h] = true;
       if
       :: has(liar.pulses[h], 1) -> when(has(telling[h], 1), is_watched[h] = true);
            when(h == 0 && has(leave_telling, 1), is_leave_watched = true)
       :: else -> when(state[h] != holding, withdraw(h))
       fi }
  :: d_step { runs(h) && has_read_back[h] && pulse_age[h] > 0 ->
       when(pulse_age[h] >= RIPE, note_gap(h));
       liar.pulses[h] = (liar.pulses[h] << 1 | 1) & 3; liar.pulse_age[h] = 0;
       liar.was_silent[h] = false;
       when(!has_gap[h] && !is_done(h),
            liar.was_silent[1 - h] = liar.pulse_age[1 - h] >= RIPE;
            old.was_silent[1 - h] = old.pulse_age[1 - h] >= RIPE);
       when(has_copy, old.pulses[h] = old.pulses[h] << 1 & 3);
       when(state[h] == ripening, telling[h] = (telling[h] << 1 | 1) & 3);
       when(h == 0 && leave_left > 0, leave_telling = (leave_telling << 1 | 1) & 3);
       earlier_age[h] = (pulse_age[h] < RIPE -> pulse_age[h] : RIPE); pulse_age[h] = 0;
       has_read_back[h] = false;
       when(has_gap[1 - h], hears[1 - h] = true) }
  /* Its record may be written again at any time, or never. */
  :: d_step { runs(h) && honest_claim[h] -> liar.claim[h] = true }
  /* The rival's pulse names a record, which must show. */
  :: d_step { hears[h] && (liar.claim[1 - h] == honest_claim[1 - h] ||
                           !with(check_in_names_its_record)) -> checked_in[h] = true }
  od
}

#define is_sure(h) ((h == 0 || has_read_marks && (!fears_leave || loss_age >= LEAVE_IS_OUTLASTED)) && \
                    (is_watched[h] || !with(pulse_is_read_back)) && has_no_doubt(h))

proctype ballot(byte h) {
  do
  :: d_step { state[h] == idle && (h == 1 -> has_lost : !GONE && LEAVE == 0 || needs_no_wait(0)) ->
       liar.claim[h] = true; honest_claim[h] = true; state[h] = claimed }
  :: d_step { state[h] == claimed ->
       if
       :: sees_rival(h) || h == 0 && LEAVE > 0 && !needs_no_wait(0) -> withdraw(h)
       :: !sees_rival(h) && needs_no_wait(h) -> reach(grant_at_once, true); grant(h)
       :: else ->
            state[h] = ripening;
            telling[h] = RECENT_PULSES(h)
       fi }
  :: d_step { state[h] == ripening && is_sure(h) &&
              (claim_age[h] == RIPE || !with(rounds_are_apart)) ->
       when(with(claim_is_written_again), liar.claim[h] = true);
       end_bid(h, claimed_again) }
  :: d_step { state[h] == claimed_again ->
       if
       :: sees_rival(h) -> withdraw(h)
       :: else -> reach(ripe_grant, true); reach(grant_after_check_in, checked_in[h] && hears[h]); grant(h)
       fi }
  od
}

init {
  atomic { run world(); run renewals(0); run renewals(1); run ballot(0); run ballot(1) }
}
