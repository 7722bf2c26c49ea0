/* The handover of a name with its image: src/daemon/images/bundle_taker.cc and relays.cc.
 *
 * Each ballot is one step, since handover.pml and shares.pml show that a lease has one holder and
 * that an offer is taken once. The image is a part of a whole, which its users share. A giver has
 * offered the name. The image was offered with it, or by another process on that host, or not at
 * all. Two hosts present the name, and may be cut short at any step. A stranger takes the image
 * alone, and a writer waits for the whole. No host dies, and no two ties match by chance.
 *
 * small: GENERATIONS=5
 *
 * without name_is_tied breaks image_as_offered
 * without image_is_tied breaks only_its_own_offer
 * without shares_overtake breaks waiter_stops_no_handover
 * without overtakes_only_for_the_giver breaks waiter_keeps_its_place
 * without relay breaks outdated_for_a_reason
 *
 * reach taken_past_a_waiter
 * reach taken_from_a_relay
 * reach image_taken_afresh
 */
#include "common.inc"

mtype = { name_is_tied, image_is_tied, shares_overtake, overtakes_only_for_the_giver, relay };
mtype = { image_as_offered, only_its_own_offer, waiter_stops_no_handover, waiter_keeps_its_place,
          outdated_for_a_reason, whole_or_part };
mtype = { taken_past_a_waiter, taken_from_a_relay, image_taken_afresh };
mtype = { FREE, HELD, OFFERED };
mtype = { IDLE, LOOKED, SHARING, HAS_IMAGE, GRANTED };

/* The presenters are hosts 0 and 1. */
#define GIVER 2
#define STRANGER 3

bool name_is_offered = true;
bool together;  /* The giver had the image. Each of its offers is tied to the other. */

mtype image = OFFERED;
byte image_host = GIVER, generation = 1;
bool moved_on;  /* A client has been granted the image since the name was offered. */

byte sharers;  /* Of the whole. */
bool writer_waits, writer_holds;

#define CAN_WIN(presented) (generation < GENERATIONS && \
  (presented == 0 -> image == FREE : image == OFFERED && generation == presented))
#define IS_ITS_OFFER (image == OFFERED && (together || !with(image_is_tied)))
#define OVERTAKES (with(shares_overtake) && (presents != 0 || !with(overtakes_only_for_the_giver)))

inline win(host) { image = HELD; image_host = host; generation++ }
inline give_up() { remove(sharers, me); step = IDLE; presents = 0 }

proctype presenter(byte me) {
  mtype step = IDLE;
  byte presents;  /* The image's generation, or 0 to take it afresh. */
end:
  do
  /* offered_with. While another host holds a tied image, the presenter waits. */
  :: d_step { step == IDLE && name_is_offered && IS_ITS_OFFER ->
              presents = generation; step = LOOKED }
  :: d_step { step == IDLE && name_is_offered && !IS_ITS_OFFER &&
              (!together || !with(name_is_tied)) -> step = LOOKED }
  :: d_step { step == IDLE && name_is_offered && together && image == FREE ->
              check(outdated_for_a_reason, moved_on) }

  :: d_step { step == LOOKED && !writer_holds && (!writer_waits || OVERTAKES) ->
              check(waiter_keeps_its_place, !writer_waits || together);
              add(sharers, me); step = SHARING }
  :: d_step { step == LOOKED && writer_waits && !OVERTAKES ->
              check(waiter_stops_no_handover, !together); give_up() }
  :: d_step { step == SHARING && CAN_WIN(presents) ->
              check(only_its_own_offer, presents == 0 || together);
              win(me); step = HAS_IMAGE }
  :: d_step { step == HAS_IMAGE && name_is_offered ->
              check(image_as_offered, !together || !moved_on);
              reach(taken_past_a_waiter, together && writer_waits);
              reach(taken_from_a_relay, presents > 1);
              reach(image_taken_afresh, presents == 0);
              name_is_offered = false; moved_on = true; step = GRANTED }

  /* It is refused or cut short, or its client has finished. */
  :: d_step { step == LOOKED || step == SHARING -> give_up() }
  :: d_step { step == HAS_IMAGE ->
              image = (presents != 0 && with(relay) -> OFFERED : FREE); give_up() }
  :: d_step { step == GRANTED -> image = FREE; give_up() }
  :: d_step { image == OFFERED && image_host == me && !name_is_offered -> image = FREE }
  od
}

init {
  atomic {
    if
    :: together = true; add(sharers, GIVER)
    :: add(sharers, GIVER)
    :: image = FREE
    fi;
    run presenter(0); run presenter(1)
  }
end:
  do
  :: name_is_offered = false
  :: d_step { has(sharers, GIVER) && !(together && name_is_offered) ->
              when(image_host == GIVER, image = FREE); remove(sharers, GIVER) }

  /* The stranger presents the image's own generation, or finds it free. */
  :: d_step { !writer_holds && (CAN_WIN(generation) || CAN_WIN(0)) ->
              add(sharers, STRANGER); win(STRANGER); moved_on = true }
  :: d_step { has(sharers, STRANGER) -> image = FREE; remove(sharers, STRANGER) }

  :: d_step { !writer_holds -> writer_waits = !writer_waits }
  :: d_step { writer_waits && sharers == 0 -> writer_waits = false; writer_holds = true }
  :: d_step { writer_holds -> check(whole_or_part, image != HELD); writer_holds = false }
  od
}
