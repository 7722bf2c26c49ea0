#pragma once

#include <string>
#include <unordered_set>
#include <vector>

#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure {

// The leases that the caller has been told of. The daemon cannot tell these from grants that are
// still on their way, so the library checks releases and offers itself.
class Holdings {
 public:
  void add(std::string lease);
  // These make the request and forget the leases, or refuse and change nothing.
  Expected<wire::Release> release(std::vector<std::string> leases, Writes writes);
  Expected<wire::Offer> offer(std::vector<std::string> leases);

  std::vector<std::string> held() const { return {held_.begin(), held_.end()}; }

  // The daemon, asked at `asked`, has said that this much is left until its host's expiry.
  void note_expiry(std::chrono::microseconds asked, uint64_t valid_us);
  std::chrono::microseconds time_left() const;

 private:
  Expected<> give_up(const std::vector<std::string>& leases);

  std::unordered_set<std::string> held_;
  std::unordered_set<std::string> offered_;
  std::chrono::microseconds sure_until_{};
};

}  // namespace tenure
