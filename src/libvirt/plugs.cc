#include "libvirt/plugs.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <thread>

#include "base/time.h"
#include "client/conversation.h"
#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/notes.h"
#include "libvirt/overlaps.h"
#include "libvirt/patience.h"
#include "libvirt/resource.h"
#include "libvirt/uses.h"

namespace tenure::libvirt {
namespace {

constexpr int kLooksAtRelease = 200;

const Holding* find(const std::vector<Holding>& holdings, const std::string& name) {
  const auto found = std::ranges::find(holdings, name, &Holding::name);
  return found != holdings.end() ? &*found : nullptr;
}

// A lease changes its mode only by a release, so call it behind the image's gate.
Expected<> take_anew(const LeaseRequest& lease, const Proxy& proxy, std::chrono::seconds wait) {
  return proxy.release({lease.name}).and_then([&] { return proxy.admitted().hold({lease}, wait); });
}

// The gates stay shut if a share cannot be had, as nothing else would keep writers out. Each share
// takes a drain, and a pause may meanwhile offer the next.
Expected<> share_behind(const std::vector<LeaseRequest>& gates,
                        const std::vector<LeaseRequest>& shares, const Proxy& proxy) {
  Expected<> all;
  for (const LeaseRequest& share : shares) {
    const std::vector<Holding> holdings = proxy.list().value_or(std::vector<Holding>());
    if (const Holding* const own = find(holdings, share.name); own != nullptr && own->offered)
      continue;
    if (Expected<> shared = take_anew(share, proxy, kWaitForResume); !shared) all = shared;
  }
  if (all) open_gates(gates, proxy);
  return all;
}

// An offer is left alone, since libvirt has its generation and will present it.
Expected<> start_sharing(const std::string& image, const Settings& settings,
                         const std::vector<Holding>& holdings, const Proxy& proxy) {
  const std::vector<std::string> names = leases_of_image(image, settings);
  const auto is_held = [&](const std::string& name) {
    const Holding* const own = find(holdings, name);
    return own != nullptr && !own->shared && !own->offered;
  };
  if (!identity_lease(image, settings) || !std::ranges::all_of(names, is_held)) return {};
  std::vector<LeaseRequest> shares;
  for (const std::string& name : names)
    shares.insert(shares.begin(), to_read(name, image, settings));
  const std::vector<LeaseRequest> gates = gates_of(shares);
  std::vector<LeaseRequest> marks;
  for (const std::string& identity : identity_leases(image, settings))
    marks.push_back(to_read(mark_of_readers(identity), image, settings));
  // Without its mark, or with a writer at the gate, the leases stay exclusive.
  if (can_have_parts(image) && !proxy.admitted().hold(marks, kWaitForStart)) return {};
  return shut_gates(gates, proxy.admitted()) ? share_behind(gates, shares, proxy) : Expected<>();
}

// A guest that runs must not be left with nothing that keeps a second copy of it out.
Expected<> check_guarded_without(GuestStatus guest, const Settings& settings,
                                 const std::vector<std::string>& names) {
  if (guest.state != "running" || !settings.requires_leases || !check_guarded(guest, settings))
    return {};
  std::erase_if(guest.leases, [&](const GuestStatus::Lease& lease) {
    return std::ranges::count(names, lease_name(lease.lockspace, lease.key)) != 0;
  });
  if (check_guarded(guest, settings)) return {};
  return tl::make_unexpected(Error{ErrorCode::kRefused,
                                   "that is the last lease of a guest that runs and can write. "
                                   "Plug in another first, or stop the guest"});
}

// libvirt keeps a lease whose unplug has failed, so nothing fails that the daemon may still do.
Expected<> release_for_good(const std::vector<std::string>& names, const Proxy& proxy) {
  return proxy.list().and_then([&](const auto& /*holdings*/) {
    Expected<> done = proxy.release(names);
    return done || done.error().code == ErrorCode::kRefused ? done : Expected<>();
  });
}

// Returns once the daemon has begun. The request then goes with its connection, and is never sent
// again, so it cannot end a later grant.
Expected<> begin_release(std::vector<std::string> names, pid_t pid) {
  const Proxy proxy(pid);
  const auto before = proxy.list();
  if (!before) return tl::make_unexpected(before.error());
  std::erase_if(names, [&](const std::string& name) { return find(*before, name) == nullptr; });
  if (names.empty()) return {};
  wire::ForProcess request{.pid = pid, .action = wire::ForProcess::Action::kRelease};
  request.asker = getpid();
  for (const std::string& name : names) request.leases.push_back({.name = name});
  Conversation conversation;
  if (conversation.open_unmarked(proxy.socket_path()))
    (void)conversation.ask<wire::Done>(std::move(request), [](const auto&) {});
  const auto has_begun = [&](const std::vector<Holding>& holdings) {
    return std::ranges::none_of(names, [&](const auto& name) { return find(holdings, name); });
  };
  for (int looks = 0; looks < kLooksAtRelease; ++looks, std::this_thread::sleep_for(5ms)) {
    if (proxy.list().map(has_begun).value_or(false)) return {};
  }
  return release_for_good(names, proxy);
}

// The status still lists a disk that is being unplugged. It lacks one whose plug has failed.
std::vector<std::string> leases_of_closed(const GuestStatus& guest, const Settings& settings,
                                          std::vector<std::string> images) {
  std::error_code unseen;
  std::ranges::copy_if(guest.images, std::back_inserter(images), [&](const std::string& image) {
    return std::filesystem::exists(image, unseen);
  });
  std::set<std::string> closed;
  std::set<std::string> kept;
  for (const std::string& image : images) {
    const std::vector<std::string> names = every_lease_of(image, settings);
    (use_of(guest, image) == Use::kNone ? closed : kept).insert(names.begin(), names.end());
  }
  // A path may no longer lead to what QEMU opened, as when udev moves a link to another of a LUN's
  // devices. So a writer's automatic lease goes only at the driver's word.
  for (const GuestStatus::Disk& disk : guest.disks) kept.insert(automatic_lease(disk.path));
  std::vector<std::string> others = open_devices(guest);
  std::ranges::copy_if(guest.images, std::back_inserter(others), is_address);
  for (const auto& [target, base] : guest.bases_of_copies) {
    if (is_address(target) || use_of(guest, target) != Use::kNone) others.push_back(base);
  }
  for (const std::string& image : others)
    std::ranges::copy(every_lease_of(image, settings), std::inserter(kept, kept.end()));
  for (const auto& lease : guest.leases) kept.insert(lease_name(lease.lockspace, lease.key));
  std::vector<std::string> names;
  std::ranges::set_difference(closed, kept, std::back_inserter(names));
  return names;
}

bool is_closed(const GuestStatus& guest, const std::string& image) {
  std::error_code unseen;
  (void)std::filesystem::exists(image, unseen);
  return !unseen && use_of(guest, image) == Use::kNone;
}

// The driver makes the same calls for a commit as for a plug. Only libvirtd's name for the job of
// this thread differs.
bool is_serving(std::initializer_list<std::string_view> calls) {
  const auto job_of = reinterpret_cast<const char* (*)()>(dlsym(RTLD_DEFAULT, "virThreadJobGet"));
  const char* const job = job_of != nullptr ? job_of() : nullptr;
  return job != nullptr && std::ranges::any_of(calls, [&](std::string_view call) {
           return std::string_view(job).ends_with(call);
         });
}

}  // namespace

bool is_plugging_a_device() {
  return is_serving({"AttachDevice", "AttachDeviceFlags", "UpdateDeviceFlags"});
}

Expected<> take_unnamed_bases(const GuestStatus& guest, const Settings& settings,
                              const Proxy& proxy) {
  if (!is_serving({"BlockCommit", "SnapshotDelete", "CheckpointDelete"})) return {};
  GuestStatus writer = guest;
  writer.disks = guest.backing;
  std::erase_if(writer.disks, std::mem_fn(&GuestStatus::Disk::local));
  if (const Result<> drained = check_drained(writer, settings); !drained)
    return tl::make_unexpected(Error{ErrorCode::kRefused, drained.error()});
  std::vector<LeaseRequest> leases;
  for (const GuestStatus::Disk& base : writer.disks) {
    add_twins({.image_disks = disks_to_write(guest, base, settings), .image = base.image()},
              settings, leases);
  }
  describe(guest, settings, leases);
  return stop_sharing(leases, settings, proxy);
}

Expected<> stop_sharing(const std::vector<LeaseRequest>& wanted, const Settings& settings,
                        const Proxy& proxy) {
  const auto writes = [](const LeaseRequest& lease) {
    return !lease.shared && !lease.image.empty();
  };
  if (std::ranges::none_of(wanted, writes)) return {};
  const auto holdings = proxy.list();
  if (!holdings) return tl::make_unexpected(holdings.error());
  std::vector<LeaseRequest> changing;
  std::ranges::copy_if(wanted, std::back_inserter(changing), [&](const LeaseRequest& lease) {
    const Holding* const own = find(*holdings, lease.name);
    return writes(lease) && own != nullptr && own->shared;
  });
  const std::vector<LeaseRequest> gates = gates_of(changing);
  if (Expected<> shut = shut_gates(gates, proxy); !shut) return shut;
  std::vector<LeaseRequest> shares;
  for (const LeaseRequest& lease : changing) {
    shares.insert(shares.begin(), to_read(lease.name, lease.image, settings));
    Expected<> taken = take_anew(lease, proxy, kWaitForStart);
    if (taken) continue;
    (void)share_behind(gates, shares, proxy);
    return name_image(std::move(taken), wanted);
  }
  open_gates(gates, proxy);
  return {};
}

Expected<> release_unused(const Libvirtd& libvirtd, const GuestStatus& guest,
                          const std::vector<std::string>& names,
                          const std::optional<NamedImage>& named, const Proxy& proxy) {
  const Settings settings = libvirtd.settings();
  const Coming coming = read_coming(libvirtd, guest.name);
  std::vector<std::string> images;
  if (named) images.push_back(named->path);
  std::vector<std::string> unused;
  for (const std::string& name : names) {
    if (std::string image = named ? "" : search_for_image(guest, name); !image.empty())
      images.push_back(std::move(image));
    if (!is_still_used(guest, name)) unused.push_back(name);
  }
  for (std::string& name : leases_of_closed(guest, settings, images)) {
    if (std::ranges::count(names, name) == 0) unused.push_back(std::move(name));
  }
  if (named) {
    for (std::string& name : leases_of_deleted(libvirtd, guest, named->path)) {
      if (std::ranges::count(unused, name) == 0) unused.push_back(std::move(name));
    }
  }
  for (const std::string& image : coming.images) {
    for (const std::string& name : every_lease_of(image, settings)) std::erase(unused, name);
  }
  // Only its path shows whether QEMU has a snapshot's overlay open, as the status may lack it.
  if (guest.job == "snapshot" && !(named && is_closed(guest, named->path))) unused.clear();
  Expected<> done = check_guarded_without(guest, settings, unused);
  if (done && !unused.empty()) {
    // The unplug of a <lease> just fails.
    if (std::ranges::any_of(unused, is_identity) || std::ranges::any_of(unused, is_automatic))
      await_daemon(proxy);
    done = guest.is_in_limbo ? begin_release(unused, guest.pid) : release_for_good(unused, proxy);
  }
  // A paused QEMU may have closed for writing what it will write again.
  for (const std::string& image : images) {
    if (!done || !settings.automatic || guest.state != "running" ||
        use_of(guest, image) != Use::kReads)
      continue;
    await_daemon(proxy);
    done = proxy.list().and_then(
        [&](const auto& holdings) { return start_sharing(image, settings, holdings, proxy); });
  }
  return done;
}

Expected<> share_after_pivot(const Libvirtd& libvirtd, const GuestStatus& guest,
                             const std::string& image) {
  const auto only_a_disk = [&](const GuestStatus& status) {
    return std::ranges::count(status.read_only, image) == 1 &&
           std::ranges::count(status.backing, image, &GuestStatus::Disk::image) == 0;
  };
  if (!only_a_disk(guest)) return {};
  const FileDescriptor turn = libvirtd.take_turn(guest.name);
  const std::optional<GuestStatus> now = libvirtd.status_of(guest.pid);
  if (!now || now->state != "running" || now->is_leaving() || now->is_being_saved() ||
      !only_a_disk(*now) || std::ranges::count(now->images, image) != 1)
    return {};
  const Proxy proxy(guest.pid);
  await_daemon(proxy);
  Expected<> shared = proxy.list().and_then([&](const auto& holdings) {
    return start_sharing(image, libvirtd.settings(), holdings, proxy);
  });
  // An unplug meanwhile has released only what was held then.
  if (!shared || is_address(image) || !is_closed(*now, image)) return shared;
  return release_unused(libvirtd, *now, {}, std::nullopt, proxy);
}

void follow_plug(const Libvirtd& libvirtd, const GuestStatus& guest) {
  const std::string hook = libvirtd.hook();
  const std::array<const char*, 6> words{hook.c_str(), guest.name.c_str(), "plug", "begin", "-"};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t pid = 0;
  if (posix_spawn(&pid, words[0], &files, nullptr, const_cast<char**>(words.data()), environ) == 0)
    waitpid(pid, nullptr, 0);
  posix_spawn_file_actions_destroy(&files);
}

}  // namespace tenure::libvirt
