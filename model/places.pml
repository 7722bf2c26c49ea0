/* The number of disks changes between one, A, and three: admin/step_leader_places.cc. The joint step
 * is A and B. Going from three to five is the same with larger sets, which step_test.cc goes through.
 *
 * A writer and a reader each follow the steps in their own time. The writer may die, and may start
 * late with an old list. Leaders die too, and their last step may lie unseen. A leader may go either
 * way from the joint step, so a run grows, shrinks and takes changes back. The reader must see what
 * the writer has saved, or a notice of it. steps.pml has what a round and a carry are made of.
 *
 * B may forget every step, once. A never does, as it is a majority of the smaller side by itself.
 *
 * small: FIRST=0 LAST=3
 * small: FIRST=2 LAST=3
 * large: FIRST=0 LAST=4
 *
 * without joint_step breaks one_holder
 * without round breaks one_holder
 * without new_leader_repeats breaks one_holder
 * without acknowledges_once_saved breaks one_holder
 * without notices_are_carried breaks dead_writer_shows
 * without every_old_disk_is_told breaks one_holder FIRST=2
 * without second_round breaks one_holder FIRST=2
 * without reads_begin_again breaks dead_writer_shows
 * without only_a_holdout_shows_a_side breaks one_holder FIRST=2
 *
 * reach grown_and_shrunk LAST=4
 * reach taken_back
 */
#include "common.inc"

mtype = { joint_step, round, new_leader_repeats, acknowledges_once_saved, notices_are_carried,
          every_old_disk_is_told, second_round, reads_begin_again, only_a_holdout_shows_a_side };
mtype = { one_holder, dead_writer_shows, grown_and_shrunk, taken_back };

#define A 1
#define B 2
#define C 4
#define AB 3
#define ABC 7

#define SMALL 0
#define JOINT 1
#define LARGE 2
#define is_majority(kind, set) \
  (kind == SMALL && (set & A) != 0 || kind == JOINT && (set & AB) == AB || \
   kind == LARGE && ((set & AB) == AB || (set & C) != 0 && (set & AB) != 0))

byte kinds[LAST + 1] = FIRST; /* By the step's number. */
byte posted;          /* The newest, which a host may hear of or not. */
byte told[DISKS];     /* The step that each disk is sure to show. */
bool forgot;

byte record, notice;
bool joined, granted, dead, acknowledged;
byte writer_step, reader_step, leader_step;

#define may_follow(own, next) (next > own && (kinds[own] + kinds[next] != 2 || \
                                              kinds[own] == JOINT || !with(joint_step)))
#define newest_on(set) \
  MAX(MAX((set & A -> told[0] : 0), (set & B -> told[1] : 0)), (set & C -> told[2] : 0))

/* It has no ID, and goes by any step of which it reads a majority that shows no later one. */
#define JOINS(step, set) \
  :: d_step { !joined && step <= posted && is_majority(kinds[step], set) && newest_on(set) <= step -> \
       joined = true; writer_step = step }
#define JOINS_AT(step) JOINS(step, A) JOINS(step, AB) JOINS(step, 5) JOINS(step, 6)
#define WRITES(bit) :: d_step { joined && !dead && (record & bit) == 0 -> record = record | bit }

active proctype writer() {
  do
  JOINS_AT(0) JOINS_AT(1) JOINS_AT(2) JOINS_AT(3) JOINS_AT(4)
  WRITES(A) WRITES(B) WRITES(C)
  :: d_step { joined && !dead && may_follow(writer_step, posted) ->
       writer_step = posted; acknowledged = false }
  :: d_step { joined && !dead && !acknowledged &&
              (is_majority(kinds[writer_step], record) || !with(acknowledges_once_saved)) ->
       acknowledged = true }
  :: d_step { joined && !dead && is_majority(kinds[writer_step], record) -> granted = true }
  :: d_step { granted -> dead = true }
  od
}

