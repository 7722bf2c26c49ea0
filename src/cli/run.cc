#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "cli/command.h"
#include "cli/status_view.h"
#include "cli/supervise.h"

namespace tenure::cli {
namespace {

using ImageDisks = std::optional<std::vector<uint32_t>>;

constexpr std::string_view kEveryDisk =
    "without --image-disk, a takeover waits until every disk has drained the old holder's writes";

void add_wait(CLI::App& command, const std::string& fallback) {
  command.add_option("-w,--wait", "How long to keep trying, or \"forever\"")
      ->type_name("SECONDS")
      ->default_str(fallback);
}

std::chrono::microseconds wait_of(const CLI::App& command) {
  const auto text = command.get_option("--wait")->as<std::string>();
  return text == "forever" ? kWaitForever : parse_seconds("--wait", text);
}

ImageDisks image_disks_of(const CLI::App& command) {
  const auto& words = command.get_option("--image-disk")->results();
  if (words.empty()) return std::nullopt;
  std::vector<uint32_t> disks;
  for (const std::string& word : words) {
    if (word != "none") disks.push_back(std::stoul(word));
  }
  return disks;
}

// The first attempt does not wait, so that the user can be told what the wait is for.
Expected<std::vector<uint64_t>> acquire(Client& client, const std::vector<std::string>& names,
                                        const ImageDisks& disks, std::chrono::microseconds wait) {
  std::vector<LeaseRequest> leases;
  leases.reserve(names.size());
  for (const std::string& name : names) leases.push_back({name, disks});

  const auto start = std::chrono::steady_clock::now();
  auto generations = client.acquire_all(leases);
  if (generations) return generations;
  Error& error = generations.error();
  if (error.code == ErrorCode::kRefused || error.code == ErrorCode::kDisconnected) {
    return generations;
  }
  const auto left = std::chrono::ceil<std::chrono::microseconds>(
      wait - (std::chrono::steady_clock::now() - start));
  if (left <= kNoWait) {
    if (!disks && error.code == ErrorCode::kUnavailable)
      error.message += fmt::format(" ({})", kEveryDisk);
    return generations;
  }
  say("waiting for " + error.message);
  if (!disks) say(kEveryDisk);
  return client.acquire_all(leases, left);
}

int run_and_release(Client& client, std::vector<std::string> names, const Invocation& invocation) {
  const Ending ending = supervise(invocation.after_dashes);
  if (ending.left_running) {
    say("tenured keeps the leases held until those processes end");
  } else if (const Expected<> released = client.release(std::move(names), ending.writes);
             !released) {
    say("the release is not confirmed: " + released.error().message);
  }
  return ending.exit_code;
}

int run(Client& client, const CLI::App& command, const Invocation& invocation) {
  const std::vector<std::string> names = lease_names(command);
  if (names.empty() || invocation.after_dashes.empty()) {
    throw CLI::ValidationError("run takes LEASE... -- COMMAND");
  }
  const auto generations = acquire(client, names, image_disks_of(command), wait_of(command));
  if (!generations) return report(generations.error());
  setenv("TENURE_GENERATION", std::to_string(generations->front()).c_str(), 1);
  setenv("TENURE_GENERATIONS", fmt::to_string(fmt::join(*generations, " ")).c_str(), 1);
  return run_and_release(client, names, invocation);
}

int show_leader(Client& client, const std::string& election) {
  const Expected<Status> status = client.status({election});
  if (!status) return report(status.error());
  if (!status->problem.empty() || status->leases.empty()) {
    return report({ErrorCode::kUnavailable, status->problem});
  }
  const auto& leader = status->leases.front().holder;
  fmt::print("{}\n", leader ? describe(*leader, "term") : "no leader");
  return leader ? kOk : kFailed;
}

int elect(Client& client, const CLI::App& command, const Invocation& invocation) {
  const std::vector<std::string> names = lease_names(command);
  if (names.size() != 1) throw CLI::ValidationError("elect takes one NAME, then -- COMMAND");
  if (invocation.after_dashes.empty()) return show_leader(client, names.front());
  const auto terms = acquire(client, names, std::vector<uint32_t>(), wait_of(command));
  if (!terms) return report(terms.error());
  setenv("TENURE_TERM", std::to_string(terms->front()).c_str(), 1);
  return run_and_release(client, names, invocation);
}

}  // namespace

void add_run_and_elect(CLI::App& app, Invocation& invocation) {
  CLI::App& running = *app.add_subcommand("run", "Hold leases while a command runs");
  allow_lease_names(running);
  add_wait(running, "0");
  running
      .add_option("--image-disk", "A disk that the command writes to (default: all). Repeatable")
      ->check(CLI::IsMember({"0", "1", "2", "3", "4", "none"}))
      ->take_all();
  running.footer(
      "  tenure run LEASE... [OPTIONS] -- COMMAND [ARG...]\n\n"
      "It takes every lease or none, and holds them until the command and all that it started\n"
      "have ended. The command gets TENURE_GENERATION and TENURE_GENERATIONS.\n\n"
      "Examples:\n"
      "  tenure run vm-1 --image-disk 0 -- ./start-vm vm-1\n"
      "  tenure run backup db --wait 60 -- sh -c 'echo $TENURE_GENERATIONS'\n\n"
      "Exit status: the command's; or 75 if a lease is held, 69 if unavailable, 2 if refused.");
  with_daemon(running, invocation,
              [&](Client& client) { return run(client, running, invocation); });

  CLI::App& electing = *app.add_subcommand("elect", "Run a command as leader, or show the leader");
  allow_lease_names(electing);
  add_wait(electing, "forever");
  electing.footer(
      "  tenure elect NAME [OPTIONS] [-- COMMAND [ARG...]]\n\n"
      "The command gets TENURE_TERM. Without one, it prints the leader, or exits with 1.\n\n"
      "Examples:\n"
      "  tenure elect scheduler -- ./scheduler\n"
      "  tenure elect scheduler");
  with_daemon(electing, invocation,
              [&](Client& client) { return elect(client, electing, invocation); });
}

}  // namespace tenure::cli
