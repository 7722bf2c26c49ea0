// libvirt's QEMU hook, for what its lock driver never sees.
//
// libvirt takes the leases of a guest that arrives paused only at its next resume, and by then the
// source's offers have closed. So this waits for each incoming migration to end, and presents the
// offers itself. It also adopts the guests that were running when the lock manager was turned on,
// takes the leases that a hot-plug leaves out, and stops a restore that was not checked. It puts
// each guest's definition on the disks, and takes it off when the guest is stopped.

#include <sys/wait.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <iostream>
#include <iterator>
#include <thread>

#include "base/in_quotes.h"
#include "base/time.h"
#include "images/storage.h"
#include "libvirt/adoption.h"
#include "libvirt/comeback/arrivals.h"
#include "libvirt/comeback/definitions.h"
#include "libvirt/comeback/persistent.h"
#include "libvirt/comeback/power_offs.h"
#include "libvirt/comeback/processors.h"
#include "libvirt/early_opens.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/outputs.h"
#include "libvirt/patience.h"
#include "libvirt/plugs.h"
#include "libvirt/programs.h"
#include "libvirt/releases.h"
#include "libvirt/saved_guests.h"
#include "libvirt/state.h"
#include "platform/clock.h"
#include "platform/io_rings.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kUsage = R"(Usage: tenure-libvirt-hook GUEST OPERATION STEP EXTRA
libvirtd runs this as /etc/libvirt/hooks/qemu.d/tenure. It takes the leases of a guest that is
paused when its migration ends, and refuses a migration that could not bring them. When libvirtd
starts, it adopts the guests that lack their leases. It stops a restore that has not been checked.
It refuses to start a guest whose console's log is an image in use, or, in a PID namespace, one
that uses io_uring. It puts each guest's definition on the disks, and logs how each guest ends.
)";

constexpr Duration kPatienceWithDisks = 10s;
constexpr Duration kPatienceWithPlugs = 60s;
constexpr std::string_view kLacksAPlugs = "lacks the leases of a disk that was plugged in";

void publish(const Libvirtd& libvirtd, const std::string& name) {
  if (const Result<> published = publish_definition(libvirtd, name); !published)
    report(name, kCannotComeBack, published.error());
}

Result<> follow_migration(const Libvirtd& libvirtd, const std::string& name, pid_t pid) {
  for (;; std::this_thread::sleep_for(50ms)) {
    const std::optional<GuestStatus> guest = libvirtd.status(name);
    if (!guest || guest->state != "paused" || guest->pid != pid || kill(pid, 0) != 0) return {};
    if (!guest->stays_paused()) continue;
    const Expected<> taken =
        take_leases(*guest, libvirtd.settings(), Proxy(pid), Proxy::kLongestWait);
    if (taken || taken.error().code != ErrorCode::kDisconnected)
      return taken.map_error(sentence_for);
  }
}

// It waits for disks that have stalled: the guest still runs at its source.
Expected<Status> look_up(const std::vector<std::string>& names) {
  const Time deadline = host_now() + kPatienceWithDisks;
  const Canceller impatience([deadline] { return host_now() > deadline; });
  std::optional<Status> last;
  for (;; std::this_thread::sleep_for(100ms)) {
    auto status = Client::connect().and_then(
        [&](Client client) { return client.status(names, &impatience); });
    if (status && !status->problem.empty())
      status = tl::make_unexpected(Error{ErrorCode::kUnavailable, status->problem});
    if (status && !lost_image_disk(*status)) return status;
    if (status) last = *status;
    if (host_now() > deadline) return last ? *last : status;
  }
}

// A guest that got a lease while it was paused has made no offer of it, and the state lacks it.
std::vector<std::string> exclusive_leases(const GuestStatus& guest, const Settings& settings,
                                          const State& state) {
  std::vector<std::string> names;
  for (const auto& [name, generation] : state) {
    if (generation != kShared) names.push_back(name);
  }
  for (const auto& lease : leases_of(guest, settings).value_or(std::vector<LeaseRequest>())) {
    if (!lease.shared && generation_in(state, lease.name) == 0) names.push_back(lease.name);
  }
  return names;
}

