#pragma once

// Reads of an image's storage, which a stalled array or file server may never let return.

#include <functional>
#include <string>
#include <tl/expected.hpp>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure {

// Runs `call`, which uses the storage at `path`, and fails if it goes on without it. The daemon
// runs it in another process. So it may make only system calls, and must own all that it touches.
using MakeCall = std::function<Result<>(const std::string& path, std::function<void()> call)>;

// On the calling thread, however long that takes.
inline Result<> call_directly(const std::string& /*path*/, const std::function<void()>& call) {
  call();
  return {};
}

// An O_PATH descriptor of what a process finds at that path. `root` is its link in /proc. It makes
// only system calls.
FileDescriptor open_within(const std::string& root, const std::string& path);

// Bytes of a device that other hosts write. An error is an errno: EMSGSIZE beyond the device's end,
// and ETIMEDOUT if `make` gave up.
tl::expected<std::string, int> read_past_cache(const std::string& device, uint64_t offset,
                                               size_t count, const MakeCall& make = call_directly);

}  // namespace tenure
