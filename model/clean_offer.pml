/* A migration that skips its drain checks: src/daemon/wards/departure.cc and ward_drains.cc.
 *
 * One guest, one image and any number of tries to migrate it. handover.pml shows that only an open
 * offer of the generation presented is taken. A write that fails, or that a broken path has sent
 * twice, is a stray: it may land until a drain check that began after it has passed. QEMU stops
 * before its writes have ended. After a migration has failed it may write again, by resuming
 * without libvirt or by a block job.
 *
 * small: GENERATIONS=3
 *
 * without wait_for_the_lock breaks no_late_write
 * without image_still_open breaks no_late_write
 * without counts_after_the_lock breaks no_late_write
 * without count_failures breaks no_late_write
 * without unknown_is_failed breaks no_late_write
 * without drain_since_the_watch breaks no_late_write
 * without drain_since_a_break breaks no_late_write
 * without take_back_at_the_start breaks no_late_write
 * without paused_arrival_drains breaks no_late_write
 *
 * reach switched_with_no_drain
 * reach clean_after_an_old_failure
 */
#include "common.inc"

mtype = { wait_for_the_lock, image_still_open, counts_after_the_lock, count_failures,
          unknown_is_failed, drain_since_the_watch, drain_since_a_break, take_back_at_the_start,
          paused_arrival_drains };
mtype = { no_late_write };
mtype = { switched_with_no_drain, clean_after_an_old_failure };
mtype = { held, offering, offered };

/* The source's QEMU, and its image. */
bool alive = true, runs = true, locked = true;
bool in_flight, stray, ever_failed;
bool counted;  /* Whether the kernel counts this image's failures. */

/* The source's daemon. `spoilt` says that a stray is younger than the check. */
mtype lease = held;
byte generation = 1;
bool clean;
bool checking, spoilt, covers_watch, covers_break, covers_offer;
bool watching, counts_rose, drained_since_watch, broke;
bool saw_no_lock, saw_no_failure;

/* libvirt. */
bool migrating, began_running, sent;
byte presents;

inline go_astray() { in_flight = false; stray = true; spoilt = true }
inline forget_looks() { saw_no_lock = false; saw_no_failure = false }
inline take_back() { generation++; lease = held; clean = false }

active proctype world() {
  if :: counted = true :: skip fi;
end:
  do
  /* Writes. */
  :: d_step { alive && locked && !in_flight -> in_flight = true }
  :: d_step { in_flight -> in_flight = false }
  :: d_step { in_flight -> go_astray(); ever_failed = true; counts_rose = counts_rose || counted }
  :: d_step { in_flight -> go_astray(); broke = true; covers_break = false }

  /* QEMU and libvirt. */
  :: d_step { alive && runs -> runs = false;
              when(lease == held, lease = offering; covers_offer = false; forget_looks()) }
  :: d_step { alive && migrating && !runs && !in_flight -> locked = false; sent = true }
  :: d_step { alive && !migrating -> locked = true }
  :: d_step { alive && !migrating -> locked = true; runs = true }
  :: d_step { alive -> alive = false; locked = false; runs = false }
  :: d_step { alive && !migrating && generation < GENERATIONS && !(runs && lease == offering) ->
              when(runs && lease == offered && with(take_back_at_the_start), take_back());
              migrating = true; began_running = runs; sent = false; presents = generation }
  :: d_step { migrating -> migrating = false; sent = false }

  /* The source's daemon. It may restart, and then forgets its watch. */
  :: d_step { locked && (counted || !with(unknown_is_failed)) ->
              watching = true; counts_rose = false; forget_looks();
              drained_since_watch = false; covers_watch = false }
  :: d_step { watching -> watching = false; forget_looks() }
  :: d_step { checking = true; spoilt = false;
              covers_watch = true; covers_break = true; covers_offer = true }
  :: d_step { checking -> checking = false; stray = stray && spoilt;
              drained_since_watch = drained_since_watch || covers_watch;
              broke = broke && !covers_break;
              when(lease == offering && covers_offer, lease = offered; watching = false) }
  :: d_step { watching && lease == offering && (!locked || !with(wait_for_the_lock)) &&
              (alive || !with(image_still_open)) -> saw_no_lock = true;
              /* Nobody would present such an offer, but it must not be made. */
              check(no_late_write, alive || !in_flight) }
  :: d_step { watching && lease == offering && (saw_no_lock || !with(counts_after_the_lock)) &&
              (!counts_rose || !with(count_failures)) -> saw_no_failure = true }
  :: d_step { watching && lease == offering && saw_no_lock && saw_no_failure &&
              (drained_since_watch || !with(drain_since_the_watch)) &&
              (!broke || !with(drain_since_a_break)) ->
              lease = offered; clean = true; watching = false }

  /* The destination runs the guest. Its own check, if it makes one, follows the last write. */
  :: sent && lease == offered && presents == generation ->
     if
     :: clean && (began_running || !with(paused_arrival_drains)) ->
        reach(switched_with_no_drain, true);
        reach(clean_after_an_old_failure, ever_failed)
     :: else -> stray = false
     fi;
     check(no_late_write, !stray && !in_flight);
     break
  od
}
