/* Disk A is voted out and back in: admin/step_leader.cc, census.cc and carry.cc.
 *
 * A host claims an ID, takes an offer or a share, writes its will, and may die at any step. Leaders
 * post the steps, and may die too. Disk B may forget, once. A reader at any step that the rounds
 * allow then relies on the disks that its step names, and must miss nothing that the host has left.
 *
 * A forgotten step is back before anybody trusts B without an audit, as live hosts repeat it. A
 * reader's own blind trust is in forget_ballot.pml. A run follows either the area or the will.
 *
 * small: WILLS=0
 * small: WILLS=1
 *
 * without round breaks one_holder
 * without new_leader_repeats breaks one_holder
 * without acknowledges_once_saved breaks one_holder
 * without census_follows_the_post breaks one_owner
 * without standby_before_the_vote breaks one_holder
 * without census_counts_doors breaks one_owner
 * without winner_reads_the_step breaks one_owner
 * without carry_needs_trust breaks writer_is_drained
 * without notices_are_carried breaks generation_rises
 * without notices_are_carried breaks epoch_is_not_reused
 * without wills_are_carried breaks will_is_found WILLS=1
 * without sweep_makes_losses_good breaks will_is_found WILLS=1
 * without audit_leaves_records_hidden breaks offer_is_taken_once
 * without audit_leaves_records_hidden breaks writer_is_drained
 * without torn_needs_every_disk breaks offer_is_taken_once
 * without step_says_blind breaks writer_is_drained
 * without step_says_blind breaks epoch_is_not_reused
 *
 * reach hidden_after_an_audit
 * reach voted_back_in
 */
#include "common.inc"

mtype = { round, new_leader_repeats, acknowledges_once_saved, census_follows_the_post,
          standby_before_the_vote, census_counts_doors, winner_reads_the_step, carry_needs_trust,
          notices_are_carried, wills_are_carried, sweep_makes_losses_good,
          audit_leaves_records_hidden, torn_needs_every_disk, step_says_blind };
mtype = { one_holder, one_owner, generation_rises, epoch_is_not_reused, will_is_found,
          offer_is_taken_once, writer_is_drained, hidden_after_an_audit, voted_back_in };

/* Sets of disks. */
#define A 1
#define B 2
#define C 4
#define BC 6
#define ABC 7

/* In steps 0 to 4, disk A votes, stands by, is out, stands by and votes. */
#define OUT 2
#define LAST 4
#define a_votes(step) (step == 0 || step == LAST || step == 3 && !with(standby_before_the_vote))
#define is_majority(step, set) \
  ((set & BC) == BC || a_votes(step) && (set & A) != 0 && (set & BC) != 0)

byte step;
bool is_posted = true; /* A majority has it. Any host may hear of it sooner. */

/* The disks that have each thing. The record shows a lease or a share, and the area a taken offer. */
byte door, record, area, will, notice_of_door, notice_of_record;
bool forgot;

#define CLAIMING 0
#define WON 1
#define JOINED 2
#define GRANTED 3
#define LISTED 4
byte phase, host_step;
bool dead, acknowledged;
#define is_saved (is_majority(host_step, record) && (WILLS || is_majority(host_step, area)))

byte reader_step;

#define SURVEYING 0
#define CARRYING 1
byte stage, surveyed;
bool saw_door, saw_record, saw_acknowledgement, knew_dead;
bool doubts_b;  /* The leader has a new connection to B, which it does not trust yet. */
bool is_blind;  /* It has trusted that with no audit. */
bool said_blind;
bool was_blind; /* What such a leader could not see, no reader without A can, vote or no vote. */

#define begin_round \
  stage = SURVEYING; surveyed = 0; saw_acknowledgement = false; knew_dead = false
#define look_at(set) \
  saw_door = saw_door || (door & set) != 0; saw_record = saw_record || (record & set) != 0

#define may_write(bit) (!dead && (bit != A || host_step != OUT))
#define WRITES(bit) \
  :: d_step { may_write(bit) && phase == CLAIMING -> door = door | bit } \
  :: d_step { may_write(bit) && phase >= JOINED -> record = record | bit } \
  :: d_step { may_write(bit) && phase >= JOINED && !WILLS -> area = area | bit } \
  :: d_step { may_write(bit) && phase >= GRANTED && WILLS -> will = will | bit }
#define die dead = true; host_step = 0; acknowledged = false

active proctype host() {
  do
  WRITES(A) WRITES(B) WRITES(C)
  :: d_step { !dead && step > host_step && (phase >= JOINED || door == 0) ->
       host_step = step; acknowledged = false }
  :: d_step { !dead && phase >= JOINED && (is_saved || !with(acknowledges_once_saved)) ->
       acknowledged = true }
  :: d_step { !dead && phase == CLAIMING && is_majority(host_step, door) -> phase = WON }
  :: d_step { !dead && phase == WON ->
       if
       :: step - !is_posted > host_step && with(winner_reads_the_step) -> die
       :: else -> phase = JOINED
       fi }
  :: d_step { !dead && phase == JOINED && is_saved -> phase = GRANTED }
  :: d_step { !dead && phase == GRANTED && is_majority(host_step, will) -> phase = LISTED }
  :: d_step { die }
  od
}

