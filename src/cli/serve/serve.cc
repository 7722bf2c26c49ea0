#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/metrics.h"
#include "cli/serve/api.h"

namespace tenure::cli {

void add_serve(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("serve", "Serve the cluster's state over HTTP, as read-only JSON");
  const auto address = std::make_shared<std::string>("127.0.0.1:9743");
  command.add_option("--listen", *address, "Whoever can connect to it can read every lease's name")
      ->type_name("IP:PORT")
      ->capture_default_str();
  command.footer(
      "The pages are /v1/hosts, /v1/guests, /v1/leases, /v1/lost, /v1/leaders, /v1/events "
      "and\n/metrics.\n\n"
      "Examples:\n"
      "  tenure serve\n"
      "  curl 'http://127.0.0.1:9743/v1/leases?name=vm-1'\n\n"
      "Exit status: 2 if it cannot listen. Otherwise it runs until it is killed.");
  with_config(command, invocation, [&invocation, address](const Config& config) {
    refuse_dashes(invocation);
    Api api(config);
    return serve_http(*address, "/v1 and /metrics",
                      [&api](const Api::Request& request) { return api.answer(request); });
  });
}

}  // namespace tenure::cli
