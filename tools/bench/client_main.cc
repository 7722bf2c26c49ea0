// The clients that scripts/bench-peers runs against Tenure, sanlock and etcd.

#include <CLI/CLI.hpp>
#include <iostream>

#include "bench/loads.h"

int main(int argc, char** argv) {
  using namespace tenure::bench;
  std::string system;
  std::vector<std::string> hosts;
  std::vector<std::string> disks;
  Load load;
  load.connect = [&](size_t client) {
    const std::string& host = hosts[client % hosts.size()];
    if (system == "sanlock") return connect_sanlock(host, disks);
    return system == "etcd" ? connect_etcd(host) : connect_tenure(host);
  };

  CLI::App app("Loads a lock manager, checks every answer, and prints the times as JSON.");
  app.require_subcommand(1)->fallthrough();
  app.add_option("--system", system)
      ->required()
      ->check(CLI::IsMember({"tenure", "sanlock", "etcd"}));
  app.add_option("--hosts", hosts, "Sockets, run folders or ports, used in turn")->required();
  app.add_option("--disks", disks, "The files that hold sanlock's locks");
  app.add_option("--clients", load.clients)->check(CLI::Range(1, 4096));
  app.add_option("--locks", load.locks)->check(CLI::PositiveNumber);
  app.add_option("--seconds", load.seconds)->check(CLI::PositiveNumber);
  app.add_subcommand("rounds")->callback([&] { std::cout << time_rounds(load) << '\n'; });
  app.add_subcommand("pairs")->callback([&] { std::cout << time_pairs(load) << '\n'; });
  app.add_subcommand("hold")->callback([&] { hold(load); });
  app.add_subcommand("expect-refusal")->callback([&] { expect_refusal(load); });
  app.add_subcommand("take-over")->callback([&] { take_over(load); });
  try {
    CLI11_PARSE(app, argc, argv);
  } catch (const std::exception& error) {
    std::cerr << system << ": " << error.what() << '\n';
    return 1;
  }
}
