#pragma once

#include <string>
#include <vector>

#include "tenure/async_client.h"
#include "tenure/types.h"

namespace tenure {

// A connection to this host's daemon whose calls block. Use it from one thread at a time.
//
// A lease is held until release(), or until this process and all that it starts after connecting
// have exited. Destroying the client releases nothing.
class Client {
 public:
  static Expected<Client> connect(const std::string& socket_path = default_socket_path());

  // Returns the grant's generation. An election is a lease with no image disks, and its
  // generation is the term.
  Expected<uint64_t> acquire(LeaseRequest lease, std::chrono::microseconds wait = kNoWait);
  // Asks for each lease on its own merits. The results are in the order of `leases`.
  std::vector<LeaseResult> acquire_each(std::vector<LeaseRequest> leases,
                                        std::chrono::microseconds wait = kNoWait);
  // Takes every lease or none, and cannot deadlock with another such call. The generations are in
  // the order of `leases`. It refuses `presents`, since a handover cannot be undone.
  Expected<std::vector<uint64_t>> acquire_all(const std::vector<LeaseRequest>& leases,
                                              std::chrono::microseconds wait = kNoWait);

  // Refused as a whole unless this client holds or has offered every lease. Returns once other
  // hosts can take them. After kTimeout they are no longer the caller's, and the daemon finishes
  // the release.
  Expected<> release(std::vector<std::string> leases, Writes writes = Writes::kEnded);

  // As in AsyncClient.
  Expected<> offer(std::vector<std::string> leases);
  Expected<Status> status(std::vector<std::string> leases = {});
  Expected<> leave();
  Expected<> repair_disk(uint32_t disk);

 private:
  explicit Client(AsyncClient connection) : connection_(std::move(connection)) {}

  AsyncClient connection_;
};

}  // namespace tenure
