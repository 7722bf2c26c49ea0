/* A verdict through a ring with a bad slot, in discrete time: hosts/bad_slots.cc.
 *
 * The disk is the only one that the holder and the watcher share, and every pulse goes to one slot.
 * Any write may leave that slot bad, and any read may garble it or fail. Two bad copies have the
 * same bytes only if they are of the same pulse. Nobody mends the slot, or renews in another.
 *
 * small: PULSES=4 FENCE=3
 *
 * without same_bytes breaks reset_before_verdict
 * without unreadable_proves_nothing breaks reset_before_verdict
 * without await_fence breaks reset_before_verdict
 * without time_from_answer breaks reset_before_verdict
 * without read_after_deadline breaks reset_before_verdict
 *
 * reach retired_through_a_bad_slot
 */
#include "common.inc"

mtype = { same_bytes, unreadable_proves_nothing, await_fence, time_from_answer,
          read_after_deadline };
mtype = { reset_before_verdict };
mtype = { retired_through_a_bad_slot };
mtype = { IDLE, SENT, SERVED };

/* What a read shows: 0 for an intact slot, and otherwise the pulse that its bad bytes stem from. */
#define UNREADABLE (PULSES + 1)

/* The holder's times count down. */
byte newest = 1;
byte sent = FENCE;     /* A fence time after `newest` was first sent. */
byte deadline = FENCE; /* The watchdog's. */
byte stored = 1;

/* The watcher's count up. */
mtype reading = IDLE;
byte read_age;
byte found;
byte last;
byte last_age;
bool stood_still;      /* When the read was sent. */

#define grow(age) age = (age < FENCE -> age + 1 : age)
#define waited (last_age >= FENCE - !with(await_fence))

proctype world() {
  do
  :: d_step { count_down(sent); count_down(deadline); grow(last_age);
       when(reading != IDLE, grow(read_age)) }
  :: d_step { deadline > 0 && stored == newest && newest < PULSES -> newest++; sent = FENCE }
  :: d_step { stored < newest -> stored = newest }
  :: d_step { deadline > 0 && stored == newest -> raise(deadline, sent) }
  od
}

proctype watcher() {
  do
  :: d_step { reading == IDLE -> reading = SENT; read_age = 0; stood_still = waited }
  :: d_step { reading == SENT -> reading = SERVED; found = 0 }
  :: d_step { reading == SENT -> reading = SERVED; found = stored }
  :: d_step { reading == SENT -> reading = SERVED; found = UNREADABLE }
  :: d_step { reading == SERVED ->
       when(found == UNREADABLE && with(unreadable_proves_nothing), found = 0);
       when(!with(read_after_deadline), stood_still = waited);
       if
       :: found != 0 && (found == last || last != 0 && !with(same_bytes)) ->
            reach(retired_through_a_bad_slot, stood_still && stored > 1);
            check(reset_before_verdict, !stood_still || deadline == 0)
       :: else -> last = found; last_age = (with(time_from_answer) -> 0 : read_age)
       fi;
       reading = IDLE; found = 0 }
  od
}

init { atomic { run world(); run watcher() } }
