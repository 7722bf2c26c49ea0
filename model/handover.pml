/* Handover of one lease: leases/handovers.cc, ballots.cc and Joiner::inherit_taken_offers.
 *
 * The disks are those of window.inc. Host 0 starts as the holder of generation 1. Any host may
 * claim, present, offer, release, withdraw or die at any step. A read of a record and its area is
 * one step, and drains are left to ballots.pml. A dead host passes for live until its verdict is
 * on the board.
 *
 * small: IDS=3 ATTEMPTS=2 DEATHS=1
 * small: IDS=2 ATTEMPTS=3 DEATHS=1
 * large: IDS=3 ATTEMPTS=3 DEATHS=1
 * large: IDS=3 ATTEMPTS=2 DEATHS=2
 *
 * without offer_blocks breaks no_cut_in
 * without live_claim_takes_nothing breaks no_cut_in
 * without present_only_the_past breaks no_cut_in IDS=2 ATTEMPTS=3
 * without take_back_by_ballot breaks one_holder
 * without keep_taken breaks presented_once
 * without claim_says_taken breaks presented_once
 * without taken_of_the_dead breaks presented_once
 * without inherit_taken breaks presented_once
 * without taken_of_an_earlier_epoch breaks presented_once
 * without claim_may_reopen breaks presented_once ATTEMPTS=3 DEATHS=0
 * without see_offer_last breaks presented_once
 * without own_taken_at_claim breaks presented_once
 * without close_in_two_steps breaks presented_in_turn
 * without verdict_on_board breaks presented_in_turn
 * without verdict_before_reuse breaks presented_in_turn
 * without passer_keeps_taken breaks presented_in_turn ATTEMPTS=3
 *
 * reach handed_over
 * reach taken_back
 * reach handed_on
 * reach granted_past_a_taken_offer
 * reach inherited_debt_settled
 */
#include "common.inc"

mtype = { offer_blocks, live_claim_takes_nothing, present_only_the_past,
          take_back_by_ballot, keep_taken, claim_says_taken, taken_of_the_dead, inherit_taken,
          taken_of_an_earlier_epoch, claim_may_reopen, see_offer_last,
          own_taken_at_claim, close_in_two_steps, verdict_on_board, verdict_before_reuse,
          passer_keeps_taken };
mtype = { one_holder, generations_rise, presented_once, presented_in_turn, no_cut_in };
mtype = { handed_over, taken_back, handed_on, granted_past_a_taken_offer, inherited_debt_settled };
mtype = { DEAD, JOINING, IDLE, WRITING, READING, SAVING, WON, HOLDING };

/* An entry's state. NONE with a `taken` is the code's kSpent. */
#define NONE 0
#define CLAIMING 1
#define HELD 2
#define OFFERED 3

#define WINDOW 4

typedef Version {
  unsigned epoch : 2;
  unsigned state : 2;
  unsigned generation : 3;
  unsigned taken : 3;
  unsigned floor : 3
};

typedef Id {
  Version window[WINDOW];
  byte versions;
  byte retired;
  byte on_board;       /* The retired epoch that every majority read shows. */

  /* The host that has the ID. */
  mtype phase;
  Version own;
  byte offer;
  byte closing;        /* An offer that a majority may still show. */
  byte debt;           /* The offer that it took. */
  byte givers;         /* The IDs, as bits, that may still show that offer. */

  /* Its bid. */
  byte presents;
  byte to_exceed;
  byte taken;
  byte cleared;        /* The IDs, as bits, that are not suspects. */
  byte offerers;       /* Those of them that showed an offer, */
  byte newest_offer;   /* and the highest generation that they offered. */
  bool offer_stands
};
Id id[IDS];

byte attempts, deaths;
/* For the checks only. The sets are of generations. */
byte last_granted = 1;
byte presented;
byte given_up;         /* Won by a presenter, released, or presented by a host that died. */
hidden byte i;

#define EVERY_ID ((1 << IDS) - 1)
#define bidding (me.phase == WRITING || me.phase == READING)
#define highest(version) MAX(version.floor, version.generation)

inline copy(to, from) {
  to.epoch = from.epoch; to.state = from.state; to.generation = from.generation;
  to.taken = from.taken; to.floor = from.floor
}
inline blank(version) {
  version.epoch = 0; version.state = 0; version.generation = 0; version.taken = 0; version.floor = 0
}
#include "window.inc"

