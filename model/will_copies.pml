/* One new version of a will on its way to the disks: lost/will_copies.cc and sweeper.cc.
 *
 * The holder writes an index and a head that names it, and may stop at any step. A sweep may copy
 * the head of a live holder, but not its index. One disk may die, or forget.
 *
 * small:
 *
 * without head_awaits_a_majority breaks head_can_be_read
 *
 * reach head_without_its_index
 */
#include "common.inc"

mtype = { head_awaits_a_majority };
mtype = { head_can_be_read };
mtype = { head_without_its_index };

bool index[DISKS];
bool acknowledged[DISKS]; /* The index, as the holder remembers it. */
bool head[DISKS];
bool dead[DISKS];
bool failed;

#define has_acknowledged(d) acknowledged[d]
#define shows_head(d) (head[d] && !dead[d])
#define shows_index(d) (index[d] && !dead[d])
#define may_name (MAJORITY(has_acknowledged) || !with(head_awaits_a_majority))

#define DISK_KEY(d) (index[d] * 8 + acknowledged[d] * 4 + head[d] * 2 + dead[d])
#define swap_disks(a, b) \
  swap(index[a], index[b]); swap(acknowledged[a], acknowledged[b]); \
  swap(head[a], head[b]); swap(dead[a], dead[b])

#define ON_DISK(d) \
  :: STEP(!dead[d], index[d] = true; acknowledged[d] = true) \
  :: STEP(!dead[d] && acknowledged[d] && may_name, head[d] = true) \
  :: STEP(!dead[d] && ANY_DISK(shows_head), head[d] = true) \
  :: STEP(!failed, failed = true; dead[d] = true) \
  :: STEP(!failed, failed = true; index[d] = false; head[d] = false) \
  :: reach(head_without_its_index, shows_head(d) && !index[d])

active proctype cluster() {
  do
  ON_DISK(0) ON_DISK(1) ON_DISK(2)
  :: check(head_can_be_read, !ANY_DISK(shows_head) || ANY_DISK(shows_index))
  od
}
