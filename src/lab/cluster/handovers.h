#pragma once

#include <map>
#include <set>

#include "lab/cluster/host.h"

namespace tenure::lab {

// The hypervisor's part in a handover: it carries generations from the giver to the receiver, and
// the news of each grant back.
class Handovers {
 public:
  // `find` gives null for a host that is down.
  Handovers(Bench& bench, std::function<Host*(judge::HostNumber)> find)
      : bench_(bench), find_(std::move(find)) {}

  // Both hosts must be up.
  void start(const judge::Event& event, Duration due);
  // Takes what a host's client sends.
  void relay(Order order);

 private:
  struct Open {
    Order order;
    Host* receiver;
    std::set<std::string> untold;  // The leases that the receiver has not heard of.
  };

  void fail(const Open& open, std::span<const std::string> leases, judge::Outcome outcome,
            std::string reason);

  Bench& bench_;
  std::function<Host*(judge::HostNumber)> find_;
  std::map<judge::Line, Open> open_;
};

}  // namespace tenure::lab
