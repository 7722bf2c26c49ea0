#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/picks.h"

namespace tenure {

// The live Guards of a client's shares. Shares of one lease have one generation, so neither a
// release nor a Guard says which it means. A Guard whose own has been given up must still not end
// another's. So what a thread gives up counts as the share of its innermost Guard, if it has one.
class ShareGuards {
 public:
  enum class Share : uint8_t { kHeld, kOffered, kGone };

  void add(std::string_view name, uint64_t generation, const void* guard);
  // Forgets the guard, and says what became of its share. Unset if it guards none.
  std::optional<Share> remove(std::string_view name, const void* guard);
  // How many believe that theirs is held.
  size_t count_held(std::string_view name, uint64_t generation) const;

  void note_given_up(std::string_view name, uint64_t generation, Caller caller, Share now);
  // A client has at most one offer of a lease.
  void note_end_of_offer(std::string_view name, Share now);

 private:
  struct Guard {
    const void* address = nullptr;
    uint64_t generation = 0;
    Caller caller = kAnyCaller;
    Share share = Share::kHeld;
  };

  std::multimap<std::string, Guard, std::less<>> guards_;  // Those of one name, the oldest first.
};

}  // namespace tenure
