/* Claims of one lease while a disk forgets: leases/ballots.cc and areas.cc, and forgetful.inc.
 *
 * Each of two hosts claims once and never releases, so a record and its area are a bit each on
 * each disk. For TORN of the hosts, the record may land first. A host that has seen its rival's
 * record is blocked, unless no disk has the area. A holder may die, and its rival must still notice
 * it, or it would skip that host's generation and drain.
 *
 * small: HOSTS=2 TORN=0
 * small: HOSTS=2 TORN=1
 * large: HOSTS=2 TORN=2
 *
 * without audit breaks one_holder
 * without keep_what_was_seen breaks one_holder
 * without roll_call breaks one_holder
 * without read_after_each_roll_call breaks one_holder
 * without wait_before_blind_trust breaks one_holder
 * without read_before_blind_trust breaks one_holder
 * without old_area_from_every_disk breaks dead_holder_noticed TORN=1
 *
 * reach won_on_an_audited_disk
 * reach won_on_blind_trust
 * reach won_past_an_old_area TORN=1
 * reach blind_trust_hid_a_dead_holder
 */
#include "common.inc"
#include "forgetful.inc"

mtype = { audit, keep_what_was_seen, roll_call, read_after_each_roll_call, wait_before_blind_trust,
          read_before_blind_trust, old_area_from_every_disk };
mtype = { one_holder, dead_holder_noticed };
mtype = { won_on_an_audited_disk, won_on_blind_trust, won_past_an_old_area,
          blind_trust_hid_a_dead_holder };
mtype = { WRITING, READING, EXAMINING, BLOCKED, HOLDING, DEAD };

byte claims[DISKS];          /* The hosts, as bits, whose claims are on each disk. */
byte torn[DISKS];            /* Those of them whose area is older than their record. */

mtype phase[HOSTS] = WRITING;
byte holders[HOSTS];         /* The disks that acknowledged its claim in the current session. */
byte called[HOSTS];          /* Those of them that its roll call is for. */
byte answered[HOSTS];
bool suspicious[HOSTS];      /* It has seen the record of a rival whose area may be old. */
bool settled[HOSTS];         /* Its new session on disk 0 is a fence time old. */
bool blind[HOSTS];
bool holder_died;
hidden byte i;

#define rival_on(d) has(claims[d], 1 - h)
#define rival_whole_on(d) (rival_on(d) && !has(torn[d], 1 - h))
#define round_over (phase[h] == READING && is_majority(answered[h]) && roll_call_passed(called[h]))
#define claiming (phase[h] == WRITING || phase[h] == READING)
/* A host that outlives a fence time has renewed, which rewrites all its sectors. One that is still
 * on its first write has no claim to rely on. */
#define rival_has_renewed (phase[1 - h] == DEAD || phase[1 - h] == WRITING || \
                           MAJORITY(rival_whole_on))

inline end_round(next) { phase[h] = next; called[h] = 0; heard[h] = false; answered[h] = 0 }
inline note_claims_on(d) {
  if
  :: rival_on(d) && 1 - h < TORN -> suspicious[h] = true
  :: rival_on(d) && 1 - h >= TORN -> end_round(BLOCKED)
  :: else
  fi
}
inline win() {
  for (i : 0 .. HOSTS - 1) { check(one_holder, phase[i] != HOLDING) }
  end_round(HOLDING)
}

proctype host(byte h) {
  do
  /* Ballots::write_then_read, which starts again if its roll call loses a disk. */
  :: d_step { claiming && is_majority(holders[h]) && !is_majority(called[h]) ->
       called[h] = holders[h]; heard[h] = false;
       when(with(read_after_each_roll_call), answered[h] = 0);
       phase[h] = READING }
  :: d_step { round_over && !suspicious[h] ->
       check(dead_holder_noticed, !holder_died || blind[h]);
       reach(won_on_an_audited_disk, session[h] == TRUSTED && !blind[h] && has(answered[h], 0));
       reach(won_on_blind_trust, blind[h] && has(answered[h], 0));
       reach(blind_trust_hid_a_dead_holder, holder_died);
       win() }
  :: d_step { round_over && suspicious[h] -> end_round(EXAMINING) }
  /* decode_area: an area that is older than its record, and has no entry, clears the suspect. */
  :: d_step { phase[h] == EXAMINING &&
              (answered[h] == ALL ||
               !with(old_area_from_every_disk) && settled[h] && is_majority(answered[h])) ->
       check(dead_holder_noticed, !holder_died);
       reach(won_past_an_old_area, forgotten);
       win() }
  :: d_step { phase[h] == HOLDING -> holder_died = true; holders[h] = 0; phase[h] = DEAD }

  :: d_step { session[h] == BROKEN ->
       session[h] = NEW; remove(holders[h], 0); remove(called[h], 0) }
  :: d_step { (session[h] == NEW || session[h] == TRUSTED) &&
              (rival_has_renewed || !with(wait_before_blind_trust)) ->
       settled[h] = true }
  :: d_step { session[h] == NEW && claiming ->
       when(with(keep_what_was_seen), note_claims_on(1); note_claims_on(2));
       session[h] = TRUSTED }
  od
}

proctype link(byte h; byte d) {
  do
  :: d_step { phase[h] != DEAD && connected ->
       add(claims[d], h); remove(torn[d], h); add(holders[h], d) }
  :: d_step { h < TORN && phase[h] != DEAD && connected && !has(claims[d], h) ->
       add(claims[d], h); add(torn[d], h) }
  /* The rival's area. This read does not wait for an audit. */
  :: d_step { phase[h] == EXAMINING && connected && !rival_whole_on(d) -> add(answered[h], d) }
  :: d_step { phase[h] == READING && trusted && !is_majority(answered[h]) ->
       add(answered[h], d); note_claims_on(d) }
  /* Blind trust: an audit of disks 0 and d alone, which starts once disk 0 has settled. */
  :: d_step { d != 0 && session[h] == NEW && claiming && settled[h] ->
       when(with(read_before_blind_trust), note_claims_on(0); note_claims_on(d));
       session[h] = TRUSTED; blind[h] = true }
  :: d_step { d == 0 && has(called[h], d) && connected -> heard[h] = true }
  od
}

/* The disk keeps any of its claims, and may lose the areas of some of those. */
proctype forget(byte kept; byte lost) {
  do
  :: d_step { !forgotten ->
       claims[0] = claims[0] & kept; torn[0] = (torn[0] | lost) & claims[0];
       break_connections(); skip }
  od
}

init {
  byte d;
  atomic {
    for (i : 0 .. HOSTS - 1) {
      run host(i);
      for (d : 0 .. DISKS - 1) { run link(i, d) }
    }
    for (i : 0 .. (1 << HOSTS) - 1) {
      for (d : 0 .. (1 << TORN) - 1) { run forget(i, d) }
    }
  }
}
