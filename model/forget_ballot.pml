/* Claims of one lease while a disk forgets: core/ballots.cc and areas.cc, and forgetful.inc.
 *
 * Each of two hosts claims once and never releases, so a record and its area are a bit each on
 * each disk. For TORN of the hosts, the record may land first. A host that has seen its rival's
 * record is blocked, even if no disk has the area. A holder may die, and its rival must still notice
 * it, or it would skip that host's generation and drain. With RACE=0, the second host claims only
 * once the first has won.
 *
 * Each host may use any of the disks, so it may also reach only two, and need never write its claim
 * again. Only its first pulse after the loss is modelled: any other could only make a rival wait.
 * With VOUCH=1, the hosts compare nothing, and wait for a third to find disk 0 sound: vouch.pml
 * shows that only then is a voucher accepted. The only notice here is the voucher's own.
 *
 * small: HOSTS=2 TORN=0 VOUCH=0 RACE=0
 * small: HOSTS=2 TORN=2 VOUCH=0 RACE=0
 * small: HOSTS=2 TORN=2 VOUCH=1 RACE=0
 * small: HOSTS=2 TORN=0 VOUCH=0 RACE=1
 * large: HOSTS=2 TORN=2 VOUCH=0 RACE=1
 * large: HOSTS=2 TORN=1 VOUCH=1 RACE=1
 *
 * without audit breaks one_holder
 * without keep_what_was_seen breaks one_holder
 * without roll_call breaks one_holder RACE=1
 * without read_after_each_roll_call breaks one_holder RACE=1
 * without wait_before_blind_trust breaks one_holder
 * without read_before_blind_trust breaks one_holder
 * without rings_from_majority breaks one_holder
 * without await_named_version breaks one_holder
 * without drain_when_blind breaks dead_holder_drained
 * without blindness_is_passed_on breaks dead_holder_drained VOUCH=1
 * without hidden_if_behind_its_pulse breaks dead_holder_noticed
 * without old_area_clears_nobody breaks dead_holder_noticed TORN=1
 * without sound_on_majority breaks one_holder VOUCH=1
 * without compare_on_this_connection breaks one_holder VOUCH=1
 * without sound_by_named_version breaks one_holder VOUCH=1
 * without excuse_only_the_dead breaks one_holder VOUCH=1
 * without read_after_accepting breaks one_holder VOUCH=1
 * without post_before_vouching breaks dead_holder_noticed VOUCH=1
 * without read_board_on_accepting breaks dead_holder_noticed VOUCH=1
 *
 * reach won_on_an_audited_disk
 * reach won_on_blind_trust
 * reach blind_trust_hid_a_dead_holder
 * reach won_on_a_vouched_disk VOUCH=1
 * reach won_past_an_excused_record VOUCH=1
 */
#include "common.inc"
#include "forgetful.inc"

mtype = { audit, keep_what_was_seen, roll_call, read_after_each_roll_call, wait_before_blind_trust,
          read_before_blind_trust, rings_from_majority, await_named_version,
          hidden_if_behind_its_pulse, old_area_clears_nobody, sound_on_majority,
          compare_on_this_connection, sound_by_named_version, excuse_only_the_dead,
          post_before_vouching, read_board_on_accepting, read_after_accepting,
          drain_when_blind, blindness_is_passed_on };
mtype = { one_holder, dead_holder_noticed, dead_holder_drained };
mtype = { won_on_an_audited_disk, won_on_blind_trust,
          blind_trust_hid_a_dead_holder, won_on_a_vouched_disk, won_past_an_excused_record };
mtype = { WRITING, READING, EXAMINING, BLOCKED, HOLDING, DEAD };
mtype = { IDLE, COMPARING, VOUCHING };

byte claims[DISKS];          /* The hosts, as bits, whose claims are on each disk. */
byte torn[DISKS];            /* Those of them whose area is older than their record. */

mtype phase[HOSTS] = WRITING;
byte holders[HOSTS];         /* The disks that acknowledged its claim in the current session. */
byte called[HOSTS];          /* Those of them that its roll call is for. */
byte answered[HOSTS];
bool suspicious[HOSTS];      /* It has seen the record of a rival whose area may be old. */
bool blind[HOSTS];           /* It relies on a comparison that left out a disk. */
bool drains[HOSTS];          /* It knows that, and so drains for a holder that it cannot see. */
bool warned[HOSTS];          /* It knows that a dead host's record is hidden. */
bool holder_died;

/* The hosts, as bits, */
byte saved;                  /* whose claims a majority had acknowledged at some time, */
byte pulsed;                 /* that have a pulse from after the loss on a majority, */
byte named;                  /* and whose pulse names the version with their claim. */

mtype voucher = IDLE;
byte awaited;                /* The hosts whose records it has yet to see on a majority. */
bool excused;                /* It has passed over a dead host's record, */
bool posted;                 /* and the board says so. */
bool voucher_blind;
hidden byte i;

#define rival_on(d) has(claims[d], 1 - h)
#define rival_whole_on(d) (rival_on(d) && !has(torn[d], 1 - h))
#define round_over (phase[h] == READING && is_majority(answered[h]) && roll_call_passed(called[h]))
#define claiming (phase[h] == WRITING || phase[h] == READING)
/* A fence time after the loss, each host has been reset or has pulsed since. */
#define outlasted(k) (phase[k] == DEAD || has(pulsed, k))
#define settled (outlasted(1 - h) || !with(wait_before_blind_trust))
/* Every majority shows that pulse, but one disk need not. */
#define rival_named (has(named, 1 - h) && with(rings_from_majority))
#define rival_dead (phase[1 - h] == DEAD)
/* No property can fail once a host is blocked, so the search ends there. */
#define undecided (phase[0] != BLOCKED && phase[1] != BLOCKED)
#define may_write (phase[h] != DEAD && (RACE || h == 0 || phase[0] == HOLDING || phase[0] == DEAD))
#define claim_on(d) has(claims[d], h)
/* Blind trust can miss only a holder that did not pulse after the loss. */
#define may_miss (blind[h] && !has(named, 1 - h))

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
  end_round(HOLDING);
  holders[h] = 0; suspicious[h] = false; blind[h] = false; drains[h] = false;
  warned[h] = false
}