#define may_read (!doubts_b || !with(carry_needs_trust))
#define awaits_the_host \
  ((saw_record || saw_door && with(census_counts_doors)) && !saw_acknowledgement && !knew_dead)
/* A live host writes its own will again, and the leader waits for that. A sweep that follows a loss
 * reads A too, unless the leader is blind. */
#define swept_disks (forgot && !is_blind && with(sweep_makes_losses_good) -> ABC : BC)
#define has_carried \
  ((!knew_dead || !with(notices_are_carried) || \
    (!saw_door || (door & BC) == BC || notice_of_door == BC) && \
    (!saw_record || (record & BC) == BC || notice_of_record == BC)) && \
   ((will & swept_disks) == 0 || (will & BC) == BC || !with(wills_are_carried)))
#define post_next \
  step++; is_posted = false; when(step == OUT, said_blind = is_blind && with(step_says_blind)); begin_round

#define LEADS(bit) \
  :: d_step { stage == SURVEYING && may_read && (is_posted || !with(census_follows_the_post)) -> \
       when(surveyed == 0, knew_dead = dead); \
       surveyed = surveyed | bit; look_at(bit); \
       saw_acknowledgement = saw_acknowledgement || acknowledged && host_step == step } \
  :: d_step { stage == CARRYING && knew_dead -> \
       when(saw_door, notice_of_door = notice_of_door | bit); \
       when(saw_record, notice_of_record = notice_of_record | bit); \
       when(will & swept_disks, will = will | bit); skip }

active proctype leaders() {
  do
  LEADS(B) LEADS(C)
  :: is_posted = true
  :: d_step { step == 0 -> post_next }
  :: d_step { step > 0 && stage == SURVEYING && surveyed == BC && is_posted ->
       if
       :: (awaits_the_host || reader_step < step) && with(round) -> surveyed = 0
       :: else -> stage = CARRYING
       fi }
  :: d_step { stage == CARRYING && step < LAST && may_read && has_carried -> post_next }
  /* It audits, or waits until the host has been reset or has written its record again. */
  :: d_step { doubts_b -> doubts_b = false; look_at(ABC) }
  :: d_step { doubts_b && (dead || is_majority(host_step, record)) ->
       doubts_b = false; is_blind = true; was_blind = true }
  /* It dies, and another takes the lease. */
  :: d_step { step > 0 && step < LAST && is_posted ->
       saw_door = false; saw_record = false; doubts_b = forgot; is_blind = false;
       if
       :: with(new_leader_repeats) -> begin_round
       :: else -> post_next
       fi }
  od
}

/* With a disk that may have forgotten, the reader needs all that its step has it audit. */
#define may_rely_on(set) \
  (set == (reader_step == OUT -> BC : ABC) || \
   is_majority(reader_step, set) && reader_step != OUT && !(forgot && (set & B)))
#define skips_a(set) (reader_step == OUT && set == BC)
#define sees(thing, set) ((thing & set) != 0)
#define is_hidden(set) \
  (sees(notice_of_record, set) && (!skips_a(set) || with(audit_leaves_records_hidden)))
#define acts_blind(set) (skips_a(set) && said_blind)
#define knows_the_epoch(set) sees((door | record | notice_of_door), set)
#define takes_for_torn(set) (set == ABC || skips_a(set) && !with(torn_needs_every_disk))

#define READS(set) \
  :: d_step { may_rely_on(set) -> \
       check(one_owner, dead || phase < JOINED || knows_the_epoch(set)); \
       check(epoch_is_not_reused, record == 0 || knows_the_epoch(set) || acts_blind(set)); \
       if \
       :: phase >= GRANTED -> \
          check(one_holder, dead || sees(record, set)); \
          check(writer_is_drained, sees(record, set) || is_hidden(set) || acts_blind(set)); \
          check(generation_rises, sees((record | notice_of_record), set) || was_blind); \
          check(offer_is_taken_once, WILLS || !dead || was_blind || \
                (sees(record, set) -> sees(area, set) || !takes_for_torn(set) : is_hidden(set))); \
          check(will_is_found, phase < LISTED || sees(will, set) || was_blind); \
          reach(hidden_after_an_audit, skips_a(set) && !sees(record, set) && is_hidden(set)) \
       :: else \
       fi; \
       reach(voted_back_in, reader_step == LAST && set == 3 && phase == GRANTED) }

active proctype reader() {
  do
  :: d_step { step > reader_step -> reader_step = step }
  READS(3) READS(5) READS(BC) READS(ABC)
  /* B forgets. A claim that is under way does not count on a new connection. */
  :: d_step { !forgot -> forgot = true; doubts_b = true;
       remove(door, 1); remove(record, 1); remove(area, 1); remove(will, 1);
       remove(notice_of_door, 1); remove(notice_of_record, 1);
       when(phase < JOINED && door != 0, die); begin_round }
  od
}
