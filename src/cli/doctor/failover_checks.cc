#include "cli/doctor/failover_checks.h"

#include <regex>
#include <sstream>

#include "base/words.h"
#include "platform/disks/block_paths.h"
#include "platform/small_files.h"

namespace tenure::doctor {
namespace {

namespace fs = std::filesystem;

// In seconds. The first three are Debian's defaults, which scripts/test-san tries.
constexpr int kMostToFailOver = 15;
constexpr int kMostToPoll = 5;
constexpr int kMostKeepAlive = 5;
constexpr int kLeastToRetry = 60;

// Nothing if the file is missing, or says "off".
std::optional<int> number_in(const fs::path& file) {
  int number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

// The settings of a session, a connection or a port are in a folder of its class and its name.
fs::path settings_of(const fs::path& device, const std::string& kind) {
  return device / kind / device.filename();
}

struct Complaint {
  std::string summary;
  std::string remedy;
};
using Verdict = std::optional<Complaint>;

Verdict judge_iscsi(const fs::path& session) {
  const std::optional<int> recovery =
      number_in(settings_of(session, "iscsi_session") / "recovery_tmo");
  if (!recovery) return {};
  const std::string number = session.filename().string().substr(std::size("session") - 1);
  const fs::path connection =
      settings_of(session / ("connection" + number + ":0"), "iscsi_connection");
  const int idle = number_in(connection / "recv_tmo").value_or(0);
  const int ping = number_in(connection / "ping_tmo").value_or(0);
  const std::string pings =
      "noop_out_interval and noop_out_timeout to 5 with iscsiadm -m node -o update, and log in "
      "again";
  if (idle == 0 || ping == 0) {
    return Complaint{"sends no iSCSI pings, so a silent path holds requests for 50 s",
                     "Set " + pings};
  }
  if (*recovery >= 0 && idle + ping + *recovery <= kMostToFailOver) return {};
  return Complaint{
      fmt::format("leaves a silent iSCSI path only after {} s of pings and a recovery_tmo of {} s",
                  idle + ping, *recovery),
      idle + ping > 10 ? "Set " + pings
                       : "Set fast_io_fail_tmo to 5 in multipath.conf, which sets recovery_tmo"};
}

Verdict judge_fibre_channel(const fs::path& port) {
  const fs::path settings = settings_of(port, "fc_remote_ports");
  std::optional<int> wait = number_in(settings / "fast_io_fail_tmo");
  if (!wait) wait = number_in(settings / "dev_loss_tmo");
  if (wait.value_or(0) <= kMostToFailOver) return {};
  return Complaint{fmt::format("leaves a lost Fibre Channel port only after {} s", *wait),
                   "Set fast_io_fail_tmo to 5 in multipath.conf"};
}

// Only a controller on a network has a reconnect_delay, which tenured sets itself.
Verdict judge_nvme(const fs::path& controller) {
  if (!number_in(controller / "reconnect_delay")) return {};
  const int keep_alive = number_in(controller / "kato").value_or(0);
  if (keep_alive == 0 || keep_alive > kMostKeepAlive) {
    return Complaint{keep_alive == 0
                         ? "sends no NVMe keep-alives, so a silent path holds requests for 30 s"
                         : fmt::format("has an NVMe keep-alive of {} s, so a silent path holds "
                                       "requests for up to twice that",
                                       keep_alive),
                     "Connect again with nvme connect --keep-alive-tmo 5"};
  }
  const std::optional<int> loss = number_in(controller / "ctrl_loss_tmo");
  if (loss && *loss < kLeastToRetry) {
    return Complaint{fmt::format("loses an NVMe path for good after a cut of {} s", *loss),
                     "Connect again with nvme connect --ctrl-loss-tmo 600"};
  }
  if (loss || number_in(controller / "fast_io_fail_tmo")) return {};
  return Complaint{
      "queues for ever when it has no NVMe path, so stuck writes can hold up a restart or a "
      "shutdown",
      "Connect again with nvme connect --fast_io_fail_tmo 600"};
}

Verdict judge_polling(const Machine& machine) {
  const std::string settings = machine.output_of("multipathd show config");
  std::smatch found;
  std::regex_search(settings, found, std::regex(R"(\spolling_interval (\d{1,6})\s)"));
  if (found.empty() || std::stoi(found.str(1)) <= kMostToPoll) return {};
  return Complaint{
      fmt::format("takes a mended path back only after {} s", found.str(1)),
      "Set polling_interval to 5 in multipath.conf, and raise each no_path_retry to match"};
}

}  // namespace

void check_failover(const Machine& machine, const std::string& name, const fs::path& device,
                    Check check) {
  const std::vector<fs::path> paths = paths_of(device);
  if (paths.empty()) return;
  // With no other path to turn to, a SCSI device does best to wait.
  const bool multipath = std::ranges::any_of(stack_of(device), is_multipath);
  Verdict verdict = multipath ? judge_polling(machine) : Verdict();
  for (const fs::path& path : paths) {
    if (!verdict) verdict = judge_nvme(path / "device");
    if (!verdict && multipath) verdict = judge_iscsi(transport_of(path));
    if (!verdict && multipath) verdict = judge_fibre_channel(transport_of(path));
  }
  if (verdict) return check.warn(name + " " + verdict->summary, verdict->remedy);
  check.ok(fmt::format("{} has {}, and no timeout that is too long", name,
                       counted(paths.size(), "path")));
}

}  // namespace tenure::doctor
