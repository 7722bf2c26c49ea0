/* Claims and reuse of one host ID on three disks: core/claim.cc, joiner.cc and roster.cc.
 *
 * Each STEP is indivisible, and a host may freeze between any two. A host that stops
 * starts again with a new nonce, any number of times. Time is the rule in `roster`, which
 * renewal.pml checks against clocks.
 * Only one host at a time claims the epochs before CONTESTED.
 *
 * small: HOSTS=2 EPOCHS=2 CONTESTED=2
 * small: HOSTS=2 EPOCHS=2 CONTESTED=1
 * small: HOSTS=2 EPOCHS=3 CONTESTED=3
 * large: HOSTS=2 EPOCHS=3 CONTESTED=1
 * large: HOSTS=3 EPOCHS=1 CONTESTED=1
 *
 * without fresh_nonce breaks one_owner
 * without read_door breaks one_owner
 * without read_nonce breaks one_owner
 * without win_majority breaks one_owner
 * without look_while_armed breaks one_owner EPOCHS=3 CONTESTED=3
 * without door_per_parity breaks one_owner
 * without closed_on_majority breaks one_owner CONTESTED=1
 * without wait_fence_time breaks one_owner
 * without drain_before_claim breaks one_owner EPOCHS=3 CONTESTED=3
 * without drain_after_verdict breaks record_stays
 * without abort_before_disarm breaks one_owner EPOCHS=3 CONTESTED=3
 * without drain_before_record breaks record_stays
 * without outlast_claimants breaks one_owner EPOCHS=3 CONTESTED=3
 * without only_owners_mend breaks door_stays EPOCHS=3 CONTESTED=3
 *
 * reach won_past_a_rival
 * reach reused_after_a_holder
 * reach reused_after_no_winner
 * reach reused_with_a_late_write_about
 */
#include "common.inc"

mtype = { fresh_nonce, read_door, read_nonce, win_majority, look_while_armed, door_per_parity,
          closed_on_majority, wait_fence_time, drain_before_claim, drain_after_verdict,
          abort_before_disarm, drain_before_record, only_owners_mend, outlast_claimants };
mtype = { one_owner, one_winner_per_epoch, door_stays, record_stays };
mtype = { won_past_a_rival, reused_after_a_holder, reused_after_no_winner,
          reused_with_a_late_write_about };

/* A host's phase. All but IDLE are armed. */
#define IDLE 0
#define CLAIMING 1
#define CLOSING 2
#define OWNER 3

/* A claimant's progress on one disk. One that has lost the disk takes no more steps there. */
#define START 0
#define WROTE_NONCE 1
#define WRITING_DOOR 2
#define WROTE_DOOR 3
#define WON_DISK 4

typedef Disk {
  byte nonce;        /* 0 is any nonce that nobody will look for. */
  byte door[2];      /* For even and odd epochs. */
  byte drained;      /* The retired epoch after whose verdict this disk last drained. */
  byte late_door;    /* The epochs, as bits, of abandoned writes that may still land. */
  byte late_record;
  byte at[HOSTS]
};
Disk disk[DISKS];

byte phase[HOSTS];
byte epoch[HOSTS];
byte timed;          /* The hosts, as bits, that armed before the roster began to time `watched`. */
byte stragglers;     /* Those of them that still ran at a verdict which `tenure fence` hastened. */
byte watched;
byte retired;
byte ordered;        /* The owner, as a bit, if it obeys an order. */
byte last_won;       /* For the checks only. */
hidden byte i, j;

#define NONCE (with(fresh_nonce) -> h + 1 : 1)
#define drained_for(d) (disk[d].drained + 1 >= epoch[h])
#define may_record(d) (drained_for(d) || !with(drain_before_record))
#define door_of(d, e) disk[d].door[(with(door_per_parity) -> (e) % 2 : 0)]
#define newest_door(d) MAX(disk[d].door[0], disk[d].door[1])
#define open(d) (newest_door(d) < e)
#define next_is_open(d) (newest_door(d) <= e)
#define closed(d) (newest_door(d) == watched + 1)
#define tried(d) (newest_door(d) >= e)
#define won_disk(d) (disk[d].at[h] == WON_DISK)
#define has_late_write(d) (disk[d].late_door + disk[d].late_record > 0)

