#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "tenure/async_client.h"
#include "tenure/lost.h"
#include "tenure/types.h"

namespace tenure {

// Takes leases on behalf of another process, as a manager does for a guest. That process is their
// holder, and needs no connection. The caller must be root or the daemon's user, in the daemon's
// PID namespace, and may exit at any time.
//
// Changes for one process take turns, so an open hold() delays the next. One that times out before
// its turn has no effect.
// Each call blocks on a connection of its own, and repeating any but add() is harmless. The leases
// are released, after a drain, once the process and its descendants have exited. That goes for its
// offers too, which first stay open for 2 s: a process may still be writing when they are made.
class Proxy {
 public:
  static constexpr std::chrono::seconds kLongestWait{60};

  explicit Proxy(pid_t pid, std::string socket_path = default_socket_path())
      : pid_(pid), socket_path_(std::move(socket_path)) {}

  const std::string& socket_path() const { return socket_path_; }
  // For work that has begun, and would do harm if it stopped now: no cordon refuses its holds.
  Proxy admitted() const;
  bool is_admitted() const { return is_admitted_; }
  // For work on the guest that has that lease. It takes nothing that is reserved for another.
  Proxy for_guest(std::string lease) const;
  // An exclusive lease of a file outlasts the file's other writers on this host. This one's do not,
  // for a process that opens a file and hands it on, as for a console's log.
  Proxy handing_on() const;
  // For a guest that arrives. take_over() then returns only once the disks have that definition
  // with its own lease, or after 10 s more. With no body, they have it as changing.
  Proxy bringing(Definition definition) const;

  // In the order of their names.
  Expected<std::vector<Holding>> list() const;
  // Succeeds once the process holds every lease. One that it has offered is taken back, and fails
  // as kOutdated if somebody took it, unless a newer generation is presented.
  // After a failure it has taken nothing new, except that an
  // offer which it won is its own offer now. A lease that it holds cannot gain image disks.
  // If the daemon's answer was lost, as after kDisconnected, list() tells whether it succeeded.
  // If it presents a generation that it has itself released, the lease is taken afresh.
  // The wait for an offer is longer by twice what the cluster's drain has above 2 s.
  Expected<> hold(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const;
  // The same, for a new use. A lease that gets a second use, or is listed twice, is pinned: the end
  // of one use does not show that the other has ended, so only the process's exit releases it.
  Expected<> add(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const;
  // Offers every exclusive lease that the process holds. It returns at once, and the offers open
  // when all their image disks have drained. Whoever presents one must first know that the process
  // will write no more. A hold() that wins another process's offer waits for a drain too.
  Expected<> offer_all() const;
  // The same for a guest that nobody has asked to pause. Its own lease stays among those that are
  // lost if this host dies, until it arrives elsewhere or unlist_offers() is called.
  Expected<> offer_all_listed() const;
  Expected<> unlist_offers() const;
  // For a guest that is to get another process. Until the caller exits, this host keeps each of
  // those leases that a process holds alone and gives up, and no cordon refuses a hold of one.
  Expected<> reserve(const std::vector<std::string>& leases) const;
  // For a QEMU that is about to migrate. `images` are all that it writes and another host can
  // reach. It drains their disks now, so that the next offer_all() need not: if no write fails
  // meanwhile, the offers open as soon as QEMU has unlocked its images, and are *clean*. A failure
  // says why they may not be, and does no harm. But kBusy says that something else on this host has
  // one of its images open for writing, so it must not leave.
  Expected<> prepare_to_leave(const std::vector<std::string>& images,
                              std::chrono::microseconds wait) const;
  // A hold() that needs no drain after a clean offer. The caller must know that the giver has not
  // written since it made the offer. No other offer is taken until all have drained.
  Expected<> take_over(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const;
  // A hold() of every lease that it has offered, for the image disks that each has.
  Expected<> take_back(std::chrono::microseconds wait) const;
  // Returns once the image disks have drained. Leases that the process lacks are ignored.
  // Refused as a whole if one is pinned.
  Expected<> release(const std::vector<std::string>& leases) const;
  // It ignores a lease that has another generation by now, so a late call ends no newer grant.
  // It still waits for a release of it that has begun.
  Expected<> release(const std::vector<std::string>& leases, const Generations& generations) const;

 private:
  pid_t pid_;
  std::string socket_path_;
  bool is_admitted_ = false;
  bool hands_on_ = false;
  std::string guest_;
  std::optional<Definition> definition_;
};

}  // namespace tenure
