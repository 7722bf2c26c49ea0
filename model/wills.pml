/* The list of lost leases: lost/will.cc, estates.cc, lost_leases.cc and sweeper.cc.
 *
 * One lease. Its holder lists it, changes its definition and releases it, and may die at any step.
 * An ordinary taker and a rescuer follow in either order, one at a time as ballots.pml shows, and
 * each may die too. The taker may be a reader, or be refused another lease that it needs, and the
 * rescuer may fail to copy the definition. Every reader hears any two disks. One disk may forget everything, once.
 *
 * small:
 *
 * without list_in_two_steps breaks never_comes_back
 * without drop_in_two_steps breaks never_comes_back
 * without release_waits_for_the_will breaks never_comes_back
 * without grant_waits_for_its_receipt breaks never_comes_back
 * without wait_for_the_sweep breaks never_comes_back
 * without mark_before_the_change breaks never_stale
 * without list_before_the_receipt breaks loses_nothing
 * without sign_only_for_a_holder breaks loses_nothing
 *
 * reach lost_again_by_its_rescuer
 * reach readers_differ
 */
#include "common.inc"

mtype = { list_in_two_steps, drop_in_two_steps, release_waits_for_the_will,
          grant_waits_for_its_receipt, wait_for_the_sweep, mark_before_the_change,
          list_before_the_receipt, sign_only_for_a_holder };
mtype = { never_comes_back, never_stale, loses_nothing };
mtype = { lost_again_by_its_rescuer, readers_differ };

/* The versions of the holder's will, in order. */
#define UNSURE 1
#define OLD_DEFINITION 2
#define CHANGING 3
#define NEW_DEFINITION 4
#define DROPPED 5
#define ABSENT 6

#define TRYING 1
#define GIVEN_BACK 2

byte head[DISKS];
byte trial[DISKS];
bool receipt[DISKS];
bool unswept[DISKS];
bool forgot;

byte version;
bool holder_dead;
bool confirmed;
bool changed;

/* The taker's and the rescuer's steps. */
#define IDLE 0
#define MARKING 1
#define STARTING 2
#define GIVING_BACK 3
#define SIGNING 4
#define RUNNING 5
#define TENTATIVE 6
#define COPYING 7
#define ENDED 8
#define DEAD 9
byte taker;
byte rescuer;
bool rescuer_lists;

/* It has been released, or granted for good. */
bool over;

#define rests(host) (host == IDLE || host >= ENDED)
#define is_free (holder_dead && rests(taker) && rests(rescuer))

#define has_version(d) (head[d] == version)
#define has_receipt(d) receipt[d]
#define has_trial(d) (trial[d] == (rescuer == MARKING -> TRYING : GIVEN_BACK))
#define saved MAJORITY(has_version)

#define count(a, b) (!with(wait_for_the_sweep) || !(unswept[a] || unswept[b]))
#define newest(a, b) MAX(head[a], head[b])
#define first_listed (with(list_in_two_steps) -> OLD_DEFINITION : UNSURE)
#define is_open(a, b) \
  (newest(a, b) >= first_listed && newest(a, b) < DROPPED && !receipt[a] && !receipt[b])
#define is_lost(a, b) \
  (holder_dead && is_open(a, b) && (MAX(trial[a], trial[b]) != TRYING || rescuer == DEAD))
#define needs_a_receipt(a, b) \
  (newest(a, b) >= UNSURE && newest(a, b) < DROPPED || \
   newest(a, b) == DROPPED && head[a] != head[b] && with(drop_in_two_steps))

#define DO(guard, action) d_step { guard -> action }

#define ON_DISK(d) \
  :: DO(!holder_dead, head[d] = version) \
  :: DO(taker == SIGNING || rescuer == SIGNING || \
        taker == TENTATIVE && !with(sign_only_for_a_holder), receipt[d] = true) \
  :: DO(rescuer == MARKING, trial[d] = TRYING) \
  :: DO(rescuer == GIVING_BACK, trial[d] = GIVEN_BACK) \
  :: DO(!forgot, forgot = true; unswept[d] = true; head[d] = 0; trial[d] = 0; receipt[d] = false) \
  :: DO(unswept[d], \
        unswept[d] = false; \
        head[d] = MAX(head[0], newest(1, 2)); \
        trial[d] = MAX(trial[0], MAX(trial[1], trial[2])); \
        receipt[d] = ANY_DISK(has_receipt))

#define HEARING(a, b) \
  :: DO(count(a, b) && taker == TENTATIVE, \
        taker = (needs_a_receipt(a, b) -> SIGNING : RUNNING)) \
  :: DO(count(a, b) && is_free && rescuer == IDLE && is_lost(a, b), rescuer = MARKING) \
  :: DO(count(a, b), \
        check(never_comes_back, !(over && is_lost(a, b))); \
        check(never_stale, !(changed && is_lost(a, b) && newest(a, b) <= OLD_DEFINITION)); \
        check(loses_nothing, \
              !(confirmed && version < DROPPED && is_free && taker == IDLE && !over) || \
              is_lost(a, b) || rescuer_lists); \
        reach(lost_again_by_its_rescuer, is_lost(a, b) && trial[a] == TRYING))

active proctype cluster() {
  do
  ON_DISK(0) ON_DISK(1) ON_DISK(2)
  HEARING(0, 1) HEARING(0, 2) HEARING(1, 2)
  :: reach(readers_differ, !forgot && is_lost(0, 1) && !is_lost(1, 2))

  :: DO(!holder_dead && saved && version < ABSENT,
        confirmed = version >= OLD_DEFINITION; version++)
  :: DO(!holder_dead && version == CHANGING && (saved || !with(mark_before_the_change)),
        changed = true)
  :: DO(!holder_dead && version == DROPPED && (saved || !with(release_waits_for_the_will)),
        over = true)
  :: holder_dead = true

  /* A share, or a grant that nobody hears of, leaves no trace however it ends. */
  :: DO(is_free && taker == IDLE, taker = TENTATIVE)
  :: DO(taker == TENTATIVE, taker = IDLE)
  :: DO(taker == SIGNING && (MAJORITY(has_receipt) || !with(grant_waits_for_its_receipt)),
        taker = RUNNING)
  :: DO(taker == RUNNING, taker = ENDED; over = true)
  :: DO(!rests(taker) && taker != TENTATIVE, taker = DEAD)

  :: DO(rescuer == MARKING && MAJORITY(has_trial), rescuer = STARTING)
  :: DO(rescuer == STARTING, rescuer = GIVING_BACK)
  :: DO(rescuer == GIVING_BACK && MAJORITY(has_trial), rescuer = ENDED)
  :: DO(rescuer == STARTING, rescuer = COPYING)
  :: DO(rescuer == COPYING, rescuer_lists = true)
  :: DO(rescuer == COPYING && (rescuer_lists || !with(list_before_the_receipt)), rescuer = SIGNING)
  :: DO(rescuer == SIGNING && MAJORITY(has_receipt),
        rescuer = ENDED; rescuer_lists = false; over = true)
  :: DO(!rests(rescuer), rescuer = DEAD)
  od
}
