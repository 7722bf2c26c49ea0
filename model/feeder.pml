/* The watchdog feeder, in whole seconds: watchdog/feeder.cc.
 *
 * Time may pass between any two steps, and the feeder may die at any step. Every variable that
 * holds a time counts down to it, so runs are endless. The bounds are the three timer profiles.
 *
 * small: FENCE=24 LEAST=2 MOST=7
 * small: FENCE=44 LEAST=3 MOST=11
 * large: FENCE=90 LEAST=3 MOST=21
 *
 * without room_for_two_timeouts breaks fires_by_deadline
 * without clock_after_feed breaks fires_by_deadline
 * without count_from_old_timer breaks fires_by_deadline
 * without one_call_per_feed breaks fires_by_deadline
 * without check_before_promise breaks fires_by_deadline
 * without inspect_before_open breaks fires_by_deadline
 * without doubt_a_failed_feed breaks fires_by_deadline
 *
 * reach fired_at_deadline
 * reach fed_with_least
 * reach extended
 */
#include "common.inc"

mtype = { room_for_two_timeouts, clock_after_feed, count_from_old_timer, one_call_per_feed,
          check_before_promise, inspect_before_open, doubt_a_failed_feed };
mtype = { fires_by_deadline, fired_at_deadline, fed_with_least, extended };
mtype = { DEAD, CHECK, FEED, PING_AGAIN, RECORD };

/* The device. */
bool running;
byte fires_in;
byte device_timeout;

/* The promise, which outlives the feeder that made it. */
bool owed;
byte deadline;

/* The feeder. */
mtype step = DEAD;
bool promised;
byte fires_by;
byte timeout_;
byte chosen;

#define ROOM (with(room_for_two_timeouts) -> 2 : 1)
#define OLD_TIMER (with(count_from_old_timer) -> fires_by : 0)
#define fits(w) ((promised -> OLD_TIMER : w) + ROOM * w <= deadline)

inline set_timeout(w) { running = true; device_timeout = w; fires_in = w }
inline ping() { fires_in = device_timeout }
inline feed() { if :: chosen == timeout_ -> ping() :: else -> set_timeout(chosen) fi }
inline forget() { step = DEAD; promised = false; fires_by = 0; timeout_ = 0; chosen = 0 }
inline stop() { running = false; fires_in = 0; device_timeout = 0; owed = false; deadline = 0 }

active proctype clock() {
  do
  :: d_step { running && fires_in > 0 ->
       check(fires_by_deadline, !owed || deadline > 0);
       fires_in--; count_down(deadline); count_down(fires_by) }
  /* The reset. A step in the same instant may still forestall it. */
  :: d_step { running && fires_in == 0 ->
       reach(fired_at_deadline, owed && deadline == 0);
       stop(); forget() }
  od
}

active proctype feeder() {
  do
  /* inspect, open and survey. Any part of the fence time may have gone by. */
  :: d_step { step == DEAD && (!running || !with(inspect_before_open)) ->
       when(!owed, deadline = FENCE);
       set_timeout(MOST); timeout_ = MOST; step = CHECK }
  :: d_step { step == CHECK && !owed && deadline > 0 -> deadline-- }
  /* check: the longest timeout that fits. */
  :: d_step { step == CHECK && fits(LEAST) ->
       chosen = MOST;
       do :: !fits(chosen) -> chosen-- :: else -> break od;
       when(!with(clock_after_feed), fires_by = chosen);
       step = FEED }
  /* feed: one call, which pings if the timeout is to stay. It may fail, with or without effect. */
  :: d_step { step == FEED ->
       reach(fed_with_least, promised && chosen == LEAST);
       feed();
       timeout_ = chosen; chosen = 0;
       step = (with(one_call_per_feed) -> RECORD : PING_AGAIN) }
  :: atomic { step == FEED && promised ->
       if :: feed() :: skip fi;
       timeout_ = (with(doubt_a_failed_feed) -> MAX(timeout_, chosen) : chosen); chosen = 0;
       step = RECORD }
  :: d_step { step == PING_AGAIN -> ping(); step = RECORD }
  /* record, and the first time, promise. */
  :: d_step { step == RECORD ->
       when(with(clock_after_feed), fires_by = timeout_);
       step = CHECK;
       if
       :: !promised && fires_by + timeout_ > deadline && with(check_before_promise) ->
            stop(); forget()
       :: else -> promised = true; owed = true
       fi }
  /* extend, to any time up to a fence time away. */
  :: d_step { promised && deadline > 0 && deadline < FENCE -> reach(extended, true); deadline++ }
  /* disarm */
  :: d_step { promised -> stop(); forget() }
  /* A dying feeder closes the device, at once or after any delay, and that pings it. */
  :: d_step { step != DEAD -> ping(); forget() }
  od
}
