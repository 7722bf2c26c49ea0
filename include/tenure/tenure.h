/* libtenure's C interface: leases, fencing and elections through this host's tenured.
 *
 * A program built against this header runs with every later libtenure.so.1:
 * - Functions, codes and flags are only added. Treat a code that you do not know as a failure.
 * - The caller allocates tenure_request, whose size is fixed. Start from all zeros.
 * - The library allocates every other struct, and may add fields at its end. Never copy one.
 *
 * A call returns TENURE_OK or the code of its failure. Unless `error` is NULL, it sets *error to
 * NULL or to the details, which the caller frees. Outputs are zero or NULL after a failure.
 * `canceller` may be NULL, and so may the argument of each function that frees.
 *
 * Any number of threads may use one client at once. A forked child may not. Calls block, but are
 * not cancellation points, and a signal does not end them: use a canceller.
 *
 * A lease is held until it is released, or until this process and all that it starts after
 * connecting have exited. Closing the client releases nothing.
 */
#ifndef TENURE_TENURE_H
#define TENURE_TENURE_H

/* NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this is C. */

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum {
  TENURE_OK = 0,
  TENURE_BUSY = 1,         /* The lease is held, and the call did not wait. */
  TENURE_TIMEOUT = 2,      /* The wait ended first. */
  TENURE_UNAVAILABLE = 3,  /* Too few disks, a disk that has not drained, or this host has no ID. */
  TENURE_REFUSED = 4,      /* A bad argument, a limit, or not the caller's to do. */
  TENURE_CANCELLED = 5,    /* The canceller was used. */
  TENURE_DISCONNECTED = 6, /* The daemon cannot be reached. This is never a release. */
  TENURE_OUTDATED = 7,     /* The generation presented is not on offer, and never will be. */
  TENURE_INTERNAL = 8      /* This process ran out of memory or descriptors. */
};

/* Waits are in microseconds. */
#define TENURE_NO_WAIT UINT64_C(0)
#define TENURE_FOREVER UINT64_MAX
#define TENURE_SECONDS(n) ((uint64_t)((n) * 1e6))

/* Sets of disks are bit masks. Disks are numbered from 0 in the order given at format time. */
#define TENURE_DISK(n) (UINT32_C(1) << (n))

/* Flags of a request. */
#define TENURE_SHARED UINT32_C(1)   /* Any number of readers hold it, while no writer does. */
#define TENURE_NO_IMAGE UINT32_C(2) /* The holder writes to none of the disks. */
/* The image is a guest's disk, so an LVM label on it is the guest's own. Without this, a LUN that
 * has the label of a shared volume group is refused. */
#define TENURE_NESTED_LVM UINT32_C(4)

/* Flags of a release. */
#define TENURE_WRITES_ABORTED UINT32_C(1) /* Some may still land, so the image's disks drain. */
#define TENURE_OFFERS_ONLY UINT32_C(2)    /* Passes over each lease that is not on offer. */
#define TENURE_GRANTS_FIRST UINT32_C(4)   /* Ends a share, and not the offer of another. */
/* The calling thread leaves the scope of these leases. They stay held until each process that was
 * started under them has ended, but the call does not wait for that. */
#define TENURE_END_OF_SCOPE UINT32_C(8)

typedef struct tenure_client tenure_client;
typedef struct tenure_canceller tenure_canceller;

typedef struct tenure_request {
  /* UTF-8, 1 to 255 bytes, with no control character, byte order mark or outer blank. If it is
   * the absolute path of an image, the lease keeps out that image's other users too. */
  const char* name;
  uint32_t flags;
  /* The disks that the holder writes to, or 0 for every disk. A takeover waits until they have
   * drained the old holder's writes. */
  uint32_t image_disks;
  /* For a handover: takes the lease only if this generation is on offer. */
  uint64_t presents;
  /* Up to 200 bytes that anybody can read with the generation while the lease is held. */
  const void* value;
  size_t value_size;
  /* NULL, or the path of the one image that the lease guards. It keeps out the image's other users,
   * guests included, by whatever path they name it. The daemon finds its image disks, and a release
   * waits only for its writes. Leave `name` NULL to take just the image, and release it by this
   * path. */
  const char* image;
  uintptr_t reserved[(24 / sizeof(void*)) - 1]; /* Must be zero. */
} tenure_request;

