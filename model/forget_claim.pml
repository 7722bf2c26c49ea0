/* Claims of one epoch of a host ID while a disk forgets: core/claim.cc, and forgetful.inc.
 *
 * The splitter is one step that takes an open door, since claim.pml shows that each disk has at
 * most one winner. Blind trust comes a fence time after the loss. By then each claim that
 * began before it is over. An OWNER stays one, so a second winner is found even if the first has
 * died. A third host may find disk 0 sound, and vouch for it, or pass on its blind trust.
 *
 * A joined host compares disks 1 and 2 at any pace, posts what only one has, and says so in its
 * pulse. A blind host waits for that or reads both itself: trust/unread_disks.cc. It may go blind
 * at any step of its claim. It does not wait for a disk that no running host reaches, which is the
 * search without await_unread_disks: see journal/bugs/H15.md.
 *
 * A host that boots in a crowd claims with no audit. Its look counts if every disk answers it:
 * io/quorum_read.cc. It may come to trust disk 0, in any way, at any step.
 *
 * small: HOSTS=2 UNAUDITED=1
 * large: HOSTS=2 UNAUDITED=2
 * large: HOSTS=3 UNAUDITED=0
 *
 * without audit breaks one_owner
 * without keep_what_was_seen breaks one_owner
 * without roll_call breaks one_owner
 * without session_of_the_look breaks one_owner
 * without await_unread_disks breaks one_owner
 * without leave_after_the_look breaks one_owner
 * without voucher_says_blind breaks one_owner
 * without compared_since_the_loss breaks one_owner
 * without pulse_after_the_posts breaks one_owner
 * without board_after_the_pulse breaks one_owner
 * without compare_doors breaks one_owner
 * without door_on_majority breaks one_owner
 * without untrusted_reads_all breaks one_owner
 * without bad_copy_is_no_answer breaks one_owner
 *
 * reach won_with_no_audit
 * reach won_on_an_audited_disk
 * reach won_on_blind_trust
 * reach won_on_a_vouched_disk
 */
#include "common.inc"
#include "forgetful.inc"

mtype = { audit, keep_what_was_seen, roll_call, session_of_the_look, await_unread_disks,
          leave_after_the_look, voucher_says_blind, compared_since_the_loss, pulse_after_the_posts,
          board_after_the_pulse, compare_doors, door_on_majority, untrusted_reads_all,
          bad_copy_is_no_answer };
mtype = { one_owner, won_on_an_audited_disk, won_on_blind_trust, won_on_a_vouched_disk,
          won_with_no_audit };
mtype = { IDLE, LOOKING, SPLITTING, CALLING, OWNER };

bool closed[DISKS];
bool recorded[DISKS];
bool compared;           /* In a comparison that a blind host would accept. */
bool found;              /* It showed the claim. */
bool posted;             /* The board on disks 1 and 2 says that the epoch was claimed. */
bool told;               /* The comparer's pulse tells of that comparison. */
bool vouched;            /* After an audit of every disk. */

mtype phase[HOSTS] = IDLE;
bool seen_closed[HOSTS];
byte answered[HOSTS];
byte copies[HOSTS];      /* The disks that have answered a look that needs them all. */
byte usable[HOSTS];      /* The disks that are in the same session as before the look. */
byte won[HOSTS];         /* In the current session. */
bool barred[HOSTS];      /* It is blind, and has yet to get leave to claim. */
bool blind[HOSTS];
byte early;              /* The hosts, as bits, whose claims began before the loss, and go on. */
hidden byte i;

/* What no later step reads is not stored, or three hosts would outgrow the memory. */
#define see(door) raise(seen_closed[h], (door) && (phase[h] == IDLE || phase[h] == LOOKING))
#define only_for(situation, value, otherwise) (TARGET == situation -> value : otherwise)

#define has_every_copy (copies[h] == ALL || is_majority(copies[h]) && !with(untrusted_reads_all))
#define closed_on(d) closed[d]
#define may_go_blind (forgotten && early == 0)
#define one_has(sector) (forgotten && sector[1] != sector[2])

/* Comparer::compare_until_it_fails and check_posts, on a host that lacks disk 0. Before the loss,
 * a majority has whatever was won. */
