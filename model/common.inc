/* Shared by every model. scripts/model sets WITHOUT and TARGET. */

mtype = { nothing, everything };

/* The one defence that this run removes. */
#ifndef WITHOUT
#define WITHOUT nothing
#endif
#define with(defence) (WITHOUT != defence)

/* The one property that this run tries to break, or the one situation that it tries to reach. */
#ifndef TARGET
#define TARGET everything
#endif
#define check(property, holds) assert((holds) || (TARGET != everything && TARGET != property))
#define reach(situation, now) assert(!(now) || TARGET != situation)

#define DISKS 3
#define ANY_DISK(test) (test(0) || test(1) || test(2))
#define ALL_DISKS(test) (test(0) && test(1) && test(2))
#define MAJORITY(test) (test(0) + test(1) + test(2) >= 2)

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define raise(variable, value) variable = MAX(variable, value)
#define count_down(time) time = (time > 0 -> time - 1 : 0)
#define when(condition, action) if :: condition -> action :: else fi

/* Small sets, as bits. */
#define has(set, n) ((set) >> (n) & 1)
#define add(set, n) set = set | 1 << (n)
#define remove(set, n) set = set & ~(1 << (n))

hidden byte spare;
#define swap(a, b) spare = a; a = b; b = spare

/* One indivisible step. The disks are alike, so sorting them afterwards loses no behaviour, and
 * leaves a sixth of the states. A model that uses it defines DISK_KEY and swap_disks. */
#define order(a, b) when(DISK_KEY(a) > DISK_KEY(b), swap_disks(a, b))
#define STEP(guard, action) d_step { guard -> action; order(0, 1); order(1, 2); order(0, 1); skip }
