#include "libvirt/patience.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <thread>
#include <utility>

#include "base/time.h"
#include "client/conversation.h"
#include "libvirt/guest_leases.h"
#include "protocol/timers.h"

namespace tenure::libvirt {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPatience = 30s;
constexpr Duration kPatienceWithJoin = 90s;

// A saved guest's lease shows as held until it has drained, and as offered until its writes have
// ended. If this host is the holder, that is the likely cause, since libvirt runs each guest only
// once. A claim may be the one that this host has just given up. A share stays one while its
// ended reader's writes are awaited.
bool is_on_its_way_out(const Status& status) {
  // Nothing shows the holder while disks that have come back wait to be trusted.
  if (status.leases.empty())
    return std::ranges::count(status.disks, "unverified", &Status::Disk::state) > 0;
  const Status::Lease& seen = status.leases.front();
  if (seen.state == "parked") return false;
  const bool here = seen.holder && seen.holder->host_id == status.host_id;
  // The offer of a process that has ended is taken back for none, and then drains.
  const auto pid = static_cast<pid_t>(here ? seen.holder->pid : 0);
  const bool has_exited = here && (pid == 0 || (kill(pid, 0) != 0 && errno == ESRCH));
  return has_exited || (here && seen.offered) || !seen.waits_for.empty() ||
         seen.state == "ending" || seen.state == "claimed" || seen.state == "draining" ||
         seen.is_free();
}

// A host with no running peer takes the longest fence time to join. One that lost its power may
// join with another ID, and its old one lives for as long.
bool is_rebooting(const Status& status, Clock::duration waited) {
  const std::chrono::duration<double> wait(
      status.timers
          ? std::max(status.timers->fence_s, status.timers->fence_limit_s) + status.timers->drain_s
          : 0);
  if (waited >= kPatienceWithJoin + wait) return false;
  if (status.state == "joining") return true;
  if (status.leases.empty()) return false;
  const auto is_old_self = [&](const LeaseHolder& host) {
    return host.host_name == status.host_name && host.host_id != status.host_id;
  };
  const Status::Lease& seen = status.leases.front();
  return seen.holder ? is_old_self(*seen.holder) : std::ranges::any_of(seen.readers, is_old_self);
}

// A saved guest's leases drain twice.
Duration extra_drain(const Status& status) {
  if (!status.timers) return {};
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(status.timers->drain_s)) -
         kDrain;
}

// Only a reader's own host knows whether it has ended.
bool is_shared_elsewhere(const Status& status) {
  return !status.leases.empty() &&
         std::ranges::any_of(status.leases.front().readers, [&](const LeaseHolder& reader) {
           return reader.host_id != status.host_id;
         });
}

// It only looks, since a writer that waits in the daemon holds up new readers.
bool outlast_readers(const std::string& lease, Clock::time_point deadline) {
  while (Clock::now() < deadline) {
    std::this_thread::sleep_for(500ms);
    const std::optional<Status> status = look_up(lease, default_socket_path());
    if (!status || !is_shared_elsewhere(*status)) return status.has_value();
  }
  return false;
}

}  // namespace

// A Client would mark this process, which may be libvirtd, and every QEMU would inherit the mark.
std::optional<Status> look_up(const std::string& lease, const std::string& socket) {
  return status_of({lease}, socket);
}

std::optional<Status> status_of(const std::vector<std::string>& leases, const std::string& socket) {
  std::optional<Expected<wire::StatusReply>> reply;
  Conversation conversation;
  const auto keep = [&](auto given) { reply = std::move(given); };
  if (!conversation.open_unmarked(socket) ||
      !conversation.ask<wire::StatusReply>(wire::AskStatus{0, leases}, keep))
    return std::nullopt;
  for (const auto end = Clock::now() + kWaitForStart; !reply && Clock::now() < end;) {
    pollfd readable{.fd = conversation.fd(), .events = POLLIN};
    poll(&readable, 1, 100);
    conversation.dispatch();
  }
  return reply && *reply ? std::optional((*reply)->status) : std::nullopt;
}

Result<> check_not_cordoned(const Status& status) {
  for (const Status::Host& host : status.hosts) {
    if (host.id == status.host_id && host.cordoned)
      return failure("this host is cordoned, so it takes no new lease: see `tenure uncordon`");
  }
  return {};
}

std::optional<uint32_t> lost_image_disk(const Status& status) {
  for (const Status::Lease& lease : status.leases) {
    for (const uint32_t disk : lease.image_disks) {
      if (disk < status.disks.size() && status.disks[disk].state == "unreachable" &&
          status.disks[disk].detail != "it was declared gone")
        return disk;
    }
  }
  return std::nullopt;
}

Expected<> patiently(const std::function<Expected<>()>& hold) {
  const auto began = Clock::now();
  bool was_joining = false;
  for (auto deadline = began + kPatience;;) {
    Expected<> held = hold();
    if (held || held.error().code == ErrorCode::kRefused ||
        held.error().code == ErrorCode::kOutdated)
      return held;
    const std::optional<Status> status = look_up(held.error().lease, default_socket_path());
    if (!status) return held;
    // The last try of a host that has just joined was not a fair one.
    const bool joining = is_rebooting(*status, Clock::now() - began);
    if (std::exchange(was_joining, joining) || joining) {
      deadline = Clock::now() + kPatience;
      continue;
    }
    const auto end = deadline + 2 * extra_drain(*status);
    if (Clock::now() > end) return held;
    if (is_on_its_way_out(*status)) continue;
    if (!is_shared_elsewhere(*status) || !outlast_readers(held.error().lease, end)) return held;
  }
}

void await_daemon(const GuestStatus& guest) {
  const bool moves = guest.is_arriving() || guest.is_leaving() || guest.is_being_saved();
  // libvirt resumes it only once after these, and just logs a failure.
  const bool is_stopped_for_a_job = guest.is_being_dumped() || guest.job == "snapshot";
  // It kills a guest that it cannot reboot, as after a panic.
  const bool may_reboot = guest.state == "running" || guest.state == "crashed";
  if (may_reboot || moves || is_stopped_for_a_job) await_daemon(Proxy(guest.pid));
}

void await_daemon(const Proxy& proxy) {
  for (const auto deadline = Clock::now() + kPatience; Clock::now() < deadline;) {
    const auto listed = proxy.list();
    if (listed || listed.error().code != ErrorCode::kDisconnected) return;
    std::this_thread::sleep_for(100ms);
  }
}

FileDescriptor note_revert_is_on(const std::string& guest) {
  return Libvirtd().share_turn("reverting/" + guest);
}

// The daemon may be back already, so it makes no difference how the step failed.
bool may_retry_in_revert(const std::string& guest) {
  if (guest.empty() || !Libvirtd().is_turn_taken("reverting/" + guest)) return false;
  await_daemon(Proxy(getpid()));
  return true;
}

// No grant has that generation.
void await_releases(const std::vector<LeaseRequest>& leases, const Proxy& proxy) {
  const auto holdings = leases.empty() ? std::vector<Holding>() : proxy.list();
  std::vector<std::string> unlisted;
  for (const LeaseRequest& lease : leases) {
    if (holdings && std::ranges::count(*holdings, lease.name, &Holding::name) == 0)
      unlisted.push_back(lease.name);
  }
  if (!unlisted.empty()) (void)proxy.release(unlisted, Generations(unlisted.size(), ~uint64_t{0}));
}

}  // namespace tenure::libvirt
