#pragma once

#include <optional>

#include "base/time.h"
#include "cli/guests/guest_report.h"
#include "cli/status/status_facts.h"
#include "config/config.h"

namespace tenure::cli {

// What `tenure top` shows. It has no part that its last question failed to get.
struct FleetLook {
  Expected<Status> status;
  Health health;
  Expected<GuestReport> guests;
  Time hosts_read;
  Time guests_read;
};

// Looks at the fleet again and again, at a pace that keeps the arrays' load the same whatever the
// fleet's size. A read of every host's will costs ten times as much as one of the hosts, so it is
// made that much less often, unless some host or the count of guests that are down has changed.
class Looks {
 public:
  explicit Looks(const Config& config) : config_(config) {}

  FleetLook next(bool reads_all = false);
  // Until the next look.
  Duration rest() const { return rest_; }

 private:
  // Each host's ID, epoch and whether it is live, and the guests that are down.
  using Outline =
      std::pair<std::vector<std::tuple<uint32_t, uint32_t, bool>>, std::optional<size_t>>;

  const Config& config_;
  Duration rest_{};
  Outline outline_;
  Expected<std::shared_ptr<const LostList>> list_;
  Time listed_ = kLongAgo;
};

}  // namespace tenure::cli
