// `tenure node`: holds this host's node lease.

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "base/in_quotes.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/connect.h"
#include "config/option.h"
#include "platform/ready.h"
#include "protocol/node_lease.h"

namespace tenure::cli {
namespace {

struct Enlisted {
  Client client;
  std::string host;
  uint64_t generation = 0;
};

// Returns once the host's death would list the lease as lost.
Expected<Enlisted> enlist(const std::string& socket, bool is_a_trial) {
  Expected<Client> client = connect_by(socket, Deadline(kWaitForever));
  if (!client) return tl::unexpected(client.error());
  const Expected<Status> status = ask_for_hosts(socket);
  if (!status) return tl::unexpected(status.error());
  const LeaseRequest lease{.name = node_lease_of(status->host_name),
                           .value = std::string(is_a_trial ? kOnATrialWatchdog : "")};
  Expected<uint64_t> generation = client->acquire(lease);
  if (!generation && generation.error().code != ErrorCode::kRefused) {
    say_waiting(generation.error());
    generation = client->acquire(lease, kWaitForever);
  }
  if (!generation) return tl::unexpected(generation.error());
  // A grant is listed a moment later, but a change of its definition returns only once it is.
  Expected<> listed = client->undefine(lease.name, *generation);
  // The grant stays with this client, so another would wait for it for ever.
  for (; !listed && listed.error().code != ErrorCode::kRefused;
       listed = client->undefine(lease.name, *generation)) {
    say_waiting(listed.error());
    std::this_thread::sleep_for(1s);
  }
  return listed.map([&] { return Enlisted{std::move(*client), status->host_name, *generation}; });
}

// If this ended before its line, systemd would drop the start of the manager too, for good.
Expected<Enlisted> enlist_unless_refused(const std::string& socket, bool is_a_trial) {
  for (;; std::this_thread::sleep_for(1s)) {
    Expected<Enlisted> enlisted = enlist(socket, is_a_trial);
    if (enlisted || enlisted.error().code == ErrorCode::kRefused) return enlisted;
    say_waiting(enlisted.error());
  }
}

int hold_node_lease(const Config& config, bool is_a_trial) {
  if (config.allow_softdog && !is_a_trial) {
    return report({ErrorCode::kRefused,
                   "this host may use softdog, which a hung kernel never fires, so nothing could "
                   "be certain of its reset: unset watchdog.allow_softdog"});
  }
  Expected<Enlisted> enlisted = enlist_unless_refused(config.socket, is_a_trial);
  if (!enlisted) return report(enlisted.error());
  auto& [client, host, generation] = *enlisted;

  sigset_t stops;
  sigemptyset(&stops);
  sigaddset(&stops, SIGTERM);
  sigaddset(&stops, SIGINT);
  sigprocmask(SIG_BLOCK, &stops, nullptr);
  conclude(
      fmt::format("Host {} has its node lease, at generation {}.", in_quotes(host), generation));
  asio::io_context io;
  notify_ready(io);
  int signal = 0;
  sigwait(&stops, &signal);
  const Expected<> released = client.release({node_lease_of(host)});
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
