/* One ID's ring of pulse slots, on one disk: io/pulses.cc and rings.cc.
 *
 * It checks what renewal.pml assumes of a ring: a read that finds every slot intact shows a pulse
 * as high as any that the disk had acknowledged when the read began. Writes may fail, land late or
 * land twice, a slot may go bad, the daemon may restart, and the ID may get a second holder. The
 * other disks make a majority, so the host may go on to its next pulse at any time. It may
 * send that to any free slot, which takes in the turns and the copies of cover.pml.
 *
 * small: SLOTS=2 PULSES=3 RESTARTS=1 EPOCHS=2 BAD=1
 * small: SLOTS=3 PULSES=3 RESTARTS=0 EPOCHS=1 BAD=0
 * large: SLOTS=3 PULSES=4 RESTARTS=0 EPOCHS=1 BAD=0
 * large: SLOTS=3 PULSES=3 RESTARTS=1 EPOCHS=1 BAD=1
 * large: SLOTS=2 PULSES=3 RESTARTS=2 EPOCHS=2 BAD=1
 *
 * without same_bytes breaks pulse_shown
 * without every_copy_ends breaks pulse_shown
 * without drain_after_abandoning breaks pulse_shown
 * without commit_before_send breaks pulse_shown
 * without keep_unended breaks pulse_shown
 * without drain_predecessor breaks pulse_shown
 * without epoch_before_number breaks pulse_shown
 * without read_every_slot breaks pulse_shown
 * without bad_slot_proves_nothing breaks pulse_shown
 * without mend_with_newest breaks pulse_shown
 * without keep_number breaks dated_before_seen
 *
 * reach used_the_last_slot SLOTS=3 PULSES=3 RESTARTS=0 EPOCHS=1 BAD=0
 * reach went_back_to_the_first
 * reach mended_a_slot
 * reach passed_a_predecessors_number
 */
#include "common.inc"

mtype = { same_bytes, every_copy_ends, drain_after_abandoning, commit_before_send, keep_unended,
          drain_predecessor, epoch_before_number, read_every_slot, bad_slot_proves_nothing,
          mend_with_newest, keep_number };
mtype = { pulse_shown, dated_before_seen };
mtype = { used_the_last_slot, went_back_to_the_first, mended_a_slot, passed_a_predecessors_number };

/* A pulse is its stamp, as one number. 0 is a blank slot. Epochs count from 0 here. */
#define stamp(e, n) ((PULSES + 1) * (e) + (n))
#define number_of(s) ((s) % (PULSES + 1))
#define rank(s) (with(epoch_before_number) -> (s) : number_of(s))
#define NONE SLOTS
#define EVERY_SLOT ((1 << SLOTS) - 1)

/* The disk. Sets of slots or of pulses are bits. */
byte stored[SLOTS];
short strays[SLOTS];  /* The pulses, abandoned by their senders, that may still land. */
byte bad;
bool went_bad;
byte shown;           /* The highest pulse that has landed. */

/* The host. */
byte epoch;
byte number;
byte acknowledged;
byte sending = NONE;  /* The slot, */
byte contents;        /* and what is being sent to it. */
byte unended;
byte draining;        /* The slots that the drain check under way will end. */
byte restarts;

byte noted_number;
byte noted_unended;

/* A reader, which gets one slot at a time. */
byte unread;
byte expected;
byte found;
hidden byte i;

#define newest stamp(epoch, number)
#define is_free(s) (sending == NONE && number > 0 && !has(unended, s))

inline land(s, what) { stored[s] = what; remove(bad, s); raise(shown, what) }
inline send() {
  sending = s; contents = newest; noted_number = number;
  when(with(commit_before_send), add(noted_unended, s))
}
inline abandon() { when(sending != NONE, add(strays[sending], contents)) }
inline lose_memory() { sending = NONE; contents = 0; draining = 0 }

proctype host() {
  do
  :: d_step { number < PULSES -> number++; check(dated_before_seen, newest > shown) }
  /* An error or a long silence, and a resend. */
  :: d_step { sending != NONE ->
       abandon(); add(unended, sending);
       when(with(drain_after_abandoning), remove(draining, sending));
       when(!with(same_bytes), contents = newest) }
  :: d_step { sending != NONE -> land(sending, contents) }
  :: d_step { sending != NONE ->
       reach(went_back_to_the_first, sending == 0 && stored[1] > stored[0]);
       reach(used_the_last_slot, sending == SLOTS - 1);
       land(sending, contents); raise(acknowledged, contents);
       when(!with(every_copy_ends), remove(unended, sending));
       noted_unended = unended; sending = NONE; contents = 0 }
  /* A drain check. */
  :: d_step { unended != draining ->
       draining = (with(drain_after_abandoning) -> unended : EVERY_SLOT) }
  :: d_step { draining != 0 ->
       for (i : 0 .. SLOTS - 1) {
         when(has(draining, i) && with(drain_after_abandoning), strays[i] = 0)
       }
       unended = unended & ~draining; draining = 0 }
  :: d_step { restarts < RESTARTS ->
       restarts++; abandon(); lose_memory();
       number = (with(keep_number) -> noted_number : 0);
       unended = (with(keep_unended) -> noted_unended : 0) }
  /* A death, its verdict and its drain check, and the ID's next holder. */
  :: d_step { epoch + 1 < EPOCHS ->
       abandon(); lose_memory();
       for (i : 0 .. SLOTS - 1) { when(with(drain_predecessor), strays[i] = 0) }
       epoch++; number = 0; unended = 0; noted_number = 0; noted_unended = 0 }
  od
}

proctype slot(byte s) {
  do
  :: d_step { is_free(s) -> send() }
  :: d_step { is_free(s) && has(bad, s) ->
       reach(mended_a_slot, s > 0); send(); when(!with(mend_with_newest), contents = 0) }
  :: d_step { BAD && !went_bad -> went_bad = true; add(bad, s); stored[s] = 0 }
  :: d_step { has(unread, s) && (!has(bad, s) || !with(bad_slot_proves_nothing)) ->
       reach(passed_a_predecessors_number,
             found > stored[s] && number_of(found) < number_of(stored[s]));
       when(rank(stored[s]) > rank(found), found = stored[s]);
       remove(unread, s);
       check(pulse_shown, unread != 0 || found >= expected);
       when(unread == 0, found = 0; expected = 0) }
  od
}

proctype late_write(byte s; byte pulse) {
  do
  :: d_step { has(strays[s], pulse) -> land(s, pulse) }
  od
}

proctype reader() {
  do
  :: d_step { unread == 0 && acknowledged > 0 ->
       expected = acknowledged; unread = (with(read_every_slot) -> EVERY_SLOT : 1) }
  od
}

init {
  byte pulse;
  atomic {
    run host(); run reader();
    for (i : 0 .. SLOTS - 1) {
      run slot(i);
      for (pulse : 1 .. stamp(EPOCHS - 1, PULSES)) { run late_write(i, pulse) }
    }
  }
}
