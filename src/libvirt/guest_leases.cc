#include "libvirt/guest_leases.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "images/renames.h"
#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/devices.h"
#include "libvirt/gates.h"
#include "libvirt/images.h"
#include "libvirt/overlaps.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/qcow2.h"
#include "libvirt/resource.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kGuards = ". It guards ";

// Empty unless the lease's holder has published one.
std::string holders_label(const Error& error) {
  const std::optional<Status> seen =
      error.holder ? look_up(error.lease, default_socket_path()) : std::nullopt;
  if (!seen || seen->leases.size() != 1 || seen->leases[0].image.empty()) return "";
  return ", for " + ImageLabel{seen->leases[0].image, seen->leases[0].guest}.describe();
}

template <typename Leases>
bool lists(const Leases& leases, const std::string& name) {
  return std::ranges::count(leases, name, &Leases::value_type::name) != 0;
}

// The state is all that names the leases of volumes with no known path.
void add_unknown_volumes(const GuestStatus& guest, const State& state, const Settings& settings,
                         const std::vector<Holding>& holdings, std::vector<LeaseRequest>& leases) {
  for (const auto& [name, generation] : state) {
    if (!is_automatic(name) || lists(leases, name) || lists(holdings, name)) continue;
    LeaseRequest lease{
        .name = name,
        .image_disks = image_disks_at(path_of_automatic(name, settings)).value_or(std::nullopt),
        .shared = generation == kShared,
        .image = search_for_image(guest, name)};
    lease.image_disks = disks_for(guest, lease, settings);
    leases.push_back(lease);
    add_twins(lease, settings, leases);
  }
}

void add_identities(const GuestStatus& guest, const Settings& settings,
                    std::vector<LeaseRequest>& leases) {
  for (const GuestStatus::Disk& disk : all_written(guest, settings)) {
    add_twins({.image_disks = disks_to_write(guest, disk, settings),
               .shared = disk.shared,
               .image = disk.image()},
              settings, leases);
  }
}

void add_shares(const GuestStatus& guest, const Settings& settings,
                std::vector<LeaseRequest>& leases) {
  for (const std::string& image : guest.read_only) {
    if (settings.storage_of(image).local) continue;
    for (const std::string& name : leases_of_image(image, settings)) {
      if (!lists(leases, name)) leases.push_back(to_read(name, image, settings));
    }
  }
}

ImageUse use_of(const GuestStatus& guest, const LeaseRequest& lease) {
  if (!lease.shared) return ImageUse::kWritesAlone;
  if (!only_reads(guest, lease)) return ImageUse::kShares;
  return can_have_parts(lease.image) ? ImageUse::kReadsDevice : ImageUse::kReadsFile;
}

// A <shareable/> disk that was copied to a network disk has that to itself. So may a reader, after
// a snapshot.
bool is_needless(const LeaseRequest& lease, const std::vector<Holding>& holdings) {
  return std::ranges::any_of(holdings, [&](const Holding& held) {
    return !held.shared &&
           (mark_of_sharers(held.name) == lease.name || mark_of_readers(held.name) == lease.name);
  });
}

// The offers come first: they close soon, and another lease may have to wait for its last holder.
Expected<> hold_offers_first(std::vector<LeaseRequest> leases, const Proxy& proxy,
                             std::chrono::seconds wait) {
  const auto rest = std::ranges::partition(leases, &LeaseRequest::presents).begin();
  const auto hold_rest = [&] { return hold_through_gates({rest, leases.end()}, proxy, wait); };
  return hold_through_gates({leases.begin(), rest}, proxy, wait).and_then(hold_rest);
}

// The daemon may not have read them, as libvirt's need no reload.
std::string names_behind(const std::string& image, const Settings& settings) {
  if (!settings.tenure || settings.tenure->image_disks.names.empty() ||
      !settings.storage_of(image).is_named)
    return "";
  return summary_of(settings.tenure->image_disks.names, settings.root).as_text();
}

}  // namespace

std::string path_of_automatic(const std::string& lease, const Settings& settings) {
  return settings.lease_folder + lease.substr(lease.find('/'));
}