#define DISK_KEY(d) (disk[d].nonce + 4 * disk[d].door[0] + 16 * disk[d].door[1] + \
                     64 * disk[d].drained + 256 * disk[d].late_door + \
                     4096 * disk[d].late_record + 65536 * \
                     (disk[d].at[0] + 5 * disk[d].at[1] + 25 * disk[d].at[HOSTS - 1]))
inline swap_disks(a, b) {
  swap(disk[a].nonce, disk[b].nonce);
  swap(disk[a].door[0], disk[b].door[0]);
  swap(disk[a].door[1], disk[b].door[1]);
  swap(disk[a].drained, disk[b].drained);
  swap(disk[a].late_door, disk[b].late_door);
  swap(disk[a].late_record, disk[b].late_record);
  for (i : 0 .. HOSTS - 1) { swap(disk[a].at[i], disk[b].at[i]) }
}

inline land_door(e) { check(door_stays, e >= door_of(d, e)); door_of(d, e) = e }

/* What a host has in flight may land later. That is tracked if a later epoch uses the sector.
 * Otherwise it can only close a door, as a CLOSING host does, or make a rival lose. */
#define abandon(late, reused_in) when(epoch[h] + reused_in <= EPOCHS, add(late, epoch[h]))
#define abandon_door(d) abandon(disk[d].late_door, 1 + with(door_per_parity))
#define abandon_record(d) abandon(disk[d].late_record, 1)
#define abandon_mending(d) abandon_door(d); \
  when(epoch[h] > 1 && epoch[h] < EPOCHS, add(disk[d].late_door, epoch[h] - 1))

inline end_splitter() {
  for (i : 0 .. DISKS - 1) {
    when(disk[i].at[h] == WRITING_DOOR, abandon_door(i));
    when(disk[i].nonce == NONCE, disk[i].nonce = 0);
    disk[i].at[h] = START
  }
}

/* Joiner::try_for and Claim::contend. What a host knows of verdicts may be old, so it may try for
 * any epoch. Doors only close, so its look at them counts as of the first read. */
proctype joiner(byte h; byte e) {
  do
  :: STEP(phase[h] == IDLE && retired + 1 >= e && (h == 0 || e >= CONTESTED) &&
          (MAJORITY(open) || !with(look_while_armed)),
       phase[h] = CLAIMING; epoch[h] = e)
  /* A half-closed epoch is closed everywhere, so that it can be retired. */
  :: STEP(phase[h] == IDLE && e < EPOCHS && ANY_DISK(tried) &&
          (MAJORITY(next_is_open) || !with(look_while_armed)),
       phase[h] = CLOSING; epoch[h] = e)
  od
}

proctype host(byte h) {
  do
  :: STEP(phase[h] == CLAIMING && (with(win_majority) -> MAJORITY(won_disk) : ANY_DISK(won_disk)),
       for (i : 0 .. HOSTS - 1) {
         check(one_owner, phase[i] != OWNER);
         reach(won_past_a_rival, i != h && phase[i] == CLAIMING)
       }
       check(one_winner_per_epoch, epoch[h] > last_won);
       reach(reused_after_a_holder, last_won > 0);
       reach(reused_after_no_winner, last_won == 0 && epoch[h] > 1);
       reach(reused_with_a_late_write_about, last_won > 0 && ANY_DISK(has_late_write));
       last_won = epoch[h];
       phase[h] = OWNER;
       end_splitter())
  /* A reset, or a loser or leaver that aborts its writes and disarms. Neither waits for a drain. */
  :: STEP(phase[h] != IDLE,
       end_splitter();
       for (i : 0 .. DISKS - 1) {
         when(phase[h] == CLOSING && drained_for(i), abandon_door(i));
         when(phase[h] == OWNER && may_record(i), abandon_record(i); abandon_mending(i))
       }
       phase[h] = IDLE; epoch[h] = 0; remove(timed, h); remove(stragglers, h); remove(ordered, h))
  /* Membership::take_order. Only the owner's own reset then holds up the verdict. */
  :: STEP(phase[h] == OWNER && epoch[h] == watched && watched > retired && ordered == 0,
       add(ordered, h); when(watched > 1, stragglers = stragglers | timed); timed = ordered)
  :: STEP(!with(abort_before_disarm) && phase[h] != OWNER, remove(timed, h))
  od
}

