#include "libvirt/acquire.h"

#include <algorithm>
#include <functional>

#include "base/in_quotes.h"
#include "base/time.h"
#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/comeback/arrivals.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/notes.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/plugs.h"
#include "libvirt/qcow2.h"
#include "libvirt/resource.h"
#include "libvirt/uses.h"

namespace tenure::libvirt {
namespace {

bool are_alike(const LeaseRequest& one, const LeaseRequest& other) {
  using Disks = std::optional<std::vector<uint32_t>>;
  return one.name == other.name && one.shared == other.shared &&
         Disks(one.image_disks) == Disks(other.image_disks);
}

// The daemon would pin a lease that is listed twice.
void drop_repeats(const GuestStatus& guest, std::vector<LeaseRequest>& leases) {
  std::vector<LeaseRequest> kept;
  for (LeaseRequest& lease : leases) {
    const bool repeats = std::ranges::any_of(kept, std::bind_front(are_alike, lease));
    if (!repeats || !knows_uses(guest, lease.name)) kept.push_back(std::move(lease));
  }
  leases = std::move(kept);
}

// A reboot asks again for the leases that the guest holds, and libvirt kills it if that fails. It
// would fail if a lease's image disks had been changed since its grant, and so would a resume. That
// still asks for them, as it must wait for the drain of a handover.
void spare_held(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                std::vector<LeaseRequest>& leases) {
  const auto defined = leases_of(guest, settings);
  const auto holdings = proxy.list();
  if (!defined || !holdings) return;
  const auto is_held = [&](const LeaseRequest& lease) {
    const auto held = std::ranges::find(*holdings, lease.name, &Holding::name);
    return held != holdings->end() && !held->offered &&
           std::ranges::any_of(*defined, std::bind_front(are_alike, lease));
  };
  if (guest.state == "running") std::erase_if(leases, is_held);
  for (LeaseRequest& lease : leases) {
    if (is_held(lease)) lease.image_disks = ImageDisks::none();
  }
}

// So does the reboot of a guest with one disk. The driver asks for nothing for a read-only one.
bool looks_like_a_disks_plug(const GuestStatus& guest, const std::vector<LeaseRequest>& leases) {
  if (guest.is_starting() || guest.is_arriving()) return false;
  return leases.empty() || (leases.size() == 1 && is_automatic(leases[0].name));
}

// The driver counts only what is plugged in, and then fails at every resume and reboot. It wants
// room for a lease at each local disk, even at one that gets none.
bool is_one_too_many(const GuestStatus& guest, const Settings& settings,
                     const std::vector<LeaseRequest>& leases, bool may_be_plug) {
  const size_t disks = std::ranges::count(guest.disks, true, &GuestStatus::Disk::local);
  const size_t count = guest.leases.size() + (settings.automatic ? disks : 0);
  if (guest.job == "snapshot" || leases.size() > 1) return false;
  if (leases.empty()) return may_be_plug && count >= SANLK_MAX_RESOURCES;
  const bool needs_room = std::ranges::count_if(guest.read_only, std::not_fn(is_address)) >
                              std::ranges::count(guest.backing, true, &GuestStatus::Disk::local) ||
                          (!settings.automatic && disks > 0);
  return image_of(guest, leases[0].name).empty() && count + needs_room >= SANLK_MAX_RESOURCES;
}

// Asks for the identity lease of each automatic one's image too.
void add_identities(const Settings& settings, std::vector<LeaseRequest>& leases) {
  for (const LeaseRequest& asked : std::vector(leases)) add_twins(asked, settings, leases);
}

// The guest may have another part of the same whole, on other arrays.
Expected<> add_new_wholes(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                          std::vector<LeaseRequest>& leases) {
  const auto parts = std::ssize(leases);
  add_wholes(guest, settings, leases);
  if (std::ssize(leases) == parts) return {};
  return proxy.list().map([&](const std::vector<Holding>& holdings) {
    const auto is_held = [&](const LeaseRequest& lease) {
      return std::ranges::count(holdings, lease.name, &Holding::name) != 0;
    };
    leases.erase(std::remove_if(leases.begin() + parts, leases.end(), is_held), leases.end());
  });
}

// Adds the guest's leases that the driver knows nothing of. Only a resume takes back their offers.
Expected<> add_unasked(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                       const std::optional<State>& state, std::vector<LeaseRequest>& leases) {
  auto unasked = leases_of(guest, settings).value_or(std::vector<LeaseRequest>());
  std::erase_if(unasked, [&](const LeaseRequest& lease) {
    const bool drivers_own =
        !is_identity(lease.name) && !only_reads(guest, lease) && lease.name != guest_lease(guest);
    return drivers_own || std::ranges::count(leases, lease.name, &LeaseRequest::name) != 0;
  });
  if (unasked.empty()) return {};
  return proxy.list().map([&](const std::vector<Holding>& holdings) {
    for (LeaseRequest& lease : unasked) {
      const auto own = std::ranges::find(holdings, lease.name, &Holding::name);
      // The daemon refuses a writer that has only a share.
      const bool suffices = own != holdings.end() && (lease.shared || !own->shared);
      if (suffices && !(own->offered && state)) continue;
      if (lease.shared) keep_exclusive(holdings, state.value_or(State()), lease);
      leases.push_back(std::move(lease));
    }
  });
}

// Those that the status lacks, or has only as read, were not looked at when QEMU started.
std::vector<std::string> new_images(const GuestStatus& guest,
                                    const std::vector<LeaseRequest>& leases) {
  std::vector<std::string> images;
  for (const LeaseRequest& lease : leases) {
    if (!is_automatic(lease.name) || lease.image.empty()) continue;
    if (image_of(guest, lease.name).empty() || (!lease.shared && only_reads(guest, lease)))
      images.push_back(lease.image);
  }
  return images;
}

Expected<> check_drained(const GuestStatus& guest, const Settings& settings,
                         const std::vector<std::string>& images) {
  for (const std::string& image : images) {
    const Result<> drained = check_drained(guest, {.local = true, .path = image}, settings);
    if (!drained) return drained.map_error(as_refusal);
  }
  return {};
}

// Nothing would show who else writes the image, nor which array has it.
Expected<> check_found(const std::vector<LeaseRequest>& leases) {
  if (leases.empty() || !leases[0].image.empty()) return {};
  return tl::make_unexpected(
      as_refusal(fmt::format("libvirt has not said which image that is. {}", kHowToGuard)));
}

// A share would not keep out the image's other users, and only a plug leaves their data alone. The
// target of a copy or a snapshot is shareable if its disk is.
Expected<> check_not_shared(const GuestStatus& guest, const NamedImage& named) {
  const bool shared = named.shared || std::ranges::any_of(guest.disks, [&](const auto& disk) {
                        return disk.shared && disk.path == named.path;
                      });
  if (!shared || is_plugging_a_device() || !has_data(named.path)) return {};
  return tl::make_unexpected(as_refusal(fmt::format(
      "other guests may share {}, so it is not overwritten. Let libvirt make a new file",
      in_quotes(named.path))));
}

// Nothing says which format the target of a backup has. The guard checks a plug's.
Expected<> check_target(const GuestStatus& guest, const Settings& settings,
                        const NamedImage& named) {
  if (is_plugging_a_device() || std::ranges::count(guest.images, named.path) != 0) return {};
  return check_data_file({.local = true, .path = named.path}, settings).map_error(as_refusal);
}

// With no automatic leases, the driver asks for nothing. The image then gets what it would at a
// start.
Expected<> add_named(const GuestStatus& guest, const Settings& settings, const NamedImage& named,
                     std::vector<LeaseRequest>& leases, std::vector<std::string>& fresh) {
  if (std::ranges::count(guest.disks, named.path, &GuestStatus::Disk::path) != 0) return {};
  const GuestStatus::Disk disk{
      .target = named.path, .local = true, .path = named.path, .shared = named.shared};
  const GuestStatus writer{.leases = guest.leases, .disks = {disk}};
  Result<> sound = settings.requires_leases ? check_guarded(writer, settings) : Result<>();
  if (sound) sound = check_drained(writer, settings);
  if (sound && !guest.leases.empty() && lacks_identity(disk.path, settings))
    sound = check_drained_by_leases(guest, disk, settings);
  for (const std::string& identity : identity_leases(disk.path, settings)) {
    leases.push_back({.name = identity,
                      .image_disks = disks_to_write(guest, disk, settings),
                      .shared = disk.shared,
                      .image = disk.path});
  }
  if (lacks_identity(disk.path, settings)) {
    // This shows the daemon that the guest's <lease>s now guard more than its block devices.
    leases.push_back({.name = automatic_lease(disk.path),
                      .image_disks = disks_to_write(guest, disk, settings),
                      .shared = true,
                      .image = disk.path});
  }
  fresh.push_back(disk.path);
  return sound.map_error(as_refusal);
}

Expected<> hold(const Proxy& proxy, std::vector<LeaseRequest> leases,
                const std::optional<State>& state, bool may_need_pin, bool switches = false) {
  if (leases.empty()) return {};
  if (!state) {
    return hold_through_gates(std::move(leases), proxy, kWaitForStart,
                              may_need_pin ? &Proxy::add : &Proxy::hold);
  }
  // A disk may have been plugged in again as <shareable/> since the pause.
  const auto is_shared_now = [&](const LeaseRequest& lease) {
    return lease.shared && std::ranges::count(proxy.list().value_or(std::vector<Holding>()),
                                              lease.name, &Holding::name) != 0;
  };
  for (LeaseRequest& lease : leases) {
    const uint64_t generation = generation_in(*state, lease.name);
    if (generation != 0 && !is_shared_now(lease)) lease.presents = generation;
  }
  return hold_through_gates(std::move(leases), proxy, kWaitForResume,
                            switches ? &Proxy::take_over : &Proxy::hold);
}

// A resume would come with the state.
bool is_plugged_in_again(const GuestStatus& guest, const Settings& settings,
                         const std::vector<LeaseRequest>& leases, std::string_view path) {
  if (guest.state != "paused" || guest.is_starting() || guest.is_arriving() || leases.size() != 1)
    return false;
  const std::string& name = leases[0].name;
  const bool is_a_disks =
      is_automatic(name) && std::filesystem::path(path) == path_of_automatic(name, settings);
  return !is_a_disks && generation_in(parse_state(guest.lock_state).value_or(State()), name) != 0;
}

// That is the operator's word that the guest has not run elsewhere, and it goes for all its leases.
Expected<> take_afresh(const GuestStatus& guest, const Settings& settings, const Proxy& proxy,
                       std::vector<LeaseRequest> leases) {
  for (LeaseRequest& lease : leases_of(guest, settings).value_or(std::vector<LeaseRequest>())) {
    const bool listed = std::ranges::count(leases, lease.name, &LeaseRequest::name) != 0;
    const bool is_unasked = only_reads(guest, lease) || (lease.shared && is_identity(lease.name));
    if (!listed && !is_unasked) leases.push_back(std::move(lease));
  }
  const auto hold_all = [&] { return hold_through_gates(leases, proxy, kWaitForResume); };
  const State state = parse_state(guest.lock_state).value_or(State());
  Expected<> held = add_unasked(guest, settings, proxy, state, leases).and_then(hold_all);
  if (held || held.error().code != ErrorCode::kOutdated) return held;
  return proxy.list().and_then([&](const std::vector<Holding>& holdings) {
    std::vector<std::string> lost;
    for (const LeaseRequest& lease : leases) {
      if (std::ranges::count(holdings, lease.name, &Holding::name) == 0) lost.push_back(lease.name);
    }
    return proxy.release(lost).and_then(hold_all);
  });
}

}  // namespace

Expected<> acquire(pid_t pid, std::vector<LeaseRequest> leases, std::optional<State> state,
                   std::string_view first_path, const std::optional<NamedImage>& named) {
  const Proxy proxy(pid);
  const Libvirtd libvirtd;
  const std::optional<GuestStatus> guest = libvirtd.status_of(pid);
  // The driver plugs one lease at a time. If its release could not be checked, it is pinned
  // instead.
  const bool may_need_pin = leases.size() == 1 && !(guest && knows_uses(*guest, leases[0].name));
  // libvirt keeps a defined guest's state when its QEMU ends, and passes it for the next one.
  if (guest && guest->is_starting()) state.reset();
  if (!guest) return hold(proxy, std::move(leases), state, may_need_pin);

  Settings settings = libvirtd.settings();
  // A guest that migrates stands still meanwhile.
  settings.known_storage = std::make_shared<std::map<std::string, Storage>>();
  const bool running = guest->state == "running";
  const bool may_be_plug = !state && looks_like_a_disks_plug(*guest, leases);
  if (is_one_too_many(*guest, settings, leases, may_be_plug)) {
    return tl::make_unexpected(Error{
        ErrorCode::kRefused,
        "libvirt allows a guest 8 leases, or 7 beside a local disk that has none, and could not "
        "resume this one with more"});
  }
  const bool has_no_lease = named && leases.empty();
  await_daemon(*guest);
  for (LeaseRequest& lease : leases) {
    lease.image = named ? named->path : search_for_image(*guest, lease.name);
    lease.image_disks = disks_for(*guest, lease, settings);
  }
  if (!state && is_plugged_in_again(*guest, settings, leases, first_path))
    return take_afresh(*guest, settings, proxy, std::move(leases));
  drop_repeats(*guest, leases);
  if (running && !may_need_pin) spare_held(*guest, settings, proxy, leases);
  add_identities(settings, leases);
  std::vector<std::string> fresh = new_images(*guest, leases);
  // A guest that is under way is not refused the volumes that it already has.
  const bool is_plug = may_be_plug && (named || !may_need_pin);
  Expected<> done = is_plug ? check_found(leases) : Expected<>();
  if (done && (is_plug || guest->is_starting())) done = check_drained(*guest, settings, fresh);
  if (done && named) done = check_not_shared(*guest, *named);
  if (done && named) done = check_target(*guest, settings, *named);
  if (done && has_no_lease) done = add_named(*guest, settings, *named, leases, fresh);
  if (may_be_plug) describe(*guest, settings, leases);
  if (done && may_be_plug)
    done = leases.empty() && !named ? take_unnamed_bases(*guest, settings, proxy)
                                    : stop_sharing(leases, settings, proxy);
  if (done && (state || !running)) done = add_unasked(*guest, settings, proxy, state, leases);
  if (done) done = add_new_wholes(*guest, settings, proxy, leases);
  if (done && !running && !may_need_pin) spare_held(*guest, settings, proxy, leases);
  // The end of a block job may still be releasing some.
  if (done && !guest->is_starting() && !guest->is_arriving()) await_releases(leases, proxy);
  describe(*guest, settings, leases);
  const bool is_under_way = state || guest->is_starting() || guest->is_arriving();
  Proxy taker = is_under_way ? proxy.admitted() : proxy;
  if (done && state && guest->is_arriving()) {
    if (auto definition = definition_on_arrival(libvirtd, *guest, settings))
      taker = taker.bringing(std::move(*definition));
  }
  // libvirt resumes a guest within its migration only if it ran when that began. Its source then
  // took back any older offer, so this one was made at the switch, and no write has followed it.
  if (done) done = hold(taker, leases, state, may_need_pin, guest->is_arriving());
  if (!done) return done;
  if (named) note_identity(libvirtd, *guest, named->path);
  if (!state) std::ranges::for_each(fresh, drop_page_cache);
  if (may_be_plug) follow_plug(libvirtd, *guest);
  return {};
}

}  // namespace tenure::libvirt