Result<std::vector<LeaseRequest>> leases_of(const GuestStatus& guest, const Settings& settings) {
  std::vector<LeaseRequest> leases;
  if (!guest.uuid.empty()) leases.push_back(guest_lease_request(guest, settings));
  const auto add = [&](std::string_view lockspace, std::string_view key, std::string_view path,
                       const GuestStatus::Disk& disk = {}) {
    return to_request(lockspace, key, path).map([&](LeaseRequest request) {
      request.shared = disk.shared;
      request.image = disk.path.empty() ? image_of(guest, request.name) : disk.path;
      request.image_disks = disks_for(guest, request, settings);
      if (!lists(leases, request.name)) leases.push_back(std::move(request));
    });
  };
  for (const auto& [lockspace, key, path] : guest.leases) {
    const auto differs = [&](const GuestStatus::Lease& other) {
      return other.lockspace == lockspace && other.key == key && other.path != path;
    };
    // Only one of them could name the image disks.
    if (std::ranges::any_of(guest.leases, differs))
      return failure("lease {} is listed with two paths", in_quotes(lease_name(lockspace, key)));
    if (const Result<> added = add(lockspace, key, path); !added)
      return failure("{}", added.error());
  }
  for (const GuestStatus::Disk& disk : guest.disks) {
    if (!settings.automatic || disk.path.empty()) continue;
    const std::string key = automatic_key(disk.path);
    const Result<> added = add(kAutomaticLockspace, key, settings.lease_folder + "/" + key, disk);
    if (!added) return failure("{}", added.error());
  }
  add_identities(guest, settings, leases);
  add_shares(guest, settings, leases);
  add_wholes(guest, settings, leases);
  describe(guest, settings, leases);
  return leases;
}

void add_twins(LeaseRequest lease, const Settings& settings, std::vector<LeaseRequest>& leases) {
  if (lease.image.empty()) return;
  lease.image_names = names_behind(lease.image, settings);
  for (const std::string& identity : identity_leases(lease.image, settings)) {
    lease.name = identity;
    if (!lists(leases, identity)) leases.push_back(lease);
  }
}

void add_wholes(const GuestStatus& guest, const Settings& settings,
                std::vector<LeaseRequest>& leases) {
  for (size_t i = 0, parts = leases.size(); i < parts; ++i) {
    const LeaseRequest part = leases[i];
    if (!is_identity(part.name) || part.name != identity_lease(part.image, settings)) continue;
    const auto share = [&](const std::string& name) {
      if (lists(leases, name)) return;
      leases.push_back(
          {.name = name, .image_disks = part.image_disks, .shared = true, .image = part.image});
    };
    for (const std::string& name :
         shares_beside(settings.storage_of(part.image), use_of(guest, part)))
      share(name);
  }
}

void describe(const GuestStatus& guest, const Settings& settings,
              std::vector<LeaseRequest>& leases) {
  const auto is_named = [&](const GuestStatus::Disk& disk) {
    return !disk.image().empty() && !lacks_identity(disk.image(), settings);
  };
  // Otherwise it could be given an image with no lease later.
  const bool names_all =
      settings.requires_leases && std::ranges::all_of(all_written(guest, settings), is_named);
  for (LeaseRequest& lease : leases) {
    lease.guards_only_named_images = names_all;
    lease.is_alias = !lease.shared && is_identity(lease.name) && !lease.image.empty() &&
                     lease.name != identity_lease(lease.image, settings).value_or(lease.name);
    if (lease.name.starts_with(kLibvirtLeases) && !(lease.image + guest.name).empty())
      lease.value = ImageLabel{lease.image, guest.name}.as_value();
  }
}

LeaseRequest to_read(std::string name, std::string image, const Settings& settings) {
  std::string names = image.empty() ? "" : names_behind(image, settings);
  return {.name = std::move(name),
          .image_disks = disks_to_read(image, settings),
          .shared = true,
          .image = std::move(image),
          .image_names = std::move(names)};
}

bool only_reads(const GuestStatus& guest, const LeaseRequest& lease) {
  return std::ranges::count(guest.read_only, lease.image) != 0 &&
         std::ranges::count(guest.disks, lease.image, &GuestStatus::Disk::image) == 0;
}

void keep_exclusive(const std::vector<Holding>& holdings, const State& state, LeaseRequest& lease) {
  const auto held = std::ranges::find(holdings, lease.name, &Holding::name);
  lease.shared =
      held != holdings.end() ? held->shared : generation_in(state, lease.name) == kShared;
  if (!lease.shared && lease.image_disks == ImageDisks::none()) lease.image_disks.reset();
}

