#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <iostream>

#include "config/option.h"
#include "watchdog/feeder_server.h"
#include "watchdog/linux_device.h"
#include "watchdog/stand_in_device.h"

namespace tenure {
namespace {

int serve(EventLoop& loop, const std::string& socket, Device& device) {
  auto acceptor = listen_unix(loop.io(), socket);
  if (!acceptor) {
    loop.log(LogLevel::kError, acceptor.error());
    return 1;
  }
  FeederServer server(loop, std::move(*acceptor), device);
  // The set goes on catching these after the first.
  asio::signal_set signals(loop.io(), SIGTERM, SIGINT, SIGHUP);
  signals.async_wait([&](asio::error_code cancelled, int) {
    if (!cancelled) server.stop_when_unarmed();
  });
  std::signal(SIGPIPE, SIG_IGN);
  std::cout << "ready\n" << std::flush;
  loop.run();
  return 0;
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  tenure::Config config;
  std::optional<std::string> stand_in;
  CLI::App app("Feeds this host's watchdog device until tenured's fence deadline.");
  app.set_version_flag("--version", TENURE_VERSION);
  tenure::add_config_option(app, config);
  app.add_option("--socket", config.watchdog_socket, "Where tenured connects")
      ->type_name("PATH")
      ->capture_default_str();
  app.add_option("--device", config.watchdog_device,
                 "A Linux watchdog device, such as /dev/watchdog0")
      ->type_name("PATH");
  app.add_option("--stand-in", stand_in, "A stand-in device, as tenure-lab serves")
      ->type_name("PATH")
      ->excludes("--device");
  app.callback([&] {
    if (!stand_in && !config.watchdog_device)
      throw CLI::RequiredError("A device, here or in tenure.toml,");
  });
  CLI11_PARSE(app, argc, argv);

  tenure::EventLoop loop("tenure-watchdog");
  if (!stand_in) {
    tenure::LinuxDevice real(*config.watchdog_device);
    return tenure::serve(loop, config.watchdog_socket, real);
  }
  tenure::StandInDevice played(loop.io(), *stand_in);
  return tenure::serve(loop, config.watchdog_socket, played);
}
