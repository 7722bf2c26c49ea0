#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tenure/client.h"

namespace tenure::cli {

// A command, and the leases that it runs under.
struct Job {
  std::vector<std::string> command;
  std::vector<LeaseRequest> leases;  // The shared ones come last.
  std::chrono::microseconds wait{};
  std::optional<std::chrono::microseconds> offer;   // How long to offer them afterwards.
  std::optional<std::chrono::microseconds> notice;  // Of their loss.
  std::optional<Definition> definition;             // For the first lease.
  std::optional<std::string> rescued;               // The lease that presents a rescue.
  bool is_election = false;
};

// Takes the leases, runs the command, and gives them up. Returns the exit code.
int carry_out(const std::string& socket, const Job& job);

}  // namespace tenure::cli
