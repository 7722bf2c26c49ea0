/* How a leader leaves the joint step between three disks, A to C, and five, while some are down:
 * check_way_to in admin/step_leader_places.cc. places.pml has the rounds, and what hosts write.
 *
 * A member follows the steps. A joiner boots at any time, and goes by any step of which it reads a
 * majority that shows no later one. A disk that was down may be among those. Leaders die, and their
 * last step may lie unseen. One disk may be restored, once. The two hosts must never be on
 * different sides, and with any one disk down some side must be open.
 *
 * small: FIRST=0 LAST=4
 * small: FIRST=2 LAST=4
 * large: FIRST=0 LAST=5
 *
 * without all_of_three breaks one_side
 * without four_of_five breaks one_side FIRST=2
 * without told_in_this_term breaks one_side
 * without one_to_spare breaks a_way_out
 *
 * reach finished_without_a_disk
 * reach taken_back_without_a_disk
 */
#include "common.inc"

mtype = { all_of_three, four_of_five, told_in_this_term, one_to_spare };
mtype = { one_side, a_way_out, finished_without_a_disk, taken_back_without_a_disk };

#define SMALL 0
#define JOINT 1
#define LARGE 2
#define ABC 7
#define ABCD 15
#define ALL 31
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define is_majority(kind, set) \
  (kind == SMALL && count((set) & ABC) >= 2 || kind == JOINT && count((set) & ABCD) >= 3 || \
   kind == LARGE && count(set) >= 3)

byte kinds[LAST + 1] = FIRST; /* By the step's number. */
byte posted;
byte shows[5];                /* The newest step on each disk. */
bool forgot, joined;
byte member_step, joiner_step;

#define disks_where(test) (test(0) + 2 * test(1) + 4 * test(2) + 8 * test(3) + 16 * test(4))
#define may_follow(own) \
  (posted > own && (kinds[own] + kinds[posted] != 2 || kinds[own] == JOINT))
#define check_sides \
  check(one_side, !joined || kinds[member_step] + kinds[joiner_step] != 2 || \
                  kinds[member_step] == JOINT)

#define is_no_later(disk) (shows[disk] <= step)
active proctype hosts() {
  byte step;
  do
  :: d_step { may_follow(member_step) -> member_step = posted; check_sides }
  :: d_step { joined && may_follow(joiner_step) -> joiner_step = posted; check_sides }
  :: atomic { !joined ->
       select(step : 0 .. posted);
       when(is_majority(kinds[step], disks_where(is_no_later)),
            joined = true; joiner_step = step; check_sides);
       step = 0 }
  od
}

#define ROUND 0
#define TELLS 1
#define ROUND_AGAIN 2
#define READY 3
byte stage = READY;
byte leader_step, goal;

#define has_the_step(disk) \
  (shows[disk] == leader_step || !with(told_in_this_term) && shows[disk] > 0)
#define round_has_ended (member_step == leader_step && (!joined || joiner_step == leader_step))
#define is_open(side, told) \
  (side == LARGE && count((told) & ABC) >= 2 + with(all_of_three) || \
   side == SMALL && count(told) >= 3 + with(four_of_five) + !with(one_to_spare))
#define post(kind) posted++; kinds[posted] = kind; leader_step = posted; stage = ROUND
#define DISK(disk) \
  :: d_step { stage <= TELLS && shows[disk] < leader_step -> shows[disk] = leader_step } \
  :: d_step { !forgot && !joined -> forgot = true; shows[disk] = 0 } \
  :: d_step { posted == 0 -> \
       check(a_way_out, is_open(SMALL, ALL - (1 << disk)) || is_open(LARGE, ALL - (1 << disk))) }
#define LEAVES_FOR(side) \
  :: d_step { stage == TELLS && is_open(side, disks_where(has_the_step)) -> \
       reach(finished_without_a_disk, side != FIRST && disks_where(has_the_step) != ALL); \
       reach(taken_back_without_a_disk, side == FIRST && disks_where(has_the_step) != ALL); \
       goal = side; stage = ROUND_AGAIN }

active proctype leaders() {
  do
  DISK(0) DISK(1) DISK(2) DISK(3) DISK(4)
  :: d_step { stage == READY && posted < LAST -> post(JOINT) }
  :: d_step { stage == ROUND && kinds[leader_step] == JOINT && round_has_ended &&
              is_majority(JOINT, disks_where(has_the_step)) -> stage = TELLS }
  LEAVES_FOR(SMALL) LEAVES_FOR(LARGE)
  :: d_step { stage == ROUND_AGAIN && round_has_ended && posted < LAST -> post(goal) }
  /* It dies. The next repeats the joint step, if that is the newest that it knows. */
  :: d_step { kinds[member_step] == JOINT && posted < LAST -> post(JOINT) }
  od
}
