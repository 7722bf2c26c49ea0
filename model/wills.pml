/* The list of lost leases: lost/will.cc, estates.cc, lost_leases.cc and sweeper.cc.
 *
 * One lease. Its holder lists it, changes its definition and releases it, and may die at any step.
 * An ordinary taker and a rescuer follow in either order, one at a time as ballots.pml shows, and
 * each may die too. The taker may be a reader, be refused in the middle of a write, or never hear
 * of its grant. The rescuer stands for any start of a guest, which may fail. A lease with no
 * definition may have no room for a trial. Every reader hears any two disks. One disk may forget
 * everything, once.
 *
 * small:
 *
 * without list_in_two_steps breaks never_comes_back
 * without drop_in_two_steps breaks never_comes_back
 * without release_waits_for_the_will breaks never_comes_back
 * without grant_waits_for_its_write breaks never_comes_back
 * without release_waits_for_the_receipt breaks never_comes_back
 * without wait_for_the_sweep breaks never_comes_back
 * without entry_stands_for_a_trial breaks never_comes_back
 * without receipts_are_read_last breaks never_comes_back
 * without mark_before_the_change breaks never_stale
 * without trial_ends_the_definition breaks never_stale
 * without later_trials_carry_that_on breaks never_stale
 * without list_before_the_receipt breaks loses_nothing
 * without sign_only_for_a_holder breaks loses_nothing
 * without receipt_follows_its_grant breaks loses_nothing
 * without receipt_awaits_its_taker breaks loses_nothing
 * without settle_only_once_it_is_up breaks loses_nothing
 * without start_is_a_rescue breaks keeps_the_definition
 *
 * reach lost_again_by_its_rescuer
 * reach readers_differ
 * reach ended_by_a_dead_asker
 */
#include "common.inc"

mtype = { list_in_two_steps, drop_in_two_steps, release_waits_for_the_will,
            grant_waits_for_its_write, release_waits_for_the_receipt, wait_for_the_sweep,
            entry_stands_for_a_trial, receipts_are_read_last, mark_before_the_change,
            trial_ends_the_definition, later_trials_carry_that_on, list_before_the_receipt,
            receipt_follows_its_grant, receipt_awaits_its_taker, settle_only_once_it_is_up,
            sign_only_for_a_holder, start_is_a_rescue };
mtype = { never_comes_back, never_stale, loses_nothing, keeps_the_definition };
mtype = { lost_again_by_its_rescuer, readers_differ, ended_by_a_dead_asker };

/* The versions of the holder's will, in order. */
#define UNSURE 1
#define OLD_DEFINITION 2
#define CHANGING 3
#define NEW_DEFINITION 4
#define DROPPED 5
#define ABSENT 6

/* A trial is its generation and these flags, so the highest is the last. */
#define ENDS_DEFINITION 1
#define GIVEN_BACK 2
#define BY_RESCUER 4
#define GENERATION 8

byte head[DISKS];
byte trial[DISKS];
bool receipt[DISKS];
bool unswept[DISKS];
bool forgot;
bool has_room; /* For a trial. */

byte version;
bool holder_dead;
bool confirmed;
bool changed;

/* The taker's and the rescuer's steps. */
#define IDLE 0
#define TENTATIVE 1
#define MARKING 2
#define CLEARING 3 /* It writes a receipt first, for an item that only another reader may list. */
#define GRANTED 4
#define GIVING_BACK 5
#define COPYING 6
#define SIGNING 7
#define RUNNING 8
#define ENDED 9
#define DEAD 10
byte taker;
byte rescuer;
byte written; /* The trial that either is writing. */
bool rescuer_lists;

/* A client has heard of an ordinary grant, and may have changed the image. */
bool heard;
/* It has been released, or granted for good. */
bool over;

/* A list of a lease with no trial makes two reads. The first has let it pass, but should not. */
bool was_over;

