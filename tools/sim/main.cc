#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <iostream>
#include <thread>

#include "disk/queue/policy_option.h"
#include "judge/commands.h"
#include "sim/replay.h"
#include "sim/seed/sweep.h"

namespace tenure::sim {
namespace {

using judge::kExitBroken;
using judge::kExitCouldNotRun;
using judge::kExitHeld;
using Stopwatch = std::chrono::steady_clock;

struct Arguments {
  SweepOptions sweep{.jobs = std::max(1U, std::thread::hardware_concurrency())};
  uint64_t seed = 0;
  bool trace = false;
  bool trace_io = false;
  std::filesystem::path workload;
  std::filesystem::path out;
  std::optional<disk::QueuePolicy> queue;

  Tracing tracing() const { return {trace || trace_io ? &std::cout : nullptr, trace_io}; }
};

void name_the_seed_and_die(int signal) {
  if (const std::optional<uint64_t> seed = seed_in_progress()) {
    std::array<char, 64> text{};
    const char* end = fmt::format_to(text.data(), "seed {} crashed\n", *seed);
    std::ignore = ::write(STDOUT_FILENO, text.data(), end - text.data());
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void print_totals(const Totals& totals, std::chrono::duration<double> took) {
  std::cout << "seeds that reached each rare branch:\n";
  for (const auto& [branch, seeds] : totals.reached) {
    std::cout << fmt::format("{:9}  {}\n", seeds, branch);
  }
  std::cout << fmt::format(
      "{:.1f} simulated hours: {} grants, {} image writes, {} joins, {} resets\n",
      to_seconds(totals.simulated) / 3600, totals.grants, totals.image_writes, totals.joins,
      totals.resets);
  std::cout << fmt::format("{} seeds in {:.1f} s, {} failed\n", totals.seeds, took.count(),
                           totals.failed);
}

int run_seeds(const SweepOptions& options) {
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE}) std::signal(signal, name_the_seed_and_die);
  const Stopwatch::time_point start = Stopwatch::now();
  Stopwatch::time_point reported = start;
  const Totals totals = sweep(options, [&](uint64_t seed, const auto& result, const auto& so_far) {
    if (!result.failures.empty()) {
      std::cout << fmt::format("tenure-sim seed {}{}{} --trace  # {}\n", seed,
                               options.luns ? " --luns" : "", options.only_races ? " --races" : "",
                               result.failures.front())
                << std::flush;
    }
    if (Stopwatch::now() - reported < 30s) return;
    reported = Stopwatch::now();
    std::cerr << fmt::format("{} of {} seeds done\n", so_far.seeds, options.count);
  });
  print_totals(totals, Stopwatch::now() - start);
  return totals.failed == 0 ? kExitHeld : kExitBroken;
}

int report(const std::vector<std::string>& failures) {
  for (const std::string& failure : failures) std::cout << "FAILED " << failure << '\n';
  return failures.empty() ? kExitHeld : kExitBroken;
}

int run_one_seed(const Arguments& arguments) {
  const SeedResult result = run_seed(
      arguments.seed, {arguments.tracing(), arguments.sweep.luns, arguments.sweep.only_races});
  std::cout << fmt::format("seed {} {} after {:.1f} simulated seconds, with {} grants\n",
                           arguments.seed, result.failures.empty() ? "passed" : "failed",
                           to_seconds(result.simulated), result.grants);
  return report(result.failures);
}

Result<int> run_workload(const Arguments& arguments) {
  Result<judge::Workload> workload = judge::read_workload(arguments.workload);
  if (!workload) return tl::make_unexpected(workload.error());
  if (arguments.queue) workload->cluster.queue = *arguments.queue;
  std::error_code error;
  std::filesystem::create_directories(arguments.out, error);
  if (error) return failure("{}: {}", arguments.out.string(), error.message());

  const Result<Replayed> replayed = replay(*workload, arguments.tracing(), arguments.sweep.luns);
  if (!replayed) return tl::make_unexpected(replayed.error());
  const std::filesystem::path path = arguments.out / "history.jsonl";
  std::ofstream file(path);
  judge::write_history(replayed->history, file);
  if (!file.flush()) return failure("{}: {}", path.string(), std::strerror(errno));

  const int judged = judge::judge_run(*workload, arguments.out);
  return report(replayed->failures) == kExitHeld ? judged : kExitBroken;
}

int run(int argc, char** argv) {
  CLI::App app("Runs Tenure's protocol in virtual time, with faults.", "tenure-sim");
  app.require_subcommand(1);
  Arguments arguments;

  CLI::App* seeds = app.add_subcommand("seeds", "Run a range of seeds");
  seeds->option_defaults()->always_capture_default();
  seeds->add_option("--from", arguments.sweep.from, "The first seed")
      ->check(CLI::NonNegativeNumber);
  seeds->add_option("--count", arguments.sweep.count, "How many")->check(CLI::PositiveNumber);
  seeds->add_option("--jobs", arguments.sweep.jobs, "Threads")->check(CLI::Range(1, 1024));
  seeds->add_option("--max-failures", arguments.sweep.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber);

  CLI::App* seed = app.add_subcommand("seed", "Run one seed");
  seed->add_option("seed", arguments.seed)->required()->check(CLI::NonNegativeNumber);

  CLI::App* replay = app.add_subcommand("run", "Replay a workload file");
  replay->add_option("workload", arguments.workload)->required();
  replay->add_option("--out", arguments.out, "The folder for the history and report")->required();
  disk::add_queue_option(*replay, arguments.queue,
                         "The disks' queue policy, in place of the workload's");

  for (CLI::App* command : {seeds, seed, replay})
    command->add_flag("--luns", arguments.sweep.luns, "The disks are block devices, not NBD");
  for (CLI::App* command : {seeds, seed})
    command->add_flag("--races", arguments.sweep.only_races, "Run only the races for a cell");
  for (CLI::App* command : {seed, replay}) {
    command->add_flag("--trace", arguments.trace, "Print faults, requests, results and logs");
    command->add_flag("--trace-io", arguments.trace_io, "Add disk requests and debug logs");
  }

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitHeld : kExitCouldNotRun;
  }
  if (*seeds) return run_seeds(arguments.sweep);
  if (*seed) return run_one_seed(arguments);
  const Result<int> code = run_workload(arguments);
  if (!code) std::cerr << "tenure-sim: " << code.error() << '\n';
  return code.value_or(kExitCouldNotRun);
}

}  // namespace
}  // namespace tenure::sim

int main(int argc, char** argv) { return tenure::sim::run(argc, argv); }
