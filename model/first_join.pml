/* The wait before a claim, and the head start: trust/probation.cc and trust/head_start.h.
 *
 * The disks are one here, with one ID. They are formatted at time 0, and can go back to that at any
 * step, which each running host takes for a sign. Hosts start at any time. A holder's renewal shows
 * it again, and one that does not renew is reset after FENCE ticks.
 *
 * small: HOSTS=3 FENCE=3
 *
 * without claim_waits breaks one_holder
 * without head_start_is_taken_once breaks one_holder
 * without head_start_ends breaks one_holder
 *
 * reach joined_at_once
 * reach joined_after_a_restore
 */
#include "common.inc"

mtype = { claim_waits, head_start_is_taken_once, head_start_ends };
mtype = { one_holder, joined_at_once, joined_after_a_restore };

bool up[HOSTS];
byte wait[HOSTS];
byte life[HOSTS];  /* Until a holder is reset. */
byte head_start = FENCE;
byte holders;
bool shown;
bool restored;
hidden byte i;

active [HOSTS] proctype host() {
  do
  :: d_step { !up[_pid] -> up[_pid] = true; wait[_pid] = FENCE }
  :: d_step { wait[_pid] > 0 && head_start > 0 && !shown ->
       wait[_pid] = 0; when(with(head_start_is_taken_once), head_start = 0);
       reach(joined_at_once, !restored) }
  :: d_step { up[_pid] && life[_pid] == 0 && !shown && (wait[_pid] == 0 || !with(claim_waits)) ->
       check(one_holder, holders == 0);
       reach(joined_after_a_restore, restored);
       holders++; life[_pid] = FENCE; shown = true }
  :: d_step { life[_pid] > 0 -> life[_pid] = FENCE; shown = true }
  od
}

active proctype world() {
  do
  :: d_step { shown -> shown = false; restored = true;
       for (i : 0 .. HOSTS - 1) { when(up[i], wait[i] = FENCE) }; skip }
  :: d_step { when(with(head_start_ends), count_down(head_start));
       for (i : 0 .. HOSTS - 1) {
         when(life[i] == 1, holders--; up[i] = false; wait[i] = 0);
         count_down(life[i]); count_down(wait[i])
       }; skip }
  od
}
