/* Readers and writers of one lease, and the handover of a share: core/ballots.cc, rivals.cc,
 * shares.cc and OfferCheck::check_share.
 *
 * The disks, the deaths and the `clock` are those of handover.pml. A host stands for all its
 * readers, as one that joins others changes nothing on the disks. Any host may claim, present,
 * offer, release, withdraw or die at any step, so a reader may or may not yield to a writer in line.
 * A writer may have no image disks, and then waits for no drain. A reader is taken to know of each
 * death that a writer has acted on: see silent_readers.h. ID reuse is left to ballots.pml.
 *
 * small: IDS=3 ATTEMPTS=3 DEATHS=1 GUESSES=1
 * small: IDS=2 ATTEMPTS=3 DEATHS=1 GUESSES=3
 * large: IDS=3 ATTEMPTS=3 DEATHS=2 GUESSES=2
 * large: IDS=3 ATTEMPTS=4 DEATHS=0 GUESSES=1
 *
 * without writer_yields_to_share breaks one_writer
 * without writer_yields_to_share_claim breaks one_writer
 * without reader_yields_to_writer breaks one_writer
 * without reader_yields_to_claim breaks one_writer
 * without offer_blocks breaks no_cut_in
 * without share_raises_floor breaks generations_rise
 * without reader_checks_its_guess breaks generations_rise
 * without drain_dead_reader breaks no_interleaving
 * without reader_waits_for_drain breaks no_interleaving
 * without reader_drains_for_reader breaks no_interleaving
 * without only_an_offer_is_proof breaks no_writer_since
 * without close_in_two_steps breaks no_writer_since
 * without offer_read_last breaks no_writer_since
 * without doubt_a_silent_giver breaks no_writer_since
 *
 * reach three_readers
 * reach writer_after_dead_reader
 * reach reader_after_dead_writer
 * reach reader_past_a_dead_reader
 * reach writer_skips_a_dead_reader
 * reach handed_over
 */
#include "common.inc"

mtype = { writer_yields_to_share, writer_yields_to_share_claim, reader_yields_to_writer,
          reader_yields_to_claim, offer_blocks, share_raises_floor, reader_checks_its_guess,
          drain_dead_reader, reader_waits_for_drain, only_an_offer_is_proof, close_in_two_steps,
          offer_read_last, doubt_a_silent_giver, reader_drains_for_reader };
mtype = { one_writer, generations_rise, no_interleaving, no_writer_since, no_cut_in };
mtype = { three_readers, writer_after_dead_reader, reader_after_dead_writer,
          reader_past_a_dead_reader, writer_skips_a_dead_reader, handed_over };
mtype = { DEAD, IDLE, WRITING, READING, CHECKED, SAVING, WON, USING, OFFER_OPEN, CLOSING };

/* An entry's state. The readers' come last. */
#define NONE 0
#define CLAIMING 1
#define HELD 2
#define CLAIMING_SHARE 3
#define SHARING 4
#define OFFERING_SHARE 5

#define WINDOW 4

typedef Version {
  unsigned state : 3;
  unsigned generation : 3;
  unsigned floor : 3;
  unsigned clock : 2
};

typedef Id {
  Version window[WINDOW];
  byte versions;
  byte death;              /* Its number, or 0. */
  bool drained;

  mtype phase;
  Version own;

  /* Its bid. */
  byte presents;
  byte to_exceed;
  byte cleared;            /* The IDs, as bits, that are not suspects. */
  byte passed;             /* Those of them that it took for live readers. */
  bool saw_offer;
  bool skips               /* It is a writer with no image disks. */
};
Id id[IDS];

byte attempts, deaths;
/* For the checks only. */
byte last_granted, last_writer;
byte shares;               /* The generations, as bits, that have been shared. */
byte dead_writers, dead_readers;  /* The IDs, as bits, whose image writes may still land. */
byte passed_readers;       /* Those of `dead_readers` that a writer has followed. */
byte known_dead;           /* The IDs whose drains a writer has skipped. */
bool writer_died, reader_died;
hidden byte i;

