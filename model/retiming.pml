/* Changing the longest span while hosts run: layout/timer_setting.h and admin/retimer.cc.
 *
 * A span is short or long. spans.pml shows that a judge is right if it waits as long for a new
 * connection as any span that was earned before it. Host 0 has joined, and host 1 joins at any
 * time, with whatever it has heard by then. Either may propose and confirm. A disk is each host's
 * record, which holds a setting's number, and disk 0 may lose all once. Pulses and the marks pass
 * settings on at any time, or never.
 *
 * small: SETTINGS=2 LONG_AT_FIRST=0
 * small: SETTINGS=2 LONG_AT_FIRST=1
 * large: SETTINGS=3 LONG_AT_FIRST=0
 * large: SETTINGS=3 LONG_AT_FIRST=1
 *
 * without proposal_on_every_disk breaks waits_long_enough
 * without every_host_adopts breaks waits_long_enough
 * without spans_have_shrunk breaks waits_long_enough LONG_AT_FIRST=1
 * without newcomers_read_to_grow breaks waits_long_enough LONG_AT_FIRST=1
 * without newcomers_read_to_judge breaks waits_long_enough
 *
 * reach lowered_again LONG_AT_FIRST=1
 * reach judged_before_joining
 */
#include "common.inc"

mtype = { proposal_on_every_disk, every_host_adopts, spans_have_shrunk, newcomers_read_to_grow,
          newcomers_read_to_judge };
mtype = { waits_long_enough, lowered_again, judged_before_joining };

/* Sets of settings. Number 1 is the first, and 0 is no record. */
byte used = 2, wanted = 2 * LONG_AT_FIRST, awaited = 2 * LONG_AT_FIRST, allowed = 2 * LONG_AT_FIRST;

byte records[2 * DISKS];
#define record(h, d) records[(h) * DISKS + (d)]
bool lost;

byte known[2] = 1;
bool joined[2], enrolled[2], read_since_the_loss[2], is_long[2], was_long_at_the_loss[2];
byte spread[2];  /* The proposal that its own record had on every disk before its census. */

#define shown(h, a, b) MAX(record(h, a), record(h, b))
#define copies(h, n) ((record(h, 0) >= n) + (record(h, 1) >= n) + (record(h, 2) >= n))
#define is_open(n) (has(awaited, n) != has(allowed, n))
#define may_judge(h) (enrolled[h] || read_since_the_loss[h] || !with(newcomers_read_to_judge))

inline post(h, n, want, await, allow) {
  when(want, add(wanted, n)); when(await, add(awaited, n)); when(allow, add(allowed, n));
  add(used, n); known[h] = n; spread[h] = 0
}

proctype host(byte h) {
  do
  :: d_step { !joined[h] && copies(h, 1) >= 2 -> joined[h] = true }
  :: d_step { raise(known[h], known[1 - h]) }
  :: d_step { joined[h] && has(allowed, known[h]) &&
              (enrolled[h] || !with(newcomers_read_to_grow)) -> is_long[h] = true }
  :: d_step { is_long[h] = false; was_long_at_the_loss[h] = false }
  :: d_step { joined[h] && is_open(known[h]) &&
              copies(h, known[h]) >= 2 + with(proposal_on_every_disk) -> spread[h] = known[h] }
  :: d_step { was_long_at_the_loss[1 - h] && may_judge(h) ->
       check(waits_long_enough, has(awaited, known[h])); reach(judged_before_joining, !joined[h]) }
  od
}

/* A census reads every disk, and the other host's pulse. */
proctype number(byte h; byte n) {
  do
  :: d_step { joined[h] && n > known[h] && !has(used, n) ->
       post(h, n, true, true, has(allowed, known[h])) }
  :: d_step { joined[h] && n > known[h] && !has(used, n) ->
       post(h, n, false, has(awaited, known[h]), false) }
  :: d_step { spread[h] == known[h] && n > known[h] && !has(used, n) &&
              (copies(1 - h, 1) == 0 || known[1 - h] == known[h] || !with(every_host_adopts)) &&
              (has(wanted, known[h]) || !with(spans_have_shrunk) ||
               !is_long[h] && !is_long[1 - h]) ->
       reach(lowered_again, allowed != 0 && !has(wanted, known[h]));
       post(h, n, has(wanted, known[h]), has(wanted, known[h]), has(wanted, known[h])) }
  od
}

proctype disks(byte h; byte a; byte b) {
  do
  :: d_step { record(h, a) = known[h] }
  :: d_step { raise(known[h], shown(1 - h, a, b));
              enrolled[h] = joined[h]; read_since_the_loss[h] = lost }
  od
}

init {
  byte h, n;
  atomic {
    joined[0] = true; record(0, 0) = 1; record(0, 1) = 1;
    for (h : 0 .. 1) {
      run host(h);
      for (n : 2 .. SETTINGS + 1) { run number(h, n) }
      for (n : 0 .. DISKS - 1) { run disks(h, n, (n + 1) % DISKS) }
    }
  }
  d_step { lost = true;
           for (h : 0 .. 1) { record(h, 0) = 0; was_long_at_the_loss[h] = is_long[h] }
           skip }
}
