#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure {

// The leases that the caller has been told of. The daemon cannot tell these from grants that are
// still on their way, so the library checks releases and offers itself.
class Holdings {
 public:
  void add(const LeaseRequest& granted);
  // These make the request and forget the leases, or refuse and change nothing.
  Expected<wire::Release> release(std::vector<std::string> leases, Writes writes);
  Expected<wire::Offer> offer(std::vector<std::string> leases);

  // A name comes once for each grant.
  std::vector<std::string> held() const;

  // The daemon, asked at `asked`, has said that this much is left until its host's expiry.
  void note_expiry(std::chrono::microseconds asked, uint64_t valid_us);
  std::chrono::microseconds time_left() const;

 private:
  struct Lease {
    uint32_t grants = 0;  // Several only if shared.
    bool shared = false;
    bool offered = false;
  };
  using Leases = std::unordered_map<std::string, Lease>;

  template <typename Change>
  Expected<> change_all(const std::vector<std::string>& names, Change change);

  Leases leases_;
  size_t offers_ = 0;
  std::chrono::microseconds sure_until_{};
};

}  // namespace tenure