proctype host(byte h) provided (undecided) {
  do
  /* Ballots::write_then_read, which starts again if its roll call loses a disk. */
  :: d_step { claiming && is_majority(holders[h]) && !is_majority(called[h]) ->
       called[h] = holders[h]; heard[h] = false; when(!has(pulsed, h), add(saved, h));
       when(with(read_after_each_roll_call), answered[h] = 0);
       phase[h] = READING }
  :: d_step { round_over && !suspicious[h] ->
       check(dead_holder_noticed, !holder_died || warned[h] || may_miss);
       check(dead_holder_drained, !holder_died || warned[h] || drains[h] && with(drain_when_blind));
       reach(won_on_an_audited_disk, session[h] == TRUSTED && !blind[h] && has(answered[h], 0));
       reach(won_on_blind_trust, blind[h] && has(answered[h], 0));
       reach(blind_trust_hid_a_dead_holder, holder_died && !warned[h]);
       reach(won_on_a_vouched_disk, session[h] == VOUCHED && has(answered[h], 0));
       reach(won_past_an_excused_record, session[h] == VOUCHED && warned[h]);
       win() }
  :: d_step { round_over && suspicious[h] -> end_round(EXAMINING) }
  /* Rivals::examine: an area that is older than its record may have lost a grant. */
  :: d_step { phase[h] == EXAMINING && !with(old_area_clears_nobody) && settled &&
              is_majority(answered[h]) ->
       check(dead_holder_noticed, !holder_died);
       win() }
  :: d_step { phase[h] == HOLDING -> holder_died = true; phase[h] = DEAD; session[h] = BROKEN }

  :: d_step { session[h] == BROKEN && phase[h] != DEAD ->
       session[h] = NEW; remove(holders[h], 0); remove(called[h], 0) }
  /* The pulse names the newest version that a majority had acknowledged at its date. */
  :: d_step { forgotten && phase[h] != DEAD && !has(pulsed, h) ->
       add(pulsed, h); named = named | saved & 1 << h; remove(saved, h) }
  :: d_step { !VOUCH && session[h] == NEW && claiming ->
       when(with(keep_what_was_seen), note_claims_on(1); note_claims_on(2));
       session[h] = TRUSTED }
  :: d_step { session[h] == NEW && claiming && voucher == VOUCHING ->
       session[h] = VOUCHED; blind[h] = voucher_blind;
       drains[h] = voucher_blind && with(blindness_is_passed_on);
       when(with(read_after_accepting), answered[h] = 0);
       warned[h] = posted && with(read_board_on_accepting) }

  /* The voucher reads this host's record again. */
  :: d_step { has(awaited, h) &&
              (with(sound_on_majority) -> MAJORITY(claim_on) : ANY_DISK(claim_on)) ->
       remove(awaited, h) }
  :: d_step { has(awaited, h) && outlasted(0) && outlasted(1) &&
              (phase[h] == DEAD || !with(excuse_only_the_dead)) ->
       remove(awaited, h); excused = true }
  od
}

/* The disks that do not forget only gain writes, so a comparison counts as of its start. */
proctype compare() provided (undecided) {
  do
  :: d_step { voucher == IDLE && (forgotten || !with(compare_on_this_connection)) ->
       voucher = COMPARING; awaited = claims[0] | claims[1] | claims[2] }
  :: d_step { voucher == IDLE && forgotten && outlasted(0) && outlasted(1) ->
       voucher = COMPARING; voucher_blind = true;
       awaited = (with(sound_by_named_version) -> named : claims[0] | claims[1]) }
  :: d_step { excused -> posted = true }
  :: d_step { voucher == COMPARING && awaited == 0 &&
              (posted == excused || !with(post_before_vouching)) ->
       voucher = VOUCHING }
  od
}

proctype link(byte h; byte d) provided (undecided) {
  do
  :: d_step { may_write && connected ->
       add(claims[d], h); remove(torn[d], h); when(claiming, add(holders[h], d)) }
  :: d_step { h < TORN && may_write && connected && !has(claims[d], h) ->
       add(claims[d], h); add(torn[d], h) }
  /* The rival's area. This read does not wait for an audit. */
  :: d_step { phase[h] == EXAMINING && connected && !rival_whole_on(d) -> add(answered[h], d) }
  :: d_step { phase[h] == READING && trusted && !is_majority(answered[h]) ->
       add(answered[h], d); note_claims_on(d) }
  /* Blind trust: an audit of disks 0 and d alone, which starts once disk 0 has settled. */
  :: d_step { !VOUCH && d != 0 && session[h] == NEW && claiming && settled &&
              (!rival_named || rival_on(0) || rival_on(d) || rival_dead ||
               !with(await_named_version)) ->
       when(with(read_before_blind_trust), note_claims_on(0); note_claims_on(d));
       warned[h] = rival_named && rival_dead && with(hidden_if_behind_its_pulse);
       session[h] = TRUSTED; blind[h] = true; drains[h] = true }
  :: d_step { d == 0 && has(called[h], d) && connected -> heard[h] = true }
  od
}

/* The disk keeps any of its claims, and may lose the areas of some of those. */
proctype forget(byte kept; byte lost) provided (undecided) {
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
    when(VOUCH, run compare())
  }
}