#define BEGINS 0  /* It has the lease, and has posted nothing. */
#define ROUND 1
#define TELLS 2
#define ROUND_AGAIN 3
#define CARRIES 4
#define READY 5
byte stage = READY;
byte goal;
bool was_large;

#define round_has_ended \
  ((!joined || dead || acknowledged && writer_step == leader_step) && reader_step == leader_step || \
   !with(round))
/* A round's census needs a majority that shows its step. */
#define is_shown is_majority(kinds[leader_step], shown_by)
#define shown_by ((told[0] == leader_step) * A + (told[1] == leader_step) * B + (told[2] == leader_step) * C)
#define post(kind) posted++; kinds[posted] = kind; leader_step = posted; stage = ROUND
#define left_side (goal == SMALL -> ABC : A)
#define TELLS_DISK(disk) :: d_step { (stage == ROUND || stage == TELLS) && told[disk] < leader_step -> told[disk] = leader_step }

active proctype leaders() {
  do
  TELLS_DISK(0) TELLS_DISK(1) TELLS_DISK(2)
  :: d_step { stage == ROUND && is_shown && round_has_ended ->
       stage = (kinds[leader_step] == JOINT -> TELLS : READY) }
  :: d_step { stage == READY && kinds[leader_step] != JOINT && posted < LAST ->
       post((with(joint_step) -> JOINT : LARGE - kinds[leader_step])) }
  :: stage == TELLS -> atomic {
       if :: goal = SMALL :: goal = LARGE fi;
       if
       :: (shown_by & left_side) == left_side || !with(every_old_disk_is_told) -> stage = ROUND_AGAIN
       :: else
       fi }
  :: d_step { stage == ROUND_AGAIN && (round_has_ended || !with(second_round)) -> stage = CARRIES }
  :: d_step { stage == CARRIES && posted < LAST ->
       when(dead && with(notices_are_carried), notice = notice | AB);
       reach(grown_and_shrunk, was_large && goal == SMALL && granted);
       was_large = was_large || goal == LARGE;
       post(goal) }
  /* The round cannot end, so it goes to the side of a host that still renews there. */
  :: d_step { stage == ROUND && kinds[leader_step] == JOINT && posted < LAST && joined && !dead &&
              kinds[writer_step] != JOINT ->
       reach(taken_back, true);
       post(kinds[writer_step]) }
  :: d_step { stage == ROUND && kinds[leader_step] == JOINT && posted < LAST &&
              !with(only_a_holdout_shows_a_side) -> post(SMALL) }
  /* It dies. The next is a member, so it knows each step whose round has ended, but maybe no later. */
  :: d_step { stage == ROUND && posted < LAST -> stage = BEGINS }
  :: d_step { stage == ROUND && posted < LAST && reader_step < posted ->
       stage = BEGINS; leader_step = reader_step }
  :: d_step { stage > ROUND && posted < LAST -> stage = BEGINS }
  :: d_step { stage == BEGINS ->
       if
       :: with(new_leader_repeats) -> spare = kinds[leader_step]; post(spare)
       :: else -> goal = LARGE - FIRST; stage = (kinds[leader_step] == JOINT -> CARRIES : READY)
       fi }
  :: d_step { !forgot && !joined -> forgot = true; told[1] = 0 }
  od
}

/* A read hears one disk at a time. */
byte heard;
bool saw, saw_notice;
#define begin_again heard = 0; saw = false; saw_notice = false
#define HEARS(bit) \
  :: d_step { granted && (heard & bit) == 0 -> heard = heard | bit; \
       saw = saw || (record & bit) != 0; saw_notice = saw_notice || (notice & bit) != 0 }

active proctype reader() {
  do
  HEARS(A) HEARS(B) HEARS(C)
  :: d_step { may_follow(reader_step, posted) ->
       when(kinds[reader_step] != kinds[posted] && with(reads_begin_again), begin_again);
       reader_step = posted }
  :: d_step { is_majority(kinds[reader_step], heard) ->
       check(one_holder, dead || saw);
       check(dead_writer_shows, saw || saw_notice);
       begin_again }
  od
}
