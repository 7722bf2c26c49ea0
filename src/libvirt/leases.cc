// The calls that take and give up a guest's leases.
//
// libvirt's driver says what it means only by the order of its calls, all on one thread:
//
//     start, reboot, hot-plug   probe, acquire
//     resume, switch over       probe, state_to_args, acquire
//     pause                     probe, inquire, release
//     begin a migration         probe, inquire
//     hot-unplug                probe, release
//
// A probe is an inquire that asks for no state. The driver parses the state and then passes acquire
// the resources that it had before, so the generations reach acquire through `earlier`. The
// rest is in the status that libvirtd saves for the guest.

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <span>
#include <utility>

#include "images/storage.h"
#include "libvirt/acquire.h"
#include "libvirt/calls.h"
#include "libvirt/failure.h"
#include "libvirt/guest_leases.h"
#include "libvirt/patience.h"
#include "libvirt/plugs.h"
#include "libvirt/resource.h"
#include "libvirt/state.h"

namespace tenure::libvirt {
namespace {

// What this thread's last call left for its next.
struct Earlier {
  std::optional<State> parsed;
  pid_t probed = 0;
  // After a probe and an inquire: the process, and how many leases it has.
  std::optional<std::pair<pid_t, int>> inquired;
};
thread_local Earlier earlier;

// With a registered descriptor, a process speaks for itself.
pid_t subject(int sock, int pid) { return sock >= 0 ? getpid() : pid; }

int finish(const Expected<>& outcome) { return outcome ? 0 : fail(outcome.error()); }

// With no offer, a guest that is on its way has nowhere to run, and a save cannot be noted.
auto patient_if_leaving(pid_t pid, const auto& call) {
  auto outcome = call();
  if (outcome || outcome.error().code != ErrorCode::kDisconnected) return outcome;
  const std::optional<GuestStatus> guest = Libvirtd().status_of(pid);
  if (!guest || !(guest->is_leaving() || guest->is_being_saved())) return outcome;
  await_daemon(*guest);
  return call();
}

// A guest that is only stopped for a job must come back if its host dies meanwhile. In a dump it
// goes nowhere.
Expected<> offer_at_pause(pid_t pid) {
  const std::optional<GuestStatus> guest = Libvirtd().status_of(pid);
  if (guest && guest->is_being_dumped()) return {};
  const bool is_brief =
      guest && (guest->is_leaving() || guest->job == "snapshot") && !guest->stays_paused();
  return patient_if_leaving(pid, [=] {
    if (is_brief) return Proxy(pid).offer_all_listed();
    return Proxy(pid).offer_all();
  });
}

// A guest can run on an open offer: QEMU resumes by itself when a migration breaks, and a resume
// does not ask for the lease of a block copy's target. That offer's drain came before the guest's
// latest writes, so it must not serve for the pause or the migration that asks for this list.
Expected<std::vector<Holding>> list_for_handover(pid_t pid) {
  const Proxy proxy(pid);
  auto holdings = proxy.list();
  if (!holdings || std::ranges::none_of(*holdings, &Holding::offered)) return holdings;
  const std::optional<GuestStatus> guest = Libvirtd().status_of(pid);
  if (!guest || guest->state != "running") return holdings;
  return proxy.take_back(kWaitForResume).and_then([&] { return proxy.list(); });
}

// The driver skips the acquire, and lets the guest run, unless this succeeds. So it never asks the
// daemon, and fails only if there is no process that could run.
int probe(pid_t pid) { return pid <= 0 || (kill(pid, 0) != 0 && errno == ESRCH) ? -ESRCH : 0; }

bool all_there(int count, sanlk_resource* resources[]) {
  return count == 0 || (count > 0 && resources != nullptr &&
                        std::ranges::count(std::span(resources, count), nullptr) == 0);
}

// Takes it off the list.
std::optional<NamedImage> take_named_image(int& count, sanlk_resource* resources[]) {
  if (count == 0 || text_of(resources[count - 1]->lockspace_name) != kNamingLockspace ||
      resources[count - 1]->num_disks != 1)
    return std::nullopt;
  const sanlk_resource& last = *resources[--count];
  return NamedImage{std::string(text_of(last.disks[0].path)), (last.flags & SANLK_RES_SHARED) != 0};
}

Result<std::vector<LeaseRequest>> to_requests(std::span<sanlk_resource*> resources) {
  std::vector<LeaseRequest> requests;
  requests.reserve(resources.size());
  for (const sanlk_resource* resource : resources) {
    Result<LeaseRequest> request = to_request(*resource);
    if (!request) return failure("{}", request.error());
    requests.push_back(std::move(*request));
  }
  return requests;
}

Expected<> release_all(const Proxy& proxy) {
  return proxy.list().and_then([&](const std::vector<Holding>& holdings) {
    std::vector<std::string> names;
    names.reserve(holdings.size());
    for (const Holding& holding : holdings) names.push_back(holding.name);
    return proxy.release(names);
  });
}

// The caller frees each resource, and the list. Like libvirt, this aborts if memory runs out.
sanlk_resource** copy_out(const std::vector<sanlk_resource>& resources) {
  auto** list = static_cast<sanlk_resource**>(calloc(resources.size() + 1, sizeof(void*)));
  if (list == nullptr) std::abort();
  for (size_t i = 0; i < resources.size(); ++i) {
    list[i] = static_cast<sanlk_resource*>(malloc(sizeof(sanlk_resource)));
    if (list[i] == nullptr) std::abort();
    *list[i] = resources[i];
  }
  return list;
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure;
using namespace tenure::libvirt;

int libvirt::acquire_resources(int sock, int pid, uint32_t flags, int res_count,
                               sanlk_resource* res_args[]) {
  const std::optional<State> parsed = std::exchange(earlier, {}).parsed;
  if (flags != 0) return unsupported("sanlock_acquire with flags");
  if (!all_there(res_count, res_args)) return refuse("a resource is missing");
  const std::optional<NamedImage> named = take_named_image(res_count, res_args);
  auto leases = to_requests(std::span(res_args, res_count));
  if (!leases) return refuse(leases.error());
  const bool has_path = res_count > 0 && res_args[0]->num_disks == 1;
  const std::string_view path = has_path ? text_of(res_args[0]->disks[0].path) : "";
  pid = subject(sock, pid);
  const Expected<> taken = acquire(pid, *leases, parsed, path, named);
  const std::optional<GuestStatus> guest = taken ? std::nullopt : Libvirtd().status_of(pid);
  const bool retries = guest && guest->is_starting() && may_retry_in_revert(guest->uuid);
  return finish(retries ? acquire(pid, *leases, parsed, path, named) : taken);
}

int libvirt::release_resources(int sock, int pid, uint32_t flags, int res_count,
                               sanlk_resource* res_args[]) {
  pid = subject(sock, pid);
  const bool pausing = std::exchange(earlier, {}).inquired == std::pair(pid, res_count);
  const Proxy proxy(pid);
  if (flags == SANLK_REL_ALL) return finish(release_all(proxy));
  if (flags != 0) return unsupported("sanlock_release with flags other than SANLK_REL_ALL");
  // In a pause the count is inquire's, and need not fit the resources.
  if (pausing) return finish(offer_at_pause(pid));

  if (!all_there(res_count, res_args)) return refuse("a resource is missing");
  const std::optional<NamedImage> named = take_named_image(res_count, res_args);
  std::vector<std::string> names;
  names.reserve(res_count);
  for (const sanlk_resource* resource : std::span(res_args, res_count))
    names.push_back(lease_name(*resource));
  const Libvirtd libvirtd;
  const std::optional<GuestStatus> guest = libvirtd.status_of(pid);
  if (!guest) return names.empty() ? 0 : finish(proxy.release(names));
  if (guest->is_read_only_disk_in_limbo || std::ranges::any_of(guest->images, is_address))
    follow_plug(libvirtd, *guest);
  return finish(release_unused(libvirtd, *guest, names, named, proxy));
}

// Offered leases are listed too: libvirt pauses twice, and keeps only the second state.
int sanlock_inquire(int sock, int pid, uint32_t flags, int* res_count, char** res_state) {
  pid = subject(sock, pid);
  const bool probed = std::exchange(earlier, {}).probed == pid;
  if (res_count != nullptr) *res_count = 0;
  if (res_state == nullptr) {
    earlier.probed = pid;
    return probe(pid);
  }
  if (flags != 0) return unsupported("sanlock_inquire with flags");

  auto holdings = patient_if_leaving(pid, [pid] { return list_for_handover(pid); });
  if (!holdings) return fail(holdings.error());
  State state;
  for (Holding& holding : *holdings)
    state.emplace_back(std::move(holding.name), holding.shared ? kShared : holding.generation);
  *res_state = strdup(holdings->empty() ? "" : format_state(state).c_str());
  if (*res_state == nullptr) return -ENOMEM;
  if (res_count != nullptr) *res_count = static_cast<int>(holdings->size());
  if (probed) earlier.inquired = {pid, static_cast<int>(holdings->size())};
  return 0;
}

int sanlock_state_to_args(char* res_state, int* res_count, sanlk_resource*** res_args) {
  earlier = {};
  if (res_state == nullptr || res_count == nullptr || res_args == nullptr) return -EINVAL;
  Result<State> state = parse_state(res_state);
  if (!state) return refuse(state.error());

  std::vector<sanlk_resource> resources;
  resources.reserve(state->size());
  for (const auto& [name, generation] : *state) {
    const uint32_t flags = generation == kShared ? SANLK_RES_SHARED : SANLK_RES_LVER;
    resources.push_back({.lver = generation, .flags = flags});
    if (!set_lease_name(resources.back(), name)) return refuse("a name in the state is too long");
  }
  *res_args = copy_out(resources);
  *res_count = static_cast<int>(resources.size());
  earlier.parsed = std::move(*state);
  return 0;
}
