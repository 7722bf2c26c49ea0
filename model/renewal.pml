/* Renewals, expiry and the verdict, in discrete time, on three disks: hosts/membership.cc,
 * roster.cc, storage/mirror.cc and link.cc.
 *
 * One epoch, from when its claimant arms, and one host that watches it. Time may pass between any
 * two steps. Every variable that holds a time counts down to it. The watchdog keeps the promise
 * that feeder.pml checks, or else is broken, which must not break promise 1.
 *
 * With LATE=1, writes may fail and land late. With FORGET=1, one disk loses its record once, and
 * the holder may go on counting its acknowledgement: renewals need no roll call.
 *
 * small: RENEWALS=1 EXPIRY=2 FENCE=3 LATE=1 FORGET=0
 * small: RENEWALS=1 EXPIRY=2 FENCE=2 LATE=0 FORGET=1
 * large: RENEWALS=2 EXPIRY=2 FENCE=3 LATE=1 FORGET=0
 * large: RENEWALS=1 EXPIRY=2 FENCE=2 LATE=1 FORGET=1
 *
 * without date_of_first_send breaks reset_before_verdict
 * without renew_on_majority breaks reset_before_verdict
 * without drain_after_failed_write breaks reset_before_verdict
 * without read_after_deadline breaks reset_before_verdict
 * without read_majority breaks reset_before_verdict
 * without restart_on_renewal breaks reset_before_verdict
 * without allow_for_drift breaks reset_before_verdict
 * without settled_disks_only breaks reset_before_verdict FENCE=2 LATE=0 FORGET=1
 * without lacking_on_majority breaks reset_before_verdict
 * without lacking_on_settled breaks reset_before_verdict FENCE=2 LATE=0 FORGET=1
 * without late_answer_is_void breaks expired_before_verdict
 *
 * reach renewed_to_the_bound
 * reach retired_after_renewals
 * reach ignored_a_renewal
 * reach retired_with_no_record RENEWALS=0
 */
#include "common.inc"

mtype = { date_of_first_send, renew_on_majority, drain_after_failed_write, read_after_deadline,
          read_majority, restart_on_renewal, allow_for_drift, settled_disks_only,
          lacking_on_majority, lacking_on_settled, late_answer_is_void };
mtype = { reset_before_verdict, expired_before_verdict, record_stays };
mtype = { renewed_to_the_bound, retired_after_renewals, ignored_a_renewal, retired_with_no_record };
mtype = { DOWN, AWAITING, ACCEPTED, RESTING, EXPIRED };

/* Records are numbered from 1, which is the one that establishes the epoch. 0 is none. */
typedef Disk {
  byte record;
  byte late;         /* A failed write that may still land. */
  bool acknowledged; /* The holder's newest record. */
  bool answered;     /* The watcher's read, */
  bool lacked;       /* which showed less than the newest record that it had seen. */
  bool forgot
};
Disk disk[DISKS];

/* The holder. Record 1 is dated when it armed. */
mtype holder = AWAITING;
byte newest = 1;
byte sent = FENCE;     /* A fence time after `newest` was first sent. */
byte date = FENCE;     /* The same, for the last record that a majority acknowledged. */
byte deadline = FENCE; /* The watchdog's. */
bool broken_watchdog;

/* The watcher, whose clock may gain one tick in a wait. */
bool watching;
byte seen;
byte due;
bool gained;
bool has_previous;   /* It also times the renewal before the one that it has seen. */
byte previous_due;
bool previous_gained;
bool reading;
bool began_late;     /* The read started when the verdict was due. */
bool began_after_previous;
byte found;          /* The newest record in the read. */
bool retired;
byte settles;        /* When its new connection to the disk that forgot is a fence time old. */
bool doubted;        /* That disk answered, and had not settled when the read started. */
bool unsettled;

#define live (date > FENCE - EXPIRY)
#define acknowledged_by(d) disk[d].acknowledged
#define answered_by(d) disk[d].answered
#define lacked_by(d) disk[d].lacked
#define has_forgotten(d) disk[d].forgot
#define proved (ALL_DISKS(answered_by) || \
                MAJORITY(answered_by) && (!doubted || !with(settled_disks_only)))
#define shown_lacking (with(lacking_on_majority) -> MAJORITY(lacked_by) : ANY_DISK(lacked_by))
#define may_write(d) (holder != DOWN && !disk[d].acknowledged && \
                      (disk[d].late == 0 || !with(drain_after_failed_write)))

#define DISK_KEY(d) (disk[d].record + 8 * disk[d].late + 64 * disk[d].acknowledged + \
                     128 * disk[d].answered + 256 * disk[d].forgot + 512 * disk[d].lacked)
