#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/status_view.h"

namespace tenure::cli {

void add_status(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("status", "Show the disks, hosts and holders");
  allow_lease_names(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print one JSON object");
  command.footer(
      "  tenure status [LEASE...] [OPTIONS]\n\n"
      "Examples:\n"
      "  tenure status\n"
      "  tenure status vm-1 vm-2 --json");
  with_daemon(command, invocation, [&, json](Client& client) -> int {
    const Expected<Status> status = client.status(lease_names(command, invocation.after_dashes));
    if (!status) return report(status.error());
    fmt::print("{}", *json ? status_as_json(*status) : status_as_text(*status));
    return kOk;
  });
}

}  // namespace tenure::cli