#define rests(host) (host == IDLE || host >= ENDED)
#define is_free (holder_dead && rests(taker) && rests(rescuer))
#define must_not_be_listed (over || heard && taker != DEAD)

#define has_version(d) (head[d] == version)
#define has_receipt(d) receipt[d]
#define has_trial(d) (trial[d] == written || !has_room)
#define saved MAJORITY(has_version)
#define writes_trial(host) (host == MARKING || host == GIVING_BACK)
#define next_trial ((written / GENERATION + 1) * GENERATION)

#define count(a, b) (!with(wait_for_the_sweep) || !(unswept[a] || unswept[b]))
#define newest(a, b) MAX(head[a], head[b])
#define last(a, b) MAX(trial[a], trial[b])
#define ending(a, b) (last(a, b) & ENDS_DEFINITION)
#define first_listed (with(list_in_two_steps) -> OLD_DEFINITION : UNSURE)
#define is_open(a, b) \
  (newest(a, b) >= first_listed && newest(a, b) < DROPPED && !receipt[a] && !receipt[b])
#define is_tried(t) (t != 0 && !(t & GIVEN_BACK) && (t & BY_RESCUER -> rescuer : taker) != DEAD)
#define is_lost(a, b) (holder_dead && is_open(a, b) && !is_tried(last(a, b)))
#define is_defined(a, b) (has_room && is_lost(a, b) && !ending(a, b))
#define needs_a_receipt(a, b) \
  (newest(a, b) >= UNSURE && newest(a, b) < DROPPED || \
   newest(a, b) == DROPPED && head[a] != head[b] && with(drop_in_two_steps))

#define DISK_KEY(d) (head[d] * 256 + trial[d] * 4 + receipt[d] * 2 + unswept[d])
#define swap_disks(a, b) \
  swap(head[a], head[b]); swap(trial[a], trial[b]); \
  swap(receipt[a], receipt[b]); swap(unswept[a], unswept[b])

#define ON_DISK(d) \
  :: STEP(!holder_dead, head[d] = version) \
  :: STEP(taker == SIGNING || taker == CLEARING || rescuer == SIGNING || \
          taker == TENTATIVE && !with(sign_only_for_a_holder) || \
          taker == MARKING && !with(receipt_follows_its_grant) || \
          taker == GRANTED && !with(receipt_awaits_its_taker) || \
          rescuer == GRANTED && !with(settle_only_once_it_is_up), receipt[d] = true) \
  :: STEP(has_room && (writes_trial(taker) || writes_trial(rescuer)), trial[d] = written) \
  :: STEP(!forgot, \
          forgot = true; unswept[d] = true; head[d] = 0; trial[d] = 0; receipt[d] = false) \
  :: STEP(unswept[d], \
          unswept[d] = false; \
          head[d] = MAX(head[0], newest(1, 2)); \
          trial[d] = MAX(trial[0], last(1, 2)); \
          receipt[d] = ANY_DISK(has_receipt))

#define HEARING(a, b) \
  :: STEP(count(a, b) && taker == TENTATIVE && is_lost(a, b), \
          taker = MARKING; \
          written = next_trial + (with(trial_ends_the_definition) -> ENDS_DEFINITION : 0)) \
  :: STEP(count(a, b) && taker == TENTATIVE && !is_lost(a, b), \
          taker = (needs_a_receipt(a, b) -> CLEARING : RUNNING); heard = taker == RUNNING) \
  :: STEP(count(a, b) && is_free && rescuer == IDLE && is_lost(a, b), \
          rescuer = MARKING; \
          written = next_trial + BY_RESCUER + \
                    (ending(a, b) && with(later_trials_carry_that_on) || \
                     !with(start_is_a_rescue))) \
  :: STEP(count(a, b) && !has_room && is_lost(a, b) && !with(receipts_are_read_last), \
          was_over = must_not_be_listed) \
  :: STEP(count(a, b), \
          check(never_comes_back, !(has_room && must_not_be_listed && is_lost(a, b))); \
          check(never_comes_back, !(with(receipts_are_read_last) && was_over && is_lost(a, b))); \
          check(never_stale, \
                !(is_defined(a, b) && (heard || changed && newest(a, b) <= OLD_DEFINITION))); \
          check(loses_nothing, \
                !(confirmed && version < DROPPED && is_free && !heard && !over) || \
                is_lost(a, b) || rescuer_lists); \
          check(keeps_the_definition, !(is_lost(a, b) && ending(a, b)) || taker == DEAD); \
          reach(ended_by_a_dead_asker, is_lost(a, b) && ending(a, b) && !heard); \
          reach(lost_again_by_its_rescuer, is_lost(a, b) && trial[a] == GENERATION + BY_RESCUER))

