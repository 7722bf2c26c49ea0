#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <iostream>

#include "config/option.h"
#include "platform/ready.h"
#include "platform/residence.h"
#include "watchdog/backstop.h"
#include "watchdog/devices/linux_device.h"
#include "watchdog/devices/parking.h"
#include "watchdog/devices/stand_in_device.h"
#include "watchdog/feeder/feeder_server.h"
#include "watchdog/resets/option.h"
#include "watchdog/resets/witness.h"
#include "watchdog/test_fire.h"

namespace tenure {
namespace {

struct Options {
  Config config;
  std::optional<std::string> stand_in;
  std::optional<std::string> state_dir;
  // Shows that this host's chip resets it, and how soon, which nothing else can. It saves no time,
  // so no gain was measured. Off, because it resets the host uncleanly. Use it once for each model
  // of host, with no guests. See journal/stopped-watchdogs.md.
  bool test_fire = false;
};

ResetNote note_on(const FeederServer::Situation& now) {
  if (!now.armed) return {};
  if (now.daemon_gone) return {Cause::kDaemonGone};
  if (now.trouble == Feeder::kNoRenewal) return {Cause::kNoRenewal};
  if (!now.trouble.empty()) return {Cause::kDeviceFailed, now.trouble};
  return {Cause::kArmed};
}

// A feeder that has never armed leaves the note alone: an earlier one's reset may be pending.
Witness::Observe observer_of(const FeederServer& server, const std::optional<Backstop>& backstop) {
  return [&server, &backstop, has_armed = false]() mutable -> std::optional<ResetNote> {
    if (backstop && backstop->tripped()) return backstop->tripped();
    const FeederServer::Situation now = server.situation();
    has_armed |= now.armed;
    return has_armed ? std::optional(note_on(now)) : std::nullopt;
  };
}

int serve(EventLoop& loop, const Options& options, Device& device) {
  auto acceptor = listen_unix(loop.io(), options.config.watchdog_socket);
  if (!acceptor) {
    loop.log(LogLevel::kError, acceptor.error());
    return 1;
  }
  FeederServer server(loop, std::move(*acceptor), device);
  std::optional<Backstop> backstop;
  if (!options.stand_in) backstop.emplace(loop, [&] { return server.situation(); });
  std::optional<Witness> witness;
  if (options.state_dir) {
    witness.emplace(loop, Notes(*options.state_dir), Author::kFeeder,
                    observer_of(server, backstop));
  }
  // The set goes on catching these after the first.
  asio::signal_set signals(loop.io(), SIGTERM, SIGINT, SIGHUP);
  signals.async_wait([&](asio::error_code cancelled, int) {
    if (!cancelled) server.stop_when_unarmed();
  });
  std::cout << "ready\n" << std::flush;
  notify_ready(loop.io());
  loop.run();
  if (witness) witness->settle();
  return 0;
}

int use(EventLoop& loop, const Options& options, Device& device) {
  if (!options.test_fire) return serve(loop, options, device);
  loop.log(LogLevel::kError, test_fire(loop, device, options.state_dir));
  return 1;
}

int use_linux_device(EventLoop& loop, const Options& options) {
  LinuxDevice real(*options.config.watchdog_device, options.config.allow_softdog);
  Parking device(real, [&] { return real.inspect(); });
  // It may be mended before a daemon asks, and the daemon is told if it is not.
  if (const auto fit = device.adopt().and_then([&] { return device.running(); }); !fit)
    loop.log(LogLevel::kWarning, fit.error());
  Alarm tending(loop.io(), [&] {
    device.tend();
    tending.set(loop.now() + Feeder::kInterval);
  });
  tending.set(kLongAgo);
  const int status = use(loop, options, device);
  if (const std::optional<Seconds> left = device.parked_for()) {
    loop.log(
        LogLevel::kWarning,
        fmt::format("the watchdog device has nowayout, so it resets this host in {} s{}",
                    left->count(),
                    *left < Parking::kLeastParked ? "" : ", unless tenure-watchdog starts again"));
  }
  return status;
}

void describe(CLI::App& app, Options& options) {
  Config& config = options.config;
  app.set_version_flag("--version", TENURE_VERSION);
  add_config_option(app, config);
  app.add_option("--socket", config.watchdog_socket, "Where tenured connects")
      ->type_name("PATH")
      ->capture_default_str();
  app.add_option("--device", config.watchdog_device,
                 "A Linux watchdog device, such as /dev/watchdog0")
      ->type_name("PATH");
  app.add_option("--stand-in", options.stand_in, "A stand-in device, as tenure-lab serves")
      ->type_name("PATH")
      ->excludes("--device");
  add_state_dir_option(app, options.state_dir);
  app.add_flag("--test-fire", options.test_fire,
               "RESET THIS HOST NOW through the device, and time how long that takes");
  app.callback([&] {
    if (!options.stand_in && !config.watchdog_device) {
      throw CLI::RequiredError("A device, here or in tenure.toml,");
    }
  });
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  using namespace tenure;
  Options options;
  CLI::App app("Feeds this host's watchdog device until tenured's fence deadline.",
               "tenure-watchdog");
  describe(app, options);
  try {
    tenure::parse_words(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  std::signal(SIGPIPE, SIG_IGN);

  EventLoop loop("tenure-watchdog");
  for (const std::string& risk : stay_resident()) loop.log(LogLevel::kWarning, risk);
  if (!options.stand_in) return use_linux_device(loop, options);
  StandInDevice played(loop.io(), *options.stand_in);
  return use(loop, options, played);
}
