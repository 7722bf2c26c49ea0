#include "judge/commands.h"

#include <CLI/CLI.hpp>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <functional>
#include <iostream>
#include <memory>

#include "disk/queue/policy_option.h"
#include "judge/checks/checker.h"
#include "judge/files/json_text.h"
#include "judge/generators/generators.h"
#include "judge/generators/troubles.h"
#include "judge/report/report.h"
#include "judge/timeline/timeline.h"

namespace tenure::judge {
namespace {

namespace fs = std::filesystem;

int could_not_run(const std::string& why) {
  std::cerr << program_invocation_short_name << ": " << why << '\n';
  return kExitCouldNotRun;
}

int announce(const Verdict& verdict) {
  std::cout << describe(verdict) << std::flush;
  return verdict.held() ? kExitHeld : kExitBroken;
}

// To standard output if `file` is empty.
Result<> write_to(const fs::path& file, const std::function<void(std::ostream&)>& write) {
  std::ofstream opened;
  if (!file.empty()) opened.open(file);
  std::ostream& out = file.empty() ? std::cout : opened;
  if (out) write(out);
  if (out.flush()) return {};
  return failure("{}: {}", file.empty() ? "standard output" : file.string(), std::strerror(errno));
}

Result<History> read_whole_history(const fs::path& file) {
  auto history = read_history(file);
  if (history && !history->end) {
    return failure("{}: there is no \"end\" record, so records may be missing", file.string());
  }
  return history;
}

Result<> write_chart(const fs::path& file, const Result<timeline::Chart>& chart) {
  if (!chart) return tl::make_unexpected(chart.error());
  return write_to(file, [&](std::ostream& out) { out << timeline::as_svg(*chart); });
}

int judge_and_report(const Workload& workload, const fs::path& history_file,
                     const fs::path& report_file, const fs::path& chart_file = {}) {
  auto history = read_whole_history(history_file);
  if (!history) return could_not_run(history.error());
  const Verdict verdict = check(*history, &workload);
  const Report report = make_report(workload, *history, verdict);
  std::cout << summarize(report) << '\n';
  const int exit_code = announce(verdict);
  if (report_file.empty()) return exit_code;

  auto written = write_to(report_file, [&](std::ostream& out) { out << dump(report, 1) << '\n'; });
  if (written && !chart_file.empty())
    written = write_chart(chart_file, timeline::chart_of(*history, &workload, &verdict));
  if (!written) could_not_run(written.error());
  // A broken promise matters more than a missing report.
  return written || exit_code == kExitBroken ? exit_code : kExitCouldNotRun;
}

struct Files {
  std::string workload;
  std::string history;
  std::string out;
};

int run_check(const Files& files) {
  auto history = read_whole_history(files.history);
  if (!history) return could_not_run(history.error());
  if (!files.workload.empty()) {
    auto workload = read_workload(files.workload);
    return workload ? announce(check(*history, &*workload)) : could_not_run(workload.error());
  }

  Verdict verdict = check(*history);
  if (!verdict.majority_judged) {
    // Nobody asked for this file, so it is no error if it is missing or is something else.
    const fs::path beside = fs::path(files.history).replace_filename("workload.jsonl");
    if (auto workload = read_workload(beside)) {
      verdict = check(*history, &*workload);
      verdict.notes.push_back("the faults were looked up in " + beside.string());
    }
  }
  return announce(verdict);
}

void add_check(CLI::App& app, int& exit_code) {
  auto files = std::make_shared<Files>();
  CLI::App* command = app.add_subcommand("check", "Judge a history against the six promises");
  command->add_option("history", files->history, "The history file")->required();
  command->add_option(
      "--workload", files->workload,
      "Explains the faults (default: workload.jsonl beside the history, if needed)");
  command->callback([files, &exit_code] { exit_code = run_check(*files); });
}

void add_report(CLI::App& app, int& exit_code) {
  auto files = std::make_shared<Files>();
  CLI::App* command = app.add_subcommand("report", "Judge a finished run again, with its figures");
  command->add_option("workload", files->workload, "The workload file")->required();
  command->add_option("history", files->history, "The history file")->required();
  command->add_option("--out", files->out, "Also write the report to this file, as JSON");
  command->callback([files, &exit_code] {
    auto workload = read_workload(files->workload);
    exit_code = workload ? judge_and_report(*workload, files->history, files->out)
                         : could_not_run(workload.error());
  });
}

Result<> draw(Files files, const timeline::Options& options) {
  const Result<History> history = read_history(files.history);
  if (!history) return tl::make_unexpected(history.error());
  for (const char* name : {"workload.jsonl", "cluster/workload.jsonl"}) {
    const fs::path beside = fs::path(files.history).replace_filename(name);
    if (files.workload.empty() && read_workload(beside)) files.workload = beside;
  }
  const Result<Workload> read = read_workload(files.workload);
  if (!read && !files.workload.empty()) return tl::make_unexpected(read.error());
  const Workload* const workload = read ? &*read : nullptr;
  const Verdict verdict = check(*history, workload);
  return write_chart(files.out, timeline::chart_of(*history, workload,
                                                   history->end ? &verdict : nullptr, options));
}

void add_timeline(CLI::App& app, int& exit_code) {
  auto files = std::make_shared<Files>();
  auto options = std::make_shared<timeline::Options>();
  CLI::App* command = app.add_subcommand("timeline", "Draw a history as an SVG image");
  command->add_option("history", files->history, "The history file")->required();
  command->add_option("--workload", files->workload,
                      "Explains the faults (default: workload.jsonl beside the history, if any)");
  command->add_option("--out", files->out, "The file to write (default: standard output)");
  const auto add_time = [&](const char* name, std::optional<Duration>& time, const char* words) {
    const auto set = [&time](double seconds) {
      if (!(std::abs(seconds) < 1e9)) throw CLI::ValidationError("that is no time in a run");
      time = from_seconds(seconds);
    };
    command->add_option_function<double>(name, set, words)->type_name("S");
  };
  add_time("--from", options->from, "The first moment drawn (default: 0)");
  add_time("--to", options->to, "The last moment drawn (default: the end)");
  command->add_option("--host", options->hosts, "Only this host and its leases. Repeatable")
      ->allow_extra_args(false);
  const CLI::Option* leases =
      command->add_option("--lease", "Only this lease. Repeatable")->type_name("NAME")->take_all();
  command->callback([files, options, leases, &exit_code] {
    options->leases = leases->results();
    const Result<> drawn = draw(*files, *options);
    exit_code = drawn ? kExitHeld : could_not_run(drawn.error());
  });
}

void add_cluster_options(CLI::App& command, GeneratorOptions& options) {
  command.add_option("--hosts", options.hosts)->capture_default_str();
  command.add_option("--disks", options.disks)->capture_default_str();
  command.add_option("--seed", options.seed)->capture_default_str();
  command.add_option("--timers", options.timers, "default, fast, patient or quick");
  command.add_option("--renew", options.renew, "With --fence, instead of a profile");
  command.add_option("--fence", options.fence, "With --renew, instead of a profile");
  command.add_option("--latency-ms", options.disk.latency_ms, "Of each disk (0.5)");
  command.add_option("--jitter-ms", options.disk.jitter_ms, "Of each disk (0.2)");
  command.add_option("--iops", options.disk.iops, "Of each disk (50000)");
  command.add_option("--mib-s", options.disk.mib_s, "Of each disk (1000)");
  disk::add_queue_option(command, options.queue, "Of each disk (fifo)");
}

void add_load_options(CLI::App& command, GeneratorOptions& options) {
  command.add_option("--leases", options.leases, "Leases held in the background");
  command.add_option("--densest", options.densest,
                     "Spread them unevenly, with so many on one host");
  command.add_option("--settle", options.settle, "Seconds to take them, before the action");
  command.add_option("--length", options.length, "Seconds of action");
  command.add_option("--rate", options.rate, "Acquires a second");
  command.add_option("--names", options.names, "Leases or elections that are fought over");
  command.add_option("--hold", options.hold, "Seconds that each is held");
  command.add_option("--wait", options.wait, "Seconds that each request keeps trying");
  command.add_option("--skew", options.skew, "Zipf's exponent, for churn and starts");
  command.add_flag("--shared", options.shared, "Ask for shares half of the time, for chaos");
  command.add_option("--stall", options.stall, "Seconds that the disks stall, for stall");
  command.add_option("--pause-disk", options.pause_disk, "Stall only this disk");
  command.add_option("--slow-disk", options.slow_disk, "Slow this disk down");
  command.add_option("--trouble", options.trouble, "How the arrays are sick")
      ->check(CLI::IsMember(trouble_names()));
  command.add_option("--starved-ms", options.starved_ms, "The arrays' latency, for starved");
  command.add_option("--victims", options.victims, "Hosts that lose power");
  command.add_option("--victim-leases", options.victim_leases, "Leases that they hold, for storm");
  command.add_option("--racers", options.racers, "Hosts that ask for the same lease at once");
  command.add_option("--clones", options.clones, "Victims that restart as clones, for boot");
  command.add_flag("--reacquire", options.reacquire,
                   "Victims ask for their leases again, for boot");
  command
      .add_option("--without", options.without, "What chaos leaves out, such as handover,corrupt")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_generate(CLI::App& app, int& exit_code) {
  struct Arguments {
    std::string name;
    std::string out;
    GeneratorOptions options;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("generate", "Write a standard workload");
  command->add_option("name", arguments->name)->required()->check(CLI::IsMember(generator_names()));
  command->add_option("--out", arguments->out, "The file to write (default: standard output)");
  add_cluster_options(*command, arguments->options);
  add_load_options(*command, arguments->options);
  command->callback([arguments, &exit_code] {
    auto written =
        generate(arguments->name, arguments->options).and_then([&](const Workload& workload) {
          return write_to(arguments->out,
                          [&](std::ostream& out) { write_workload(workload, out); });
        });
    exit_code = written ? kExitHeld : could_not_run(written.error());
  });
}

}  // namespace

void add_commands(CLI::App& app, int& exit_code) {
  add_check(app, exit_code);
  add_generate(app, exit_code);
  add_report(app, exit_code);
  add_timeline(app, exit_code);
}

int judge_run(const Workload& workload, const fs::path& folder) {
  return judge_and_report(workload, folder / "history.jsonl", folder / "report.json",
                          folder / "timeline.svg");
}

}  // namespace tenure::judge
