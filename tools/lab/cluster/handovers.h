#pragma once

#include <map>
#include <set>

#include "lab/cluster/host.h"

namespace tenure::lab {

// The hypervisor's part in a handover: it carries generations from the giver to the receiver, and
// the news of each grant back.
class Handovers {
 public:
  // Sends an order to the part of the cluster that has its host. False if that is this part.
  using SendAway = std::function<bool(const Order&)>;

  // `find` gives null for a host that is down, or elsewhere.
  Handovers(Bench& bench, std::function<Host*(judge::HostNumber)> find, SendAway send_away)
      : bench_(bench), find_(std::move(find)), send_away_(std::move(send_away)) {}

  // The receiver must be up.
  void start(const judge::Event& event, Duration due);
  // Takes what a host's client sends, and what other parts send.
  void relay(Order order);

 private:
  struct Open {
    Order order;
    Host* receiver;
    std::set<std::string> untold;  // The leases that the receiver has not heard of.
  };

  void tell_giver(Order order);
  void tell_receiver(const Order& order);
  void fail(const Open& open, std::span<const std::string> leases, judge::Outcome outcome,
            std::string reason);

  Bench& bench_;
  std::function<Host*(judge::HostNumber)> find_;
  SendAway send_away_;
  std::map<judge::Line, Open> open_;
};

}  // namespace tenure::lab
