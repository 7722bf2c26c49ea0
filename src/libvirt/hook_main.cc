// libvirt's QEMU hook, for what its lock driver never sees.
//
// libvirt takes the leases of a guest that arrives paused only at its next resume, and by then the
// source's offers have closed. So this waits for each incoming migration to end, and presents the
// offers itself.

#include <syslog.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <iterator>
#include <thread>

#include "base/in_quotes.h"
#include "base/time.h"
#include "libvirt/guest_xml.h"
#include "libvirt/resource.h"
#include "libvirt/state.h"
#include "platform/clock.h"
#include "platform/io_rings.h"
#include "tenure/client.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kUsage = R"(Usage: tenure-libvirt-hook GUEST OPERATION STEP EXTRA
libvirtd runs this as /etc/libvirt/hooks/qemu.d/tenure. It takes the leases of a guest that is
paused when its migration ends, and refuses a migration that could not bring them. In a PID
namespace, it refuses to start a guest that uses io_uring.
)";

constexpr Duration kPatienceWithDisks = 5s;

bool awaits_leases(const std::optional<GuestStatus>& guest) {
  return guest && guest->state == "paused" && !guest->lock_state.empty() && guest->pid > 0 &&
         kill(guest->pid, 0) == 0;
}

bool has_arrived(const GuestStatus& guest) {
  return guest.reason == "user" || guest.reason == "ioerror";
}

// The path that libvirt's driver would pass for it, or none if that is not known.
std::string path_of(const std::string& lease, const GuestStatus& guest) {
  constexpr std::string_view kAutomatic = "__LIBVIRT__DISKS__/";
  if (const auto found = guest.lease_paths.find(lease); found != guest.lease_paths.end())
    return found->second;
  if (!lease.starts_with(kAutomatic)) return "";
  return "/var/lib/libvirt/sanlock/" + lease.substr(kAutomatic.size());
}

Result<> hold(const GuestStatus& guest, const State& state, bool shared) {
  std::vector<LeaseRequest> leases;
  for (const auto& [name, generation] : state) {
    if ((generation == kShared) != shared) continue;
    leases.push_back({.name = name,
                      .image_disks = image_disks_at(path_of(name, guest)).value_or(std::nullopt),
                      .presents = generation,
                      .shared = shared});
  }
  const Expected<> held = Proxy(guest.pid).hold(std::move(leases), Proxy::kLongestWait);
  if (held) return {};
  return failure("lease {}: {}", in_quotes(held.error().lease), held.error().message);
}

// The offers come first: they close soon, and a share may have to wait for a writer.
Result<> take_leases(const GuestStatus& guest) {
  return parse_state(guest.lock_state).and_then([&](const State& state) {
    return hold(guest, state, false).and_then([&] { return hold(guest, state, true); });
  });
}

Result<> follow_migration(const std::string& path, pid_t pid) {
  for (;; std::this_thread::sleep_for(50ms)) {
    const std::optional<GuestStatus> guest = read_guest_status(path);
    if (!awaits_leases(guest) || guest->pid != pid) return {};
    if (has_arrived(*guest)) return take_leases(*guest);
  }
}

// libvirt sends a paused guest with the generations of its pause, even if a hook has presented them
// since. Such a guest would arrive with no lease. If the disks do not answer, this finds none.
std::optional<std::string> outdated_lease(const State& state) {
  std::vector<std::string> names;
  for (const auto& [name, generation] : state) {
    if (generation != kShared) names.push_back(name);
  }
  const Canceller impatience([end = host_now() + kPatienceWithDisks] { return host_now() > end; });
  const auto leases = Client::connect().and_then(
      [&](Client client) { return client.who_holds(std::move(names), &impatience); });
  if (!leases) return std::nullopt;
  for (const Status::Lease& lease : *leases) {
    if (lease.holder && lease.holder->generation > generation_in(state, lease.name))
      return lease.name;
  }
  return std::nullopt;
}

int on_started(const std::string& name) {
  const std::string path = "/run/libvirt/qemu/" + name + ".xml";
  const std::optional<GuestStatus> guest = read_guest_status(path);
  if (!awaits_leases(guest)) return 0;
  if (const auto lease = outdated_lease(parse_state(guest->lock_state).value_or(State()))) {
    std::cerr << "Tenure: lease " << in_quotes(*lease)
              << " has moved since the guest was paused, so it could not follow. Resume the guest "
                 "before it migrates again.\n";
    return 1;
  }
  // libvirtd waits for its hooks, and for their output to close.
  const Result<> followed =
      daemon(0, 0) == 0 ? follow_migration(path, guest->pid) : Result<>(failure("cannot fork"));
  if (followed) return 0;
  syslog(LOG_DAEMON | LOG_ERR, "guest %s arrived paused, and cannot take its leases: %s",
         in_quotes(name).c_str(), followed.error().c_str());
  return 0;
}

// The daemon is in libvirtd's PID namespace, so it sees what we see.
int on_prepare(const std::string& definition) {
  const std::optional<std::string> disk = io_uring_disk(definition);
  if (!disk || io_rings::visible()) return 0;
  std::cerr << "Tenure: disk " << in_quotes(*disk)
            << " has io='io_uring', whose writes can outlive QEMU, and cannot be awaited in a PID "
               "namespace. Use io='native'.\n";
  return 1;
}

}  // namespace
}  // namespace tenure::libvirt

// A failure stops the guest.
int main(int argc, char** argv) {
  using namespace tenure::libvirt;
  if (argc != 5) {
    std::cerr << kUsage;
    return 2;
  }
  const std::string_view operation = argv[2];
  const std::string definition(std::istreambuf_iterator<char>(std::cin), {});
  if (operation == "prepare") return on_prepare(definition);
  return operation == "started" ? on_started(argv[1]) : 0;
}
