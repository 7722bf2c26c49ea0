#pragma once

// Decodes whatever some disks hold. docs/reference/commands.md describes the output.

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "inspect/snapshot.h"

namespace tenure::inspect {

using Json = nlohmann::ordered_json;

// A sector is shown if it passes every test that is set.
struct DumpOptions {
  std::vector<std::string> hosts;  // Names or IDs.
  std::vector<std::string> leases;
  bool only_disagreements = false;  // Or damage.
  HostId host_ids = 0;              // For a cluster that has no header left.
};

Task<Json> dump(Scheduler& scheduler, std::vector<Disk*> disks, DumpOptions options);

std::string dump_as_text(const Json& dump);

}  // namespace tenure::inspect
