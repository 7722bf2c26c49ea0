/* A disk that returns late begins no new probation: Probation::has_outlasted_on_a_majority.
 *
 * Every disk has lost a holder's pulses, and a rival has seen a sign of that. No audit passes, so
 * each disk that is restored again would be one more sign. That can happen at any step, any number
 * of times. The holder renews on any majority, or is reset. probation.pml has the records and drains.
 *
 * small:
 *
 * without majority_is_steady breaks one_holder
 * without late_disk_is_unsettled breaks one_holder
 * without sign_restarts_the_wait breaks one_holder
 *
 * reach granted_beside_a_late_disk
 */
#include "common.inc"

mtype = { majority_is_steady, late_disk_is_unsettled, sign_restarts_the_wait };
mtype = { one_holder, granted_beside_a_late_disk };

#define EVERY 7
byte shown;           /* The disks that have a pulse of the holder's. */
byte steady = EVERY;  /* Those whose connections to the rival have lasted since its last sign. */
bool renewed;         /* The holder has, since that sign. */
bool reset;
bool outlasted;       /* A fence time has passed since that sign. */

#define is_steady(d) has(steady, d)
#define is_no_sign \
  (outlasted && (with(majority_is_steady) -> MAJORITY(is_steady) : ANY_DISK(is_steady)))

active [DISKS] proctype disk() {
  byte others = EVERY & ~(1 << _pid);
  do
  /* It is restored. */
  :: d_step { remove(shown, _pid); remove(steady, _pid);
       when(!is_no_sign,
            steady = EVERY; when(with(sign_restarts_the_wait), outlasted = false; renewed = false));
       skip }
  /* The holder renews without it. The roll call makes that one step. */
  :: d_step { !reset -> shown = shown | others; renewed = true }
  /* The rival reads the rings without it, and finds no holder. */
  :: d_step { outlasted && (shown & others) == 0 &&
              ((steady & others) == others || !with(late_disk_is_unsettled)) ->
       check(one_holder, reset);
       reach(granted_beside_a_late_disk, steady != EVERY) }
  od
}

active proctype rest() {
  do
  :: reset = true
  :: d_step { renewed || reset -> outlasted = true }
  /* The rival reads every disk. */
  :: d_step { outlasted && shown == 0 -> check(one_holder, reset) }
  od
}