proctype comparer() {
  do
  :: d_step { !compared && (forgotten || !with(compared_since_the_loss)) ->
       compared = true;
       found = one_has(recorded) || with(compare_doors) && one_has(closed) }
  :: d_step { found -> posted = true }
  :: d_step { compared && (found == posted || !with(pulse_after_the_posts)) -> told = true }
  od
}

proctype host(byte h) {
  do
  :: d_step { phase[h] == IDLE && !barred[h] -> usable[h] = ALL; phase[h] = LOOKING;
       when(!forgotten, add(early, h)) }
  :: d_step { phase[h] == LOOKING && (is_majority(answered[h]) || has_every_copy) &&
              !seen_closed[h] && (!barred[h] || !with(leave_after_the_look)) ->
       answered[h] = 0; copies[h] = 0; phase[h] = SPLITTING }
  :: d_step { phase[h] == SPLITTING && is_majority(won[h]) -> phase[h] = CALLING }
  :: d_step { phase[h] == CALLING && roll_call_passed(won[h]) ->
       for (i : 0 .. HOSTS - 1) { check(one_owner, phase[i] != OWNER) }
       reach(won_on_an_audited_disk, session[h] == TRUSTED && has(won[h], 0));
       reach(won_with_no_audit, session[h] == NEW && has(won[h], 0));
       reach(won_on_blind_trust, blind[h] && has(won[h], 0));
       reach(won_on_a_vouched_disk, session[h] == VOUCHED && has(won[h], 0));
       phase[h] = OWNER; remove(early, h) }
  /* await_unread_disks */
  :: d_step { barred[h] && told ->
       when(with(board_after_the_pulse), see(posted)); barred[h] = false }
  :: d_step { barred[h] -> see(closed[1] | closed[2]); barred[h] = false }
  :: d_step { barred[h] && !with(await_unread_disks) -> see(posted); barred[h] = false }
  :: d_step { session[h] == BROKEN -> session[h] = NEW; remove(usable[h], 0); remove(won[h], 0) }
  :: d_step { session[h] == NEW ->
       when(with(keep_what_was_seen), see(closed[1] | closed[2]));
       session[h] = TRUSTED }
  :: d_step { session[h] == NEW && vouched ->
       answered[h] = 0; session[h] = only_for(won_on_a_vouched_disk, VOUCHED, TRUSTED) }
  :: d_step { session[h] == NEW && may_go_blind ->
       see(posted); answered[h] = 0; session[h] = TRUSTED; barred[h] = with(voucher_says_blind) }
  :: d_step { forgotten &&
              (!ANY_DISK(closed_on) || MAJORITY(closed_on) || !with(door_on_majority)) ->
       vouched = true }
  :: d_step { !forgotten -> closed[0] = false; recorded[0] = false; break_connections(); skip }
  od
}

proctype link(byte h; byte d) {
  do
  :: d_step { phase[h] == LOOKING && trusted ->
       see(closed[d]); add(answered[h], d) }
  :: d_step { phase[h] == LOOKING && h < UNAUDITED && connected ->
       see(closed[d]); add(copies[h], d) }
  :: d_step { phase[h] == LOOKING && d == 1 && !with(bad_copy_is_no_answer) -> add(copies[h], d) }
  :: d_step { phase[h] == SPLITTING && connected && !closed[d] &&
              (has(usable[h], d) || !with(session_of_the_look)) ->
       closed[d] = true; add(won[h], d) }
  :: d_step { phase[h] == CALLING && d == 0 && connected && has(won[h], d) -> heard[h] = true }
  :: d_step { phase[h] == OWNER && connected -> recorded[d] = true }
  /* An audit of disks 0 and d alone. */
  :: d_step { d != 0 && session[h] == NEW && may_go_blind ->
       see(closed[0] | closed[d] | recorded[d]);
       see(posted);
       session[h] = TRUSTED; barred[h] = true; blind[h] = only_for(won_on_blind_trust, true, false) }
  od
}

init {
  byte d;
  atomic {
    run comparer();
    for (i : 0 .. HOSTS - 1) {
      run host(i);
      for (d : 0 .. DISKS - 1) { run link(i, d) }
    }
  }
}
