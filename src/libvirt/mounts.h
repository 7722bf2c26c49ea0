#pragma once

// The leases of file system pools and other mounts. This process takes them. If other hosts may
// reach the device, the daemon keeps them until it is unmounted: see docs/reference/holders.md.

#include <string>
#include <vector>

#include "base/result.h"
#include "libvirt/adoption.h"
#include "libvirt/libvirtd.h"
#include "libvirt/shared_mounts.h"

namespace tenure::libvirt {

// For a pool with one device, before libvirt mounts it.
Result<> hold_for_mount(const Pool& pool);

// Those that are mounted, and need a lease. libvirt runs such a pool without a start, if
// /etc/fstab or an earlier libvirtd has mounted it.
std::vector<Pool> mounted_pools(const Libvirtd& libvirtd);
Protection examine(const Pool& pool, const Settings& settings, const std::string& socket);
Protection adopt_pool(const Pool& pool, const Settings& settings, const std::string& socket);

// It is sound while any holder on this host has the lease, unless that is a guest.
Protection examine(const SharedMount& mount, const Libvirtd& libvirtd, const std::string& socket);
Protection adopt_mount(const SharedMount& mount, const Libvirtd& libvirtd,
                       const std::string& socket);

}  // namespace tenure::libvirt
