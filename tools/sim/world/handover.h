#pragma once

#include "sim/world/world.h"

namespace tenure::sim {

// A live migration: the giver offers the lease, and the hypervisor carries its generation across.
struct Handover {
  HostNumber from = 0;
  Hosts to;  // Each presents the generation. With none, the guest only pauses.
  std::string lease;
  Duration wait{};     // Then the giver takes the lease back, if it can.
  Duration carry{};    // How long each message between the hosts takes.
  bool closes = true;  // Whether the giver is told that a receiver has the lease.
  judge::Line line = 0;
  std::function<void(Ask&)> adjust = [](Ask&) {};  // Changes each receiver's request.
  // Runs for a receiver that is never asked, because it is down or the giver had nothing to offer.
  std::function<void(HostNumber, judge::Outcome)> missed = [](HostNumber, judge::Outcome) {};
};

// The giver must be up.
void start_handover(World& world, Handover handover);

}  // namespace tenure::sim