// The source has not stopped the guest yet, so a refusal now costs it nothing.
Result<> check_offers_can_follow(const GuestStatus& guest, const Settings& settings) {
  const State state = parse_state(guest.lock_state).value_or(State());
  const std::vector<std::string> names = exclusive_leases(guest, settings, state);
  if (names.empty()) return {};
  const auto status = look_up(names);
  if (!status)
    return failure("this host has not been able to read the leases for {} s",
                   kPatienceWithDisks / 1s);
  if (Result<> open = check_not_cordoned(*status); !open) return open;
  // libvirt sends a paused guest with the generations of its pause, even if a hook has presented
  // them since. Such a guest would arrive with no lease.
  for (const Status::Lease& lease : status->leases) {
    if (!lease.holder || lease.holder->generation <= generation_in(state, lease.name)) continue;
    const auto is_with_it = [&](const Status::Lease& sent) {
      return generation_in(state, sent.name) != 0 && sent.holder &&
             sent.holder->host_id == lease.holder->host_id;
    };
    if (!state.empty() && std::ranges::none_of(status->leases, is_with_it)) {
      // A new definition may add a <lease>, which is then taken at the switch, if it can be. But
      // the source may need an image's too, and could then not resume.
      const bool is_own = guest.arrives_with_storage() && lease.holder->host_id == status->host_id;
      if (!is_identity(lease.name) || is_own) continue;
      return failure("another guest on host {} writes one of its images, and has lease {}",
                     lease.holder->host_name, in_quotes(lease.name));
    }
    return failure(
        "lease {} has been taken since the guest was paused, so it could not follow. Resume the "
        "guest "
        "before it migrates again.",
        in_quotes(lease.name));
  }
  if (const auto disk = lost_image_disk(*status))
    return failure("this host cannot reach disk {}, which must drain at the switch", *disk);
  return {};
}

int on_started(const std::string& name) {
  const Libvirtd libvirtd;
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  const Settings settings = libvirtd.settings();
  if (!settings.locking) return 0;
  watch_for_power_offs(name);
  if (const Result<> noted = guest ? note_if_outdated(libvirtd, *guest) : Result<>(); !noted) {
    std::cerr << "Tenure: " << noted.error() << '\n';
    return 1;
  }
  if (!guest || !guest->is_arriving()) {
    const Result<> vetted =
        guest ? check_vetted(libvirtd, *guest) : failure("the guest's status cannot be read");
    const Result<> noted = vetted.and_then([&] { return note_start(libvirtd, *guest); });
    if (!noted) {
      std::cerr << "Tenure: " << noted.error() << '\n';
      return 1;
    }
    in_the_background(name, kCannotComeBack, [&] { return publish_definition(libvirtd, name); });
    return 0;
  }
  const Result<> follows = check_offers_can_follow(*guest, settings).and_then([&] {
    return take_shares(*guest, settings).map_error(sentence_for);
  });
  if (!follows) {
    std::cerr << kDriversRefusal << "Tenure: " << follows.error() << '\n';
    return 1;
  }
  if (const Result<> shut = protect_again(*guest); !shut)
    report(name, "has a device that is writable while it arrives", shut.error());
  in_the_background(name, "arrived paused, and cannot take its leases",
                    [&] { return follow_migration(libvirtd, name, guest->pid); });
  publish(libvirtd, name);
  return 0;
}

Result<> protect(const Libvirtd& libvirtd, const std::string& name,
                 const std::set<std::string>* images = nullptr) {
  const Expected<Protection> now = adopt(libvirtd, name, default_socket_path(), images);
  if (!now) return failure("{}", now.error().message);
  return now->is_sound() ? Result<>() : failure("{}", now->detail);
}

