#pragma once

#include <map>

#include "daemon/holders/process.h"
#include "daemon/host.h"

namespace tenure {

// The leases that stay on this host between two wards: see Proxy::reserve. Each gets a new grant
// with no gap, by an offer that is taken back, and that passes to the next request here. A restart
// of the daemon releases them.
class Reservations {
 public:
  using Step = std::function<void()>;

  Reservations(EventLoop& loop, Host& host) : loop_(loop), host_(host) {}

  // They last until that process exits.
  Result<> add(pid_t owner, const std::vector<LeaseRequest>& leases);
  bool names(const std::string& lease) const { return leases_.contains(lease); }
  bool keeps(const std::string& lease) const { return names(lease) && leases_.at(lease).is_kept; }
  // For a ward that is to share the lease.
  void stop_keeping(const std::string& lease);

  // Takes over a ward's grant, as `held` describes it. The ward must keep that in its notes until
  // `drained` runs, which may be at once.
  void take_over(AcquireRequest held, ImageWrites writes, Step drained, Step done) {
    tasks_.spawn(renew(std::move(held), writes, std::move(drained), std::move(done)));
  }

 private:
  struct Reserved {
    pid_t owner = 0;
    bool is_kept = false;
    Generation generation = 0;  // Of its last grant, which a ward may have taken since.
  };

  Task<> outlast(std::unique_ptr<Process> owner);
  Task<> renew(AcquireRequest held, ImageWrites writes, Step drained, Step done);
  void give_back(const std::string& lease, Generation generation);

  EventLoop& loop_;
  Host& host_;
  std::map<std::string, Reserved> leases_;
  Tasks tasks_;
};

}  // namespace tenure
