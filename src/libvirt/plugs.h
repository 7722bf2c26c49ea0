#pragma once

// How the leases of a guest's images follow hot-plugs, snapshots and block jobs.

#include <string>
#include <vector>

#include "libvirt/libvirtd.h"
#include "libvirt/named_image.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {

// Whether libvirtd is, on this thread. It is not in a copy, a backup, a snapshot or a commit.
bool is_plugging_a_device();

// A block commit writes to a backing file. This turns the guest's shares of the images in `wanted`
// into exclusive leases, and fails if another guest reads one.
Expected<> stop_sharing(const std::vector<LeaseRequest>& wanted, const Settings& settings,
                        const Proxy& proxy);

// If libvirtd is about to write to a backing file, this does the same for each that is a network
// disk, as libvirt does not say which. It fails if no takeover would drain one.
Expected<> take_unnamed_bases(const GuestStatus& guest, const Settings& settings,
                              const Proxy& proxy);

// The driver has released `names`, which may be none. This gives up the leases of every image that
// QEMU has closed, and shares those that a snapshot has made backing files.
Expected<> release_unused(const Libvirtd& libvirtd, const GuestStatus& guest,
                          const std::vector<std::string>& names,
                          const std::optional<NamedImage>& named, const Proxy& proxy);

// A copy takes its target exclusively. This shares it, if it is now a read-only disk and no more.
Expected<> share_after_pivot(const Libvirtd& libvirtd, const GuestStatus& guest,
                             const std::string& image);

// The driver says nothing of a plugged disk's backing files, nor of a read-only or a network disk.
// So the hook is asked to wait until the status shows the change, and to make the leases follow.
void follow_plug(const Libvirtd& libvirtd, const GuestStatus& guest);

}  // namespace tenure::libvirt
