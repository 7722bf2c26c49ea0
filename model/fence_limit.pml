/* The limit on fence times, and its lowering: Cluster::fence_limit and Retimer::lower_limit.
 *
 * A span is short or long, and so is the limit, which starts long. The disks are alike, so they are
 * one here. A copy of them is made at any step, and a newcomer that no peer vouches for may be
 * shown it at any later one. It must wait for every host's span, whatever has been set since.
 *
 * retiming.pml shows that no span is long unless a census has allowed it, and that the setting
 * awaits a long span until none is left. Here one host runs from the start, and one joins later. A
 * host hears of the lower limit at any time, and from the pulses that its own census reads.
 *
 * small:
 *
 * without newcomers_await_the_limit breaks waits_long_enough
 * without two_steps breaks waits_long_enough
 * without every_host_promises breaks waits_long_enough
 * without a_census_hears_the_limit breaks waits_long_enough
 *
 * reach a_short_wait
 */
#include "common.inc"

mtype = { newcomers_await_the_limit, two_steps, every_host_promises, a_census_hears_the_limit };
mtype = { waits_long_enough, a_short_wait };

bool joined[2] = false;
bool has_heard[2];    /* Of the lower limit. Its next pulse says so. */
bool has_promised[2];
bool is_long[2];      /* Its span. */
bool allows_long, awaits_long;  /* The setting. */
bool is_proposed, is_confirmed; /* The lower limit. */
bool has_a_copy, copy_waits_long;

active [2] proctype host() {
  bool me = _pid;
  do
  :: d_step { !joined[me] -> joined[me] = true }
  :: d_step { is_proposed -> has_heard[me] = true }
  :: d_step { joined[me] -> has_promised[me] = has_heard[me] }
  :: d_step { joined[me] && allows_long && !has_heard[me] -> is_long[me] = true }
  :: d_step { is_long[me] && (!allows_long || has_heard[me]) -> is_long[me] = false }

  /* Its census for longer timers, and the two steps of shorter ones. */
  :: d_step { joined[me] ->
       when((has_promised[0] || has_promised[1]) && with(a_census_hears_the_limit),
            has_heard[me] = true);
       when(!has_heard[me], allows_long = true; awaits_long = true);
       skip }
  :: d_step { joined[me] -> allows_long = false }
  :: d_step { joined[me] && !allows_long && !is_long[0] && !is_long[1] -> awaits_long = false }

  /* The operator's command. */
  :: d_step { joined[me] ->
       is_proposed = true; has_heard[me] = true; when(!with(two_steps), is_confirmed = true); skip }
  :: d_step { joined[me] && has_heard[me] && !awaits_long &&
              (has_promised[me] && (has_promised[!me] || !joined[!me]) ||
               !with(every_host_promises)) ->
       is_confirmed = true }
  od
}

active proctype newcomer() {
  do
  :: d_step { has_a_copy = true;
       copy_waits_long = awaits_long || !is_confirmed && with(newcomers_await_the_limit) }
  :: d_step { has_a_copy && !copy_waits_long ->
       check(waits_long_enough, !is_long[0] && !is_long[1]);
       reach(a_short_wait, joined[0] && joined[1]) }
  od
}
