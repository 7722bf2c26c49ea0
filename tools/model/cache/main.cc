#include <CLI/CLI.hpp>

#include "model/cache/run.h"

int main(int argc, char** argv) {
  using namespace tenure::model::cache;
  uint64_t first = 0;
  uint64_t count = 10'000;
  std::string without;
  bool stops = false;
  CLI::App app(
      "Checks the rules of flags and notes in random runs. It exits with 1 if any breaks.");
  app.option_defaults()->always_capture_default();
  app.add_option("--from", first, "The first seed")->check(CLI::NonNegativeNumber);
  app.add_option("--count", count, "How many seeds")->check(CLI::PositiveNumber);
  app.add_option("--without", without, "A rule to leave out")
      ->check(CLI::IsMember(std::vector<std::string>(kRuleNames.begin(), kRuleNames.end())));
  app.add_flag("--stop", stops, "At the first run that breaks");
  CLI11_PARSE(app, argc, argv);

  const auto rule = static_cast<Rule>(std::ranges::find(kRuleNames, without) - kRuleNames.begin());
  Tally reached;
  Tally breaches;
  for (uint64_t seed = first; seed < first + count && (breaches.empty() || !stops); ++seed) {
    const std::string_view breach = run(seed, rule, reached);
    if (!breach.empty() && breaches[breach]++ == 0) fmt::print("seed {}: {}\n", seed, breach);
  }
  for (const auto& [situation, times] : reached) fmt::print("{:10} {}\n", times, situation);
  for (const auto& [breach, runs] : breaches) fmt::print("BROKEN in {} runs: {}\n", runs, breach);
  if (breaches.empty()) fmt::print("all {} runs held\n", count);
  return breaches.empty() ? 0 : 1;
}
