/* Pulses, expiry and the verdict, in discrete time, on three disks: core/membership.cc,
 * renewals.h and verdicts.cc.
 *
 * One epoch, from when its claimant arms, and one host that watches it. Time may pass between any
 * two steps. Each of the holder's times counts down. The watchdog keeps the promise
 * that feeder.pml checks, or else is broken, which must not break promise 1.
 *
 * A ring is its highest pulse, which ring.pml shows never to fall. Any pulse that was sent may land
 * at any time, and a ring with a bad slot may show any lower one. With FORGET=1, one disk loses its
 * ring once, and the holder may go on counting its acknowledgement: pulses need no roll call.
 *
 * small: PULSES=1 EXPIRY=2 FENCE=3 FORGET=0
 * small: PULSES=1 EXPIRY=2 FENCE=2 FORGET=1
 * small: PULSES=2 EXPIRY=2 FENCE=2 FORGET=0
 * large: PULSES=2 EXPIRY=2 FENCE=3 FORGET=0
 * large: PULSES=2 EXPIRY=2 FENCE=2 FORGET=1
 *
 * without date_of_first_send breaks reset_before_verdict
 * without keep_date_on_restart breaks reset_before_verdict
 * without renew_on_majority breaks reset_before_verdict
 * without answer_to_this_pulse breaks reset_before_verdict
 * without read_after_deadline breaks reset_before_verdict
 * without read_majority breaks reset_before_verdict
 * without bad_slot_proves_nothing breaks reset_before_verdict
 * without restart_on_renewal breaks reset_before_verdict
 * without allow_for_drift breaks reset_before_verdict
 * without settled_disks_only breaks reset_before_verdict FENCE=2 FORGET=1
 * without lacking_on_majority breaks reset_before_verdict
 * without lacking_on_settled breaks reset_before_verdict FENCE=2 FORGET=1
 * without lacking_on_intact breaks reset_before_verdict
 * without previous_is_the_one_before breaks reset_before_verdict PULSES=2 FENCE=2
 * without date_by_interval breaks reset_before_verdict
 * without await_expiry breaks reset_before_verdict
 * without await_fence breaks reset_before_verdict
 * without late_answer_is_void breaks expired_before_verdict
 *
 * reach renewed_to_the_bound
 * reach retired_after_renewals
 * reach ignored_a_renewal
 * reach ignored_a_pulse_on_a_majority
 * reach retired_with_no_record PULSES=0
 */
#include "common.inc"

mtype = { date_of_first_send, keep_date_on_restart, renew_on_majority, answer_to_this_pulse,
          read_after_deadline, read_majority, bad_slot_proves_nothing, restart_on_renewal,
          allow_for_drift, settled_disks_only, lacking_on_majority, lacking_on_settled,
          lacking_on_intact, previous_is_the_one_before, date_by_interval, await_expiry,
          await_fence, late_answer_is_void };
mtype = { reset_before_verdict, expired_before_verdict };
mtype = { renewed_to_the_bound, retired_after_renewals, ignored_a_renewal, retired_with_no_record,
          ignored_a_pulse_on_a_majority };
mtype = { DOWN, AWAITING, ACCEPTED, RESTING, EXPIRED };

/* 1 is the record that establishes the epoch, and higher numbers are its pulses. 0 is none. */
typedef Disk {
  byte pulse;
  bool acknowledged; /* The holder's newest pulse. */
  bool answered;     /* The watcher's read, */
  byte shows;        /* and one more than the pulse that it found there, if that may count. */
  bool forgot
};
Disk disk[DISKS];

/* The holder. The record is dated when it armed. */
mtype holder = AWAITING;
byte newest = 1;
byte sent = FENCE;     /* A fence time after `newest` was first sent. */
byte date = FENCE;     /* The same, for the last pulse that a majority acknowledged. */
byte deadline = FENCE; /* The watchdog's. */
bool broken_watchdog;
byte interval[PULSES + 2];  /* What each pulse says of the time since the one before. */

/* The watcher: roster/renewals.h. Its times count up, and its clock may gain a tick once. */
byte seen;
byte seen_age;
byte newest_age;     /* No pulse that it has seen is younger. */
bool has_previous;
byte previous_age;
bool expired;
bool gained;
bool reading;
bool slow_read;      /* A tick has passed since the read started. No more than one does. */
byte found;          /* The highest pulse in the read. */
bool retired;
byte settles;        /* When its new connection to the disk that forgot is a fence time old. */
bool doubted;        /* That disk answered, and had not settled when the read started. */
bool unsettled;

#define live (date > FENCE - EXPIRY)
#define acknowledged_by(d) disk[d].acknowledged
#define answered_by(d) disk[d].answered
#define lacked_by(d) (disk[d].shows > 0 && disk[d].shows <= seen)
#define has_forgotten(d) disk[d].forgot
#define counted_age (has_previous -> MAX(previous_age, newest_age) : newest_age)
#define waited(time) (seen > 0 && counted_age - (slow_read && with(read_after_deadline)) >= (time))
#define expiry_wait (EXPIRY + with(allow_for_drift) - !with(await_expiry))
#define verdict_wait (FENCE + with(allow_for_drift) - !with(await_fence))
#define proved (ALL_DISKS(answered_by) || !with(read_majority) || \
                MAJORITY(answered_by) && (!doubted || !with(settled_disks_only)))
#define shown_lacking (with(lacking_on_majority) -> MAJORITY(lacked_by) : ANY_DISK(lacked_by))

#define DISK_KEY(d) (disk[d].pulse + 8 * disk[d].acknowledged + 16 * disk[d].answered + \
                     32 * disk[d].forgot + 64 * disk[d].shows)
