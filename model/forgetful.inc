/* Disk 0 forgets once, and breaks its connections: io/link.cc, roll_call.cc and
 * trust/recovery.cc. An answer that was served earlier and arrives later is a slow host.
 * The other disks only gain writes, so an audit counts as of its start. Sets of disks are bits. */

mtype = { SOUND, BROKEN, NEW, TRUSTED, VOUCHED };

bool forgotten;
mtype session[HOSTS] = SOUND;  /* On disk 0. The host learns that it is BROKEN at any later time. */
bool heard[HOSTS];             /* Disk 0 has answered the host's roll call. The others always do. */

#define ALL 7
#define is_majority(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)
#define roll_call_passed(set) (has(set, 1) && has(set, 2) || heard[h] || !with(roll_call))
#define connected (d != 0 || session[h] != BROKEN)
#define trusted (d != 0 || session[h] == SOUND || session[h] == TRUSTED || \
                 session[h] == VOUCHED || session[h] == NEW && !with(audit))

inline break_connections() {
  forgotten = true;
  for (i : 0 .. HOSTS - 1) { session[i] = BROKEN }
}
