/* Disks that are restored to before the timers grew: trust/probation.cc.
 *
 * The restore is at time 0, and a holder that is cut off then runs for LONG ticks. The disks tell a
 * newcomer to wait for SHORT. Hosts start at any time, and each machine may have noted the longer
 * timers. Those that have not can vote too soon: journal/bugs/T800.md.
 *
 * small: HOSTS=3 SHORT=2 LONG=4
 *
 * without machine_recalls breaks outlasts_the_holder
 * without no_word_is_taken breaks outlasts_the_holder
 *
 * reach voted_after_the_long_wait
 */
#include "common.inc"

mtype = { machine_recalls, no_word_is_taken };
mtype = { outlasts_the_holder, voted_after_the_long_wait };

byte life = LONG;
byte wait[HOSTS];
bool some_host_votes;
hidden byte i;

active [HOSTS] proctype host() {
  bool has_noted;
  if :: has_noted = true :: skip fi;
  wait[_pid] = (has_noted && with(machine_recalls) -> LONG : SHORT);
end:
  d_step { wait[_pid] == 0 || (some_host_votes && !(has_noted && with(no_word_is_taken))) ->
    check(outlasts_the_holder, life == 0 || !has_noted);
    reach(voted_after_the_long_wait, has_noted);
    some_host_votes = true }
}

active proctype clock() {
  do
  :: d_step { count_down(life); for (i : 0 .. HOSTS - 1) { count_down(wait[i]) }; skip }
  od
}
