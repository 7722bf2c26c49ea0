#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tenure/lost.h"
#include "tenure/types.h"

namespace tenure {

// $TENURE_SOCKET, or /run/tenure/tenured.sock.
std::string default_socket_path();

// A connection to this host's daemon, for programs with an event loop. It has no threads and
// never blocks: call dispatch() whenever fd() is readable. Use it from one thread at a time.
//
// A lease is held until release(), or until this process and all that it starts after connecting
// have exited. Destroying the client cancels its open requests and releases nothing.
//
// A call that returns an error never runs its callback. Callbacks run only from dispatch(). They
// may make new calls, but must not call dispatch() or destroy the client.
class AsyncClient {
 public:
  using RequestId = uint64_t;
  using OnResults = std::function<void(std::span<LeaseResult>)>;
  using OnDone = std::function<void(Expected<>)>;
  using OnTerm = std::function<void(Expected<uint64_t>)>;
  using OnLeader = std::function<void(Expected<Leader>)>;
  using OnStatus = std::function<void(Expected<Status>)>;

  static Expected<AsyncClient> connect(const std::string& socket_path = default_socket_path());
  AsyncClient(AsyncClient&&) noexcept;
  AsyncClient& operator=(AsyncClient&&) noexcept;
  ~AsyncClient();

  // Poll it for reading only. The client owns it.
  int fd() const;
  // Sends and receives all that it can, and runs the callbacks that are due. An error is final:
  // every open request has been failed with it.
  Expected<> dispatch();

  // Asks for 1 to 4,096 leases, each on its own merits, and keeps trying for `wait`.
  // `on_results` runs as leases are decided, until each has had exactly one result.
  Expected<RequestId> acquire(const std::vector<LeaseRequest>& leases,
                              std::chrono::microseconds wait, OnResults on_results);
  // Takes every lease or none, and cannot deadlock with another such call. `on_results` runs once,
  // with a grant for each lease or an error for each. It refuses `presents`, since a handover
  // cannot be undone.
  Expected<RequestId> acquire_all(const std::vector<LeaseRequest>& leases,
                                  std::chrono::microseconds wait, OnResults on_results);
  // For an acquire or a watch. What is undecided ends as kCancelled. A grant that is already on its
  // way still arrives.
  void cancel(RequestId request);
  // The request's callback runs no more, and the daemon releases any grant that is on its way.
  void abandon(RequestId request);

  // A call that is given generations acts on those grants or offers and no others, however late it
  // comes. Without them it acts on whatever has each name by then.

  // Refused as a whole unless this client holds or has offered every lease. `done` runs once other
  // hosts can take them, which waits for the disks.
  Expected<> release(const std::vector<std::string>& leases, const Generations& generations,
                     Writes writes, OnDone done);
  Expected<> release(const std::vector<std::string>& leases, Writes writes, OnDone done);
  // As release, but it passes over each generation that is not on offer, so it never frees a grant.
  Expected<> close_offers(const std::vector<std::string>& leases, const Generations& generations,
                          OnDone done);

  // Keeps the leases for whoever presents their generations, this client included. Every write
  // must have been acknowledged. Refused as a whole unless this client holds every lease. An offer
  // is open until it is taken or released, or this connection ends.
  // `done` runs once other hosts can see the offers.
  Expected<> offer(const std::vector<std::string>& leases, const Generations& generations,
                   OnDone done);
  Expected<> offer(const std::vector<std::string>& leases, OnDone done);

  // An election is a lease that is held alone, and its generation is the term. Release it to
  // resign.
  Expected<RequestId> campaign(const LeaseRequest& election, std::chrono::microseconds wait,
                               OnTerm on_term);
  // Replaces the value of a lease that this client holds alone, such as an election that it leads.
  // `done` runs once other hosts can read it.
  Expected<> publish(std::string lease, uint64_t generation, std::string value, OnDone done);
  Expected<> publish(std::string lease, std::string value, OnDone done);
  // `changed` runs once, when the leader's term or value is not the one `seen`. A dead leader
  // counts until its host has been fenced. It works for any lease that is held alone.
  Expected<RequestId> watch(std::string election, const Leader& seen, OnLeader changed);

  // The leases that this client holds and has not offered, in no order.
  std::vector<std::string> held() const;
  // How long they are sure to stand, by what the daemon last said. Call refresh() every second to
  // hear of each renewal. If it runs out all the same, take the leases for lost.
  std::chrono::microseconds time_left() const;
  Expected<> refresh(OnDone done);

  // Reports on the named leases, or on all that can be listed if there are none.
  Expected<> status(std::vector<std::string> leases, OnStatus done);
  // The same, but it may leave out the hosts that have none of them, and so costs a large cluster
  // far less. With no names, it tells only of this host and its disks.
  Expected<> who_holds(std::vector<std::string> leases, OnStatus done);
  // The same for the images at those paths, whoever has them and by whatever path.
  Expected<> status_of_images(std::vector<std::string> paths, OnStatus done);

