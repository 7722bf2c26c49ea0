/* Handover of one lease: core/handovers.cc, offer_check.cc, rivals.cc, ballots.cc and
 * Joiner::inherit_taken_offers. A reader treats an offer as any claimant does: see shares.pml.
 *
 * The disks are those of window.inc. Host 0 starts as the holder of generation 1. Any host may
 * claim, present, offer, release, withdraw or die at any step. A read of a record and its area is
 * one step, and drains are left to ballots.pml. Any host may go on taking a dead one for live.
 * Deaths are numbered, and a `clock` of n is a fence time past the last renewal before death n.
 *
 * small: IDS=3 ATTEMPTS=2 DEATHS=1
 * small: IDS=2 ATTEMPTS=3 DEATHS=1
 * large: IDS=3 ATTEMPTS=2 DEATHS=2
 * large: IDS=3 ATTEMPTS=3 DEATHS=0
 * large: IDS=2 ATTEMPTS=3 DEATHS=2
 *
 * without offer_blocks breaks no_cut_in
 * without live_claim_takes_nothing breaks no_cut_in
 * without taken_once_found breaks no_cut_in IDS=2 ATTEMPTS=3
 * without take_back_by_ballot breaks one_holder
 * without take_back_by_ballot breaks generations_rise
 * without keep_taken breaks presented_once
 * without claim_says_taken breaks presented_once
 * without taken_of_the_dead breaks presented_once
 * without inherit_taken breaks presented_once
 * without area_of_that_record breaks presented_once
 * without claim_may_reopen breaks presented_once ATTEMPTS=3 DEATHS=0
 * without offer_read_last breaks presented_once
 * without close_in_two_steps breaks presented_in_turn
 * without doubt_a_silent_giver breaks presented_in_turn
 * without death_raises_floor breaks presented_in_turn
 *
 * reach handed_over
 * reach taken_back
 * reach handed_on
 * reach granted_after_an_offer
 * reach inherited_debt_settled
 */
#include "common.inc"

mtype = { offer_blocks, live_claim_takes_nothing, taken_once_found, take_back_by_ballot,
          keep_taken, claim_says_taken, taken_of_the_dead, inherit_taken, area_of_that_record,
          claim_may_reopen, offer_read_last, close_in_two_steps, doubt_a_silent_giver,
          death_raises_floor };
mtype = { one_holder, generations_rise, presented_once, presented_in_turn, no_cut_in };
mtype = { handed_over, taken_back, handed_on, granted_after_an_offer, inherited_debt_settled };
mtype = { DEAD, JOINING, IDLE, CLOSING, WRITING, READING, CHECKED, SAVING, WON, HOLDING };

/* An entry's state. NONE with a `taken` is the code's kSpent, and HELD in phase CLOSING its kClosing. */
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
  unsigned floor : 3;
  unsigned clock : 2
};

typedef Id {
  Version window[WINDOW];
  byte versions;
  byte retired;
  byte death[DEATHS + 2];  /* By epoch: its number, or 0. */

  /* The host that has the ID. */
  mtype phase;
  Version own;
  byte offer;
  byte debt;               /* The offer that it took. */
  byte givers;             /* The IDs, as bits, that may still show that offer. */

  /* Its bid. */
  byte presents;
  byte to_exceed;
  byte taken;
  byte cleared;            /* The IDs, as bits, that are not suspects. */
  byte with_entry;         /* Those of them that showed an entry. */
  byte giver               /* The one, as a bit, that offered the generation presented. */
};
Id id[IDS];

byte attempts, deaths;
/* For the checks only. The sets are of generations. */
byte last_granted = 1;
byte offered;
byte presented;
byte given_up;             /* Won by a presenter, released, or presented by a host that died. */
hidden byte i;

#define EVERY_ID ((1 << IDS) - 1)
#define highest(version) MAX(version.floor, version.generation)

inline copy(to, from) {
  to.epoch = from.epoch; to.state = from.state; to.generation = from.generation;
  to.taken = from.taken; to.floor = from.floor; to.clock = from.clock
}
inline blank(version) {
  version.epoch = 0; version.state = 0; version.generation = 0;
  version.taken = 0; version.floor = 0; version.clock = 0
}
#include "window.inc"

