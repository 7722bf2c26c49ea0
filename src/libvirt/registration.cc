// The calls that libvirt's child makes just before it becomes QEMU.

#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

#include "libvirt/failure.h"
#include "libvirt/sanlock_api.h"
#include "tenure/proxy.h"
#include "wire/mark.h"

using namespace tenure;
using namespace tenure::libvirt;

// The daemon follows the process itself, so the descriptor that QEMU inherits is only a token: a
// guest that takes over its QEMU finds no way to the daemon.
int sanlock_register() {
  if (const Result<> marked = wire::mark_this_process(); !marked) return refuse(marked.error());
  // A migration to a host with no daemon fails now, before the guest is stopped for it.
  if (const auto reached = Proxy(getpid()).list(); !reached) return fail(reached.error());
  const int token = eventfd(0, 0);
  return token >= 0 ? token : -errno;
}

int sanlock_restrict(int /*sock*/, uint32_t flags) {
  constexpr uint32_t kAlwaysSo = SANLK_RESTRICT_ALL | SANLK_RESTRICT_SIGTERM;
  return (flags & ~kAlwaysSo) == 0 ? 0 : unsupported("keeping SIGKILL from a holder");
}

// libvirt's helper would do what the last word says. Powering off is what happens anyway.
int sanlock_killpath(int /*sock*/, uint32_t /*flags*/, const char* /*path*/, char* args) {
  if (args != nullptr && std::string_view(args).ends_with(" poweroff")) return 0;
  return refuse("on_lockfailure can only be poweroff: a host that loses its leases is reset");
}