inline swap_disks(a, b) {
  swap(disk[a].record, disk[b].record);
  swap(disk[a].late, disk[b].late);
  swap(disk[a].acknowledged, disk[b].acknowledged);
  swap(disk[a].answered, disk[b].answered);
  swap(disk[a].lacked, disk[b].lacked);
  swap(disk[a].forgot, disk[b].forgot)
}
hidden byte i;

inline land(number) { check(record_stays, number >= disk[d].record); disk[d].record = number }
inline end_wait(next) {
  holder = next;
  for (i : 0 .. DISKS - 1) { disk[i].acknowledged = false }
}
inline start_timing() {
  watching = true; due = FENCE + with(allow_for_drift); gained = false
}

proctype clock() {
  do
  :: STEP(holder == DOWN || deadline > 0 || broken_watchdog,
       count_down(sent); count_down(date); count_down(deadline); count_down(due);
       count_down(previous_due); count_down(settles))
  :: STEP(due > 0 && !gained, due--; gained = true)
  :: STEP(previous_due > 0 && !previous_gained, previous_due--; previous_gained = true)
  /* A crash, or the watchdog, which acts before time can pass its deadline. */
  :: STEP(holder != DOWN, end_wait(DOWN); sent = 0; date = 0; deadline = 0)
  od
}

/* Membership::establish and keep_renewing. */
proctype membership() {
  do
  :: STEP(holder == AWAITING &&
          (with(renew_on_majority) -> MAJORITY(acknowledged_by) : ANY_DISK(acknowledged_by)),
       end_wait((live || !with(late_answer_is_void) -> ACCEPTED : EXPIRED));
       when(!with(date_of_first_send), sent = FENCE))
  :: STEP(holder == ACCEPTED,
       date = sent;
       when(deadline > 0, raise(deadline, date));
       reach(renewed_to_the_bound, newest > RENEWALS);
       holder = RESTING)
  :: STEP(holder == RESTING && newest <= RENEWALS, sent = FENCE; newest++; holder = AWAITING)
  od
}

/* Mirror::keep_up and Link::write. A write that is slow, or has failed, is `late` until it lands
 * and is acknowledged, or the disk drains. Until then, the link sends no other. */
proctype link(byte d) {
  do
  :: STEP(may_write(d), land(newest); disk[d].acknowledged = holder == AWAITING)
  :: STEP(LATE && may_write(d) && disk[d].late == 0, disk[d].late = newest)
  :: STEP(disk[d].late > 0, land(disk[d].late))
  :: STEP(disk[d].late > 0, disk[d].late = 0)
  :: STEP(reading && !disk[d].answered,
       raise(found, disk[d].record); disk[d].answered = true;
       disk[d].lacked = began_after_previous && disk[d].record < seen &&
                        !(disk[d].forgot && unsettled && with(lacking_on_settled));
       when(disk[d].forgot && unsettled, doubted = true))
  :: STEP(FORGET && !ANY_DISK(has_forgotten),
       disk[d].record = 0; disk[d].forgot = true; settles = FENCE; unsettled = reading)
  od
}

/* Roster::absorb_doors, absorb_record and judge. Nothing that a holder does reopens a door, so the
 * watcher may see it closed at any time. */
proctype roster() {
  do
  :: STEP(!watching, start_timing())
  :: STEP(!reading && !retired,
       reading = true; began_late = watching && due == 0; unsettled = settles > 0;
       began_after_previous = has_previous && previous_due == 0)
  :: STEP(reading && ANY_DISK(answered_by),
       when(found > seen && (!watching || with(restart_on_renewal)),
            has_previous = seen > 0 && found == seen + 1;
            previous_due = (has_previous -> due : 0); previous_gained = has_previous && gained;
            start_timing(); began_late = false; began_after_previous = false);
       raise(seen, found);
       retired = (with(read_after_deadline) -> began_late : watching && due == 0) &&
                 (proved || !with(read_majority));
       /* proves_silence */
       reach(ignored_a_renewal, !retired && began_after_previous && shown_lacking);
       when(began_after_previous && shown_lacking, retired = true);
       reach(retired_after_renewals, retired && seen > 1);
       reach(retired_with_no_record, retired && seen == 0);
       reading = false; began_late = false; found = 0; unsettled = false; doubted = false;
       began_after_previous = false;
       for (i : 0 .. DISKS - 1) { disk[i].answered = false; disk[i].lacked = false })
  /* The watchdog's deadline is the instant by which the host is down. */
  :: d_step { retired ->
       check(reset_before_verdict, holder == DOWN || deadline == 0 || broken_watchdog);
       check(expired_before_verdict, !live) }
  od
}

init {
  atomic {
    if :: broken_watchdog = false :: broken_watchdog = true fi;
    run clock(); run membership(); run roster();
    for (i : 0 .. DISKS - 1) { run link(i) }
  }
}
