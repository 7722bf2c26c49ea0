#pragma once

// The kernel's lists of the sockets in the calling thread's network namespace.

#include <linux/netlink.h>

#include <functional>
#include <span>

namespace tenure::socket_diag {

// `request` is one of the structures of sock_diag(7). Returns false with errno set.
bool list(std::span<const std::byte> request, const std::function<void(const nlmsghdr&)>& visit);

}  // namespace tenure::socket_diag
