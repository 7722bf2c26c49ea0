#pragma once

#include "base/in_quotes.h"
#include "base/words.h"
#include "cli/doctor/doctor.h"
#include "tenure/types.h"

namespace tenure::doctor {

// Counts the held leases whose takeover would wait for every disk, unless the map asks for that.
inline void check_image_disks(const Status& status, const ImageMap& map, Findings& findings) {
  Check check(findings, "image-disks");
  if (!status.problem.empty())
    return check.warn("cannot list the leases: " + status.problem, "See: tenure status");
  size_t held = 0;
  std::vector<std::string> unmapped;
  for (const Status::Lease& lease : status.leases) {
    if (!lease.holder && lease.readers.empty()) continue;
    ++held;
    if (status.disks.size() > 1 && lease.image_disks.size() == status.disks.size() &&
        map.find(lease.name, "").value_or(DiskSet()).count() != status.disks.size())
      unmapped.push_back(lease.name);
  }
  if (unmapped.empty())
    return check.ok(
        fmt::format("the cluster holds {}, and none is unmapped", counted(held, "lease")));
  check.fail(
      fmt::format("unmapped: {} of the cluster's {}, such as {}. The loss of any array would "
                  "hold up their failover",
                  unmapped.size(), counted(held, "held lease"), in_quotes(unmapped.front())),
      "Add their names or paths to image_disks in tenure.toml on every host, and run "
      "`tenure restart`; or give `tenure run` and `tenure elect` an --image-disk. It counts from "
      "each lease's next grant");
}

}  // namespace tenure::doctor
