/* A certain fence, and the taint that follows it: admin/certain_fence.cc, agents/tenure-kubernetes.
 *
 * One node boots, takes its node lease, is admitted, starts its work, gives the lease up, leaves,
 * and loses power, in any order that it can. A release reaches the disks at any later time. The
 * controller may die at any step, and its write of the taint may arrive at any later time.
 *
 * small: BOOTS=3
 *
 * without needs_a_loss breaks down_when_certain
 * without leave_awaits_the_release breaks down_when_certain
 * without work_awaits_the_lease breaks down_when_certain
 * without taint_compares_the_label breaks no_work_under_the_taint
 * without work_awaits_the_lifting breaks no_work_under_the_taint
 *
 * reach lifted
 * reach late_taint_was_refused
 */
#include "common.inc"

mtype = { needs_a_loss, leave_awaits_the_release, work_awaits_the_lease };
mtype = { taint_compares_the_label, work_awaits_the_lifting };
mtype = { down_when_certain, no_work_under_the_taint, lifted, late_taint_was_refused };
mtype = { free, held, lost };

mtype lease = free;  /* As the disks show it. */
byte boot;
bool powered, armed, has_lease, works;

byte label, taint;   /* Of the Node. The taint names the label that it was written for. */
byte read, sent;     /* The label that the controller has read, and that of its write on the way. */

#define is_admitted (label == boot && (taint == 0 || !with(work_awaits_the_lifting)))
#define is_certain (lease == lost || (lease == free && !with(needs_a_loss)))

active proctype node() {
  do
  :: d_step { !powered && lease != held && boot < BOOTS -> boot++; powered = true; armed = true }
  :: d_step { powered && armed && label != boot && lease != held -> lease = held; has_lease = true }
  :: d_step { has_lease -> label = boot }
  :: d_step { powered && (has_lease && is_admitted || !with(work_awaits_the_lease)) -> works = true }
  :: d_step { has_lease -> has_lease = false }
  :: d_step { powered && armed && !has_lease && lease == held -> lease = free }
  :: d_step { !has_lease && (lease != held || !with(leave_awaits_the_release)) -> armed = false }
  :: d_step { powered = false; armed = false; has_lease = false; works = false }
  /* The verdict on a host that renews no more. */
  :: d_step { !armed && lease == held -> lease = lost }
  od
}

active proctype controller() {
  do
  :: d_step { read = label }
  :: d_step { read != 0 && is_certain -> check(down_when_certain, !works); sent = read }
  :: d_step { sent != 0 ->
       reach(late_taint_was_refused, sent != label && works);
       when(taint == 0 && (sent == label || !with(taint_compares_the_label)), taint = sent);
       sent = 0 }
  :: d_step { taint != 0 && taint != label -> taint = 0; reach(lifted, true) }
  :: d_step { check(no_work_under_the_taint, !(works && taint != 0)) }
  od
}
