#include "cli/doctor/doctor.h"
#include "cli/followed_disks.h"
#include "config/moved_disks.h"

#include <CLI/CLI.hpp>
#include <asio/ip/host_name.hpp>

#include "base/in_quotes.h"
#include "base/words.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/doctor/health_checks.h"
#include "cli/doctor/lease_checks.h"
#include "cli/doctor/member_checks.h"
#include "cli/doctor/timer_checks.h"
#include "cli/guests/guest_view.h"
#include "cli/read_only_disks.h"
#include "config/option.h"
#include "inspect/observer.h"
#include "watchdog/resets/option.h"

namespace tenure::cli {
namespace {

struct Arguments : Config {
  std::optional<std::string> state_dir;
};

void check_guests_of_the_fleet(const Config& config, const Status& status,
                               doctor::Findings& findings) {
  if (status.state != "joined" || health_of(status).word == "unavailable") return;
  const std::string remedy = "See: tenure guests --problems";
  doctor::Check down(findings, "guests-down");
  const Expected<GuestReport> report = ask_for_guest_report(config, status);
  if (!report && report.error().message == kNoRoomForWills) return;
  if (!report)
    return down.warn("cannot tell whether guests are down: " + report.error().message, remedy);
  const std::vector<Guest>& guests = report->guests;
  if (const size_t count = std::ranges::count_if(guests, &Guest::is_down); count > 0)
    down.warn("no host has started " + counted(count, "lost guest"), remedy);
  if (const auto first = std::ranges::find_if(guests, &Guest::is_at_risk); first != guests.end()) {
    doctor::Check(findings, "guests-at-risk")
        .warn(fmt::format("a host's death would put {} at risk. {} {}",
                          counted(std::ranges::count_if(guests, &Guest::is_at_risk), "guest"),
                          in_quotes(first->name), describe_restart(*first)),
              remedy);
  }
}

// The checks of the programs and of the labels have reported what cannot be reached.
void check_cluster(const Config& config, HostId all_ids, doctor::Findings& findings) {
  if (const Expected<Status> status = ask_status(config.socket, {})) {
    doctor::check_disk_health(*status, findings);
    doctor::check_peers(*status, findings);
    check_guests_of_the_fleet(config, *status, findings);
    for (const std::string& setting : status->unapplied)
      doctor::Check(findings, "settings")
          .warn("not applied: " + setting, "Do that, or undo the edit");
    doctor::check_membership(*status, status->host_name, config.host_id, findings, all_ids);
    doctor::check_timers(*status, findings);
    return doctor::check_image_disks(*status, config.image_disks, findings);
  }
  ReadOnlyDisks disks;
  if (!disks.open(config.disks)) return;
  inspect::Observer observer(disks.loop().scheduler(), disks.pointers());
  const Status status = disks.loop().complete(observer.look_until_sure({}));
  if (status.cluster.empty()) return;
  doctor::check_disk_health(status, findings);
  doctor::check_peers(status, findings);
  doctor::check_membership(status, config.name.value_or(asio::ip::host_name()), config.host_id,
                           findings, all_ids);
}

}  // namespace

void add_doctor(CLI::App& app, Invocation& invocation) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("doctor", "Check this host's set-up, and say why it was last reset");
  add_config_option(command, *arguments);
  command.add_option("disk", arguments->disks, "The disks, in order, if not those of tenure.toml");
  add_socket_option(command, *arguments, "The daemon's socket");
  command.add_option("--watchdog", arguments->watchdog_socket, "The socket of tenure-watchdog")
      ->type_name("PATH")
      ->capture_default_str();
  command.add_option("--device", arguments->watchdog_device, "The watchdog device")
      ->type_name("PATH");
  add_state_dir_option(command, arguments->state_dir);
  add_json_flag(command, "Print one JSON object");
  command.footer(
      "It changes nothing, and works whether or not the daemon runs. Root sees the most.\n\n"
      "Example:\n"
      "  sudo tenure doctor\n\n"
      "Exit status: 0 if there are only warnings, 1 if there is a problem.");
  command.callback([&command, &invocation, arguments] {
    refuse_dashes(invocation);
    Cluster cluster;
    if (command.count("disk") > 0) arguments->listed_disks = arguments->disks;
    arguments->disks =
        follow_disks(MovedDisks(arguments->socket, arguments->state_dir).apply_to(arguments->disks),
                     arguments->name);
    doctor::Findings findings =
        doctor::examine(doctor::Machine::real(), *arguments,
                        arguments->state_dir.value_or(kPackagedStateDir), &cluster);
    check_cluster(*arguments, cluster.layout.host_ids, findings);
    const bool printed =
        print(speaks_json() ? doctor::as_json(findings) : doctor::as_text(findings));
    const bool sound = doctor::count(findings, doctor::Level::kProblem) == 0;
    invocation.exit_code = printed && sound ? kOk : kFailed;
  });
}

}  // namespace tenure::cli
