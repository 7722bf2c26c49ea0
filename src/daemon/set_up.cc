#include "daemon/set_up.h"

#include "daemon/holders/fork_programs.h"
#include "daemon/holders/late_writes.h"
#include "daemon/holders/old_sockets.h"
#include "daemon/holders/unsent_bytes.h"
#include "platform/disks/nfs_slots.h"
#include "platform/shell.h"
#include "watchdog/systemd.h"

namespace tenure {
namespace {

Result<> check_systemd() {
  const Systemd systemd{"/", shell_output};
  if (!systemd.runs()) return {};
  const auto hazards = systemd.watchdog_hazards();
  if (!hazards) return failure("{}", hazards.error());
  const auto hazard = hazards->empty() ? systemd.sleep_hazard() : hazards->front();
  if (hazard) return failure("{}. {}", hazard->summary, hazard->remedy);
  return {};
}

Result<> check_nfs(bool resumes) {
  return check_nfs_slots("/", resumes ? Wake([](const auto&) {}) : wake_servers)
      .map_error([](const std::string& why) { return why + ". " + kNfsSlotsRemedy; });
}

}  // namespace

Result<> check_forks_are_recorded() {
  // An older kernel can keep the record, but cannot tag a holder. An empty entry changes nothing.
  const Result<> works = fork_programs::find_or_start().and_then([](const auto& record) {
    return fork_programs::Spreader().spread(record, getpid(), {.has_forked = 0});
  });
  if (works) return {};
  return failure(
      "a holder's descendants could be lost, as forks cannot be recorded: {}. That needs root, and "
      "a kernel with CONFIG_BPF_EVENTS and CONFIG_DEBUG_INFO_BTF",
      works.error());
}

Result<> check_set_up(FeederClient& feeder, bool resumes) {
  const Result<bool> real = feeder.check_set_up();
  if (!real) return failure("{}", real.error());
  if (!*real) return {};
  return LateWrites::check_visible()
      .and_then(unsent_bytes::check_visible)
      .and_then(OldSockets::check_visible)
      .and_then([&] { return check_nfs(resumes); })
      .and_then([&] {
        return resumes ? Result<>() : check_forks_are_recorded().and_then(check_systemd);
      });
}

}  // namespace tenure
