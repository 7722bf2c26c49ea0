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
#include "libvirt/state.h"
#include "platform/io_rings.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kUsage = R"(Usage: tenure-libvirt-hook GUEST OPERATION STEP EXTRA
libvirtd runs this as /etc/libvirt/hooks/qemu.d/tenure. It takes the leases of a guest that is
paused when its migration ends. In a PID namespace, it refuses to start one that uses io_uring.
)";

bool awaits_leases(const std::optional<GuestStatus>& guest) {
  return guest && guest->state == "paused" && !guest->lock_state.empty() && guest->pid > 0 &&
         kill(guest->pid, 0) == 0;
}

bool has_arrived(const GuestStatus& guest) {
  return guest.reason == "user" || guest.reason == "ioerror";
}

Result<> present_offers(const GuestStatus& guest) {
  return parse_state(guest.lock_state).and_then([&](const State& state) -> Result<> {
    std::vector<LeaseRequest> leases;
    for (const auto& [name, generation] : state)
      leases.push_back({.name = name, .presents = generation});
    const Expected<> held = Proxy(guest.pid).hold(std::move(leases), Proxy::kLongestWait);
    if (held) return {};
    return failure("lease {}: {}", in_quotes(held.error().lease), held.error().message);
  });
}

Result<> follow_migration(const std::string& path, pid_t pid) {
  for (;; std::this_thread::sleep_for(50ms)) {
    const std::optional<GuestStatus> guest = read_guest_status(path);
    if (!awaits_leases(guest) || guest->pid != pid) return {};
    if (has_arrived(*guest)) return present_offers(*guest);
  }
}

void on_started(const std::string& name) {
  const std::string path = "/run/libvirt/qemu/" + name + ".xml";
  const std::optional<GuestStatus> guest = read_guest_status(path);
  if (!awaits_leases(guest)) return;
  // libvirtd waits for its hooks, and for their output to close.
  const Result<> followed =
      daemon(0, 0) == 0 ? follow_migration(path, guest->pid) : Result<>(failure("cannot fork"));
  if (followed) return;
  syslog(LOG_DAEMON | LOG_ERR, "guest %s arrived paused, and cannot take its leases: %s",
         in_quotes(name).c_str(), followed.error().c_str());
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
  if (operation == "started") on_started(argv[1]);
  return 0;
}