#define shows_no_taker (is_free || !with(entry_stands_for_a_trial))

active proctype cluster() {
  if
  :: has_room = true
  :: skip
  fi;
  do
  ON_DISK(0) ON_DISK(1) ON_DISK(2)
  HEARING(0, 1) HEARING(0, 2) HEARING(1, 2)
  :: reach(readers_differ, !forgot && is_lost(0, 1) && !is_lost(1, 2))

  :: STEP(!has_room && shows_no_taker && with(receipts_are_read_last),
          was_over = must_not_be_listed)
  :: STEP(shows_no_taker && !with(receipts_are_read_last),
          check(never_comes_back, !(was_over && over)))

  :: STEP(!holder_dead && saved && version < ABSENT,
          confirmed = version >= OLD_DEFINITION; version++)
  :: STEP(!holder_dead && version == CHANGING && (saved || !with(mark_before_the_change)),
          changed = true)
  :: STEP(!holder_dead && version == DROPPED && (saved || !with(release_waits_for_the_will)),
          over = true)
  :: holder_dead = true

  /* A share, or a grant that is not confirmed, leaves no trace however it ends. */
  :: STEP(is_free && taker == IDLE, taker = TENTATIVE)
  :: STEP(taker == TENTATIVE, taker = IDLE)
  :: STEP(taker == CLEARING && (MAJORITY(has_receipt) || !with(grant_waits_for_its_write)),
          taker = RUNNING; heard = true)
  :: STEP(taker == MARKING && (MAJORITY(has_trial) || !with(grant_waits_for_its_write)),
          taker = GRANTED)
  :: STEP(taker == MARKING || taker == GRANTED,
          taker = GIVING_BACK; written = written & ~ENDS_DEFINITION | GIVEN_BACK)
  :: STEP(taker == GIVING_BACK && MAJORITY(has_trial), taker = ENDED)
  :: STEP(taker == GRANTED, taker = SIGNING; heard = true)
  :: STEP(taker == SIGNING && (MAJORITY(has_receipt) || !with(release_waits_for_the_receipt)),
          taker = RUNNING)
  :: STEP(taker == RUNNING, taker = ENDED; over = true)
  :: STEP(!rests(taker) && taker != TENTATIVE, taker = DEAD)

  :: STEP(rescuer == MARKING && MAJORITY(has_trial), rescuer = GRANTED)
  :: STEP(rescuer == MARKING || rescuer == GRANTED,
          rescuer = GIVING_BACK; written = written | GIVEN_BACK)
  :: STEP(rescuer == GIVING_BACK && MAJORITY(has_trial), rescuer = ENDED)
  :: STEP(rescuer == GRANTED, rescuer = COPYING) /* Its starter says that it is up. */
  :: STEP(rescuer == COPYING, rescuer_lists = true)
  :: STEP(rescuer == COPYING && (rescuer_lists || !with(list_before_the_receipt)),
          rescuer = SIGNING)
  :: STEP(rescuer == SIGNING && MAJORITY(has_receipt),
          rescuer = ENDED; rescuer_lists = false; over = true)
  :: STEP(!rests(rescuer), rescuer = DEAD)
  od
}
