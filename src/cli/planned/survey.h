#pragma once

#include <memory>

#include "cli/planned/work.h"
#include "ha/forecast.h"

namespace tenure::cli {

// The other hosts' room, as their wills have it now.
struct Survey {
  static Expected<std::shared_ptr<const Survey>> take(Site& site);

  const std::string& name_of(HostId id) const;
  const LostLease* find(const std::string& lease) const;
  const HostFacts* offer_of(HostId host) const;
  // Whether that host's will has the guest, with its size.
  bool counts(const std::string& lease, HostId host) const;
  // Takes the guest's room from the berth, unless that is so.
  void count_in(ha::Berth& berth, const LostLease& guest) const;

  Status status;
  LostList fleet;
  ha::Forecast forecast{status, fleet, 0};
};

}  // namespace tenure::cli
