#include <grp.h>

#include "base/in_quotes.h"
#include "cli/doctor/doctor.h"

namespace tenure::doctor {

void check_settings(const Config& config, HostId host_ids, Findings& findings) {
  Check check(findings, "settings");
  const size_t before = findings.size();
  if (const Result<> fits = config.image_disks.check(config.disks.size());
      !fits && !config.disks.empty())
    check.fail(fits.error(), "Number the disks from 0, in the order of disks in tenure.toml");
  if (host_ids > 0 && config.host_id > host_ids) {
    check.fail(
        fmt::format("there is no host ID {}: the IDs are 1 to {}", *config.host_id, host_ids),
        "Change host_id in tenure.toml, or leave it out");
  }
  if (config.socket_group && getgrnam(config.socket_group->c_str()) == nullptr) {
    check.fail("there is no group " + in_quotes(*config.socket_group),
               "Add the group, or change socket_group in tenure.toml");
  }
  if (findings.size() == before) check.ok("the map, the host ID and the socket's group are sound");
}

}  // namespace tenure::doctor
