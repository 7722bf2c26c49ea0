#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "tenure/types.h"

namespace tenure {

// Leases that this host holds under a name, for writers that are no process, such as an active
// logical volume. Only a release or the host's reset ends them. The calls are as in Proxy, and
// repeating any is harmless.
class Account {
 public:
  Account(std::string name, std::string socket_path)
      : name_(std::move(name)), socket_path_(std::move(socket_path)) {}

  // The names of those that hold or await a lease.
  static Expected<std::vector<std::string>> all_in_use(const std::string& socket_path);

  const std::string& socket_path() const { return socket_path_; }

  Expected<std::vector<Holding>> list() const;
  Expected<> hold(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const;
  // For leases that bring this host no new work. No cordon refuses them.
  Expected<> hold_admitted(std::vector<LeaseRequest> leases, std::chrono::microseconds wait) const;
  // Every write under them must have returned. If the kernel has logged a failed request since a
  // lease's grant, its image disks drain first.
  Expected<> release(const std::vector<std::string>& leases) const;
  // The same, for a caller that knows that no write under them has failed.
  Expected<> give_back(const std::vector<std::string>& leases) const;

 private:
  std::string name_;
  std::string socket_path_;
};

}  // namespace tenure