typedef struct tenure_holder {
  const char* host_name;
  uint32_t host_id;
  uint32_t epoch;      /* Counts the claims of that host ID. */
  uint64_t generation; /* A leader's term. */
  const char* value;   /* Any bytes, with a NUL after them. */
  size_t value_size;
  int shared;   /* It is one of the lease's readers. */
  uint32_t pid; /* Of the process that asked for it, on that host. 0 if unknown. */
  /* Estimates, for people. Both are 0 unless its host is known to be late with a renewal. */
  uint64_t silent_us;   /* For at least how long that host has not renewed. */
  uint64_t moves_in_us; /* Until the lease can move if that lasts, or 0 if that is not known. */
} tenure_holder;

typedef struct tenure_lease {
  const char* name;
  const tenure_holder* holder;         /* NULL unless a host holds it alone. */
  const tenure_holder* const* readers; /* One for each host that shares it. */
  size_t reader_count;
  int offered; /* The holder keeps it for whoever presents its generation. */
  /* Hosts that are taking it. One may have its grant already, with the generation shown. */
  const tenure_holder* const* claimants;
  size_t claimant_count;
  const char* state; /* free, claimed, held, shared, offered, ending or draining */
  /* Why it cannot be granted yet although its holder has ended, or NULL. */
  const char* waits_for;
  const tenure_holder* last_holder; /* The one that has ended, or NULL. */
  uint32_t undrained;               /* The disks on which its writes may still land. */
  uint32_t image_disks;             /* Those that its holder or its readers write to. */
  /* For an image's lease: the path by which its holder has it, and the guest. Each may be NULL. */
  const char* image;
  const char* guest;
} tenure_lease;

typedef struct tenure_loss {
  const char* const* leases; /* All that the client holds. */
  size_t lease_count;
  uint64_t time_left_us; /* Until they may be gone. */
} tenure_loss;

/* What a placer needs to know of a guest. The caller may allocate one: its size is fixed. */
typedef struct tenure_guest {
  const char* name; /* Up to 255 bytes of UTF-8. */
  const char* kind; /* What starts it, such as "libvirt" or "command". Up to 32 bytes. */
  uint64_t memory_bytes;
  int32_t priority;
  uint32_t image_disks; /* Those of all its images. */
} tenure_guest;

/* A lease that was held alone when its host died, and has not been granted since. */
typedef struct tenure_lost_lease {
  const char* name;
  /* These three are of the grant that was lost, or of the last rescue that failed. */
  uint64_t generation;
  const char* host_name;
  uint32_t host_id;
  uint32_t image_disks;
  const char* definition;    /* none, changing or ready */
  const tenure_guest* guest; /* NULL if it has no definition. */
  uint32_t tries;            /* The rescues that have failed since it last ran. */
  uint32_t hosts_lost;       /* That have died with it, since it last ran for 10 minutes. */
} tenure_lost_lease;

typedef struct tenure_lost_list {
  const tenure_lost_lease* const* leases; /* By name. */
  size_t lease_count;
  uint64_t unlisted; /* How many more their hosts had no room to list. */
} tenure_lost_list;

typedef struct tenure_definition {
  const tenure_guest* guest;
  const char* body; /* Any bytes, with a NUL after them. */
  size_t body_size;
} tenure_definition;

typedef struct tenure_error {
  int code;
  uint32_t disks;              /* For TENURE_UNAVAILABLE: those that are missing or undrained. */
  const char* message;         /* A sentence for people. */
  const char* lease;           /* The lease that failed, or NULL. */
  const tenure_holder* holder; /* Who is in the way, or NULL. */
} tenure_error;

/* These strings are static. */
const char* tenure_version(void);
const char* tenure_code_name(int code); /* "busy", "timeout" and so on. */

void tenure_error_free(tenure_error* error);
void tenure_holder_free(tenure_holder* holder);
void tenure_lease_free(tenure_lease* lease);
void tenure_loss_free(tenure_loss* loss);
void tenure_lost_list_free(tenure_lost_list* list);
void tenure_definition_free(tenure_definition* definition);