inline write(new_state, new_generation, new_taken) {
  when(me.own.state == HELD && new_state != HELD && me.phase != CLOSING,
       raise(me.own.floor, me.own.generation));
  me.own.state = new_state; me.own.generation = new_generation; me.own.taken = new_taken;
  flush()
}
/* Handovers::enter, rest and close_offer. */
inline claim(guess) {
  if
  :: with(claim_says_taken) && me.presents > me.debt &&
     (me.phase == CHECKED || !with(taken_once_found)) -> write(CLAIMING, guess, me.presents)
  :: else -> write(CLAIMING, guess, me.debt)
  fi
}
inline rest() {
  if :: me.offer > 0 -> write(OFFERED, me.offer, me.debt) :: else -> write(NONE, 0, me.debt) fi
}
inline close_offer() {
  if
  :: with(close_in_two_steps) -> write(HELD, me.offer, me.debt); me.phase = CLOSING
  :: else -> write(NONE, 0, me.debt)
  fi;
  me.offer = 0
}
inline end_bid(next) {
  me.presents = 0; me.to_exceed = 0; me.taken = 0; me.cleared = 0; me.with_entry = 0; me.giver = 0;
  me.phase = next
}

/* The end of Ballots::win, with Handovers::note_taken. */
inline win() {
  when(me.presents > 0,
       reach(taken_back, me.offer == me.presents);
       add(given_up, me.presents);
       me.offer = 0;
       when(with(keep_taken), me.debt = me.presents; me.givers = me.givers | me.with_entry));
  write(HELD, me.own.generation, me.debt);
  me.phase = WON
}

inline grant() {
  for (i : 0 .. IDS - 1) { check(one_holder, id[i].phase != HOLDING) }
  check(generations_rise, me.own.generation > last_granted);
  check(no_cut_in, has(given_up, last_granted));
  reach(granted_after_an_offer, me.presents == 0 && presented > 0 && deaths == 0);
  when(me.presents > 0,
       check(presented_once, !has(presented, me.presents));
       check(presented_in_turn, me.presents == last_granted);
       reach(handed_over, h > 0);
       reach(handed_on, h == 2 && id[1].offer == me.presents);
       add(presented, me.presents));
  last_granted = me.own.generation;
  end_bid(HOLDING)
}

#define no_rival_left (me.phase == READING && me.cleared == EVERY_ID)
#define untaken (MAX(me.taken, me.debt) < me.presents)
#define may_close (me.phase == IDLE && me.offer > 0 && has_room)
#define floor_is_saved (me.window[0].clock == me.own.clock)

proctype host(byte h) {
  do
  /* A claim that presents no generation, or any, even one to come. Its guess may be far too low,
   * or the generation of the offer that it covers. */
  :: atomic { me.phase == IDLE && attempts < ATTEMPTS && has_room ->
       me.presents = (me.offer > 0 -> 1 : 0);
       do :: me.presents <= last_granted -> me.presents++ :: break od;
       attempts++;
       add(me.cleared, h);
       me.phase = WRITING;
       if
       :: d_step { me.presents > 0 -> claim(1); skip }
       :: d_step { me.offer > 0 -> claim(me.offer); skip }
       :: d_step { true -> claim(last_granted + 1); skip }
       fi }
  :: d_step { me.phase == WRITING -> await_majority(); me.phase = READING }
  /* OfferCheck::check_offer, where it reads nothing. */
  :: d_step { no_rival_left &&
              (me.presents == 0 ||
               untaken && (me.offer == me.presents || me.giver > 0 && !with(offer_read_last))) ->
       me.phase = CHECKED }
  /* Ballots::win */
  :: d_step { me.phase == CHECKED && has_room ->
       raise(me.to_exceed, me.own.floor);
       raise(me.to_exceed, me.presents);
       if
       :: me.own.generation > me.to_exceed && floor_is_saved && me.presents == 0 -> win()
       :: else ->
            raise(me.own.generation, me.to_exceed + 1);
            if
            :: me.presents > 0 -> claim(me.own.generation)
            :: else -> write(HELD, me.own.generation, me.debt)
            fi;
            me.phase = SAVING
       fi;
       me.to_exceed = 0; me.taken = 0; me.giver = 0 }
  :: d_step { me.phase == SAVING -> await_majority(); win() }
  :: d_step { me.phase == WON -> grant() }
  /* Withdraw or release. */
  :: d_step { me.cleared > 0 && has_room -> rest(); end_bid(IDLE) }
  :: d_step { me.phase == HOLDING && has_room ->
       add(given_up, me.own.generation); rest(); me.phase = IDLE }
  :: d_step { me.phase == HOLDING && has_room ->
       me.offer = me.own.generation; add(offered, me.offer); rest(); me.phase = IDLE }
  /* The client closes its offer. */
  :: d_step { may_close -> add(given_up, me.offer); close_offer() }
  :: d_step { me.phase == CLOSING -> await_majority(); rest(); me.phase = IDLE }
  :: d_step { may_close && !with(take_back_by_ballot) ->
       write(HELD, me.offer, me.debt); me.offer = 0; grant() }
  /* Handovers::forget_debt */
  :: d_step { me.debt > 0 && me.givers == 0 && has_room ->
       reach(inherited_debt_settled, me.own.epoch > 1);
       me.debt = 0;
       when(me.own.state != CLAIMING, write(me.own.state, me.own.generation, 0)) }
  :: d_step { me.phase == JOINING || me.phase != DEAD && !has_room ->
       await_majority(); when(me.phase == JOINING, me.phase = IDLE) }
  /* Nobody can tell a presenter that died from one that won and then died. */
  :: d_step { me.phase != DEAD && deaths < DEATHS ->
       deaths++;
       when(me.phase == HOLDING, add(given_up, me.own.generation));
       when(me.offer > 0, add(given_up, me.offer));
       for (i : 0 .. WINDOW - 1) {
         when(me.window[i].taken > 0 && has(offered, me.window[i].taken),
              add(given_up, me.window[i].taken))
       }
       me.retired = me.own.epoch; me.death[me.retired] = deaths;
       blank(me.own);
       me.offer = 0; me.debt = 0; me.givers = 0;
       end_bid(DEAD) }
  od
}

