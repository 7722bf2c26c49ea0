/* Vouching for one disk, which is restored up to RESTORES times: trust/vouching.cc and pulses.cc.
 *
 * Each host but the last pulses in its slot 0, and the next host watches that slot. The first host
 * may find the disk sound, so the others show that a vouch can be passed on. A host may accept a
 * voucher only if the disk was found sound after the last restore before its own connection began.
 *
 * A host learns at any later time that its connection broke. What it sends meanwhile may land, but
 * is not acknowledged. A restart is such a break. Pulses in other slots only skip numbers.
 *
 * small: HOSTS=2 PULSES=3 RESTORES=2 EPOCHS=2
 * small: HOSTS=3 PULSES=3 RESTORES=2 EPOCHS=1
 * large: HOSTS=3 PULSES=4 RESTORES=2 EPOCHS=2
 *
 * without rise_twice breaks found_sound
 * without intact_and_rising breaks found_sound
 * without one_epoch breaks found_sound
 * without one_connection breaks found_sound
 * without last_pulse_vouches breaks found_sound
 * without vouch_on_sending breaks found_sound
 * without vouch_ends_with_connection breaks found_sound
 * without every_copy_ends breaks found_sound
 * without accepted_vouch_ends_too breaks found_sound HOSTS=3 EPOCHS=1
 *
 * reach accepted_after_every_restore
 * reach passed_on HOSTS=3 EPOCHS=1
 */
#include "common.inc"

mtype = { rise_twice, intact_and_rising, one_epoch, one_connection, last_pulse_vouches,
          vouch_on_sending, vouch_ends_with_connection, every_copy_ends, accepted_vouch_ends_too };
mtype = { found_sound, accepted_after_every_restore, passed_on };

/* A pulse, as one number. 0 is a blank slot. Epochs count from 0 here. */
#define pulse(e, n, v) (2 * ((PULSES + 1) * (e) + (n)) + (v))
#define stamp_of(p) ((p) / 2)
#define epoch_of(p) (stamp_of(p) / (PULSES + 1))
#define vouches(p) ((p) % 2)
#define BAD 255

byte restores;
bool sound;         /* Some host has found it so since the last restore. */

typedef Host {
  bool broken;      /* Its connection, though it has yet to notice. */
  bool vouching;
  bool vouched;     /* It was vouching at the date of its next pulse. */
  byte epoch;
  byte number;
  byte sending;
  bool unended;
  byte stored;      /* Its slot 0, */
  int strays;       /* and the pulses, as bits, that may still land there. */
  bool watching;    /* The slot of the host before it, on this connection. */
  byte seen;
  byte rises;
  bool seen_vouch
};
Host hosts[HOSTS];
hidden byte i;

#define me hosts[h]
#define pulses (h < HOSTS - 1)
#define rose(p) (with(intact_and_rising) -> stamp_of(p) > stamp_of(me.seen) : p != me.seen)
#define vouch_ends (h == 0 -> with(vouch_ends_with_connection) : with(accepted_vouch_ends_too))

inline abandon() { when(me.sending > 0, add(me.strays, me.sending); me.unended = true) }
inline stop_watching() { me.watching = false; me.seen = 0; me.rises = 0; me.seen_vouch = false }
inline see(p) {
  when(with(one_epoch) && p != BAD && me.seen != BAD && epoch_of(p) != epoch_of(me.seen),
       stop_watching());
  when(me.watching && rose(p) && me.rises < 2, me.rises++);
  me.seen_vouch = p != BAD && vouches(p) || me.seen_vouch && !with(last_pulse_vouches);
  me.watching = true; me.seen = p
}

proctype host(byte h) {
  do
  :: d_step { me.broken ->
       me.broken = false; abandon();
       when(vouch_ends, me.vouching = false);
       when(with(one_connection), stop_watching()) }
  :: d_step { h == 0 && !me.broken -> sound = true; me.vouching = true }

  :: d_step { pulses && !with(vouch_on_sending) -> me.vouched = me.vouching }
  :: d_step { pulses && me.sending == 0 && me.number < PULSES &&
              (!me.unended || !with(every_copy_ends)) ->
       me.number++;
       me.sending = pulse(me.epoch, me.number,
                          (with(vouch_on_sending) -> me.vouching : me.vouched)) }
  /* An error or a long silence, and a resend of the same bytes. */
  :: d_step { me.sending > 0 -> abandon(); skip }
  :: d_step { me.sending > 0 -> me.stored = me.sending }
  :: d_step { me.sending > 0 && !me.broken -> me.stored = me.sending; me.sending = 0 }
  /* A drain check. */
  :: d_step { me.unended && !me.broken -> me.strays = 0; me.unended = false }
  /* The ID's next holder has its own connection, which may have been vouching until a restore. It
   * may hear from another disk that this one has drained. */
  :: d_step { h == 0 && me.epoch + 1 < EPOCHS ->
       me.epoch++; me.number = 0; me.sending = 0; me.strays = 0; me.unended = false }

  :: d_step { h > 0 && !me.broken && !me.vouching -> see(hosts[h - 1].stored) }
  :: d_step { h > 0 && !me.broken && !me.vouching && !with(intact_and_rising) -> see(BAD) }
  :: d_step { !me.broken && me.rises >= 1 + with(rise_twice) && me.seen_vouch ->
       check(found_sound, sound);
       reach(accepted_after_every_restore, restores == RESTORES);
       reach(passed_on, h == 2 && restores > 0);
       me.vouching = true; stop_watching() }
  od
}

proctype late_write(byte h; byte p) {
  do
  :: d_step { has(me.strays, p) -> me.stored = p }
  od
}

/* A restore takes the slots of the hosts in `lost` back as far as it can, and leaves the others. */
proctype restore(byte lost) {
  do
  :: d_step { restores < RESTORES ->
       restores++; sound = false;
       for (i : 0 .. HOSTS - 1) { hosts[i].broken = true; when(has(lost, i), hosts[i].stored = 0) }
       skip }
  od
}

init {
  byte p;
  atomic {
    for (i : 0 .. HOSTS - 1) { run host(i) }
    for (i : 0 .. HOSTS - 2) {
      for (p : 2 .. pulse(EPOCHS - 1, PULSES, 1)) { run late_write(i, p) }
    }
    for (p : 0 .. (1 << HOSTS - 1) - 1) { run restore(p) }
  }
}