/* A NULL path means $TENURE_SOCKET, or else /run/tenure/tenured.sock. */
int tenure_connect(const char* socket_path, tenure_client** client, tenure_error** error);
/* No call may be under way. It closes the client's offers, and releases nothing. */
void tenure_close(tenure_client* client);

/* A canceller ends the calls that it is passed to. Such a call is granted nothing that it does not
 * return. Unless `give_up` is NULL, a waiting thread calls it after each signal and every 100 ms,
 * and a result other than 0 ends that call alone. */
int tenure_canceller_new(int (*give_up)(void* context), void* context, tenure_canceller** canceller,
                         tenure_error** error);
/* Safe from any thread, and in a signal handler. It ends later calls too, for good. */
void tenure_cancel(tenure_canceller* canceller);
void tenure_canceller_free(tenure_canceller* canceller);

/* Takes one lease, and keeps trying for `wait_us`. */
int tenure_acquire(tenure_client* client, const tenure_request* lease, uint64_t wait_us,
                   const tenure_canceller* canceller, uint64_t* generation, tenure_error** error);
/* Takes 1 to 4,096 leases, all or none, and cannot deadlock with another such call. It refuses
 * `presents`. `generations` has `count` elements. */
int tenure_acquire_all(tenure_client* client, const tenure_request* leases, size_t count,
                       uint64_t wait_us, const tenure_canceller* canceller, uint64_t* generations,
                       tenure_error** error);
/* Asks for each lease on its own merits, and returns the code of the first that failed. Each that
 * has a generation above 0 is held, whatever the call returns. `errors` is NULL, or has `count`
 * elements too. */
int tenure_acquire_each(tenure_client* client, const tenure_request* leases, size_t count,
                        uint64_t wait_us, const tenure_canceller* canceller, uint64_t* generations,
                        tenure_error** errors);

/* A call that is given generations, one for each lease, acts on those grants or offers and no
 * others, however late it comes. The rest act on whatever has each name by then, unless this thread
 * made an offer of that name and another thread has been granted it since: see
 * docs/reference/library.md, "Late calls". */

/* Frees leases, and closes offers. TENURE_REFUSED changes nothing. After any other failure they
 * are no longer the caller's, and the daemon finishes the release. */
int tenure_release_grants(tenure_client* client, const char* const* leases,
                          const uint64_t* generations, size_t count, uint32_t flags,
                          const tenure_canceller* canceller, tenure_error** error);
int tenure_release(tenure_client* client, const char* const* leases, size_t count, uint32_t flags,
                   const tenure_canceller* canceller, tenure_error** error);
/* Says that the calling thread is in the scope of a lease, until the result is passed to
 * tenure_leave_scope. What it starts then holds up no other thread's TENURE_END_OF_SCOPE.
 * Leave the scope just before its release, on the thread that releases. */
int32_t tenure_enter_scope(void);
void tenure_leave_scope(int32_t scope);
/* Keeps leases for whoever presents their generations. Every write must have been acknowledged. */
int tenure_offer_grants(tenure_client* client, const char* const* leases,
                        const uint64_t* generations, size_t count,
                        const tenure_canceller* canceller, tenure_error** error);
int tenure_offer(tenure_client* client, const char* const* leases, size_t count,
                 const tenure_canceller* canceller, tenure_error** error);

/* Reads a majority of disks. `states` has `count` elements, each to be freed. */
int tenure_who_holds(tenure_client* client, const char* const* leases, size_t count,
                     const tenure_canceller* canceller, tenure_lease** states,
                     tenure_error** error);
/* The same for the images at those paths, whoever has them and by whatever path. */
int tenure_who_holds_images(tenure_client* client, const char* const* paths, size_t count,
                            const tenure_canceller* canceller, tenure_lease** states,
                            tenure_error** error);

/* How long this client's leases are sure to stand. Each renewal extends it. */
int tenure_time_left(tenure_client* client, const tenure_canceller* canceller,
                     uint64_t* time_left_us, tenure_error** error);
/* Returns once this client holds leases that are sure to stand for `notice_us` or less, even if the
 * daemon is dead or frozen. Stop writing and release them: at the expiry, holders are killed. */
int tenure_await_loss(tenure_client* client, uint64_t notice_us, uint64_t wait_us,
                      const tenure_canceller* canceller, tenure_loss** loss, tenure_error** error);