  // What dead hosts held, from a fresh read of the disks.
  Expected<> lost(LostQuery query, std::function<void(Expected<LostList>)> done);
  // `changed` runs once, when the token is not the one `seen`. Pass 0 first. Every host can afford
  // to keep one open. End it with cancel().
  Expected<RequestId> watch_estates(uint64_t seen, std::function<void(Expected<Estates>)> changed);

  // All the rest are for root and the daemon's own user.

  // These act on a lease that any process on this host holds alone, and fail as kOutdated if none
  // holds that generation. 0 stands for any. `done` runs once the change is durable.
  // Replaces the definition, and settles a rescue. If it fails for lack of room, the lease is left
  // as changing.
  Expected<> define(std::string lease, uint64_t generation, Definition definition, OnDone done);
  // Wait for this before a change takes effect. The mark stays until the next define().
  Expected<> mark_changing(std::string lease, uint64_t generation, OnDone done);
  Expected<> undefine(std::string lease, uint64_t generation, OnDone done);
  // Of such a lease, or of one that is lost. It is refused unless the definition is ready.
  Expected<> definition(std::string lease, uint64_t generation,
                        std::function<void(Expected<Definition>)> done);

  // Wins the lease for this host if it is still lost at that generation, and otherwise fails as
  // kOutdated, or as an acquire does. `done` gets the new generation. The daemon keeps the grant
  // for the next privileged request for that name on this host, which then needs no ballot. A
  // request that presents the generation gets that grant or none.
  //
  // Until it is settled, a rescue ends as lost again however it ends: by give_back(), or by a
  // release or the death of its holder or host. One that nobody has taken also ends with this
  // connection.
  Expected<> rescue(const LostLease& lease, std::chrono::microseconds wait, OnTerm done);
  // The guest runs. From now on the grant is an ordinary one, and it keeps the definition.
  Expected<> settle(std::string lease, uint64_t generation, OnDone done);
  // The same for a guest that was up at that time, by CLOCK_MONOTONIC_RAW. If it has ended since,
  // it has been stopped, and is not lost again. `tenure run` says when its command ended. For a
  // holder that says nothing, `was_held` is the caller's word that it still held the lease then.
  Expected<> settle_as_of(std::string lease, uint64_t generation, std::chrono::microseconds up_at,
                          bool was_held, OnDone done);
  // Sets GuestFacts::has_ordinary_pages, and leaves the rest of the definition as it is.
  Expected<> note_pages(std::string lease, uint64_t generation, bool are_ordinary, OnDone done);
  // Refused while a process holds the lease. It succeeds if that rescue has ended already.
  Expected<> give_back(std::string lease, uint64_t generation, OnDone done);
  // The same, and keeps up to 200 bytes of `why` as its LostLease::last_failure.
  Expected<> give_back_as_failed(std::string lease, uint64_t generation, std::string why,
                                 OnDone done);
  Expected<> open_rescues(std::function<void(Expected<std::vector<OpenRescue>>)> done);
  // Says that this client will see its rescues through, so that `tenure run` settles none. It must
  // then say so again within 30 s, or those that nobody has taken are given back.
  Expected<> attend_rescues(OnDone done);
  // The same, and tells the other hosts what this one can take, for 30 s or until this client goes.
  Expected<> offer_room(HostFacts facts, OnDone done);
  // This host's own leases that have a definition, open rescues included. It reads no disk.
  Expected<> guests_here(std::function<void(Expected<std::vector<LostLease>>)> done);
  // Takes a lease off the list for good. It fails as kOutdated if the lease is not lost.
  Expected<> forget(std::string lease, OnDone done);

  // Gives up the host ID and stops the daemon. Refused while the host holds leases.
  Expected<> leave(OnDone done);
  // A cordoned host keeps what it holds, and its other requests fail as kUnavailable.
  Expected<> set_cordon(std::string host, bool cordoned, OnDone done);
  // Adds to `tenure events` that a lost guest runs on this host, or else that it is given up.
  Expected<> record_rescue(LostLease guest, bool runs, OnDone done);
  // Adopts an empty disk in the place of a lost one.
  Expected<> repair_disk(uint32_t disk, OnDone done);
  // The same, if no image is left on the old disk's array, or the new disk is on it too.
  Expected<> repair_vacated_disk(uint32_t disk, OnDone done);
  // Says that its array will never write again, so that no grant waits for it to drain.
  Expected<> declare_disk_gone(uint32_t disk, OnDone done);
  Expected<> remove_disk(uint32_t disk, bool keep_out, OnDone done);
  Expected<> add_disk(uint32_t disk, OnDone done);
  Expected<> change_disks(std::vector<uint32_t> leaving, std::vector<std::string> joining,
                          bool vacated, OnDone done);
  Expected<> fence(std::string host, OnDone done);
  Expected<> fence_for_certain(std::string host, bool gives_order, OnDone done);
  Expected<> set_timers(std::chrono::milliseconds ride_out, OnDone done);
  Expected<> limit_timers(std::chrono::milliseconds ride_out, OnDone done);

 private:
  friend class SharedConnection;
  class Impl;
  explicit AsyncClient(std::unique_ptr<Impl> impl);
  std::unique_ptr<Impl> impl_;
};

}  // namespace tenure
