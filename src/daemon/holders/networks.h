#pragma once

// The host's network namespaces. Linux lists a socket only to those who ask from within its own.

#include <sys/types.h>

#include <functional>
#include <memory>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure::networks {

// A namespace whose processes have all ended is listed nowhere, though its closed sockets still
// send. While this is kept, `visit_each` finds it too.
using Pin = std::shared_ptr<const FileDescriptor>;

// Null if the process is in the daemon's own, or has ended.
Pin pin_that_of(pid_t pid);

// Blocks while it runs `visit` within the daemon's namespace, and each that a process is in, that
// `ip netns` has named, or that is pinned. A daemon that is not root can enter no other.
// It stops at the first failure, and throws as procfs::text_of does.
Result<> visit_each(const std::function<Result<>()>& visit);

}  // namespace tenure::networks