/* An election is a lease that is held alone, and its generation is the term. After a leader has
 * failed, the next term begins only once the image disks have drained its writes. */
int tenure_campaign_with(tenure_client* client, const tenure_request* election, uint64_t wait_us,
                         const tenure_canceller* canceller, uint64_t* term, tenure_error** error);
/* The same, with every disk as an image disk. */
int tenure_campaign(tenure_client* client, const char* election, const void* value,
                    size_t value_size, uint64_t wait_us, const tenure_canceller* canceller,
                    uint64_t* term, tenure_error** error);
/* Replaces the value of an election that this client leads, or of a lease that it holds. */
int tenure_publish_grant(tenure_client* client, const char* election, uint64_t term,
                         const void* value, size_t value_size, const tenure_canceller* canceller,
                         tenure_error** error);
int tenure_publish(tenure_client* client, const char* election, const void* value,
                   size_t value_size, const tenure_canceller* canceller, tenure_error** error);
/* Every write must have been acknowledged. To end one term and no other, or to say that writes were
 * aborted, use tenure_release_grants. */
int tenure_resign(tenure_client* client, const char* election, const tenure_canceller* canceller,
                  tenure_error** error);
/* *leader is NULL if there is none. */
int tenure_leader(tenure_client* client, const char* election, const tenure_canceller* canceller,
                  tenure_holder** leader, tenure_error** error);
/* Returns the leader once its term or value is not the one seen. Term 0 stands for no leader. */
int tenure_watch(tenure_client* client, const char* election, uint64_t seen_term,
                 const void* seen_value, size_t seen_value_size, uint64_t wait_us,
                 const tenure_canceller* canceller, tenure_holder** leader, tenure_error** error);

/* What dead hosts held, from a fresh read of the disks. See docs/reference/lost.md. */
int tenure_lost(tenure_client* client, const tenure_canceller* canceller, tenure_lost_list** list,
                tenure_error** error);
/* Returns once the list may not be what it was at the token `seen`. Pass 0 first, and read the list
 * after each call. */
int tenure_watch_lost(tenure_client* client, uint64_t seen, uint64_t wait_us,
                      const tenure_canceller* canceller, uint64_t* token, tenure_error** error);

/* The rest are for root and the daemon's own user. Generation 0 stands for any, except in a rescue.
 */
/* Takes a lease off the list for good. It fails as TENURE_OUTDATED if the lease is not lost. */
int tenure_forget(tenure_client* client, const char* lease, const tenure_canceller* canceller,
                  tenure_error** error);
/* These three act on a lease that any process on this host holds alone, and return once the change
 * is durable. A body has up to 256 KiB. Mark a definition as changing before a change takes effect.
 */
int tenure_define(tenure_client* client, const char* lease, uint64_t generation,
                  const tenure_guest* guest, const void* body, size_t body_size,
                  const tenure_canceller* canceller, tenure_error** error);
int tenure_mark_changing(tenure_client* client, const char* lease, uint64_t generation,
                         const tenure_canceller* canceller, tenure_error** error);
int tenure_undefine(tenure_client* client, const char* lease, uint64_t generation,
                    const tenure_canceller* canceller, tenure_error** error);
/* Of such a lease, or of one that is lost. It is refused unless the definition is ready. */
int tenure_read_definition(tenure_client* client, const char* lease, uint64_t generation,
                           const tenure_canceller* canceller, tenure_definition** definition,
                           tenure_error** error);
/* Wins a lease for this host if it is still lost at that generation. The daemon keeps the grant for
 * the next privileged request for it here. Until it is settled, it ends as lost again, however it
 * ends. `image_disks` are as in the list, where 0 means none. */
int tenure_rescue(tenure_client* client, const char* lease, uint64_t lost_generation,
                  uint32_t image_disks, uint64_t wait_us, const tenure_canceller* canceller,
                  uint64_t* generation, tenure_error** error);
int tenure_settle(tenure_client* client, const char* lease, uint64_t generation,
                  const tenure_canceller* canceller, tenure_error** error);
int tenure_give_back(tenure_client* client, const char* lease, uint64_t generation,
                     const tenure_canceller* canceller, tenure_error** error);

#ifdef __cplusplus
}
#endif

/* NOLINTEND(modernize-use-using, readability-identifier-naming) */

#endif