size_t count_unknown_volumes(const GuestStatus& guest) {
  return std::ranges::count_if(
      guest.disks, [](const GuestStatus::Disk& disk) { return disk.local && disk.path.empty(); });
}

Result<> check_guarded(const GuestStatus& guest, const Settings& settings) {
  const auto own = std::ranges::find(guest.disks, false, &GuestStatus::Disk::shared);
  const auto leased = [&](const GuestStatus::Disk& disk) {
    // The lease of a volume with no known path is taken only after QEMU has opened it.
    return settings.automatic && disk.local && !disk.shared && (!disk.path.empty() || disk.raw);
  };
  if (own == guest.disks.end() || !guest.leases.empty() || std::ranges::any_of(guest.disks, leased))
    return {};
  return failure("it writes to disk {}, and has no <lease>", in_quotes(own->target));
}

// Only the automatic lease of a writer gives such a path away.
Result<> check_volumes(const GuestStatus& guest, const Settings& settings) {
  const bool writes_one = !settings.automatic && count_unknown_volumes(guest) != 0;
  if (!settings.requires_leases || !(writes_one || guest.reads_unknown_volume)) return {};
  return failure(
      "a volume whose path only libvirtd knows would get no lease of its own. Make it a <disk "
      "type='block'>, with the path that virsh vol-path shows");
}

Result<> check_images_named(const GuestStatus& guest, const Settings& settings) {
  const auto hiding = std::ranges::find_if(guest.overlays, is_address, &Overlay::image);
  if (hiding != guest.overlays.end()) return failure("{}", hides_its_base(*hiding));
  return check_volumes(guest, settings)
      .and_then([&] { return check_devices(guest, settings); })
      .and_then([&] { return check_data_files(guest, settings); });
}

Expected<std::vector<LeaseRequest>> lacking_leases(const GuestStatus& guest,
                                                   const Settings& settings,
                                                   const std::vector<Holding>& holdings) {
  return leases_of(guest, settings).map_error(as_refusal).map([&](auto leases) {
    std::erase_if(leases, [&](const LeaseRequest& lease) {
      const auto held = std::ranges::find(holdings, lease.name, &Holding::name);
      return held != holdings.end() ? lease.shared || !held->shared : is_needless(lease, holdings);
    });
    return leases;
  });
}

Expected<> take_leases(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                       std::chrono::seconds wait) {
  const Result<State> state = parse_state(guest.state == "running" ? "" : guest.lock_state);
  if (!state) return tl::make_unexpected(as_refusal(state.error()));
  return proxy.list().and_then([&](const std::vector<Holding>& holdings) {
    return lacking_leases(guest, settings, holdings).and_then([&](auto leases) {
      if (count_unknown_volumes(guest) != 0)
        add_unknown_volumes(guest, *state, settings, holdings, leases);
      for (LeaseRequest& lease : leases) {
        if (lease.shared) keep_exclusive(holdings, *state, lease);
        lease.presents = generation_in(*state, lease.name);
      }
      return hold_offers_first(std::move(leases), proxy.admitted(), wait);
    });
  });
}

Expected<> take_shares(const GuestStatus& guest, const Settings& settings) {
  const State state = parse_state(guest.lock_state).value_or(State());
  auto shares = leases_of(guest, settings).value_or(std::vector<LeaseRequest>());
  std::erase_if(shares, [&](const LeaseRequest& lease) {
    return !lease.shared || std::ranges::count(state, std::pair(lease.name, kShared)) == 0;
  });
  if (shares.empty()) return {};
  // A writer that is waiting goes first, until its start gives up.
  return name_image(Proxy(guest.pid).hold(shares, kWaitForResume), shares);
}

Expected<> name_image(Expected<> outcome, const std::vector<LeaseRequest>& leases) {
  if (outcome) return outcome;
  const auto lease = std::ranges::find(leases, outcome.error().lease, &LeaseRequest::name);
  if (lease != leases.end() && !lease->image.empty())
    outcome.error().message +=
        holders_label(outcome.error()) + std::string(kGuards) + in_quotes(lease->image);
  return outcome;
}

Error as_refusal(std::string why) { return {ErrorCode::kRefused, std::move(why)}; }

std::string sentence_for(const Error& error) {
  // The image's path says more than a hash of it.
  if (error.lease.empty() || error.message.find(kGuards) != std::string::npos) return error.message;
  return fmt::format("lease {}: {}", in_quotes(error.lease), error.message);
}

}  // namespace tenure::libvirt