#define EVERY_ID ((1 << IDS) - 1)
#define is_reader(host) (host.own.state >= CLAIMING_SHARE)
#define is_reading(n) (id[n].phase == USING && is_reader(id[n]))

inline copy(to, from) {
  to.state = from.state; to.generation = from.generation; to.floor = from.floor;
  to.clock = from.clock
}
inline blank(version) {
  version.state = 0; version.generation = 0; version.floor = 0; version.clock = 0
}
#include "window.inc"

inline write(new_state) { me.own.state = new_state; flush() }
inline write_won() { write((is_reader(me) -> SHARING : HELD)) }
/* Ledger::drop */
inline drop() {
  when(me.own.state == HELD || me.own.state >= SHARING && with(share_raises_floor),
       raise(me.own.floor, me.own.generation));
  me.own.generation = 0;
  write(NONE)
}
inline end_bid(next) {
  me.presents = 0; me.to_exceed = 0; me.cleared = 0; me.saw_offer = false; me.skips = false;
  me.passed = 0; me.phase = next
}

inline grant() {
  for (i : 0 .. IDS - 1) {
    check(one_writer, id[i].phase != USING || is_reader(me) && is_reader(id[i]));
    check(no_cut_in, id[i].phase != OFFER_OPEN || is_reader(me))
  }
  check(no_interleaving, me.skips || dead_writers == 0 && passed_readers == 0 &&
                                     (dead_readers == 0 || is_reader(me)));
  if
  :: is_reader(me) ->
       check(generations_rise, me.own.generation > last_writer);
       check(no_writer_since, me.presents == 0 || me.presents > last_writer);
       reach(reader_after_dead_writer, writer_died);
       reach(reader_past_a_dead_reader, dead_readers != 0);
       reach(handed_over, me.presents > 0);
       add(shares, me.own.generation)
  :: else ->
       check(generations_rise, me.own.generation > last_granted);
       reach(writer_after_dead_reader, reader_died);
       reach(writer_skips_a_dead_reader, dead_readers != 0);
       passed_readers = dead_readers;
       last_writer = me.own.generation
  fi;
  raise(last_granted, me.own.generation);
  end_bid(USING);
  reach(three_readers, IDS == 3 && is_reading(0) && is_reading(1) && is_reading(IDS - 1))
}

#define no_rival_left (me.phase == READING && me.cleared == EVERY_ID)
/* Ballots::list_suspects, which comes after the last writer has gone. */
#define passed_the_dead ((me.passed & known_dead) != 0 && with(reader_drains_for_reader))
#define floor_is_saved (me.window[0].clock == me.own.clock)

proctype host(byte h) {
  do
  /* A claim with any guess. A reader may present any generation that was ever shared. */
  :: atomic { me.phase == IDLE && attempts < ATTEMPTS && has_room ->
       me.own.generation = 1;
       do :: me.own.generation < GUESSES -> me.own.generation++ :: break od;
       do
       :: shares >> (me.presents + 1) != 0 -> me.presents++
       :: me.presents == 0 || has(shares, me.presents) -> break
       od;
       attempts++;
       add(me.cleared, h);
       me.phase = WRITING;
       if
       :: d_step { me.presents == 0 -> write(CLAIMING); skip }
       :: d_step { me.presents == 0 && deaths > 0 -> me.skips = true; write(CLAIMING); skip }
       :: d_step { true -> write(CLAIMING_SHARE); skip }
       fi }
  :: d_step { me.phase == WRITING -> await_majority(); me.phase = READING }
  :: d_step { no_rival_left && (me.presents == 0 || me.saw_offer) && !passed_the_dead ->
       me.passed = 0; me.phase = CHECKED }
  /* Ballots::win */
  :: d_step { me.phase == CHECKED && has_room ->
       raise(me.to_exceed, me.own.floor);
       raise(me.to_exceed, me.presents);
       if
       :: me.own.generation > me.to_exceed && floor_is_saved ||
          is_reader(me) && !with(reader_checks_its_guess) -> me.phase = WON
       :: else -> raise(me.own.generation, me.to_exceed + 1); me.phase = SAVING
       fi;
       write_won();
       me.to_exceed = 0 }
  :: d_step { me.phase == SAVING -> await_majority(); me.phase = WON }
  :: d_step { me.phase == WON -> grant() }
  /* Withdraw or release. */
  :: d_step { (me.cleared > 0 || me.phase == USING) && has_room -> drop(); end_bid(IDLE) }
  /* Shares::offer and close. */
  :: d_step { is_reading(h) && has_room -> write(OFFERING_SHARE); me.phase = OFFER_OPEN }
  :: d_step { me.phase == OFFER_OPEN && has_room ->
       if
       :: with(close_in_two_steps) -> write(SHARING); me.phase = CLOSING
       :: else -> drop(); me.phase = IDLE
       fi }
  :: d_step { me.phase == CLOSING -> await_majority(); drop(); me.phase = IDLE }
  :: d_step { me.phase != DEAD && !has_room -> await_majority() }
  :: d_step { me.phase != DEAD && deaths < DEATHS ->
       deaths++;
       when(is_reading(h), add(dead_readers, h); reader_died = true);
       when(me.phase == USING && !is_reader(me), add(dead_writers, h); writer_died = true);
       me.death = deaths;
       blank(me.own);
       end_bid(DEAD) }
  :: d_step { me.phase == DEAD && !me.drained ->
       me.drained = true; remove(dead_writers, h); remove(dead_readers, h);
       remove(passed_readers, h); remove(known_dead, h) }
  od
}

