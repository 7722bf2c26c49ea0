// `tenure node`: holds this host's node lease.

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/in_quotes.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/connect.h"
#include "cli/status/status_facts.h"
#include "config/option.h"
#include "platform/ready.h"
#include "protocol/node_lease.h"

namespace tenure::cli {
namespace {

// Returns the grant's generation, once the host's death would list the lease as lost.
Expected<uint64_t> take(Client& client, const LeaseRequest& lease) {
  Expected<uint64_t> generation = client.acquire(lease);
  if (!generation && generation.error().code != ErrorCode::kRefused) {
    say_waiting(generation.error());
    generation = client.acquire(lease, kWaitForever);
  }
  if (!generation) return generation;
  // A grant is listed a moment later, but a change of its definition returns only once it is.
  return client.undefine(lease.name, *generation).map([&] { return *generation; });
}

int hold_node_lease(const Config& config, bool is_a_trial) {
  if (config.allow_softdog && !is_a_trial) {
    return report({ErrorCode::kRefused,
                   "this host may use softdog, which a hung kernel never fires, so nothing could "
                   "be certain of its reset: unset watchdog.allow_softdog"});
  }
  Expected<Client> client = connect_by(config.socket, Deadline(kWaitForever));
  if (!client) return report(client.error());
  const Expected<Status> status = ask_for_hosts(config.socket);
  if (!status) return report(status.error());

  // It would let this host leave with the lease still on the disks.
  if (std::ranges::any_of(status->hosts, [&](const Status::Host& host) {
        return host.id == status->host_id && host.release.starts_with("0.4.");
      }))
    return report({ErrorCode::kUnavailable, "the daemon is of release 0.4: run `tenure restart`"});

  // The map of images must not narrow the disks.
  std::vector<uint32_t> every_disk;
  for (uint32_t place = 0; place < status->disks.size(); ++place) {
    if (is_present(status->disks[place])) every_disk.push_back(place);
  }
  const LeaseRequest lease{.name = node_lease_of(status->host_name),
                           .image_disks = every_disk,
                           .value = std::string(is_a_trial ? kOnATrialWatchdog : "")};
  const Expected<uint64_t> generation = take(*client, lease);
  if (!generation) return report(generation.error());

  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, SIGTERM);
  sigaddset(&stops, SIGINT);
  sigprocmask(SIG_BLOCK, &stops, nullptr);
  conclude(fmt::format("Host {} has its node lease, at generation {}.",
                       in_quotes(status->host_name), *generation));
  asio::io_context io;
  notify_ready(io);
  int signal = 0;
  sigwait(&stops, &signal);
  const Expected<> released = client->release({lease.name});
  return released ? kOk : report(released.error());
}

}  // namespace

void add_node(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("node", "Hold this host's node lease, for `tenure fence --certain`");
  // Lets a lab or a virtual machine be a node. Off, because such a watchdog may never fire, and a
  // fence would then succeed for a host that still writes. See journal/certain-fences.md.
  command.add_flag("--trial-watchdog")
      ->description("Accept softdog or a stand-in, with which no fence is certain");
  add_json_flag(command);
  command.footer(
      "It waits for the lease, prints a line, and keeps the lease until SIGTERM. Pacemaker or the\n"
      "kubelet must start only after that line, which tenure-node.service sees to.\n\n"
      "Example:\n  systemctl enable --now tenure-node\n\n"
      "Exit status: 0 it was stopped, 2 refused, 69 unavailable.");
  with_config(command, invocation, [&](const Config& config) {
    refuse_dashes(invocation);
    return hold_node_lease(config, is_on(command, "--trial-watchdog"));
  });
}

}  // namespace tenure::cli
