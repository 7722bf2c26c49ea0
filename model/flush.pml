/* One ID's record and one sector of its area, on three disks: io/mirror.cc, quorum_read.cc
 * and core/area.cc.
 *
 * It checks all that ballots.pml assumes of disks: whatever a claimant accepts is no older than
 * the version that was saved when its reads began. An ID's next holder is to the disks the same
 * writer, after failed writes: its stamps are higher, and it too waits for a drain.
 *
 * small: VERSIONS=2
 * large: VERSIONS=3
 *
 * without await_majority breaks fresh
 * without await_both_requests breaks fresh
 * without one_flush_in_flight breaks fresh
 * without read_majority breaks fresh
 * without keep_newest breaks fresh
 * without area_as_new_as_record breaks fresh
 *
 * reach area_from_one_disk
 * reach area_older_than_record
 */
#include "common.inc"

mtype = { await_majority, await_both_requests, one_flush_in_flight, read_majority, keep_newest,
          area_as_new_as_record };
mtype = { fresh, area_from_one_disk, area_older_than_record };
mtype = { NOT_YET, RECORDS, SUSPECT };

#define RECORD 0
#define AREA 1

typedef Disk {
  byte stamp[2];
  byte in_flight[2];   /* The version that each request carries, until it has ended. */
  bool failed;         /* A request of the flush in flight has ended without an acknowledgement. */
  byte acknowledged;   /* Kept only until the reads begin. */
  bool answered        /* The reader's current majority read. */
};
Disk disk[DISKS];

mtype reader = NOT_YET;
byte saved;            /* When the reads began. */
byte known[2];
hidden byte i;

#define holds(d) (disk[d].acknowledged >= v)
#define answered_by(d) disk[d].answered
#define idle (disk[d].in_flight[RECORD] + disk[d].in_flight[AREA] == 0)
#define not_older (v >= disk[d].stamp[RECORD] && v >= disk[d].stamp[AREA])

#define DISK_KEY(d) (disk[d].stamp[0] + 4 * disk[d].stamp[1] + 16 * disk[d].in_flight[0] + \
                     64 * disk[d].in_flight[1] + 256 * disk[d].acknowledged + \
                     1024 * disk[d].failed + 2048 * disk[d].answered)
inline swap_disks(a, b) {
  for (i : RECORD .. AREA) {
    swap(disk[a].stamp[i], disk[b].stamp[i]);
    swap(disk[a].in_flight[i], disk[b].in_flight[i])
  }
  swap(disk[a].failed, disk[b].failed);
  swap(disk[a].acknowledged, disk[b].acknowledged);
  swap(disk[a].answered, disk[b].answered)
}

/* Mirror::keep_up. A disk may skip versions, or get one again. */
proctype mirror(byte d; byte v) {
  do
  :: STEP(idle && not_older, disk[d].in_flight[RECORD] = v; disk[d].in_flight[AREA] = v)
  :: STEP(!with(one_flush_in_flight) && not_older && reader == NOT_YET,
       disk[d].stamp[RECORD] = v; disk[d].stamp[AREA] = v; disk[d].acknowledged = v)
  /* A claimant starts to read. */
  :: STEP(d == 0 && reader == NOT_YET &&
          (with(await_majority) -> MAJORITY(holds) : ANY_DISK(holds)),
       saved = v; reader = RECORDS;
       for (i : 0 .. DISKS - 1) { disk[i].acknowledged = 0; disk[i].failed = false })
  od
}

/* One of the two requests of each flush to one disk. */
proctype request(byte d; byte s) {
  do
  /* It lands and is acknowledged. */
  :: STEP(disk[d].in_flight[s] > 0,
       disk[d].stamp[s] = disk[d].in_flight[s];
       disk[d].in_flight[s] = 0;
       when(reader == NOT_YET && !disk[d].failed &&
            (with(await_both_requests) -> idle : s == RECORD),
            disk[d].acknowledged = disk[d].stamp[s]);
       disk[d].failed = disk[d].failed && !idle)
  /* It lands unanswered, or ends in an abort and a drain, or both. */
  :: STEP(disk[d].in_flight[s] > 0, disk[d].stamp[s] = disk[d].in_flight[s])
  :: STEP(disk[d].in_flight[s] > 0,
       disk[d].in_flight[s] = 0; disk[d].failed = reader == NOT_YET && !idle)
  od
}

proctype claimant() {
  do
  :: STEP(reader == RECORDS &&
          (with(read_majority) -> MAJORITY(answered_by) : ANY_DISK(answered_by)),
       for (i : 0 .. DISKS - 1) { disk[i].answered = false }
       reader = SUSPECT)
  :: d_step { reader == SUSPECT -> check(fresh, known[RECORD] >= saved) }
  /* The area from a majority. The code asks more of one that is old: see forget_ballot.pml. */
  :: d_step { reader == SUSPECT && MAJORITY(answered_by) ->
       check(fresh, known[AREA] >= saved);
       reach(area_older_than_record, known[AREA] < known[RECORD]) }
  od
}

proctype reads(byte d) {
  do
  :: STEP(reader == RECORDS && !disk[d].answered,
       raise(known[RECORD], disk[d].stamp[RECORD]); disk[d].answered = true)
  :: STEP(reader == SUSPECT && !disk[d].answered,
       raise(known[AREA], disk[d].stamp[AREA]); disk[d].answered = true)
  /* A later record, or the area, from one disk. */
  :: STEP(reader == SUSPECT && (disk[d].stamp[RECORD] > known[RECORD] || !with(keep_newest)),
       known[RECORD] = disk[d].stamp[RECORD])
  :: d_step { reader == SUSPECT &&
              (disk[d].stamp[AREA] >= known[RECORD] || !with(area_as_new_as_record)) ->
       check(fresh, disk[d].stamp[AREA] >= saved);
       reach(area_from_one_disk, true) }
  od
}

init {
  byte v;
  atomic {
    run claimant();
    for (i : 0 .. DISKS - 1) {
      run request(i, RECORD); run request(i, AREA); run reads(i);
      for (v : 1 .. VERSIONS) { run mirror(i, v) }
    }
  }
}
