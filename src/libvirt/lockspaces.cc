// The calls that set up automatic disk leases. Tenure has nothing to create or join: a lockspace is
// only the start of a name, and the host ID and the timers are the daemon's. None of these needs
// the daemon, so libvirtd can start while it is down.

#include "libvirt/failure.h"
#include "libvirt/sanlock_api.h"

using tenure::libvirt::unsupported;

// The size of the file that libvirt makes for each lease. Nothing reads it, but it cannot be 0.
int sanlock_align(sanlk_disk* /*disk*/) { return 512; }

int sanlock_init(sanlk_lockspace* /*ls*/, sanlk_resource* /*res*/, int /*max_hosts*/,
                 int /*num_hosts*/) {
  return 0;
}

int sanlock_write_lockspace(sanlk_lockspace* /*ls*/, int /*max_hosts*/, uint32_t flags,
                            uint32_t /*io_timeout*/) {
  return flags == 0 ? 0 : unsupported("sanlock_write_lockspace with flags");
}

int sanlock_add_lockspace_timeout(sanlk_lockspace* /*ls*/, uint32_t /*flags*/,
                                  uint32_t /*io_timeout*/) {
  return 0;
}

int sanlock_inq_lockspace(sanlk_lockspace* /*ls*/, uint32_t /*flags*/) { return 0; }
