#pragma once

#include <string>
#include <string_view>

#include "cli/status/status_facts.h"
#include "tenure/types.h"

namespace tenure::cli {

// "~9 min"
std::string roughly(double seconds);
// "host-7 (ID 12), generation 4", safe for a terminal.
std::string describe(const LeaseHolder& holder, std::string_view generation = "generation");
// ", process 2320", or nothing if that is unknown.
std::string describe_process(const LeaseHolder& holder);
// "; that host has been silent for ...", or nothing if it is not known to be.
std::string describe_silence(const LeaseHolder& holder);
// As in: , for image "/dev/sdb" of guest "vm-1". It leaves out an image that is the name.
std::string describe_image(const Status::Lease& lease);
// For a lease that waits for something: "draining: waits for disk 2 to drain; last held by ...".
std::string describe_wait(const Status::Lease& lease);

struct StatusStyle {
  // In each of the tables of hosts and leases. The hosts that matter most are kept.
  size_t most_rows = 30;
  // The status is of some leases that were asked for, not of all.
  bool named_leases = false;
  // It has been narrowed to some hosts.
  bool named_hosts = false;
};

std::string status_as_text(const Status& status, const Health& health,
                           const StatusStyle& style = {});

}  // namespace tenure::cli
