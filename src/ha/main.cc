#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>

#include "config/option.h"
#include "ha/daemon_client.h"
#include "ha/insist.h"
#include "ha/page_watch.h"
#include "ha/service.h"
#include "ha/starter.h"

namespace tenure::ha {
namespace {

enum ExitCode : uint8_t { kStopped, kFailed, kBadSettings };

ExitCode serve(EventLoop& loop, const Config& config) {
  Starter starter(loop, config.ha, config.socket);
  if (const Result<> fit = starter.check(); !fit) {
    loop.log(LogLevel::kError, fit.error());
    return kBadSettings;
  }

  // A request that no daemon answers waits for the next, so only the first connection can fail.
  const auto connect = [&]() -> Task<Expected<AsyncClient>> {
    co_return AsyncClient::connect(config.socket);
  };
  ExitCode exit_code = kStopped;
  AwaitedClient client(loop, loop.complete(insist(loop.scheduler(), "connect", connect)),
                       [&](const Error& error) {
                         loop.log(LogLevel::kError, "lost the daemon: " + printable(error.message));
                         exit_code = kFailed;
                         loop.stop();
                       });
  DaemonClient daemon(client);
  if (const auto allowed = loop.complete(daemon.open_rescues());
      !allowed && allowed.error().code == ErrorCode::kRefused) {
    loop.log(LogLevel::kError, "cannot rescue guests: " + printable(allowed.error().message));
    return kBadSettings;
  }

  asio::signal_set signals(loop.io(), SIGINT, SIGTERM);
  signals.async_wait([&](asio::error_code, int) { loop.stop(); });
  Service service(loop.scheduler(), daemon, starter, config.ha);
  Tasks watching;
  watching.spawn(watch_pages(client));
  if (exit_code == kStopped) loop.run();
  return exit_code;
}

}  // namespace
}  // namespace tenure::ha

int main(int argc, char** argv) {
  using namespace tenure;
  Config config;
  CLI::App app("Starts the guests of hosts that have died. Run it on every host.", "tenure-ha");
  app.set_version_flag("--version", TENURE_VERSION);
  add_config_option(app, config);
  add_socket_option(app, config, "The daemon's socket");
  app.footer(
      "Its settings are under [ha] in tenure.toml. It may be stopped at any time: guests run on,\n"
      "and one that it was starting is started elsewhere.\n\n"
      "Example:\n  systemctl enable --now tenure-ha\n\n"
      "Exit status: 0 after SIGTERM, 1 if it has lost the daemon, 2 for bad settings or if it is\n"
      "not permitted.");
  try {
    tenure::parse_words(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ha::kStopped : ha::kBadSettings;
  }
  const auto level = std::ranges::find(kLogLevelNames, config.log_level) - kLogLevelNames.begin();
  EventLoop loop("tenure-ha", static_cast<LogLevel>(level));
  return ha::serve(loop, config);
}
