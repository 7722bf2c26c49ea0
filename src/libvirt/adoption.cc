#include "libvirt/adoption.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/in_quotes.h"
#include "libvirt/guest_leases.h"
#include "libvirt/resource.h"
#include "wire/guest_leases.h"
#include "wire/mark.h"

namespace tenure::libvirt {
namespace {

using Kind = Protection::Kind;

std::string names_of(const std::vector<LeaseRequest>& leases) {
  std::vector<std::string> names;
  names.reserve(leases.size());
  for (const LeaseRequest& lease : leases) names.push_back(in_quotes(lease.name));
  return fmt::format("lease{} {}", names.size() == 1 ? "" : "s", fmt::join(names, ", "));
}

// With no lock manager, only `tenure run` marks a QEMU, which then keeps that run's leases held.
bool is_under_tenure_run(const GuestStatus& guest, const Settings& settings) {
  return !settings.locking && wire::has_a_clients_mark(guest.pid);
}

// Their leases cannot be named, so they are counted.
bool lacks_unknown_volumes(const GuestStatus& guest, const Settings& settings,
                           const std::vector<Holding>& holdings) {
  const std::vector<LeaseRequest> known = *leases_of(guest, settings);
  const size_t others = std::ranges::count_if(holdings, [&](const Holding& holding) {
    return is_automatic(holding.name) &&
           std::ranges::count(known, holding.name, &LeaseRequest::name) == 0;
  });
  return settings.automatic && others < count_unknown_volumes(guest);
}

Protection judge(const GuestStatus& guest, const Settings& settings,
                 const std::vector<Holding>& holdings) {
  if (guest.is_starting() || guest.is_arriving()) return {Kind::kChanging};
  const auto lacking = lacking_leases(guest, settings, holdings);
  if (!lacking) {
    return {Kind::kExposed, lacking.error().message,
            "Correct its <lease>, with virsh detach-device and attach-device"};
  }
  if (!lacking->empty())
    return {Kind::kLacking, "it does not hold " + names_of(*lacking), "Run: tenure adopt"};
  if (lacks_unknown_volumes(guest, settings, holdings)) {
    return {Kind::kExposed, "it has a volume with no lease, whose path only libvirtd knows",
            "Have libvirt take it, with virsh suspend and then virsh resume"};
  }
  const Result<> guarded = check_guarded(guest, settings);
  // Its own lease keeps no other guest off its disk.
  const bool holds_another = std::ranges::any_of(holdings, [&](const Holding& held) {
    return !held.shared && !wire::is_guest_lease(held.name);
  });
  if (guarded || holds_another || is_under_tenure_run(guest, settings)) return {};
  return {Kind::kExposed, guarded.error(),
          "Give it one, with virsh attach-device --live --config: the guest runs on"};
}

Protection explain(const Error& refusal) {
  std::string remedy = "Run tenure adopt again, once that is mended";
  if (refusal.code == ErrorCode::kOutdated) {
    remedy = "It may have run elsewhere since it was paused. If so, destroy it";
  } else if (refusal.holder) {
    remedy = fmt::format("It may be running on {} too, with two writers: stop one copy at once",
                         in_quotes(refusal.holder->host_name));
  }
  return {Kind::kExposed, sentence_for(refusal), remedy};
}

Expected<Protection> examine(const std::optional<GuestStatus>& guest, const Settings& settings,
                             const std::string& socket) {
  if (!guest && geteuid() != 0)
    return tl::make_unexpected(Error{ErrorCode::kRefused, "only root can read a guest's status"});
  if (!guest) return Protection{Kind::kGone};
  const auto holdings = Proxy(guest->pid, socket).list();
  if (!holdings && kill(guest->pid, 0) != 0) return Protection{Kind::kGone};
  return holdings.map([&](const auto& held) { return judge(*guest, settings, held); });
}

Expected<Protection> take_lacking(const std::optional<GuestStatus>& guest, const Settings& settings,
                                  const std::string& socket) {
  Expected<Protection> before = examine(guest, settings, socket);
  if (!before || before->kind != Kind::kLacking) return before;
  // Its destination has been told that there is no lease to take over, and would be kept out.
  if (guest->is_leaving())
    return Protection{Kind::kExposed, "it is migrating away", "Check it at its destination"};

  const Expected<> taken = take_leases(*guest, settings, Proxy(guest->pid, socket), kWaitForStart);
  return examine(guest, settings, socket).map([&](Protection after) {
    if (after.kind == Kind::kProtected) return Protection{Kind::kAdopted};
    return after.kind == Kind::kLacking && !taken ? explain(taken.error()) : after;
  });
}

}  // namespace

Expected<Protection> examine(const Libvirtd& libvirtd, const std::string& guest,
                             const std::string& socket) {
  return examine(libvirtd.status(guest), libvirtd.settings(), socket);
}

Expected<Protection> adopt(const Libvirtd& libvirtd, const std::string& name,
                           const std::string& socket, const std::set<std::string>* images) {
  std::optional<GuestStatus> guest = libvirtd.status(name);
  if (guest && images != nullptr) {
    std::erase_if(guest->disks, [&](const auto& disk) { return !images->contains(disk.image()); });
    guest->firmware.clear();
    guest->uuid.clear();
    std::erase_if(guest->read_only, [&](const auto& image) { return !images->contains(image); });
  }
  const Settings settings = libvirtd.settings();
  return take_lacking(guest, settings, socket).map([&](Protection now) {
    const bool has_all = now.kind == Kind::kProtected || now.kind == Kind::kAdopted;
    const Result<> named =
        has_all && images == nullptr ? check_images_named(*guest, settings) : Result<>();
    if (named) return now;
    return Protection{Kind::kExposed, named.error(), "Mend that, and stop and start the guest"};
  });
}

}  // namespace tenure::libvirt
