#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tenure/async_client.h"
#include "tenure/canceller.h"
#include "tenure/types.h"

namespace tenure {

class SharedConnection;

// A connection to this host's daemon whose calls block. Any number of threads may use it at once.
// A forked child may not: its calls are refused.
//
// A lease is held until release(), or until this process and all that it starts after connecting
// have exited. Destroying the client releases nothing.
//
// A call ends as kTimeout if the daemon has not answered 30 s after its wait, and as kCancelled
// as soon as its canceller is used. Either way it is granted nothing that it does not return.
class Client {
 public:
  using Wait = std::chrono::microseconds;

  static Expected<Client> connect(const std::string& socket_path = default_socket_path());
  explicit Client(AsyncClient connection);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  // Returns the grant's generation.
  Expected<uint64_t> acquire(const LeaseRequest& lease, Wait wait = kNoWait,
                             const Canceller* canceller = nullptr);
  // Asks for each lease on its own merits.
  Grants acquire_each(const std::vector<LeaseRequest>& leases, Wait wait = kNoWait,
                      const Canceller* canceller = nullptr);
  // Takes every lease or none, and cannot deadlock with another such call. The generations are in
  // the order of `leases`. It refuses `presents`, since a handover cannot be undone.
  Expected<std::vector<uint64_t>> acquire_all(const std::vector<LeaseRequest>& leases,
                                              Wait wait = kNoWait,
                                              const Canceller* canceller = nullptr);

  // A call that is given generations acts on those grants or offers and no others, however late it
  // comes. Without them it acts on whatever has each name by then, unless this thread made an offer
  // of that name and another thread has been granted it since: see docs/reference/library.md, "Late
  // calls".

  // Refused as a whole unless this client holds or has offered every lease. Returns once other
  // hosts can take them. After any other error they are no longer the caller's, and the daemon
  // finishes the release.
  Expected<> release(const std::vector<std::string>& leases, const Generations& generations,
                     Writes writes = Writes::kEnded, const Canceller* canceller = nullptr);
  Expected<> release(const std::vector<std::string>& leases, Writes writes = Writes::kEnded,
                     const Canceller* canceller = nullptr);
  // As release, but it passes over each lease that is not on offer, so it never frees a grant.
  Expected<> close_offers(const std::vector<std::string>& leases, const Generations& generations,
                          const Canceller* canceller = nullptr);
  Expected<> close_offers(const std::vector<std::string>& leases,
                          const Canceller* canceller = nullptr);
  // As in AsyncClient.
  Expected<> offer(const std::vector<std::string>& leases, const Generations& generations,
                   const Canceller* canceller = nullptr);
  Expected<> offer(const std::vector<std::string>& leases, const Canceller* canceller = nullptr);

  // Who holds each lease, from a fresh read of a majority of disks, in the order of `leases`.
  Expected<std::vector<Status::Lease>> who_holds(std::vector<std::string> leases,
                                                 const Canceller* canceller = nullptr);
  // The same for the images at those paths, whoever has them and by whatever path.
  Expected<std::vector<Status::Lease>> who_holds_images(std::vector<std::string> paths,
                                                        const Canceller* canceller = nullptr);

  // How long this client's leases are sure to stand. Each renewal extends it.
  Expected<Wait> time_left(const Canceller* canceller = nullptr);
  // Returns once this client holds leases that are sure to stand for `notice` or less, even if the
  // daemon is dead or frozen. Stop writing and release them: at the expiry, holders are killed.
  Expected<Loss> await_loss(Wait notice = kDefaultNotice, Wait wait = kWaitForever,
                            const Canceller* canceller = nullptr);

