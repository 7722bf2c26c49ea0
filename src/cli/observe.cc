// The commands that only look: `tenure who`, and `tenure elect` without a command.

#include "cli/observe.h"

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/in_quotes.h"
#include "base/printable.h"
#include "cli/command.h"
#include "cli/connect.h"
#include "cli/status/status_json.h"
#include "cli/status/status_view.h"

namespace tenure::cli {
namespace {

std::string describe_value(const LeaseHolder& holder) {
  return holder.value.empty() ? "" : ", value " + in_quotes(holder.value);
}

bool print_leader(const std::string& election, const Leader& leader) {
  if (speaks_json()) return print(as_line(leader_as_json(election, leader)));
  return print(
      (leader ? describe(*leader, "term") + describe_value(*leader) + describe_silence(*leader)
              : "no leader") +
      "\n");
}

std::string lease_as_text(const Status::Lease& lease) {
  const std::string name = printable(lease.name);
  std::string text;
  if (lease.holder) {
    text = fmt::format("{}: {} by {}{}{}{}\n", name,
                       lease.offered             ? "offered"
                       : lease.state == "parked" ? "parked"
                                                 : "held",
                       describe(*lease.holder), describe_process(*lease.holder),
                       describe_value(*lease.holder) + describe_image(lease),
                       describe_silence(*lease.holder));
  }
  for (const LeaseHolder& reader : lease.readers)
    text += fmt::format("{}: shared by {}{}{}\n", name, describe(reader), describe_process(reader),
                        describe_silence(reader));
  for (const LeaseHolder& claimant : lease.claimants)
    text +=
        fmt::format("{}: claimed by {}{}\n", name, describe(claimant), describe_silence(claimant));
  if (!lease.waits_for.empty()) text += fmt::format("{}: {}\n", name, describe_wait(lease));
  return lease.is_free() ? name + ": free\n" : text;
}

using Leases = std::vector<Status::Lease>;

Expected<Leases> ask(Client& client, const std::vector<std::string>& names,
                     const std::vector<std::string>& images) {
  Expected<Leases> leases = names.empty() ? Leases() : client.who_holds(names);
  if (!leases || images.empty()) return leases;
  return client.who_holds_images(images).map([&](const Leases& more) {
    leases->insert(leases->end(), more.begin(), more.end());
    return std::move(*leases);
  });
}

int who(const std::string& socket, const std::vector<std::string>& names,
        const std::vector<std::string>& images) {
  if (names.empty() && images.empty())
    throw CLI::ValidationError("who takes LEASE..., or --image PATH");
  const auto leases =
      Client::connect(socket).and_then([&](Client&& client) { return ask(client, names, images); });
  if (!leases) return report(leases.error());
  std::string text;
  for (const Status::Lease& lease : *leases)
    text += speaks_json() ? as_line(lease_as_json(lease)) : lease_as_text(lease);
  if (!print(text) || std::ranges::any_of(*leases, &Status::Lease::is_free)) return kFailed;
  return std::ranges::count(*leases, "draining", &Status::Lease::state) > 0 ? kDraining : kOk;
}

}  // namespace

int show_leader(const std::string& socket, const std::string& election,
                std::chrono::microseconds wait) {
  const Deadline deadline(wait);
  Expected<Client> client = connect_by(socket, deadline);
  if (!client) return report(client.error());
  Expected<Leader> leader = client->leader(election);
  // A host that is still joining cannot read the disks yet, but it can watch.
  const bool waits =
      wait > kNoWait && (leader ? !*leader : leader.error().code == ErrorCode::kUnavailable);
  if (waits) {
    Expected<Leader> first = client->watch(election, std::nullopt, deadline.left());
    if (first || first.error().code != ErrorCode::kTimeout) leader = std::move(first);
  }
  if (!leader) return report(leader.error());
  return print_leader(election, *leader) && *leader ? kOk : kFailed;
}

int watch_leader(const std::string& socket, const std::string& election) {
  Expected<Client> client = Client::connect(socket);
  if (!client) return report(client.error());
  Expected<Leader> leader = client->leader(election);
  // An error that names a host is about its claim, which ends within a fence time.
  while (!leader && leader.error().holder) leader = client->leader(election);
  for (; leader; leader = client->watch(election, Leader(*leader))) {
    if (!print_leader(election, *leader)) return kFailed;
  }
  return report(leader.error());
}

void add_who(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("who", "Show who holds leases");
  allow_lease_names(command, "LEASE...");
  add_repeatable(command, "--image", "PATH", "An image, whoever holds it and by whatever path");
  add_json_flag(command, "Print a JSON line for each lease");
  command.footer(
      "Examples:\n"
      "  tenure who --image /dev/images/vm-1\n"
      "  tenure who vm-1 base-image\n"
      "  tenure who vm-1 --json | jq .holder.generation\n\n"
      "Exit status: 0 if a host has each lease, 1 if one is free, or else 3 if one is draining:\n"
      "nobody has it, but old writes may still land. 69 if the disks cannot say.");
  with_socket(command, invocation, [&](const std::string& socket) {
    return who(socket, lease_names(command, invocation.after_dashes),
               image_paths(command, "--image"));
  });
}

}  // namespace tenure::cli
