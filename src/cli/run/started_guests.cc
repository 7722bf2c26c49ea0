#include "cli/run/started_guests.h"

#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/in_quotes.h"
#include "base/time.h"
#include "cli/messages.h"
#include "wire/mark.h"

namespace tenure::cli {
namespace {

// A QEMU with a mark has leases through the lock manager, or belongs to another `tenure run`.
bool is_marked(pid_t pid) { return wire::has_a_clients_mark(pid); }

// The daemon then takes it for our descendant, even if we are killed. Only root can do this.
bool give_our_mark(pid_t pid) {
  rlimit mark{};
  return getrlimit(RLIMIT_LOCKS, &mark) == 0 && prlimit(pid, RLIMIT_LOCKS, &mark, nullptr) == 0;
}

// As in sh -c "virsh start 'vm'; echo done".
bool script_names(const std::string& word, const std::string& guest) {
  const auto parts = [](char letter) { return std::strchr(" \t\n'\";&|()", letter) != nullptr; };
  for (size_t at = word.find(guest, 1); at != std::string::npos; at = word.find(guest, at + 1)) {
    if (parts(word[at - 1]) && parts(word[at + guest.size()])) return true;
  }
  return false;
}

}  // namespace

StartedGuests::StartedGuests(const Job& job) : job_(job), before_(libvirtd_.pid_files()) {
  std::ranges::copy_if(before_, std::back_inserter(paused_before_),
                       [this](const Qemu& qemu) { return is_named(qemu) && is_paused(qemu); });
}

bool StartedGuests::is_paused(const Qemu& qemu) const {
  const std::optional<libvirt::GuestStatus> status = libvirtd_.status(qemu.guest);
  return status && status->state == "paused";
}

bool StartedGuests::is_new(const Qemu& qemu) const {
  return std::ranges::count(before_, qemu) == 0 ||
         (std::ranges::count(paused_before_, qemu) != 0 && !is_paused(qemu));
}

bool StartedGuests::is_named(const Qemu& qemu) const {
  const auto names_it = [&](const std::string& word) {
    return word == qemu.guest || word.ends_with("/" + qemu.guest) || script_names(word, qemu.guest);
  };
  return std::ranges::any_of(job_.leases, names_it, &LeaseRequest::name) ||
         std::ranges::any_of(job_.command, names_it);
}

void StartedGuests::await(Ending& ending) const {
  std::vector<Qemu> guests = libvirtd_.pid_files();
  std::erase_if(guests, [&](const Qemu& qemu) { return !is_new(qemu) || !qemu.runs(); });
  const bool named = std::ranges::any_of(guests, [&](const Qemu& qemu) { return is_named(qemu); });
  // The lock manager's leases do not keep out a host that still asks only for ours.
  const bool takes_over_marks = named && libvirtd_.settings().locking;
  std::erase_if(guests, [&](const Qemu& qemu) {
    return named != is_named(qemu) || (is_marked(qemu.pid) && !takes_over_marks);
  });
  if (guests.empty()) return;

  bool daemon_follows = named;
  for (const Qemu& qemu : guests) {
    if (named && !give_our_mark(qemu.pid)) daemon_follows = false;
    say(fmt::format("waiting for guest {}, which libvirt has started without this run's leases",
                    in_quotes(qemu.guest)));
  }
  ending.writes = Writes::kAborted;
  // If only we keep the leases for the command's own guest, no signal makes us stop.
  const bool may_stop = daemon_follows || !named;
  while (!guests.empty() && !(may_stop && (ending.left_running || signal_pending()))) {
    std::this_thread::sleep_for(100ms);
    std::erase_if(
        guests, [&](const Qemu& qemu) { return !qemu.runs() || (!named && is_marked(qemu.pid)); });
  }
  if (guests.empty()) return;
  if (named) {
    ending.left_running = true;
    ending.left_only_mounts = false;
  } else {
    say(fmt::format("no longer waiting for guest {}, which runs on", in_quotes(guests[0].guest)));
  }
}

}  // namespace tenure::cli
