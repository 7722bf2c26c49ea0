/* Claims of one epoch of a host ID while a disk forgets: hosts/claim.cc, and forgetful.inc.
 *
 * The splitter is one step that takes an open door, since claim.pml shows that each disk has at
 * most one winner. Blind trust is left out, though a joiner may have given it before it claims.
 *
 * small: HOSTS=2
 * large: HOSTS=3
 *
 * without audit breaks one_owner
 * without keep_what_was_seen breaks one_owner
 * without roll_call breaks one_owner
 * without session_of_the_look breaks one_owner
 *
 * reach won_on_an_audited_disk
 */
#include "common.inc"
#include "forgetful.inc"

mtype = { audit, keep_what_was_seen, roll_call, session_of_the_look };
mtype = { one_owner, won_on_an_audited_disk };
mtype = { IDLE, LOOKING, SPLITTING, CALLING, OWNER };

bool closed[DISKS];

mtype phase[HOSTS] = IDLE;
bool seen_closed[HOSTS];
byte answered[HOSTS];
byte usable[HOSTS];      /* The disks that are in the same session as before the look. */
byte won[HOSTS];         /* In the current session. */
hidden byte i;

proctype host(byte h) {
  do
  :: d_step { phase[h] == IDLE -> usable[h] = ALL; phase[h] = LOOKING }
  :: d_step { phase[h] == LOOKING && is_majority(answered[h]) && !seen_closed[h] ->
       answered[h] = 0; phase[h] = SPLITTING }
  :: d_step { phase[h] == SPLITTING && is_majority(won[h]) -> phase[h] = CALLING }
  :: d_step { phase[h] == CALLING && roll_call_passed(won[h]) ->
       for (i : 0 .. HOSTS - 1) { check(one_owner, phase[i] != OWNER) }
       reach(won_on_an_audited_disk, session[h] == TRUSTED && has(won[h], 0));
       phase[h] = OWNER }
  :: d_step { session[h] == BROKEN -> session[h] = NEW; remove(usable[h], 0); remove(won[h], 0) }
  :: d_step { session[h] == NEW ->
       when(with(keep_what_was_seen), raise(seen_closed[h], closed[1] | closed[2]));
       session[h] = TRUSTED }
  :: d_step { !forgotten -> closed[0] = false; break_connections(); skip }
  od
}

proctype link(byte h; byte d) {
  do
  :: d_step { phase[h] == LOOKING && trusted ->
       raise(seen_closed[h], closed[d]); add(answered[h], d) }
  :: d_step { phase[h] == SPLITTING && connected && !closed[d] &&
              (has(usable[h], d) || !with(session_of_the_look)) ->
       closed[d] = true; add(won[h], d) }
  :: d_step { phase[h] == CALLING && d == 0 && connected && has(won[h], d) -> heard[h] = true }
  od
}

init {
  byte d;
  atomic {
    for (i : 0 .. HOSTS - 1) {
      run host(i);
      for (d : 0 .. DISKS - 1) { run link(i, d) }
    }
  }
}