inline write(new_state, new_generation, new_taken) {
  when(me.own.state == HELD && new_state != HELD, raise(me.own.floor, me.own.generation));
  me.own.state = new_state; me.own.generation = new_generation; me.own.taken = new_taken;
  flush()
}
/* Handovers::rest */
inline rest() {
  if
  :: me.offer > 0 -> write(OFFERED, me.offer, me.debt)
  :: me.offer == 0 && me.closing > 0 -> write(HELD, me.closing, me.debt)
  :: else -> write(NONE, 0, me.debt)
  fi
}
inline close_offer() {
  when(with(close_in_two_steps), me.closing = me.offer);
  me.offer = 0;
  when(me.phase == IDLE, rest())
}
inline end_reads() {
  me.to_exceed = 0; me.taken = 0; me.cleared = 0; me.offerers = 0; me.newest_offer = 0;
  me.offer_stands = false
}
inline end_bid(next) { end_reads(); me.presents = 0; me.phase = next }

/* Ballots::weigh_offers */
#define known_taken MAX(me.taken, me.debt)
#define may_pass (me.newest_offer <= known_taken || !with(offer_blocks))
#define may_take (me.newest_offer <= me.presents && known_taken < me.presents && \
                  (me.offer == me.presents || me.offer_stands || \
                   me.newest_offer == me.presents && !with(see_offer_last)))

/* Ballots::win and Handovers::note_taken. */
inline win() {
  reach(taken_back, me.presents > 0 && me.offer == me.presents);
  reach(granted_past_a_taken_offer, me.presents == 0 && me.newest_offer > me.debt);
  me.phase = WON; me.closing = 0;
  when(me.presents > 0, add(given_up, me.presents); me.offer = 0);
  when(me.presents == 0 && me.newest_offer > me.debt && with(passer_keeps_taken),
       me.debt = me.newest_offer; me.givers = me.givers | me.offerers; me.phase = SAVING);
  when(me.presents > 0 && with(keep_taken),
       me.debt = me.presents; me.givers = me.givers | me.offerers; add(me.givers, h));
  raise(me.to_exceed, me.own.floor);
  when(me.own.generation <= me.to_exceed, me.own.generation = me.to_exceed + 1; me.phase = SAVING);
  write(HELD, me.own.generation, me.debt);
  end_reads()
}

inline grant() {
  for (i : 0 .. IDS - 1) {
    check(one_holder, id[i].phase != HOLDING);
  }
  check(generations_rise, me.own.generation > last_granted);
  check(no_cut_in, has(given_up, last_granted));
  when(me.presents > 0,
       check(presented_once, !has(presented, me.presents));
       check(presented_in_turn, me.presents == last_granted);
       reach(handed_over, h > 0);
       reach(handed_on, presented > 0 && h == 2);
       add(presented, me.presents));
  last_granted = me.own.generation;
  end_bid(HOLDING)
}

proctype host(byte h) {
  do
  /* A claim that presents any generation, or none. Its guess is stale if others win meanwhile. */
  :: atomic { me.phase == IDLE && attempts < ATTEMPTS && has_room ->
       me.presents = (me.offer > 0 -> 1 : 0);
       do
       :: me.presents < last_granted + !with(present_only_the_past) -> me.presents++
       :: break
       od;
       d_step {
         attempts++;
         add(me.cleared, h);
         when(me.presents > 0 && with(own_taken_at_claim), me.taken = me.debt);
         if
         :: with(claim_says_taken) && me.presents > me.debt ->
              write(CLAIMING, last_granted + 1, me.presents)
         :: else -> write(CLAIMING, last_granted + 1, me.debt)
         fi;
         me.phase = WRITING } }
  :: d_step { me.phase == WRITING -> await_majority(); me.phase = READING }
  :: d_step { me.phase == READING && me.cleared == EVERY_ID && has_room &&
              (me.presents == 0 -> may_pass : may_take) ->
       win() }
  :: d_step { me.phase == SAVING -> await_majority(); me.phase = WON }
  :: d_step { me.phase == WON -> grant() }
  /* Withdraw or release. */
  :: d_step { me.phase != DEAD && me.phase != JOINING && me.phase != IDLE && has_room ->
       when(me.phase == HOLDING, add(given_up, me.own.generation));
       rest(); end_bid(IDLE) }
  :: d_step { me.phase == HOLDING && has_room ->
       me.offer = me.own.generation; rest(); me.phase = IDLE }
  /* The client releases its offer. */
  :: d_step { me.offer > 0 && has_room -> add(given_up, me.offer); close_offer() }
  :: d_step { me.closing > 0 ->
       await_majority(); me.closing = 0; when(me.phase == IDLE, rest()) }
  :: d_step { !with(take_back_by_ballot) && me.phase == IDLE && me.offer > 0 && has_room ->
       write(HELD, me.offer, me.debt); me.offer = 0; grant() }
  /* The end of Handovers::settle_debts. */
  :: d_step { me.debt > 0 && me.givers == 0 && has_room ->
       reach(inherited_debt_settled, me.own.epoch > 1);
       me.debt = 0;
       when(!bidding, write(me.own.state, me.own.generation, 0)) }
  :: d_step { me.phase == JOINING || me.phase != DEAD && !has_room ->
       await_majority(); when(me.phase == JOINING, me.phase = IDLE) }
  /* Nobody can tell a presenter that died from one that won and then died. */
  :: d_step { me.phase != DEAD && deaths < DEATHS ->
       deaths++;
       when(me.phase == HOLDING, add(given_up, me.own.generation));
       when(me.offer > 0, add(given_up, me.offer));
       for (i : 0 .. WINDOW - 1) {
         when(me.window[i].taken > 0 && me.window[i].taken <= last_granted,
              add(given_up, me.window[i].taken))
       }
       me.retired = me.own.epoch;
       blank(me.own);
       me.offer = 0; me.closing = 0; me.debt = 0; me.givers = 0;
       end_bid(DEAD) }
  od
}

