#pragma once

#include "base/result.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// A guest's start drops this host's cache of its images. This fails if that is no help: because the
// guest never flushes, or because another host may write meanwhile.
Result<> check_cache_mode(const GuestStatus::Disk& disk, const Settings& settings);

// The same for each disk. It also fails if the cache of one cannot be dropped.
Result<> check_caches(const GuestStatus& guest, const Settings& settings);

}  // namespace tenure::libvirt
