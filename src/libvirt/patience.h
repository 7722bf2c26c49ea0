#pragma once

#include <functional>
#include <optional>
#include <string>

#include "libvirt/guest_xml.h"
#include "platform/file_descriptor.h"
#include "tenure/proxy.h"

namespace tenure::libvirt {

// Unset if the daemon does not answer in a few seconds.
std::optional<Status> look_up(const std::string& lease, const std::string& socket);
// The same for several, or for every lease if none is named.
std::optional<Status> status_of(const std::vector<std::string>& leases, const std::string& socket);
// For work that takes its leases only once it is too late to refuse it. That is then `admitted`.
Result<> check_not_cordoned(const Status& status);
// Unset if all the image disks of its leases answer, or need no drain.
std::optional<uint32_t> lost_image_disk(const Status& status);

// Repeats `hold` for up to 30 s, while it fails for a lease whose holder has ended. So a guest that
// runs elsewhere is refused soon, and one that has just ended is waited for. So is any reader on
// another host. A fence time and 90 s do not count while this host is joining, or its last boot has
// the lease: tenured is ready before it has joined, and libvirtd tries to autostart a guest only
// once. A long drain adds to the wait.
Expected<> patiently(const std::function<Expected<>()>& hold);

// libvirt asks only once, and kills a guest that is refused in a reboot or in post-copy. So for
// one that runs, or is stopped for a job, this waits for as long as a daemon has to come back.
void await_daemon(const GuestStatus& guest);
// The same for any. Call it before the release of an image, which libvirt never tries again.
void await_daemon(const Proxy& proxy);

// libvirt ends a guest before it reverts it, so a step that fails later leaves it shut off. The
// revert's guard keeps this open meanwhile. Each `guest` is a UUID.
FileDescriptor note_revert_is_on(const std::string& guest);
// For a step that has failed. In a revert, this waits for a daemon that is away, and returns true.
bool may_retry_in_revert(const std::string& guest);
// Runs a step of a start, and once more if that says so.
auto with_reverts_patience(const std::string& guest, const auto& step) {
  auto outcome = step();
  return !outcome && may_retry_in_revert(guest) ? step() : outcome;
}

// Returns once any release of those leases that has begun is over. It ends none itself, not even
// one that another call is just taking.
void await_releases(const std::vector<LeaseRequest>& leases, const Proxy& proxy);

}  // namespace tenure::libvirt
