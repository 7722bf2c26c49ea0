// The calls that lvmlockd makes. Those that libvirt's driver makes too go to whichever is calling.

#include "lvm/calls.h"

#include <algorithm>
#include <cerrno>
#include <string_view>

#include "libvirt/calls.h"
#include "libvirt/failure.h"

using namespace tenure;
using libvirt::not_for_this_program;

namespace {

// lvmlockd has a thread for each group, which begins by naming its helper.
thread_local bool is_lvmlockd = false;

bool is_of_a_group(const sanlk_lockspace* lockspace) {
  return lockspace != nullptr && lvm::is_a_group(lockspace->name);
}

bool is_of_a_group(const sanlk_resource* resource) {
  return resource != nullptr && resource->num_disks == 1 &&
         lvm::is_a_group(resource->lockspace_name);
}

// A guest's <lease> may have any lockspace.
bool is_a_lock(const sanlk_resource* resource) {
  return lvm::is_in_use() && is_of_a_group(resource);
}

}  // namespace

int sanlock_version(uint32_t /*flags*/, uint32_t* version, uint32_t* proto) {
  return lvm::version(version, proto);
}

// No helper is run and lvmlockd gets no signal: a host that loses its leases is reset.
int sanlock_killpath(int /*sock*/, uint32_t /*flags*/, const char* path, char* args) {
  is_lvmlockd = path != nullptr && std::string_view(path).ends_with("lvmlockctl");
  return is_lvmlockd ? 0 : libvirt::set_killpath(args);
}

int sanlock_restrict(int /*sock*/, uint32_t flags) {
  return is_lvmlockd ? 0 : libvirt::restrict_holder(flags);
}

int sanlock_read_lockspace(sanlk_lockspace* ls, uint32_t /*flags*/, uint32_t* io_timeout) {
  if (io_timeout != nullptr) *io_timeout = 0;
  return ls != nullptr ? lvm::read_lockspace(*ls) : -EINVAL;
}

// vgremove writes a name that is no group's.
int sanlock_write_lockspace(sanlk_lockspace* ls, int /*max_hosts*/, uint32_t flags,
                            uint32_t /*io_timeout*/) {
  const bool is_lvms = is_of_a_group(ls) || (ls != nullptr && lvm::is_in_use());
  return is_lvms && flags == 0 ? lvm::write_lockspace(*ls) : libvirt::write_lockspace(ls, flags);
}

int sanlock_read_resource(sanlk_resource* res, uint32_t /*flags*/) {
  return res != nullptr && res->num_disks == 1 ? lvm::read_resource(*res) : -EINVAL;
}

int sanlock_write_resource(sanlk_resource* res, int /*max_hosts*/, int /*num_hosts*/,
                           uint32_t flags) {
  return is_of_a_group(res) && flags == 0 ? lvm::write_resource(*res)
                                          : not_for_this_program(__func__);
}

int sanlock_add_lockspace_timeout(sanlk_lockspace* ls, uint32_t /*flags*/,
                                  uint32_t /*io_timeout*/) {
  return is_of_a_group(ls) ? lvm::add_lockspace(*ls) : libvirt::add_lockspace(ls);
}

int sanlock_rem_lockspace(sanlk_lockspace* ls, uint32_t /*flags*/) {
  return is_of_a_group(ls) ? lvm::remove_lockspace(*ls) : not_for_this_program(__func__);
}

// A host stays in a group for as long as it has a lock there, whether or not this is asked.
int sanlock_set_config(const char* ls_name, uint32_t /*flags*/, uint32_t cmd, void* /*data*/) {
  return lvm::is_a_group(ls_name) && cmd == SANLK_CONFIG_USED_BY_ORPHANS
             ? 0
             : not_for_this_program(__func__);
}

int sanlock_get_lockspaces(sanlk_lockspace** lss, int* lss_count, uint32_t /*flags*/) {
  return lss_count != nullptr ? lvm::get_lockspaces(lss, *lss_count) : -EINVAL;
}

int sanlock_get_hosts(const char* ls_name, uint64_t host_id, sanlk_host** hss, int* hss_count,
                      uint32_t /*flags*/) {
  if (!lvm::is_a_group(ls_name) || host_id != 0 || hss_count == nullptr)
    return not_for_this_program(__func__);
  return lvm::get_hosts(ls_name, hss, *hss_count);
}

int sanlock_acquire(int sock, int pid, uint32_t flags, int res_count, sanlk_resource* res_args[],
                    sanlk_options* /*opt_in*/) {
  if (res_count == 1 && res_args != nullptr && is_a_lock(res_args[0]))
    return lvm::acquire(*res_args[0], flags);
  return libvirt::acquire_resources(sock, pid, flags, res_count, res_args);
}

int sanlock_convert(int /*sock*/, int /*pid*/, uint32_t /*flags*/, sanlk_resource* res) {
  return is_a_lock(res) ? lvm::convert(*res) : not_for_this_program(__func__);
}

int sanlock_release(int sock, int pid, uint32_t flags, int res_count, sanlk_resource* res_args[]) {
  if (lvm::is_in_use() && res_count > 0 && res_args != nullptr && is_a_lock(res_args[0]))
    return lvm::release(std::span(res_args, res_count), flags);
  return libvirt::release_resources(sock, pid, flags, res_count, res_args);
}

// A lock's value told older versions of LVM when to drop their cache of the metadata. LVM has had
// no such cache since 2.03, so no value is kept. Zeros mean that it is not known.
int sanlock_get_lvb(uint32_t /*flags*/, sanlk_resource* res, char* lvb, int lvblen) {
  if (!is_a_lock(res)) return not_for_this_program(__func__);
  std::fill_n(lvb, lvblen, 0);
  return 0;
}

int sanlock_set_lvb(uint32_t /*flags*/, sanlk_resource* res, char* /*lvb*/, int /*lvblen*/) {
  return is_a_lock(res) ? 0 : not_for_this_program(__func__);
}
