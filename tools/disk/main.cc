#include <malloc.h>

#include <CLI/CLI.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <iostream>
#include <random>
#include <stdexcept>

#include "disk/fatal.h"
#include "disk/queue/policy_option.h"
#include "disk/server.h"
#include "platform/processes.h"

namespace tenure::disk {
namespace {

struct Arguments {
  Options options{.seed = std::random_device()()};
  std::string address = "127.0.0.1";
  uint16_t port = 10809;
  Speed speed;
  std::vector<std::string> faults;
};

void describe(CLI::App& app, Arguments& arguments) {
  Options& options = arguments.options;
  Speed& speed = arguments.speed;
  app.set_version_flag("--version", TENURE_VERSION);
  app.add_option("FILE", options.file, "The disk's contents")->required();
  app.add_option("--size", options.size, "Create FILE with this size if it is missing, as 100GiB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""));
  app.add_option("--restore", options.restore, "Replace FILE with a copy of this snapshot first");
  app.add_option("--listen", arguments.address, "The IP address to serve on")
      ->capture_default_str();
  app.add_option("--port", arguments.port, "0 picks a free one")->capture_default_str();
  app.add_option("--image-port", options.image_port, "Also serve here, for images' writers");
  app.add_option("--control", options.control, "The Unix socket to take faults on");
  app.add_option("--records", options.records, "Append history records to this file");
  app.add_option("--disk", options.disk, "The disk's number in the records");
  app.add_option("--latency-ms", speed.latency_ms, "Delay each request by this much");
  app.add_option("--jitter-ms", speed.jitter_ms, "And by a random extra of up to this much");
  app.add_option("--iops", speed.iops, "Limit requests a second");
  app.add_option("--mib-s", speed.mib_s, "Limit MiB a second");
  add_queue_option(app, options.queue, "The order in which it serves requests (default: fifo)");
  app.add_option("--fault", arguments.faults, "A stall, slow or cut command to start with, as JSON")
      ->allow_extra_args(false);
  app.add_flag("!--no-sync", options.sync, "Let a power loss lose acknowledged writes");
  app.add_option("--seed", options.seed, "Seeds delays and orders");
  app.add_option("--threads", options.threads, "Threads that serve connections")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
}

Faults starting_faults(const Arguments& arguments) {
  if (auto valid = check_speed(arguments.speed); !valid) throw std::runtime_error(valid.error());
  Faults faults(arguments.speed);
  for (const std::string& line : arguments.faults) {
    const auto added = parse_fault(line).and_then(std::bind_front(&Faults::add, &faults));
    if (!added) throw std::runtime_error("bad --fault: " + added.error());
  }
  return faults;
}

asio::ip::tcp::endpoint endpoint_of(const Arguments& arguments) {
  std::error_code error;
  const auto address = asio::ip::make_address(arguments.address, error);
  if (error) throw std::runtime_error("--listen takes an IP address, not " + arguments.address);
  return {address, arguments.port};
}

void prepare_process() {
  raise_file_limit();
  // Reuse the buffers of large requests: fresh pages cost more than the copy into them.
  ::mallopt(M_MMAP_THRESHOLD, kMaxRequestBytes / 2);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMaxRequestBytes);
}

void serve(Arguments& arguments) {
  arguments.options.listen = endpoint_of(arguments);
  prepare_process();
  asio::io_context io(1);
  asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&](std::error_code, int) { io.stop(); });
  const auto server = std::make_unique<Server>(io, arguments.options, starting_faults(arguments));
  std::cout << "nbd://" << server->endpoint() << '\n' << std::flush;
  run_or_exit([&] { io.run(); });
}

}  // namespace
}  // namespace tenure::disk

int main(int argc, char** argv) {
  CLI::App app("A stand-in storage array: serves a file over NBD, with faults on demand.",
               "tenure-disk");
  tenure::disk::Arguments arguments;
  tenure::disk::describe(app, arguments);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 1;
  }
  tenure::disk::run_or_exit([&] { tenure::disk::serve(arguments); });
}