/* The ID's next holder, whose reads return version k. */
proctype successor(byte h; byte k) {
  do
  :: d_step { me.phase == DEAD && k < me.versions && has_room ->
       when(with(verdict_before_reuse), me.on_board = me.retired);
       me.own.epoch = me.retired + 1;
       me.own.floor = highest(me.window[k]);
       when(with(inherit_taken) && me.window[k].taken > 0,
            me.debt = me.window[k].taken; me.givers = EVERY_ID);
       write(NONE, 0, me.debt);
       me.phase = JOINING }
  od
}

/* What host h makes of ID r when a read returns version k. */
#define readable (k < id[r].versions)
#define seems_live (readable && seen.epoch > id[r].on_board)
#define is_dead (readable && seen.epoch <= id[r].retired)
#define suspected (me.phase == READING && !has(me.cleared, r))
#define owed (me.phase != JOINING && has(me.givers, r))
#define may_be_open (seen.state == CLAIMING && with(claim_may_reopen) || \
                     seen.state >= HELD && seen.generation <= me.debt)
#define act_on_verdict when(with(verdict_on_board), raise(id[r].on_board, seen.epoch))
proctype reader(byte h; byte r; byte k) {
  do
  /* Ballots::examine */
  :: d_step { suspected && seems_live && (seen.state == NONE || seen.state == OFFERED) ->
       raise(me.to_exceed, seen.floor);
       raise(me.taken, seen.taken);
       when(seen.state == OFFERED, add(me.offerers, r); raise(me.newest_offer, seen.generation));
       add(me.cleared, r) }
  /* Ballots::account_for_dead */
  :: d_step { suspected && is_dead ->
       when(seen.state != NONE, act_on_verdict);
       raise(me.to_exceed, highest(seen));
       when(me.presents > 0 && with(taken_of_the_dead), raise(me.taken, seen.taken));
       add(me.cleared, r) }
  /* A successor's first record has landed, but its area is still the predecessor's. */
  :: d_step { suspected && readable && seen.epoch > id[r].window[0].epoch &&
              !with(taken_of_an_earlier_epoch) ->
       raise(me.to_exceed, seen.floor);
       add(me.cleared, r) }
  /* Once no suspect is left, the offer is read again. */
  :: d_step { me.phase == READING && me.cleared == EVERY_ID && has(me.offerers, r) && seems_live &&
              seen.state == OFFERED && seen.generation == me.presents ->
       me.offer_stands = true }
  /* Handovers::is_taken */
  :: d_step { me.offer > 0 && has_room && readable && seen.taken >= me.offer &&
              (is_dead || seen.state != CLAIMING || !with(live_claim_takes_nothing)) ->
       close_offer() }
  /* Handovers::check_giver, which waits until a majority holds the version that it read. */
  :: d_step { owed && is_dead && k == 0 -> act_on_verdict; remove(me.givers, r) }
  :: d_step { owed && readable && !may_be_open ->
       id[r].versions = id[r].versions - k;
       for (i : 0 .. WINDOW - 1) {
         if
         :: i < id[r].versions -> copy(id[r].window[i], id[r].window[i + k])
         :: else -> blank(id[r].window[i])
         fi
       }
       remove(me.givers, r) }
  od
}

init {
  byte h, r, k;
  atomic {
    id[0].own.state = HELD; id[0].own.generation = 1;
    for (h : 0 .. IDS - 1) {
      me.own.epoch = 1; me.phase = (h == 0 -> HOLDING : IDLE); flush();
      run host(h);
      for (k : 0 .. WINDOW - 1) {
        run successor(h, k);
        for (r : 0 .. IDS - 1) { run reader(h, r, k) }
      }
    }
  }
}
