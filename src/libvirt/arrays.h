#pragma once

// A takeover drains only the arrays that have Tenure's disks, and only those that the lease names.
// So the array of each image that a guest writes must be known: from the operator's word, in the
// map or the path of a lease, or because this host sees one of Tenure's disks there.

#include "base/result.h"
#include "libvirt/libvirtd.h"
#include "tenure/types.h"

namespace tenure::libvirt {

// Its disks, and those of its firmware's files that other hosts may reach.
std::vector<GuestStatus::Disk> all_written(const GuestStatus& guest, const Settings& settings);

// For the leases of an image that the guest writes. Unset if its array is not known.
ImageDisks disks_to_write(const GuestStatus& guest, const GuestStatus::Disk& disk,
                          const Settings& settings);
// For those of one that it reads. There may be none.
ImageDisks disks_to_read(const std::string& image, const Settings& settings);
// For a lease as libvirt's driver asks for it, with its `image` if that is known. A guest's
// <lease>s between them name the array of every image that it writes.
ImageDisks disks_for(const GuestStatus& guest, const LeaseRequest& lease, const Settings& settings);

// Fails if the image's array is not known, or is seen to have a disk that the operator left out.
// So it does for a drive with no identity. A local file passes.
Result<> check_drained(const GuestStatus& guest, const GuestStatus::Disk& disk,
                       const Settings& settings);

// For an image that a guest gains, and that only its <lease>s will guard. Those are held already,
// so it fails unless they name its array by themselves.
Result<> check_drained_by_leases(const GuestStatus& guest, const GuestStatus::Disk& disk,
                                 const Settings& settings);

// check_drained for each disk, unless the operator lets it go with no lease.
Result<> check_drained(const GuestStatus& guest, const Settings& settings);

}  // namespace tenure::libvirt
