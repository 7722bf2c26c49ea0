/* Flags and notes on one disk, as journal/flags-and-notes.md designs them.
 *
 * Two hosts in different groups claim one name. Each announces its claim in any of four ways: a
 * flag with its page, a flag after it, a call for a sweep, or the table's flag and no page. Host 1
 * is behind a gate. Each neighbour refreshes one cell, with or without a call. Unless BOTH, host 0
 * has only the second way, and no neighbours.
 *
 * A note never changes once it is sent, and it may land at any later time, again and again. So the
 * model keeps only which nonces have one, and a reader may find any of those. Replies are the same.
 *
 * small: NEIGHBOURS=1 BOTH=0
 * small: NEIGHBOURS=1 BOTH=1
 * large: NEIGHBOURS=2 BOTH=0
 *
 * without flag_must_stand breaks one_holder
 * without look_after_second_flag breaks one_holder
 * without nonce_is_sent_once breaks one_holder
 * without flags_after_claim breaks one_holder
 * without head_after_claim breaks one_holder
 * without claim_opens_gate breaks one_holder
 * without read_after_flag breaks one_holder
 * without note_has_own_nonce breaks one_holder
 * without call_after_pages breaks one_holder
 * without sweep_after_call breaks one_holder NEIGHBOURS=2
 * without reply_after_flags breaks one_holder
 * without reply_names_later_call breaks one_holder
 * without table_flag_after_record breaks one_holder
 * without table_note_first breaks one_holder
 * without sweep_before_paged breaks one_holder
 *
 * reach won_by_a_note
 * reach won_by_anothers_sweep
 */
#include "common.inc"

mtype = { flag_must_stand, look_after_second_flag, nonce_is_sent_once, flags_after_claim,
          head_after_claim, claim_opens_gate, read_after_flag, note_has_own_nonce, call_after_pages,
          sweep_after_call, reply_after_flags, reply_names_later_call, table_flag_after_record,
          table_note_first, sweep_before_paged };
mtype = { one_holder, won_by_a_note, won_by_anothers_sweep };

/* Cells 0 and 1 are those of the two hosts' groups. */
#define TABLE 2
/* Nonce 0 is the format's, and a host has the next two. */
#define FIRST 1
#define SECOND 2

bool claimed[2];    /* In its record, */
bool unpaged[2];
bool slot[2];       /* and in its page. */
bool gate;
byte flag[3];
byte clear[3] = 1;  /* The nonces, as bits, with a note that shows no slot or no unpaged host. */
byte call[2];
byte replied[2];
bool won[2];

#define varies(h) (BOTH || h == 1)
#define rival (1 - h)
#define summary_is_clear(c) (c == TABLE -> !unpaged[0] && !(gate && unpaged[1]) : !slot[c])
#define either_order(a, b) if :: a; b :: b; a fi
#define any_order(a, b, c) if :: a; either_order(b, c) :: b; either_order(a, c) \
                              :: c; either_order(a, b) fi

inline read_head(now) {
  d_step {
    when(now, open = h == 1 || gate;
              listed = !has((with(table_note_first) -> known : clear[TABLE]), flag[TABLE]));
    skip
  }
}

inline look() {
  known = clear[TABLE];
  any_order(stands = flag[h] == FIRST,
            seen = (with(flags_after_claim) -> flag[rival] : seen),
            read_head(with(head_after_claim)));
  if
  :: d_step { has(clear[rival], seen) -> suspects = open && listed; by_note = open && slot[rival] }
  :: d_step { suspects = open && (listed || slot[rival]); by_note = false }
  fi
}

inline call_for_a_sweep() {
  if
  :: slot[h] = true; call[h] = FIRST
  :: !with(call_after_pages) -> call[h] = FIRST; slot[h] = true
  fi;
  do
  :: add(later, call[h])
  :: flag[h] = FIRST; break
  :: replied[h] & (with(reply_names_later_call) -> later : 255) -> swept_for = true; break
  od;
  later = 0
}

proctype host(byte h) {
  byte seen, known = 1, later;
  bool stands, open, listed, suspects, by_note, swept_for;

  when(!with(flags_after_claim), seen = flag[rival]);
  read_head(!with(head_after_claim));
  d_step { claimed[h] = true; gate = gate || h == 1 && with(claim_opens_gate) };
  if
  :: varies(h) ->
     either_order(slot[h] = true, flag[h] = FIRST);
     look();
     when(!stands && with(flag_must_stand),
          flag[h] = SECOND; when(with(look_after_second_flag), look()))
  :: if
     :: slot[h] = true; flag[h] = FIRST
     :: varies(h) -> call_for_a_sweep()
     :: varies(h) -> unpaged[h] = true; flag[TABLE] = FIRST + h
     :: !with(table_flag_after_record) -> flag[TABLE] = FIRST + h; unpaged[h] = true
     fi;
     look()
  fi;
  d_step {
    won[h] = !(suspects && claimed[rival]);
    check(one_holder, !(won[0] && won[1]));
    reach(won_by_a_note, won[h] && by_note);
    reach(won_by_anothers_sweep, won[h] && swept_for);
    seen = 0; known = 0; stands = false; open = false; listed = false; suspects = false;
    by_note = false; swept_for = false
  };
  when(unpaged[h],
       slot[h] = true; when(with(sweep_before_paged), flag[h] = SECOND); unpaged[h] = false)
}

proctype neighbour(byte nonce) {
  byte c;
  bool was_clear;

  if :: varies(0) -> c = 0 :: c = 1 :: c = TABLE fi;
  when(!with(read_after_flag), was_clear = summary_is_clear(c));
  if
  /* It may land more than once. One that fails goes on doing so, and gets no note. */
  :: do :: flag[c] = nonce :: flag[c] = nonce; break od
  :: !with(note_has_own_nonce) -> nonce = flag[c]
  :: c != TABLE ->
     if
     :: call[c] = nonce; flag[c] = nonce; add(replied[c], nonce)
     :: !with(sweep_after_call) -> flag[c] = nonce; call[c] = nonce; add(replied[c], nonce)
     :: !with(reply_after_flags) -> call[c] = nonce; add(replied[c], nonce); flag[c] = nonce
     fi
  fi;
  clear[c] = clear[c] | (was_clear || summary_is_clear(c)) << nonce;
  when(!with(nonce_is_sent_once), flag[c] = nonce)
}

init {
  byte n;
  atomic {
    run host(0); run host(1);
    for (n : 1 .. NEIGHBOURS) { run neighbour(SECOND + n) }
  }
}