/* The ID's next holder, whose reads return version k. */
proctype successor(byte h; byte k) {
  do
  :: d_step { me.phase == DEAD && k < me.versions && has_room ->
       me.own.epoch = me.retired + 1;
       me.own.floor = highest(me.window[k]);
       me.own.clock = me.death[me.retired];
       when(with(inherit_taken) && me.window[k].taken > 0,
            me.debt = me.window[k].taken; me.givers = EVERY_ID & ~(1 << h));
       write(NONE, 0, me.debt);
       me.phase = JOINING }
  od
}

/* What host h makes of ID r when a read returns version k. */
#define readable (k < id[r].versions)
#define death_of_seen id[r].death[seen.epoch]
#define note_death when(with(death_raises_floor), raise(me.own.clock, death_of_seen))
#define is_dead (readable && death_of_seen > 0)
#define suspected (me.phase == READING && !has(me.cleared, r) && readable)
#define owed (me.phase != JOINING && has(me.givers, r) && readable)
#define on_offer (seen.state == OFFERED && seen.generation == me.presents)
#define is_no_rival (seen.state == NONE || on_offer || \
                     seen.state >= HELD && seen.generation < me.presents || \
                     seen.state == OFFERED && !with(offer_blocks))
#define may_be_dead (is_dead && me.own.clock >= death_of_seen && with(doubt_a_silent_giver))
#define may_offer (seen.state == CLAIMING && with(claim_may_reopen) || \
                   seen.state >= HELD && seen.generation <= me.debt)
inline clear() {
  raise(me.own.clock, seen.clock);
  when(me.presents > 0 && seen.state != NONE, add(me.with_entry, r));
  add(me.cleared, r)
}
proctype reader(byte h; byte r; byte k) {
  do
  /* Rivals::examine */
  :: d_step { suspected && is_no_rival ->
       raise(me.to_exceed, seen.floor);
       when(me.presents > 0, raise(me.taken, seen.taken));
       when(on_offer, me.giver = 1 << r);
       clear() }
  /* Ballots::clear, OfferCheck::account_for_dead, and Roster::read. */
  :: d_step { suspected && is_dead ->
       note_death;
       raise(me.to_exceed, highest(seen));
       when(me.presents > 0 && highest(seen) > me.presents && with(taken_of_the_dead),
            raise(me.taken, seen.taken));
       clear() }
  /* A successor's first record has landed, but its area is still the predecessor's. */
  :: d_step { suspected && seen.epoch > id[r].window[0].epoch && !with(area_of_that_record) ->
       raise(me.to_exceed, seen.floor);
       clear() }
  /* OfferCheck::check_offer and doubt_about */
  :: d_step { no_rival_left && untaken && has(me.giver, r) && readable && on_offer &&
              !may_be_dead ->
       me.phase = CHECKED }
  /* Handovers::is_taken */
  :: d_step { may_close && readable && seen.taken >= me.offer &&
              (is_dead || seen.state != CLAIMING || !with(live_claim_takes_nothing)) ->
       close_offer() }
  /* Handovers::settle_debts */
  :: d_step { owed && is_dead -> note_death; remove(me.givers, r) }
  :: d_step { owed && !may_offer -> raise(me.own.clock, seen.clock); remove(me.givers, r) }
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
        for (r : 0 .. IDS - 1) { when(r != h, run reader(h, r, k)) }
      }
    }
  }
}