// An unguarded libvirtd marks no change, so the mark must come before it takes any command.
void mark_if_unguarded(const std::string& name) {
  const pid_t child = fork();
  if (child > 0) waitpid(child, nullptr, 0);
  if (child != 0) return;
  if (const Libvirtd libvirtd; libvirtd.lacks_preload()) publish(libvirtd, name);
  _exit(0);
}

// libvirtd would kill the guest if this failed, so it does all its work in other processes.
void on_reconnect(const std::string& name) {
  mark_if_unguarded(name);
  in_the_background(name, "lacks its leases", [&] {
    const Libvirtd libvirtd;
    return libvirtd.settings().locking ? protect(libvirtd, name) : Result<>();
  });
  if (may_have_definition(Libvirtd(), name)) watch_for_power_offs(name);
  publish(Libvirtd(), name);
}

// `tenure adopt` calls for this.
void on_adopted(const std::string& name) {
  in_the_background(name, kCannotComeBack, [&] { return publish_definition(Libvirtd(), name); });
}

// No descriptor shows that QEMU has closed one, but the status then lacks it.
void release_network_disks(const Libvirtd& libvirtd, const GuestStatus& before) {
  const FileDescriptor turn = libvirtd.take_turn(before.name);
  const std::optional<GuestStatus> now = libvirtd.status_of(before.pid);
  if (!now) return;
  const Settings settings = libvirtd.settings();
  const auto kept = leases_of(*now, settings).value_or(std::vector<LeaseRequest>());
  std::set<std::string> gone;
  for (const std::string& image : before.images) {
    if (is_address(image) && std::ranges::count(now->images, image) == 0)
      std::ranges::copy(every_lease_of(image, settings), std::inserter(gone, gone.end()));
  }
  for (const LeaseRequest& lease : kept) gone.erase(lease.name);
  // A LUN that is the target of a copy shares the lease of its name as a network disk.
  for (const std::string& image : now->images) {
    for (const std::string& whole : leases_of_wholes(image, settings)) gone.erase(whole);
  }
  if (gone.empty()) return;
  const Proxy proxy(now->pid);
  await_daemon(proxy);
  (void)proxy.release({gone.begin(), gone.end()});
}

// It follows every change for a while, and tries again: the hook of an unplug may still be
// releasing what a plug needs.
Result<> follow_plugs(const Libvirtd& libvirtd, GuestStatus seen) {
  std::set<std::string> owed;
  bool reported = false;
  Time next_try = kLongAgo;
  for (const Time end = host_now() + kPatienceWithPlugs; host_now() < end;) {
    std::this_thread::sleep_for(50ms);
    const std::optional<GuestStatus> guest = libvirtd.status(seen.name);
    if (!guest || guest->pid != seen.pid || kill(guest->pid, 0) != 0) break;
    const auto has_gone = [&](const std::string& image) {
      return is_address(image) && std::ranges::count(guest->images, image) == 0;
    };
    if (std::ranges::any_of(seen.images, has_gone)) release_network_disks(libvirtd, seen);
    const auto is_new = [&](const std::string& image) {
      return std::ranges::count(seen.images, image) == 0;
    };
    std::ranges::copy_if(guest->images, std::inserter(owed, owed.end()), is_new);
    if (std::ranges::any_of(guest->images, is_new) || (!owed.empty() && host_now() >= next_try)) {
      const Result<> taken = protect(libvirtd, seen.name, &owed);
      if (!taken && !std::exchange(reported, true)) report(seen.name, kLacksAPlugs, taken.error());
      if (taken) owed.clear();
      next_try = host_now() + 1s;
    }
    for (const std::string& image : guest->cached) {
      if (is_new(image)) drop_page_cache(image);
    }
    for (const std::string& image : guest->read_only) {
      if (is_new(image) || std::ranges::count(seen.read_only, image) != 0) continue;
      if (const Expected<> shared = share_after_pivot(libvirtd, *guest, image); !shared)
        report(seen.name, "cannot share a disk that was copied", sentence_for(shared.error()));
    }
    seen = *guest;
  }
  return {};
}

