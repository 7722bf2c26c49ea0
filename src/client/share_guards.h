#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/picks.h"

namespace tenure {

// Who uses each of a client's shares. Shares of one lease have one generation, so neither a release
// nor a Guard says which it means, and a Guard whose own is gone must not end another's.
//
// A thread gives up the newest share that it took. If a Guard has that one, the thread may as well
// have meant an older Guard's. So the next of that lease's Guards to end does nothing, whichever it
// is, which leaves a share for each user that remains.
class ShareGuards {
 public:
  enum class Duty : uint8_t { kRelease, kCloseOffer, kNothing };

  void note_grant(std::string_view name, Caller caller, bool takes_back);
  void note_release(std::string_view name, Caller caller);
  // A client has at most one offer of a lease.
  void note_offer(std::string_view name, Caller caller);
  void note_end_of_offer(std::string_view name);

  void add(std::string_view name, const void* guard);
  // Forgets the guard, and says what it is to do. Unset if it guards no share.
  std::optional<Duty> remove(std::string_view name, const void* guard);

 private:
  struct User {
    Caller caller = kAnyCaller;
    const void* guard = nullptr;
  };
  struct Lease {
    std::vector<User> users;      // The oldest first.
    size_t spent = 0;             // So many of the guards' shares are gone.
    std::optional<Caller> giver;  // It has offered one more of those.
  };
  using Leases = std::map<std::string, Lease, std::less<>>;

  // Returns whether it was a guard's. Any other's user is forgotten.
  bool give_up(Leases::iterator lease, Caller caller);

  Leases leases_;
};

}  // namespace tenure
