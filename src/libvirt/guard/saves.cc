#include "libvirt/guard/saves.h"

#include <syslog.h>

#include <algorithm>
#include <thread>

#include "base/in_quotes.h"
#include "base/time.h"
#include "libvirt/guard/caller.h"
#include "libvirt/guest_leases.h"
#include "libvirt/saved_guests.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;
using Holdings = std::vector<Holding>;

// Giving up costs the guest its memory.
constexpr Duration kPatienceWithOffers = 3 * Proxy::kLongestWait;

// It rides out a restart of the daemon, or a stall of the disks.
template <typename Call>
auto insist(Duration patience, const Call& call) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (;; std::this_thread::sleep_for(100ms)) {
    auto outcome = call();
    if (outcome || outcome.error().code == ErrorCode::kRefused ||
        outcome.error().code == ErrorCode::kOutdated || std::chrono::steady_clock::now() > deadline)
      return outcome;
  }
}

// One that was taken afresh would not show that nobody had come between.
Expected<> check_all_held(const GuestStatus& guest, const Settings& settings,
                          const Holdings& holdings) {
  return lacking_leases(guest, settings, holdings).and_then([](const auto& lacking) -> Expected<> {
    const auto lease = std::ranges::find(lacking, false, &LeaseRequest::shared);
    if (lease == lacking.end()) return {};
    return tl::make_unexpected(as_refusal("it lacks lease " + in_quotes(lease->name)));
  });
}

// A pause since `holdings` were listed may have offered newer grants.
Expected<> take_over_from(GuestStatus guest, const Settings& settings, const Holdings& holdings) {
  const State paused = parse_state(guest.lock_state).value_or(State());
  State offers;
  for (const Holding& held : holdings) {
    const uint64_t newest = std::max(held.generation, generation_in(paused, held.name));
    offers.emplace_back(held.name, held.shared ? kShared : newest);
  }
  guest.state = "paused";
  guest.lock_state = format_state(offers);
  const auto take = [&] {
    return take_leases(guest, settings, Proxy(getpid()), Proxy::kLongestWait);
  };
  return check_all_held(guest, settings, holdings).and_then([&] {
    return insist(kPatienceWithOffers, take);
  });
}

// The save offers the leases of a guest that runs. One that has been paused since it got them has
// made no offer.
bool owes_offers(const GuestStatus& guest, const Holdings& holdings) {
  const auto is_kept = [](const Holding& held) { return !held.shared && !held.offered; };
  return guest.state != "running" && std::ranges::any_of(holdings, is_kept);
}

Expected<Holdings> prepare(const GuestStatus& guest, const Settings& settings) {
  const Proxy proxy(guest.pid);
  return insist(kWaitForResume, [&] {
    return proxy.list().and_then([&](const Holdings& holdings) {
      return check_all_held(guest, settings, holdings)
          .and_then([&] { return owes_offers(guest, holdings) ? proxy.offer_all() : Expected<>(); })
          .map([&] { return holdings; });
    });
  });
}

fs::file_time_type written(const fs::path& file) {
  std::error_code missing;
  return fs::last_write_time(file, missing);
}

// libvirtd has closed the file before it ends QEMU. The guest may also have ended in another way,
// and left the file of an earlier save as it was.
Result<> follow(const Libvirtd& libvirtd, const GuestStatus& before, const Holdings& holdings,
                const fs::path& file) {
  const fs::file_time_type earlier = written(file);
  let_it_begin();
  const Libvirtd::Qemu qemu{before.name, before.pid};
  for (bool over = false; qemu.runs(); over = is_over_within(20ms)) {
    if (!over) continue;
    if (owes_offers(before, holdings)) (void)Proxy(qemu.pid).take_back(kWaitForResume);
    return {};
  }
  const std::optional<GuestStatus> guest = libvirtd.status(qemu.guest);
  if (!guest || guest->pid != qemu.pid || !guest->is_being_saved() || written(file) == earlier)
    return {};
  std::error_code ignored;
  fs::remove(libvirtd.note_of_save(qemu.guest), ignored);
  return take_over_from(*guest, libvirtd.settings(), holdings)
      .map_error(sentence_for)
      .and_then([&] { return note_save(libvirtd, *guest, file); });
}

}  // namespace

Result<> guard_save(const std::string& name, const fs::path& file) {
  const Libvirtd libvirtd;
  FileDescriptor turn_to_change = libvirtd.take_turn(name);  // The hook may be changing leases.
  FileDescriptor turn = libvirtd.take_turn_to_save(name);
  const Settings settings = libvirtd.settings();
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  if (!settings.locking || !guest || !needs_note(libvirtd, *guest)) {
    turn = FileDescriptor();
    turn_to_change = FileDescriptor();
    let_it_run();
    return {};
  }
  if (std::error_code missing; is_other(fs::status(file, missing))) {
    return failure(
        "{} is not a file and keeps no date, so its restore could not be checked. Save to a file, "
        "or skip the check by creating {}",
        in_quotes(file.native()), in_quotes(libvirtd.leave_to_restore(name).native()));
  }
  if (!Libvirtd::Qemu{name, guest->pid}.runs() || guest->is_arriving() || guest->is_leaving())
    return failure("guest {} is just starting, stopping or migrating", in_quotes(name));
  const Expected<Holdings> holdings = prepare(*guest, settings);
  if (!holdings) {
    return failure("guest {} could not be restored from a save made now: {}. See tenure doctor",
                   in_quotes(name), sentence_for(holdings.error()));
  }
  if (const Result<> noted = follow(libvirtd, *guest, *holdings, file); !noted) {
    const std::string line =
        fmt::format("the save of guest {} cannot be noted: {}", in_quotes(name), noted.error());
    syslog(LOG_DAEMON | LOG_ERR, "%s", line.c_str());
  }
  return {};
}

}  // namespace tenure::libvirt
