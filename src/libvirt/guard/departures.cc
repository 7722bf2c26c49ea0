#include "libvirt/guard/departures.h"

#include <algorithm>
#include <thread>

#include "base/in_quotes.h"
#include "libvirt/arrays.h"
#include "libvirt/guest_leases.h"
#include "libvirt/own_lease.h"
#include "libvirt/resource.h"
#include "libvirt/state.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

// The guest runs meanwhile. A drain that takes longer goes on beside the copy of its memory.
constexpr std::chrono::seconds kWaitForDrain{10};

// It fails only if the guest must stay. After any other trouble the migration drains at its switch,
// and the daemon's log says why.
Result<> prepare_to_leave(const GuestStatus& guest, const Settings& settings) {
  std::vector<std::string> images;
  for (const GuestStatus::Disk& disk : all_written(guest, settings)) {
    if (disk.path.empty() || !settings.storage_of(disk.path).local) images.push_back(disk.image());
  }
  // A guest that is paused has made its offers already.
  const auto wait = guest.state == "running" ? kWaitForDrain : std::chrono::seconds();
  const Expected<> ready = Proxy(guest.pid).prepare_to_leave(images, wait);
  if (ready || ready.error().code != ErrorCode::kBusy) return {};
  return failure("{}, and would go on beside its next host", ready.error().message);
}

// The mark would not follow it, so its shutdown would then end it for good.
bool is_being_parked(const GuestStatus& guest) {
  const auto here = Client::connect().and_then([](Client client) { return client.guests_here(); });
  return here && std::ranges::any_of(*here, [&](const LostLease& each) {
           return each.name == guest_lease(guest) && each.parked_at != 0;
         });
}

}  // namespace

Result<> check_may_leave(const std::string& name) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  const FileDescriptor turn = libvirtd.take_turn(name);  // The hook may be changing leases.
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  if (!settings.locking || !guest || guest->is_leaving()) return {};
  if (Result<> ready = prepare_to_leave(*guest, settings); !ready) return ready;
  if (is_being_parked(*guest)) {
    return failure("the guest is being parked. If it is to run on, run tenure lost --forget {}",
                   guest_lease(*guest));
  }
  if (!guest->stays_paused()) return {};
  const auto needed = leases_of(*guest, settings).value_or(std::vector<LeaseRequest>());
  const auto holdings = Proxy(guest->pid).list();
  for (const auto& [lease, generation] : parse_state(guest->lock_state).value_or(State())) {
    const bool is_needed = std::ranges::count(needed, lease, &LeaseRequest::name) != 0 ||
                           (is_automatic(lease) && count_unknown_volumes(*guest) != 0);
    if (generation == kShared || !is_needed) continue;
    if (!holdings) return failure("{}", sentence_for(holdings.error()));
    if (std::ranges::count(*holdings, lease, &Holding::name) != 0) continue;
    return failure(
        "the guest is paused and lacks lease {}, so that could not follow. Resume the guest before "
        "it migrates again.",
        in_quotes(lease));
  }
  return {};
}

Result<> take_back_after_failure(const std::string& name) {
  const Libvirtd libvirtd;
  if (!libvirtd.settings().locking) return {};
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const std::optional<GuestStatus> guest = libvirtd.status(name);
    if (!guest || !Libvirtd::Qemu{name, guest->pid}.runs()) return {};
    if (guest->is_leaving()) continue;
    if (guest->state != "running") return {};
    return Proxy(guest->pid).take_back(kWaitForResume).map_error(sentence_for);
  }
}

}  // namespace tenure::libvirt