  // An election is a lease that is held alone, and its generation is the term. Waits to be leader,
  // publishes the value, and returns the term. After a leader has failed, the next term begins only
  // once the image disks have drained its writes. The second form waits for every disk.
  Expected<uint64_t> campaign(const LeaseRequest& election, Wait wait = kWaitForever,
                              const Canceller* canceller = nullptr);
  Expected<uint64_t> campaign(std::string election, std::string value = {},
                              Wait wait = kWaitForever, const Canceller* canceller = nullptr);
  // As in AsyncClient.
  Expected<> publish(std::string election, uint64_t term, std::string value,
                     const Canceller* canceller = nullptr);
  Expected<> publish(std::string election, std::string value, const Canceller* canceller = nullptr);
  // As release. The second form says that every write was acknowledged.
  Expected<> resign(std::string election, uint64_t term, Writes writes = Writes::kEnded,
                    const Canceller* canceller = nullptr);
  Expected<> resign(std::string election, const Canceller* canceller = nullptr);
  // While a claim is undecided it waits. After 3 s it fails as kUnavailable, naming the claimant.
  Expected<Leader> leader(std::string election, const Canceller* canceller = nullptr);
  // Returns the leader once its term or value is not the one `seen`. Pass each result to the next
  // call. Terms only rise, and a short one may be passed over.
  Expected<Leader> watch(std::string election, const Leader& seen, Wait wait = kWaitForever,
                         const Canceller* canceller = nullptr);

  // As in AsyncClient.
  Expected<Status> status(std::vector<std::string> leases = {},
                          const Canceller* canceller = nullptr);
  Expected<LostList> lost(LostQuery query = {}, const Canceller* canceller = nullptr);
  Expected<Estates> watch_estates(uint64_t seen, Wait wait = kWaitForever,
                                  const Canceller* canceller = nullptr);
  Expected<> define(std::string lease, uint64_t generation, Definition definition,
                    const Canceller* canceller = nullptr);
  Expected<> mark_changing(std::string lease, uint64_t generation,
                           const Canceller* canceller = nullptr);
  Expected<> undefine(std::string lease, uint64_t generation, const Canceller* canceller = nullptr);
  Expected<Definition> definition(std::string lease, uint64_t generation,
                                  const Canceller* canceller = nullptr);
  Expected<uint64_t> rescue(const LostLease& lease, Wait wait = kNoWait,
                            const Canceller* canceller = nullptr);
  Expected<> settle(std::string lease, uint64_t generation, const Canceller* canceller = nullptr);
  Expected<> give_back(std::string lease, uint64_t generation,
                       const Canceller* canceller = nullptr);
  Expected<std::vector<OpenRescue>> open_rescues(const Canceller* canceller = nullptr);
  Expected<std::vector<LostLease>> guests_here(const Canceller* canceller = nullptr);
  Expected<> forget(std::string lease, const Canceller* canceller = nullptr);
  Expected<> leave();
  Expected<> set_cordon(const std::string& host, bool cordoned);
  Expected<> repair_disk(uint32_t disk);
  Expected<> repair_vacated_disk(uint32_t disk);
  Expected<> declare_disk_gone(uint32_t disk);
  // These vote a disk out and back in, and return once every host has the outcome. A disk that no
  // host uses returns by itself once all can, unless it is kept out.
  Expected<> remove_disk(uint32_t disk, bool keep_out = false);
  Expected<> add_disk(uint32_t disk);
  // Takes away the disks in those places, and adds the blank ones at those addresses, with guests
  // running. One of each is a replacement. `vacated` says that no image is on an array that leaves.
  Expected<> change_disks(const std::vector<uint32_t>& leaving,
                          const std::vector<std::string>& joining, bool vacated = false);
  // Orders another host, by name or ID, to reset itself. It returns once that is sure to have
  // happened, or with kBusy if the host does not obey.
  Expected<> fence(const std::string& host);
  // Succeeds only once the host with that name has been reset while it held its node lease, and its
  // writes have drained: see docs/reference/fencing.md.
  Expected<> fence_for_certain(const std::string& host, bool gives_order = true);
  // Has every host ride out that long without a majority of the disks. It returns once each live
  // host does, or names those that do not.
  Expected<> set_timers(std::chrono::milliseconds ride_out);
  // Rules out, for good, timers that ride out longer. That shortens the wait after a power loss.
  Expected<> limit_timers(std::chrono::milliseconds ride_out);

 private:
  friend class SharedConnection;
  std::shared_ptr<SharedConnection> connection_;
};

}  // namespace tenure
