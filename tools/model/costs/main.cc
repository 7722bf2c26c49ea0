#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "model/costs/boot.h"
#include "model/costs/loads.h"

namespace tenure::model::costs {
namespace {

template <typename Named>
std::vector<std::string> names_of(std::span<const Named> all) {
  std::vector<std::string> names;
  for (const Named& one : all) names.emplace_back(one.name);
  return names;
}

template <typename Named>
const Named& named(std::span<const Named> all, std::string_view name) {
  return *std::ranges::find(all, name, &Named::name);
}

int run(int argc, char** argv) {
  Shape shape;
  bool boot = false;
  std::vector<std::string> columns = names_of(designs());
  std::vector<std::string> lines = names_of(loads());
  CLI::App app("Compares what designs for a ballot would cost, in a model of one array's queue.");
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--hosts", shape.hosts)->check(CLI::Range(80, 8000));
  app.add_option("--leases", shape.leases, "Of the average host")->check(CLI::Range(1, 4096));
  app.add_flag("--even", shape.even, "Every host has as many leases");
  app.add_option("--rows", shape.rows)->check(CLI::Range(1, 4096));
  app.add_option("--group", shape.group, "IDs in a group")->check(CLI::Range(32, 256));
  app.add_option("--ids", shape.ids, "IDs in open groups, for each host")
      ->check(CLI::Range(1., 2.));
  app.add_option("--speed", shape.speed, "1 is 50,000 IOPS and 1,000 MiB/s")
      ->check(CLI::Range(0.01, 100.));
  app.add_option("--latency", shape.latency_ms, "In ms")->check(CLI::Range(0.01, 1000.));
  app.add_option("--rate", shape.rate, "Acquires a second")->check(CLI::Range(10., 30'000.));
  app.add_flag("--eager", shape.eager, "Grants and releases write the record too");
  app.add_flag("--boot", boot, "Compare two ways to join instead");
  app.add_option("--seed", shape.seed);
  app.add_option("--designs", columns)->check(CLI::IsMember(names_of(designs())));
  app.add_option("--loads", lines)->check(CLI::IsMember(names_of(loads())));
  CLI11_PARSE(app, argc, argv);

  if (boot) {
    fmt::print("seconds until all have joined: {:.1f} if each reads every ID, {:.1f} if a group\n",
               seconds_to_boot(shape, Survey::kEveryId), seconds_to_boot(shape, Survey::kOneGroup));
    return 0;
  }
  fmt::print("{:36}{:>10}\n", "", fmt::join(columns, ""));
  for (const std::string& line : lines) {
    const Load& load = named(loads(), line);
    fmt::print("{:14}{:22}", load.name, load.figure);
    for (const std::string& column : columns) {
      const double figure = load.measure(shape, named(designs(), column));
      fmt::print("{:>10.{}f}", figure, figure < 10 ? 2 : figure < 100 ? 1 : 0);
    }
    fmt::print("\n");
  }
  return 0;
}

}  // namespace
}  // namespace tenure::model::costs

int main(int argc, char** argv) { return tenure::model::costs::run(argc, argv); }
