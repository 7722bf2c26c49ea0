/* Abstract disks. Each ID has a `window` of versions, from the newest that a majority is known to
 * hold to the newest that was sent. Any read of its record or its area returns any of them, which
 * flush.pml justifies. A model first defines WINDOW, and `copy` and `blank` for its versions. */

#define me id[h]
#define seen id[r].window[k]
#define has_room (me.versions < WINDOW)

inline flush() { copy(me.window[me.versions], me.own); me.versions++ }
inline await_majority() {
  for (i : 0 .. WINDOW - 1) { blank(me.window[i]) }
  me.versions = 0;
  flush()
}
