#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>

#include "ha/insist.h"
#include "lab/guests/guests.h"
#include "lab/os/channel.h"

int main(int argc, char** argv) {
  using namespace tenure;
  std::string orders;
  uint32_t fail_one_in = 0;
  CLI::App app("Plays one lab host's guests, for scripts/guests.", "tenure-lab-guests");
  app.add_option("ORDERS", orders, "A FIFO")->required()->check(CLI::ExistingPath);
  app.add_option("--fail-one-in", fail_one_in, "Of the starts for tenure-ha");
  CLI11_PARSE(app, argc, argv);

  EventLoop loop("tenure-lab-guests");
  const auto connect = []() -> Task<Expected<AsyncClient>> { co_return AsyncClient::connect(); };
  ha::AwaitedClient client(loop, loop.complete(ha::insist(loop.scheduler(), "connect", connect)),
                           [&](const Error& error) { loop.log(LogLevel::kError, error.message); });
  lab::Guests guests(loop.scheduler(), client, fail_one_in);
  const auto channel = std::make_shared<lab::Channel>(
      loop.io(), FileDescriptor(open(orders.c_str(), O_RDWR | O_CLOEXEC)));
  channel->listen([&](std::string_view order) { guests.obey(std::string(order)); }, [] {});
  asio::signal_set signals(loop.io(), SIGTERM);
  signals.async_wait([&](asio::error_code, int) { loop.stop(); });
  loop.run();
  guests.note_shutdown();
}
