#pragma once

#include <map>

#include "daemon/holders/process.h"
#include "daemon/host.h"

namespace tenure {

// The leases that stay on this host between two wards: see Proxy::reserve. Each gets a new grant
// with no gap, by an offer that is taken back, and that passes to the next ward that asks, unless
// that is another guest's. The notebook has them, so a restart of the daemon gives none up.
class Reservations {
 public:
  using Step = std::function<void()>;

  Reservations(EventLoop& loop, Host& host) : loop_(loop), host_(host) {}
  // Takes up what the last daemon left. Call it once the wards have claimed their grants.
  void restore();

  // They last until that process exits. Each `guest` is as in Proxy::for_guest, or empty.
  Result<> add(pid_t owner, const std::string& guest, const std::vector<LeaseRequest>& leases);
  bool names(const std::string& lease) const { return leases_.contains(lease); }
  bool keeps(const std::string& lease) const { return names(lease) && leases_.at(lease).is_kept; }
  bool is_for(const std::string& lease, const std::string& guest) const;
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
    std::string guest;
    bool is_kept = false;
    Generation generation = 0;           // Of its last grant, which a ward may have taken since.
    std::optional<DiskSet> image_disks;  // These two are that grant's.
    bool is_alias = false;
  };

  Task<> outlast(std::unique_ptr<Process> owner);
  Task<> renew(AcquireRequest held, ImageWrites writes, Step drained, Step done);
  Task<> take_back(AcquireRequest held, Generation offer);
  void keep(const AcquireRequest& held, Generation generation);
  void give_back(const std::string& lease, Generation generation);
  void note(const std::string& lease);

  EventLoop& loop_;
  Host& host_;
  std::map<std::string, Reserved> leases_;
  Tasks tasks_;
};

}  // namespace tenure