// The library calls for this, since libvirt has no hook for a hot-plug. One that fails adds
// nothing.
void on_plug(const std::string& name) {
  const Libvirtd libvirtd;
  if (const std::optional<GuestStatus> before = libvirtd.status(name))
    in_the_background(name, kLacksAPlugs, [&] { return follow_plugs(libvirtd, *before); });
}

// Only libvirtd always knows how a guest ended: the daemon is not QEMU's parent.
void log_end(const Libvirtd& libvirtd, const std::string& name) {
  const std::string reason = libvirtd.reason_for_end(name);
  if (reason.empty()) return;
  const bool crashed = reason == "crashed";
  const std::string line = fmt::format("guest {} has ended: {}", in_quotes(name),
                                       crashed                ? "it crashed, or its QEMU was killed"
                                       : reason == "shutdown" ? "it powered off"
                                                              : "libvirt stopped it, as " + reason);
  openlog(nullptr, LOG_PERROR, LOG_DAEMON);
  syslog(crashed ? LOG_WARNING : LOG_INFO, "%s", line.c_str());
}

void on_stopped(const std::string& name, const std::string& definition) {
  const Libvirtd libvirtd;
  if (const Result<> noted = note_end(libvirtd, name, definition); !noted)
    report(name, "may be restarted if this host dies before its lease is free", noted.error());
  forget_arrival(libvirtd, name);
  log_end(libvirtd, name);
  // A later hook may deactivate the guest's volumes, and libvirtd removes its status.
  libvirtd.take_turn_to_save(name);
}

// libvirtd would take any output for a new definition.
void on_migrate(const std::string& name, const std::string& definition) {
  if (const Result<> noted = note_arrival(Libvirtd(), name, definition); !noted)
    report(name, "may not be restarted if this host dies as it arrives", noted.error());
}

// The daemon is in libvirtd's PID namespace, so it sees what we see.
int on_prepare(const std::string& name, const std::string& definition) {
  const Libvirtd libvirtd;
  Changes(libvirtd, name).forget_all();
  note_processor(libvirtd, name, definition);
  const std::string guest = read_definition(definition, libvirtd.pools()).uuid;
  const Result<> unused = check_known(definition).and_then([&] {
    return with_reverts_patience(guest, [&] { return check_outputs(definition); });
  });
  if (!unused) {
    std::cerr << kDriversRefusal << "Tenure: " << unused.error() << '\n';
    return 1;
  }
  remove_lost_overlays(libvirtd, definition);
  const std::optional<std::string> disk = io_uring_disk(definition);
  if (!disk || io_rings::visible()) return 0;
  std::cerr << "Tenure: disk " << in_quotes(*disk)
            << " has io='io_uring', whose writes can outlive QEMU, and cannot be awaited in a PID "
               "namespace. Use io='native'.\n";
  return 1;
}

}  // namespace
}  // namespace tenure::libvirt

// A failure stops the guest.
int main(int argc, char** argv) {
  using namespace tenure::libvirt;
  if (argc != 5) {
    std::cerr << kUsage;
    return 2;
  }
  const std::string_view operation = argv[2];
  const std::string definition(std::istreambuf_iterator<char>(std::cin), {});
  if (operation == "prepare") return on_prepare(argv[1], definition);
  if (operation == "started") return on_started(argv[1]);
  if (operation == "migrate") on_migrate(argv[1], definition);
  if (operation == "stopped") on_stopped(argv[1], definition);
  if (operation == "reconnect") on_reconnect(argv[1]);
  if (operation == "adopted") on_adopted(argv[1]);
  if (operation == "plug") on_plug(argv[1]);
  return 0;
}
