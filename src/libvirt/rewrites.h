#pragma once

// For work on images that no QEMU does. Each is a path, or a network disk's address.

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "libvirt/libvirtd.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {

// Fails for one that other hosts may reach and that has no lease of its own, unless the operator
// lets disks go with no lease.
Result<> check_has_identity(const std::string& image, const Settings& settings);

// This process, at work on the guest with that UUID, or on none. Between the two QEMUs of a revert
// its guest's leases look unused, and only the revert's own work gets them.
Proxy working_on(const std::string& guest = "");

// It takes them, with the patience of a start.
Result<> hold_here(const Proxy& self, const std::vector<LeaseRequest>& leases);

// It takes the images' leases, and the <lease>s of each guest that this host knows to write one. It
// makes that check first. `amend` may change the list.
Result<> hold_for_rewrite(const Proxy& self, const std::vector<std::string>& images,
                          const std::function<void(std::vector<LeaseRequest>&)>& amend = {});

// Fails if one of those leases is held, but for the shares of an image's readers.
Result<> check_unwritten(std::vector<LeaseRequest> leases);

// Takes the leases of those that have an identity lease, for a moment.
Result<> check_not_in_use(const std::vector<std::string>& paths);

// Fails if the guest is shut off here, and its leases are held or its images written.
Result<> check_runs_nowhere(const std::string& guest);

// To add a partition or a volume to those devices. It keeps out only a user of a whole one.
Result<> hold_for_new_part(const std::vector<std::string>& devices);

}  // namespace tenure::libvirt
