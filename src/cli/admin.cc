#include <CLI/CLI.hpp>

#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "config/option.h"

namespace tenure::cli {
namespace {

int conclude(const Expected<>& done, std::string_view success) {
  if (!done) return report(done.error());
  fmt::print("{}\n", success);
  return kOk;
}

void add_restart(CLI::App& app, Invocation& invocation) {
  const auto config = std::make_shared<Config>();
  CLI::App& restart = *app.add_subcommand(
      "restart", "Have the daemon load its program and settings anew, and keep its leases");
  add_config_option(restart, *config);
  add_socket_option(restart, *config, "The daemon's socket");
  restart.footer(
      "It returns once the new daemon has renewed this host's ID. Nothing changes if the new\n"
      "program or settings could not take over, or the disks are in trouble.\n\n"
      "Exit status: 0 done, 2 not permitted, 69 it did not restart.");
  restart.callback([&invocation, config] {
    refuse_dashes(invocation);
    invocation.exit_code = conclude(ask_to_restart(config->socket), "The daemon has restarted.");
  });
}

}  // namespace

void add_disk_and_leave(CLI::App& app, Invocation& invocation) {
  CLI::App& disk = *app.add_subcommand("disk", "Look after the cluster's disks");
  disk.require_subcommand(1);
  CLI::App& repair = *disk.add_subcommand("repair", "Adopt an empty disk in a lost one's place");
  const auto number = std::make_shared<uint32_t>();
  repair.add_option("N", *number, "The disk's place in the list, from 0")->required();
  repair.footer(
      "It also takes back a disk that missed a maintenance.\n\n"
      "Example:\n  tenure disk repair 2\n\n"
      "Exit status: 0 done, 2 there is no such disk to adopt, 69 it failed or there is no "
      "majority,\n"
      "75 another repair is running.");
  with_daemon(repair, invocation, [&invocation, number](Client& client) {
    refuse_dashes(invocation);
    return conclude(
        client.repair_disk(*number),
        fmt::format("Disk {} is adopted. It votes once `tenure status` shows it as ok.", *number));
  });

  CLI::App& leave = *app.add_subcommand("leave", "Give up this host's ID and stop its daemon");
  leave.footer("It is refused while this host holds leases.");
  with_daemon(leave, invocation, [&invocation](Client& client) {
    refuse_dashes(invocation);
    return conclude(client.leave(), "This host has left the cluster.");
  });
  add_restart(app, invocation);
}

}  // namespace tenure::cli
