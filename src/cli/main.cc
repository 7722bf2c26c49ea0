#include <CLI/CLI.hpp>
#include <algorithm>

#include "cli/command.h"

int main(int argc, char** argv) {
  using namespace tenure::cli;
  char** const end = argv + argc;
  char** const dashes = std::find(argv, end, std::string_view("--"));
  Invocation invocation{.after_dashes = {std::min(dashes + 1, end), end}};

  CLI::App app("Leases, fencing and elections for hosts that share disks.", "tenure");
  app.set_version_flag("--version", TENURE_VERSION);
  app.require_subcommand(1);
  add_format(app, invocation);
  add_run_and_elect(app, invocation);
  add_who(app, invocation);
  add_status(app, invocation);
  add_dump(app, invocation);
  add_metrics(app, invocation);
  add_doctor(app, invocation);
  add_disk_and_leave(app, invocation);
  add_maintain(app, invocation);
  app.footer(
      "Examples:\n"
      "  tenure format nbd://array-a nbd://array-b nbd://array-c --hosts 100\n"
      "  tenure run vm-1 --wait 60 --image-disk 0 -- ./start-vm vm-1\n"
      "  tenure status vm-1\n\n"
      "Exit status: 0 done, 1 failed, 2 refused or bad usage, 69 the daemon or the disks are\n"
      "unavailable, 75 busy or timed out, 76 not on offer. run and elect pass on their command's.");
  try {
    app.parse(static_cast<int>(dashes - argv), argv);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return app.exit(error);
    say(fmt::format("{} (see --help)", error.what()));
    return kRefused;
  }
  return invocation.exit_code;
}
