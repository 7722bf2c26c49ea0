#pragma once

#include <algorithm>

#include "base/in_quotes.h"
#include "cli/doctor/doctor.h"
#include "tenure/types.h"

namespace tenure::doctor {

// Says whether the host called `name` has an ID, or can get one. `wanted` is its setting host_id.
// `all_ids` counts the spare ones too.
inline void check_membership(const Status& status, const std::string& name,
                             std::optional<HostId> wanted, Findings& findings, HostId all_ids = 0) {
  Check check(findings, "membership");
  if (status.state == "joined") return check.ok("this host has joined");
  if (status.state == "expired")
    return check.fail("this host could not renew, and is about to be reset", "See: tenure status");
  // One of this name may be this host's last boot, whose ID comes free.
  const auto is_rival = [&](const Status::Host& host) {
    return host.state == "live" && host.name != name && host.id == wanted.value_or(host.id);
  };
  const auto rival = std::ranges::find_if(status.hosts, is_rival);
  if (rival != status.hosts.end() && wanted) {
    return check.fail(fmt::format("host {} has host ID {}", in_quotes(rival->name), *wanted),
                      "Change host_id in tenure.toml, or leave it out");
  }
  if (rival != status.hosts.end() &&
      std::ranges::count_if(status.hosts, is_rival) == std::max(status.host_ids, all_ids)) {
    return check.fail(fmt::format("other hosts have all {} host IDs", status.host_ids),
                      "Let one leave, or stop every host and run: tenure maintain --hosts N");
  }
  if (status.state == "joining") {
    check.warn("this host has not joined yet",
               "If that lasts for over a fence time, read the daemon's log");
  }
}

}  // namespace tenure::doctor
