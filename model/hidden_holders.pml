/* A holder that one silent rollback hides from a host that joins later, or until it has died:
 * core/doubts.cc, saw_every_grant in roster/verdicts.cc, and the joiner's looks in core/joiner.cc.
 * ripening.pml has the timing of two running hosts. This takes what it proves as given: a rollback
 * that hides a grant is long, unless the holder had leave, and a host that watches the disk catches
 * a long one. A catch ends the run, as Recovery then takes over.
 *
 * The holder H is granted a lease on disks A and B, perhaps by taking an offer, and has a write
 * queued at B when it dies. A may go back, once. Every other host reads any two disks, or all three.
 *
 * With COLD, no other host runs as H joins, and the rollback erases all of H. The rival is waiting
 * to join meanwhile. Otherwise H's ID shows, so the rival waits for H's verdict. It may ask at any
 * later time: after H's ID has had an heir, after that heir's own verdict, after B was voted out, or
 * after a restart. So it goes only by the disks.
 *
 * small: COLD=0
 * small: COLD=1
 *
 * without a_gap_leaves_a_doubt breaks drained
 * without leave_leaves_a_doubt breaks drained
 * without a_verdict_shows_a_lost_record breaks drained
 * without an_heir_posts_a_doubt breaks drained
 * without a_doubt_outlasts_an_heir breaks drained
 * without a_doubt_outlasts_a_vote breaks drained
 * without a_doubt_never_lapses breaks drained
 * without a_presenter_doubts breaks taken_once
 * without a_joiner_with_every_disk_looks breaks one_holder COLD=1
 * without a_missed_look_is_outwaited breaks one_holder COLD=1
 * without a_missed_host_is_drained_everywhere breaks drained COLD=1
 *
 * reach grant_after_a_doubt
 * reach no_doubt_beside_a_dead_disk
 * reach no_wait_after_a_quiet_start COLD=1
 */
#include "common.inc"

mtype = { a_gap_leaves_a_doubt, leave_leaves_a_doubt, a_verdict_shows_a_lost_record,
          an_heir_posts_a_doubt, a_doubt_outlasts_an_heir, a_doubt_outlasts_a_vote,
          a_doubt_never_lapses, a_presenter_doubts, a_joiner_with_every_disk_looks,
          a_missed_look_is_outwaited, a_missed_host_is_drained_everywhere };
mtype = { one_holder, drained, taken_once };
mtype = { grant_after_a_doubt, no_doubt_beside_a_dead_disk, no_wait_after_a_quiet_start };
mtype = { absent, joined, holding, dead };

#define A 1
#define B 2
#define C 4
#define ALL 7

mtype holder = absent;
bit was_granted, had_leave, took_the_offer;
byte shown_on;           /* The disks on which its claim is the ID's newest record. */
bit has_gone_back, was_long;
bit is_drained;          /* B, since the last verdict. */
bit is_out;              /* B. */
bit is_long_ago;

bit has_verdict, saw_every_grant, names_the_claim;  /* The notice. The last is its `highest`. */
bit has_heir, has_had_heir;

bit has_marked;          /* With COLD: the pioneer's mark is on A and B. */
bit rival_has_joined, rival_saw_it, rival_missed_a_look, has_outwaited;
byte rivals_disks = ALL;

byte heard;
bit doubts, watched;

inline choose_disks() {
  if
  :: heard = A | C
  :: !is_out -> heard = A | B
  :: !is_out -> heard = B | C
  :: !is_out -> heard = ALL
  fi
}

#define sees_the_claim ((shown_on & heard) != 0)
#define HEARD_ENOUGH (heard == ALL || is_out && !with(a_doubt_outlasts_a_vote))

active proctype faults() {
  do
  :: d_step { holder == absent && !rival_has_joined -> holder = joined; has_marked = COLD }
  :: atomic { holder == joined ->
       /* Its claim takes so long to ripen that a rival which keeps looking has read the mark. */
       if
       :: rival_missed_a_look = COLD
       :: rival_saw_it = COLD && (rivals_disks != ALL || with(a_joiner_with_every_disk_looks))
       fi;
       if :: had_leave = !COLD :: skip fi;
       if :: took_the_offer = !COLD :: skip fi;
       holder = holding; was_granted = true; shown_on = A | B }
  :: d_step { holder == joined || holder == holding -> holder = dead }
  :: atomic { was_granted && !has_gone_back && !has_verdict && !rival_has_joined ->
       if :: was_long = true :: had_leave fi;
       has_gone_back = true; shown_on = B; has_marked = false }
  :: d_step { has_verdict || has_outwaited -> is_drained = true }
  :: d_step { has_verdict && !is_out -> is_out = true }  /* A round waits for the verdict. */
  :: d_step { has_verdict -> is_long_ago = true }
  :: d_step { rivals_disks == ALL -> rivals_disks = A | C }
  od
}

active proctype others() {
  do
  :: atomic { !COLD && holder == dead && !has_verdict ->
       choose_disks();
       if :: watched = false :: !(was_long && (heard & A)) -> watched = true fi;
       has_verdict = true; names_the_claim = sees_the_claim;
       saw_every_grant = heard == ALL ||
                         (watched || !with(a_gap_leaves_a_doubt)) &&
                         !(had_leave && (heard & C) && with(leave_leaves_a_doubt)) }
  /* An heir's record is newer than the claim, and on a majority. */
  :: atomic { has_verdict && !has_had_heir ->
       choose_disks();
       when(names_the_claim && !sees_the_claim && with(an_heir_posts_a_doubt), saw_every_grant = false);
       when(!sees_the_claim, shown_on = 0);
       when(sees_the_claim, shown_on = ALL);
       has_heir = true; has_had_heir = true; names_the_claim = false }
  :: d_step { has_heir ->
       has_heir = false;
       when(!with(a_doubt_outlasts_an_heir), saw_every_grant = true) }
  od
}

active proctype rival() {
  do
  :: d_step { COLD && !rival_has_joined && holder != joined -> rival_has_joined = true }
  :: d_step { rival_has_joined && (holder == dead || holder == absent) -> has_outwaited = true }
  :: atomic { rival_has_joined ->
       heard = rivals_disks;
       doubts = heard != ALL && (rival_saw_it || rival_missed_a_look && with(a_missed_look_is_outwaited));
       if
       :: !sees_the_claim && (!doubts ||
          has_outwaited && (is_drained || !with(a_missed_host_is_drained_everywhere))) ->
            check(one_holder, holder != holding);
            check(drained, !was_granted || is_drained);
            reach(no_wait_after_a_quiet_start, heard != ALL && !has_outwaited)
       :: else
       fi }
  :: atomic { has_verdict ->
       choose_disks();
       doubts = (!is_long_ago || with(a_doubt_never_lapses)) &&
                (has_had_heir && !saw_every_grant && with(a_doubt_outlasts_an_heir) ||
                 !has_had_heir && !HEARD_ENOUGH &&
                 (!saw_every_grant ||
                  names_the_claim && !sees_the_claim && with(a_verdict_shows_a_lost_record)));
       if
       :: is_drained || !sees_the_claim && !doubts ->
            check(drained, !was_granted || is_drained);
            reach(grant_after_a_doubt, doubts && was_granted);
            reach(no_doubt_beside_a_dead_disk, heard == (A | C) && !is_drained)
       :: !sees_the_claim && (!doubts || !with(a_presenter_doubts)) ->
            check(taken_once, !took_the_offer)
       :: else
       fi }
  od
}
