#include <CLI/CLI.hpp>

#include "base/in_quotes.h"
#include "cli/command.h"

namespace tenure::cli {
namespace {

void set_up(CLI::App& command, Invocation& invocation, bool cordoned) {
  const auto host = std::make_shared<std::string>();
  command.add_option("HOST", *host, "Its name, as in `tenure status`")->required();
  add_json_flag(command);
  with_socket(command, invocation, [&invocation, host, cordoned](const std::string& socket) {
    refuse_dashes(invocation);
    checked({*host}, check_host_name);
    const Expected<> done = Client::connect(socket).and_then(
        [&](Client&& client) { return client.set_cordon(*host, cordoned); });
    if (!done) return report(done.error());
    return conclude(fmt::format("Host {} {}.", in_quotes(*host),
                                cordoned ? "is cordoned: it keeps its leases, and takes no new one"
                                         : "can take leases again"));
  });
}

}  // namespace

void add_cordons(CLI::App& app, Invocation& invocation) {
  const std::string statuses =
      "Exit status: 0 done, 2 there is no such host or it is not permitted, 69 unavailable.";
  CLI::App& cordon = *app.add_subcommand("cordon", "Have a host take no new lease");
  cordon.footer(
      "Run it on any host. HOST keeps what it holds, and its paused guests can resume. No guest\n"
      "starts or arrives there, even after a reboot. It may be down at the time.\n\n"
      "Example:\n  tenure cordon hv-17\n\n" +
      statuses);
  set_up(cordon, invocation, true);
  CLI::App& uncordon = *app.add_subcommand("uncordon", "Let a cordoned host take leases again");
  uncordon.footer("Example:\n  tenure uncordon hv-17\n\n" + statuses);
  set_up(uncordon, invocation, false);
}

}  // namespace tenure::cli
