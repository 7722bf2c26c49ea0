#pragma once

#include <functional>
#include <memory>
#include <string>
#include <unordered_map>

#include "daemon/holders/users.h"
#include "tenure/types.h"

namespace tenure {

// What one client's leases count against its user, out of the host's kMaxLeasesPerHost.
class Places {
 public:
  // It counts for as long as a copy exists. Null for a privileged user.
  using Taken = std::shared_ptr<Charge>;

  static size_t needed_for(const LeaseRequest& lease);
  static Taken take(const User& user, const LeaseRequest& lease);
  // For a lease from an earlier daemon's notes.
  static Taken take_again(const User& user, const std::string& lease, bool has_value);

  // Those of the lease's newest grant, which are kept until give_back_after.
  Taken& operator[](const std::string& lease) { return by_lease_[lease]; }
  // Makes room for the value that the lease is to have.
  Result<> widen(const User& user, const LeaseRequest& lease);
  // A lease takes up room until its release is done, which may wait for a disk. So this returns a
  // `done` that gives the room back too.
  std::function<void()> give_back_after(const std::string& lease, std::function<void()> done);

 private:
  std::unordered_map<std::string, Taken> by_lease_;
};

}  // namespace tenure