/* What host h makes of ID r when a read returns version k. */
#define readable (k < id[r].versions)
#define suspected (me.phase == READING && !has(me.cleared, r) && readable)
#define no_rival_to_a_reader (seen.state >= CLAIMING_SHARE || \
          seen.state == CLAIMING && !with(reader_yields_to_claim) || \
          seen.state == HELD && (seen.generation < me.presents || !with(reader_yields_to_writer)))
#define no_rival_to_a_writer (seen.state == SHARING && !with(writer_yields_to_share) || \
          seen.state == CLAIMING_SHARE && !with(writer_yields_to_share_claim) || \
          seen.state == OFFERING_SHARE && !with(offer_blocks))
#define is_no_rival (seen.state == NONE || \
                     (is_reader(me) -> no_rival_to_a_reader : no_rival_to_a_writer))
#define needs_no_drain (me.presents > 0 || me.skips || is_reader(me) && !with(reader_waits_for_drain) || \
                        seen.state >= CLAIMING_SHARE && !with(drain_dead_reader))
#define is_proof (seen.generation == me.presents && \
          (seen.state == OFFERING_SHARE || seen.state == SHARING && !with(only_an_offer_is_proof)))
#define may_be_dead (id[r].death > 0 && me.own.clock >= id[r].death && with(doubt_a_silent_giver))
proctype reader(byte h; byte r; byte k) {
  do
  /* Rivals::examine */
  :: d_step { suspected && is_no_rival ->
       when(is_reader(me) && seen.state >= CLAIMING_SHARE && me.presents == 0, add(me.passed, r));
       raise(me.to_exceed, seen.floor);
       raise(me.own.clock, seen.clock);
       when(!with(offer_read_last) && me.presents > 0 && is_proof && id[r].death == 0,
            me.saw_offer = true);
       add(me.cleared, r) }
  /* Ballots::clear and await_drain, for a host with a verdict. */
  :: d_step { suspected && id[r].death > 0 && (id[r].drained || needs_no_drain) ->
       raise(me.to_exceed, MAX(seen.floor, seen.generation));
       raise(me.own.clock, MAX(seen.clock, id[r].death));
       when(me.skips && !id[r].drained, add(known_dead, r));
       add(me.cleared, r) }
  /* OfferCheck::check_share */
  :: d_step { no_rival_left && me.presents > 0 && readable && is_proof && !may_be_dead ->
       me.phase = CHECKED }
  od
}

init {
  byte h, r, k;
  atomic {
    for (h : 0 .. IDS - 1) {
      me.phase = IDLE; flush();
      run host(h);
      for (k : 0 .. WINDOW - 1) {
        for (r : 0 .. IDS - 1) { when(r != h, run reader(h, r, k)) }
      }
    }
  }
}
