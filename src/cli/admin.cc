#include <CLI/CLI.hpp>

#include "cli/command.h"

namespace tenure::cli {
namespace {

int conclude(const Expected<>& done, std::string_view success) {
  if (!done) return report(done.error());
  fmt::print("{}\n", success);
  return kOk;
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
}

}  // namespace tenure::cli