/* Claim::split, with no delay between the door and the read-back, and Membership::may_write. */
proctype link(byte h; byte d) {
  do
  :: STEP(phase[h] == CLAIMING && disk[d].at[h] == START &&
          (drained_for(d) || !with(drain_before_claim)),
       disk[d].nonce = NONCE; disk[d].at[h] = WROTE_NONCE)
  :: STEP(disk[d].at[h] == WROTE_NONCE && (door_of(d, epoch[h]) < epoch[h] || !with(read_door)),
       disk[d].at[h] = WRITING_DOOR)
  :: STEP(phase[h] == CLOSING && drained_for(d), land_door(epoch[h]))
  :: STEP(disk[d].at[h] == WRITING_DOOR,
       land_door(epoch[h]); disk[d].at[h] = WROTE_DOOR)
  :: STEP(disk[d].at[h] == WROTE_DOOR && (disk[d].nonce == NONCE || !with(read_nonce)),
       disk[d].at[h] = WON_DISK; disk[d].nonce = (with(fresh_nonce) -> 0 : NONCE))
  :: STEP(phase[h] == OWNER && may_record(d),
       check(record_stays, disk[d].late_record == 0))
  /* doors.cc rewrites either door as it should be. Any other host's write could land at any time. */
  :: STEP(phase[h] == OWNER && may_record(d), land_door(epoch[h]))
  :: STEP(phase[h] == OWNER && may_record(d), land_door(epoch[h] - 1))
  :: STEP(!with(only_owners_mend) && phase[h] == IDLE && newest_door(d) > 0,
       add(disk[d].late_door, newest_door(d)))
  od
}

/* An abandoned write may land, even more than once, until a drain check that began after it.
 * Roster::vacated counts only a check that began after the stragglers had stopped. */
proctype backlog(byte d; byte e) {
  do
  :: STEP(has(disk[d].late_door, e), land_door(e))
  :: STEP(e == 1 && disk[d].nonce != 0, disk[d].nonce = 0)
  :: STEP(e == (with(drain_after_verdict) -> retired : watched) && disk[d].drained < e &&
          (stragglers == 0 || !with(outlast_claimants)),
       for (i : 1 .. e) { remove(disk[d].late_door, i); remove(disk[d].late_record, i) }
       disk[d].drained = e)
  od
}

/* Roster::absorb_doors and judge, for the host that is first to see each door closed.
 * A verdict comes a fence time later, so all who were armed by then have stopped. */
proctype roster() {
  do
  :: STEP(watched == retired && watched + 1 < EPOCHS &&
          (with(closed_on_majority) -> MAJORITY(closed) : ANY_DISK(closed)),
       watched++;
       for (i : 0 .. HOSTS - 1) { when(phase[i] != IDLE && with(wait_fence_time), add(timed, i)) })
  :: STEP(watched > retired && timed == 0, retired = watched)
  od
}

init {
  atomic {
    for (i : 0 .. HOSTS - 1) {
      run host(i);
      for (j : 0 .. DISKS - 1) { run link(i, j) }
      for (j : 1 .. EPOCHS) { run joiner(i, j) }
    }
    for (i : 0 .. DISKS - 1) {
      for (j : 1 .. EPOCHS) { run backlog(i, j) }
    }
    run roster()
  }
}
