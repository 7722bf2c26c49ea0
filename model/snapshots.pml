/* A host that is shown snapshots, and one of its peers: roster/divergence.cc, pulses.cc,
 * membership.cc, verdicts.cc and io/mirror.cc.
 *
 * The stray's first SNAPSHOTS disks are copies that only it reaches. It may be granted the lease
 * before it notices. The peer starts once both have found those places unshared: before then,
 * nothing can tell a fresh snapshot from the disk. Each claims the lease once, and never withdraws.
 *
 * With LIE=1 some disk has hidden the stray's renewals instead. Its verdict is false, and is on a
 * majority before its ballot reads.
 *
 * small: SNAPSHOTS=2 LIE=0
 * small: SNAPSHOTS=1 LIE=0
 * small: SNAPSHOTS=0 LIE=1
 *
 * without unshared_has_no_vote breaks one_holder SNAPSHOTS=1
 * without await_disowning breaks one_holder
 * without disowned_writes_are_void breaks one_holder SNAPSHOTS=1
 * without tell_once_record_is_shared breaks one_holder
 * without read_its_record breaks one_holder
 * without renew_on_every_shared_disk breaks renewal_is_heard
 * without verdict_hears_a_shared_disk breaks renewal_is_heard
 * without own_verdict_expires breaks one_holder SNAPSHOTS=0 LIE=1
 *
 * reach stray_keeps_its_lease
 * reach stray_granted_on_shared_disks SNAPSHOTS=1
 * reach peer_granted
 * reach stray_renewed
 */
#include "common.inc"

mtype = { unshared_has_no_vote, await_disowning, disowned_writes_are_void,
          tell_once_record_is_shared, read_its_record, renew_on_every_shared_disk,
          verdict_hears_a_shared_disk, own_verdict_expires };
mtype = { one_holder, renewal_is_heard };
mtype = { stray_keeps_its_lease, stray_granted_on_shared_disks, peer_granted, stray_renewed };
mtype = { IDLE, WRITING, READING, HOLDING };

#define STRAY 0
#define PEER 1

/* Each of these is a set of places. */
#define EVERY 7
#define COPIES ((1 << SNAPSHOTS) - 1)
#define SHARED (EVERY & ~COPIES)
#define is_majority(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)

typedef Host {
  mtype stage = IDLE;
  byte claimed;      /* Its own disks that have its claim. */
  byte read;         /* Those that have answered its ballot. */
  byte unshared;
  bool saw_rival     /* The roster keeps what any read has shown. */
};
Host hosts[2];

byte disowned;       /* By the stray, */
byte told;           /* and as its pulses say. */
byte pulsed;         /* The stray's disks that have its first pulse after that. */
bool renewed;
bool judged;         /* The peer's verdict is due, and its read has begun. */
byte heard;
bool found_pulse;
byte verdict;        /* The disks whose board has the false verdict. */
bool expired;

#define me hosts[h]
#define stray hosts[STRAY]
#define peer hosts[PEER]
#define counted (me.claimed & ~(h == STRAY && with(disowned_writes_are_void) -> disowned : 0))
#define votes(d) (!has(me.unshared, d) || h == STRAY && !with(unshared_has_no_vote))
#define shows_claim(h, d) has(hosts[h].claimed & SHARED, d)
#define ignores_rival (h == PEER && is_majority(verdict))
#define record_is_shared (stray.stage == IDLE || is_majority(stray.claimed & ~disowned) || \
                          (stray.claimed & ~disowned) == (EVERY & ~disowned))

/* Ballots::write_then_read. */
proctype ballot(byte h) {
  do
  :: d_step { me.stage == IDLE && (h == STRAY || stray.unshared == COPIES) -> me.stage = WRITING }
  :: d_step { me.stage == WRITING && is_majority(counted) -> me.stage = READING }
  :: d_step { me.stage == READING && is_majority(me.read) && (!me.saw_rival || ignores_rival) &&
              !(h == STRAY && expired) ->
       me.stage = HOLDING;
       check(one_holder, hosts[1 - h].stage != HOLDING);
       reach(peer_granted, h == PEER);
       reach(stray_granted_on_shared_disks, h == STRAY && peer.unshared == 0) }
  od
}

proctype link(byte h; byte d) {
  do
  :: d_step { me.stage != IDLE -> add(me.claimed, d) }
  :: d_step { me.stage == READING && votes(d) ->
       add(me.read, d);
       when(shows_claim(1 - h, d), me.saw_rival = true);
       when(h == STRAY && has(verdict, d) && with(own_verdict_expires), expired = true) }
  od
}

proctype divergence(byte d) {
  do
  :: d_step { has(COPIES, d) -> add(stray.unshared, d) }
  :: d_step { has(stray.unshared, d) && stray.unshared == COPIES -> disowned = COPIES }
  /* Membership::send_pulse. */
  :: d_step { record_is_shared || !with(tell_once_record_is_shared) -> told = disowned }
  /* Divergence::lacks_what_is_claimed reads the stray's record from disk `d`. */
  :: d_step { peer.unshared != 0 && (told != 0 || !with(await_disowning)) &&
              (has(SHARED, d) || !with(read_its_record)) ->
       when(shows_claim(STRAY, d), peer.saw_rival = true);
       peer.unshared = 0;
       reach(stray_keeps_its_lease, stray.stage == HOLDING && peer.saw_rival) }
  :: d_step { LIE && (stray.stage == IDLE || stray.stage == WRITING) -> add(verdict, d) }
  od
}

/* Pulses::is_saved, and look_for_expiry. A renewal that counts was acknowledged before the read
 * for the verdict began, which renewal.pml shows. */
proctype renewal(byte d) {
  do
  :: d_step { told != 0 -> add(pulsed, d) }
  :: d_step { !judged && (is_majority(pulsed & ~disowned) || is_majority(pulsed) &&
                          ((pulsed | disowned) == EVERY || !with(renew_on_every_shared_disk))) ->
       renewed = true; reach(stray_renewed, true) }
  :: d_step { told != 0 && peer.unshared == 0 ->
       judged = true; add(heard, d);
       when(has(pulsed & SHARED, d), found_pulse = true) }
  :: d_step { is_majority(heard) && !found_pulse &&
              (!is_majority(told) || (heard & ~told) != 0 || !with(verdict_hears_a_shared_disk)) ->
       check(renewal_is_heard, !renewed) }
  od
}

init {
  byte d;
  atomic {
    peer.unshared = COPIES;
    run ballot(STRAY); run ballot(PEER);
    for (d : 0 .. DISKS - 1) {
      run link(STRAY, d); run link(PEER, d); run divergence(d); run renewal(d)
    }
  }
}
