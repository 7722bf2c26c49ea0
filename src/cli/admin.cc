#include <CLI/CLI.hpp>

#include "base/in_quotes.h"
#include "base/printable.h"
#include "cli/ask_daemon.h"
#include "cli/can_stop.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/disk_changes.h"
#include "config/option.h"

namespace tenure::cli {
namespace {

std::shared_ptr<uint32_t> add_disk_number(CLI::App& command) {
  auto number = std::make_shared<uint32_t>();
  command.add_option("N", *number, "The disk's place in the list, from 0")
      ->transform(decimal())
      ->required();
  return number;
}

void add_repair(CLI::App& disk, Invocation& invocation) {
  CLI::App& command = *disk.add_subcommand("repair", "Adopt an empty disk in a lost one's place");
  const auto number = add_disk_number(command);
  const auto vacated = std::make_shared<bool>();
  // Lets a repair go on under leases that name the old array, as unmapped ones all do. The time
  // that this saves was not measured. Off, because an image left there could get two writers. Give
  // it once every image has moved. See journal/gone-arrays.md.
  command.add_flag("--vacated", *vacated,
                   "No image is left on the old array, or the new LUN is on that same array");
  command.footer(
      "It also takes back a disk that missed a maintenance.\n\n"
      "Example:\n  tenure disk repair 2\n\n"
      "Exit status: 0 done, 2 there is no such disk to adopt or the old array may be in use,\n"
      "69 it failed or there is no majority, 75 another repair is running.");
  with_chore(command, invocation, [number, vacated](const std::string& socket) {
    return Client::connect(socket)
        .and_then([&](Client&& client) {
          return *vacated ? client.repair_vacated_disk(*number) : client.repair_disk(*number);
        })
        .map([&] {
          return fmt::format("Disk {} is adopted. It votes once `tenure status` shows it as ok.",
                             *number);
        });
  });
}

void add_gone(CLI::App& disk, Invocation& invocation) {
  CLI::App& command = *disk.add_subcommand("gone", "Declare a lost array gone for good");
  const auto number = add_disk_number(command);
  command.footer(
      "Leases then stop waiting for it to drain. First power it off, or unmap all its LUNs from\n"
      "every host: a write that it still makes could corrupt an image.\n\n"
      "Example:\n  tenure disk gone 2\n\n"
      "Exit status: 0 done, 2 a host still reaches it, 69 it failed or there is no majority,\n"
      "75 a repair is running.");
  with_chore(command, invocation, [number](const std::string& socket) {
    return Client::connect(socket)
        .and_then([&](Client&& client) { return client.declare_disk_gone(*number); })
        .map([&] {
          return fmt::format(
              "Disk {0} is gone for good. When there is a new one, run: tenure disk repair {0}",
              *number);
        });
  });
}

void add_can_stop(CLI::App& disk, Invocation& invocation) {
  CLI::App& command = *disk.add_subcommand("can-stop", "Say whether an array can be stopped now");
  const auto number = add_disk_number(command);
  add_json_flag(command, "Print a JSON object");
  command.footer(
      "A yes takes about 10 s, as it waits for every host to say which disks it has.\n\n"
      "Example:\n  tenure disk can-stop 2\n\n"
      "Exit status: 0 it can, 1 it cannot, 2 there is no such disk, 69 this host cannot tell.");
  with_socket(command, invocation, [&invocation, number](const std::string& socket) {
    refuse_dashes(invocation);
    return can_stop(socket, *number);
  });
}

void add_disk_commands(CLI::App& app, Invocation& invocation) {
  CLI::App& disk = *app.add_subcommand("disk", "Look after the cluster's disks");
  disk.require_subcommand(1);
  add_can_stop(disk, invocation);
  add_disk_changes(disk, invocation);
  add_repair(disk, invocation);
  add_gone(disk, invocation);
}

// Adds a profile or --ride-out to the command, and runs `chore` with the outage that they name.
void with_outage(CLI::App& command, Invocation& invocation,
                 Expected<std::string> (*chore)(Client&, std::chrono::milliseconds)) {
  const auto profile = std::make_shared<std::string>();
  const auto ride_out = std::make_shared<std::optional<std::string>>();
  auto* named = command.add_option("PROFILE", *profile, "default, fast, patient or quick");
  command.add_option("--ride-out", *ride_out, kRideOutHelp)
      ->option_text("SECONDS")
      ->excludes(named);
  with_chore(command, invocation, [=](const std::string& socket) -> Expected<std::string> {
    const Result<Timers> chosen = *ride_out
                                      ? Timers::riding_out(parse_seconds("--ride-out", **ride_out))
                                      : Timers::profile(*profile);
    if (!chosen) return tl::unexpected(Error{ErrorCode::kRefused, chosen.error()});
    const auto outage = std::chrono::ceil<std::chrono::milliseconds>(chosen->ride_out());
    return Client::connect(socket).and_then([&](Client&& client) { return chore(client, outage); });
  });
}

void add_set_timers(CLI::App& timers, Invocation& invocation) {
  CLI::App& command =
      *timers.add_subcommand("set", "Change every host's timers, with guests running");
  command.footer(
      "It returns once every live host has adopted them. Longer timers need every disk, and must\n"
      "be within the cluster's limit.\n"
      "Under quick, every host is reset if two arrays pause together for about 2 s.\n\n"
      "Examples:\n  tenure timers set fast\n  tenure timers set --ride-out 20\n\n"
      "Exit status: 0 done, 2 bad timers or not permitted, 69 a disk is missing or some hosts\n"
      "have not adopted them, 75 another command has set other timers.");
  with_outage(command, invocation, [](Client& client, std::chrono::milliseconds outage) {
    return client.set_timers(outage).map([&] {
      return fmt::format(
          "Every live host has adopted timers that ride out {} s.{}", to_seconds(outage),
          outage < 2s ? " All are reset if two arrays pause together for about 2 s." : "");
    });
  });
}

void add_limit_timers(CLI::App& timers, Invocation& invocation) {
  CLI::App& command = *timers.add_subcommand(
      "limit", "Rule out longer timers for good, to shorten the wait after a power loss");
  command.footer(
      "It cannot be undone. It needs every disk, and keeps release 0.4.1 from joining.\n\n"
      "Example:\n  tenure timers limit default\n\n"
      "Exit status: 0 done, 2 a bad limit, a host of 0.4.1 or not permitted, 69 a disk is missing\n"
      "or some hosts have not adopted it.");
  with_outage(command, invocation, [](Client& client, std::chrono::milliseconds outage) {
    return client.limit_timers(outage).map([&] {
      return fmt::format("The cluster is now limited to what timers that ride out {} s can need.",
                         to_seconds(outage));
    });
  });
}

void add_timers(CLI::App& app, Invocation& invocation) {
  CLI::App& timers = *app.add_subcommand("timers", "Look after the cluster's timers");
  timers.require_subcommand(1);
  add_set_timers(timers, invocation);
  add_limit_timers(timers, invocation);
}

// The last host to have had that name, or else that ID, unless a live one has it.
std::optional<Status::Host> ended_host(const Status& status, const std::string& word) {
  std::vector<Status::Host> hosts = status.hosts;
  const bool is_a_name = std::ranges::count(hosts, word, &Status::Host::name) > 0;
  std::erase_if(hosts, [&](const Status::Host& host) {
    return word != (is_a_name ? host.name : std::to_string(host.id));
  });
  if (hosts.empty() || std::ranges::any_of(hosts, has_id)) return std::nullopt;
  return std::ranges::max(hosts, {}, &Status::Host::renewed_at);
}

// Only a live host can be given an order. What an operator does next depends on why this is none.
int report_refused_fence(const std::string& socket, const std::string& word, const Error& refusal) {
  constexpr int kHasLeft = 4;
  constexpr int kIsDead = 5;
  const std::optional<Status::Host> host =
      ended_host(ask_for_hosts(socket).value_or(Status()), word);
  if (!host) return report(refusal);
  const bool has_left = host->state == "left";
  report({ErrorCode::kRefused,
          fmt::format("host {} (ID {}) {}", in_quotes(host->name), host->id,
                      has_left ? "has left the cluster, and was not reset. It holds no lease and "
                                 "has no watchdog, so it may still be running"
                               : "is dead already: its fence time has passed, and it has lost its "
                                 "leases. No new order was given, and it may have booted")});
  return has_left ? kHasLeft : kIsDead;
}

int fence_for_certain(const std::string& socket, const std::string& host, bool gives_order) {
  const Expected<> done = Client::connect(socket).and_then(
      [&](Client&& client) { return client.fence_for_certain(host, gives_order); });
  if (!done) return report(done.error());
  return conclude(fmt::format("Host {} is down, and its writes have drained.", in_quotes(host)));
}

void add_fence(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("fence", "Order another host to reset itself, so that its leases move");
  const auto host = std::make_shared<std::string>();
  command.add_option("HOST", *host, "Its name or ID")->required();
  CLI::Option* certain =
      command.add_flag("--certain")
          ->description("Succeed once it is down and drained, even if it was dead already");
  command.add_flag("--no-order")->description("Only ask, and reset nothing")->needs(certain);
  command.footer(
      "The host is reset uncleanly, with all its guests. It returns once that is certain.\n"
      "A host that does not obey keeps its leases.\n"
      "With --certain, HOST is the name of one that runs `tenure node`, and 4 and 5 are not "
      "used.\n\n"
      "Examples:\n  tenure fence hv-17\n  tenure fence hv-17 --certain\n\n"
      "Exit status: 0 it has been reset, 2 no such host or not permitted, 4 it has left, 5 it is\n"
      "dead already, 69 the outcome is unknown or the disks are in trouble, 75 it did not obey.");
  add_json_flag(command);
  with_socket(command, invocation, [&invocation, &command, host](const std::string& socket) {
    refuse_dashes(invocation);
    if (is_on(command, "--certain"))
      return fence_for_certain(socket, *host, !is_on(command, "--no-order"));
    const Expected<> done =
        Client::connect(socket).and_then([&](Client&& client) { return client.fence(*host); });
    if (done) return conclude(fmt::format("Host {} has been reset.", printable(*host)));
    if (done.error().code != ErrorCode::kRefused) return report(done.error());
    return report_refused_fence(socket, *host, done.error());
  });
}

void add_leave(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("leave", "Give up this host's ID and stop its daemon");
  command.footer(
      "Example:\n  tenure leave && poweroff\n\n"
      "Exit status: 0 done, 2 this host holds leases or it is not permitted, 69 unavailable.");
  with_chore(command, invocation, [](const std::string& socket) {
    return Client::connect(socket).and_then([](Client&& client) { return client.leave(); }).map([] {
      return std::string("This host has left the cluster.");
    });
  });
}

std::string unapplied(const std::string& socket) {
  const Expected<Status> status = ask_for_hosts(socket);
  if (!status) return " See `tenure status` for any setting that it could not apply.";
  std::string text;
  for (const std::string& setting : status->unapplied)
    text += fmt::format(" Not applied: {}.", printable(setting));
  return text;
}

void add_restart(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand(
      "restart", "Have the daemon load its program and settings anew, and keep its leases");
  command.footer(
      "It returns once the new daemon has renewed this host's ID. Nothing changes if the new\n"
      "program or settings could not take over, or the disks are in trouble.\n\n"
      "Example:\n  editor /etc/tenure/tenure.toml && tenure restart\n\n"
      "Exit status: 0 done, 2 not permitted, 69 it did not restart.");
  with_chore(command, invocation, [](const std::string& socket) {
    return ask_to_restart(socket).map(
        [&] { return "The daemon has restarted." + unapplied(socket); });
  });
}

}  // namespace

void add_chores(CLI::App& app, Invocation& invocation) {
  add_disk_commands(app, invocation);
  add_timers(app, invocation);
  add_fence(app, invocation);
  add_leave(app, invocation);
  add_restart(app, invocation);
}

}  // namespace tenure::cli