inline swap_disks(a, b) {
  swap(disk[a].pulse, disk[b].pulse);
  swap(disk[a].acknowledged, disk[b].acknowledged);
  swap(disk[a].answered, disk[b].answered);
  swap(disk[a].shows, disk[b].shows);
  swap(disk[a].forgot, disk[b].forgot)
}
hidden byte i;

inline end_wait(next) {
  holder = next;
  for (i : 0 .. DISKS - 1) { disk[i].acknowledged = false }
}
inline grow(age) { age = (age < FENCE + 2 -> age + 1 : age) }
inline watcher_tick() {
  when(seen > 0, grow(seen_age); grow(newest_age));
  when(has_previous, grow(previous_age));
  slow_read = reading
}
inline note_pulse() {
  if
  :: seen > 0 && (found == seen + 1 || !with(previous_is_the_one_before)) ->
       expired = expired && !has_previous;
       has_previous = true; previous_age = newest_age;
       newest_age = (with(date_by_interval) -> MAX(seen_age - interval[found], 0) : seen_age)
  :: else -> expired = false; has_previous = false; previous_age = 0; newest_age = 0
  fi;
  seen = found; seen_age = 0
}

proctype clock() {
  do
  :: STEP(!slow_read && !retired && (holder == DOWN || deadline > 0 || broken_watchdog),
       count_down(sent); count_down(date); count_down(deadline); count_down(settles);
       watcher_tick())
  :: STEP(!slow_read && !retired && seen > 0 && !gained, gained = true; watcher_tick())
  /* A crash, or the watchdog, which acts before time can pass its deadline. */
  :: STEP(holder != DOWN, end_wait(DOWN); sent = 0; date = 0; deadline = 0)
  od
}

proctype membership() {
  do
  :: STEP(holder == AWAITING &&
          (with(renew_on_majority) -> MAJORITY(acknowledged_by) : ANY_DISK(acknowledged_by)),
       end_wait((live || !with(late_answer_is_void) -> ACCEPTED : EXPIRED));
       when(!with(date_of_first_send), sent = FENCE))
  :: STEP(holder == ACCEPTED,
       date = sent;
       when(deadline > 0, raise(deadline, date));
       reach(renewed_to_the_bound, newest > PULSES);
       holder = RESTING)
  :: STEP(holder == RESTING && newest <= PULSES,
       sent = FENCE; newest++; interval[newest] = FENCE - date; holder = AWAITING)
  /* The daemon restarts, and its successor sends the same pulse. */
  :: STEP(holder == AWAITING && newest > 1,
       end_wait(AWAITING); when(!with(keep_date_on_restart), sent = FENCE))
  od
}

proctype link(byte d) {
  do
  :: STEP(holder == AWAITING, disk[d].pulse = newest; disk[d].acknowledged = true)
  :: STEP(reading && !disk[d].answered,
       raise(found, disk[d].pulse); disk[d].answered = true;
       when(!(disk[d].forgot && unsettled && with(lacking_on_settled)),
            disk[d].shows = disk[d].pulse + 1);
       when(disk[d].forgot && unsettled, doubted = true))
  :: STEP(FORGET && !ANY_DISK(has_forgotten),
       disk[d].pulse = 0; disk[d].forgot = true; settles = FENCE; unsettled = reading)
  od
}

proctype ring(byte d; byte number) {
  do
  :: STEP(number <= newest && number > disk[d].pulse, disk[d].pulse = number)
  :: STEP(!with(answer_to_this_pulse) && holder == AWAITING &&
          number == disk[d].pulse && number > 0,
       disk[d].acknowledged = true)
  /* A read that finds a bad slot, and `number` in the others. */
  :: STEP(reading && !disk[d].answered && number <= disk[d].pulse,
       raise(found, number); disk[d].answered = !with(bad_slot_proves_nothing);
       when(!with(lacking_on_intact), disk[d].shows = number + 1))
  od
}

/* Nothing that a holder does reopens a door, so the watcher may see it closed at any time. */
proctype roster() {
  do
  :: STEP(seen == 0, seen = 1)
  :: STEP(!reading && !retired, reading = true; unsettled = settles > 0)
  :: STEP(reading && ANY_DISK(answered_by),
       when(found > seen && (seen == 0 || with(restart_on_renewal)), note_pulse());
       /* look_for_expiry */
       when(!expired && has_previous && waited(expiry_wait) && shown_lacking,
            reach(ignored_a_renewal, true); expired = true);
       when(!expired && has_previous && waited(expiry_wait) && MAJORITY(answered_by),
            has_previous = false; previous_age = 0);
       when(!expired && !has_previous && waited(expiry_wait) && proved, expired = true);
       retired = expired && waited(verdict_wait) && proved;
       reach(ignored_a_pulse_on_a_majority, retired && has_previous && !ANY_DISK(lacked_by));
       reach(retired_after_renewals, retired && seen > 1);
       reach(retired_with_no_record, retired && found == 0);
       reading = false; slow_read = false; found = 0; unsettled = false; doubted = false;
       for (i : 0 .. DISKS - 1) { disk[i].answered = false; disk[i].shows = 0 })
  /* The watchdog's deadline is the instant by which the host is down. */
  :: d_step { retired ->
       check(reset_before_verdict, holder == DOWN || deadline == 0 || broken_watchdog);
       check(expired_before_verdict, !live) }
  od
}

init {
  byte number;
  atomic {
    if :: broken_watchdog = false :: broken_watchdog = true fi;
    run clock(); run membership(); run roster();
    for (i : 0 .. DISKS - 1) {
      run link(i);
      for (number : 0 .. PULSES + 1) { run ring(i, number) }
    }
  }
}
