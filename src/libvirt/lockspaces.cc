// The calls that set up libvirt's automatic disk leases. Tenure has nothing to create or join: a
// lockspace is only the start of a name, and the host ID and the timers are the daemon's. None of
// these needs the daemon, so libvirtd can start while it is down.
//
// Any other program would take success to mean that sanlock guards its lockspace, so it gets an
// error.

#include <sys/stat.h>

#include <cerrno>

#include "libvirt/calls.h"
#include "libvirt/failure.h"
#include "libvirt/resource.h"

using namespace tenure::libvirt;

namespace {

// libvirt makes the file first.
int check_file(const sanlk_disk& disk) {
  struct stat status{};
  return stat(std::string(text_of(disk.path)).c_str(), &status) == 0 ? 0 : -errno;
}

int check_lockspace(const char* call, const sanlk_lockspace* lockspace) {
  if (lockspace == nullptr || text_of(lockspace->name) != kAutomaticLockspace)
    return not_for_this_program(call);
  return check_file(lockspace->host_id_disk);
}

}  // namespace

// The size of the file that libvirt makes for each lease. Nothing reads it, but it cannot be 0.
int sanlock_align(sanlk_disk* disk) {
  const int result = disk != nullptr ? check_file(*disk) : -EINVAL;
  return result < 0 ? result : 512;
}

int sanlock_init(sanlk_lockspace* ls, sanlk_resource* res, int /*max_hosts*/, int /*num_hosts*/) {
  if (res == nullptr) return check_lockspace(__func__, ls);
  if (ls != nullptr || res->num_disks != 1 || !is_automatic(lease_name(*res)))
    return not_for_this_program(__func__);
  return check_file(res->disks[0]);
}

int tenure::libvirt::write_lockspace(const sanlk_lockspace* lockspace, uint32_t flags) {
  return flags == 0 ? check_lockspace("sanlock_write_lockspace", lockspace)
                    : unsupported("sanlock_write_lockspace with flags");
}

int tenure::libvirt::add_lockspace(const sanlk_lockspace* lockspace) {
  return check_lockspace("sanlock_add_lockspace_timeout", lockspace);
}
