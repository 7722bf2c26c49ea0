// tenure-lab-client: the lab starts one on each host, and sends it orders on standard input.

#include <CLI/CLI.hpp>
#include <csignal>

#include "lab/client/player.h"
#include "lab/os/channel.h"

int main(int argc, char** argv) {
  using namespace tenure::lab;

  Player::Options options;
  CLI::App app("Plays the clients of one host. Only tenure-lab starts it.");
  app.add_option("--host", options.identity.host)->required();
  app.add_option("--boot", options.identity.boot)->required();
  app.add_option("--socket", options.daemon_socket)->required();
  app.add_option("--records", options.record_file)->required();
  app.add_option("images", options.image_uris)->required();
  CLI11_PARSE(app, argc, argv);

  std::signal(SIGPIPE, SIG_IGN);
  try {
    asio::io_context io(1);
    const auto lab = std::make_shared<Channel>(io, tenure::FileDescriptor(STDIN_FILENO));
    Player player(io, options, [&](const Order& order) { lab->send(encode(order)); });
    lab->listen([&](std::string_view line) { player.obey(decode_order(line)); },
                [] { throw std::runtime_error("the lab has gone"); });
    io.run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
