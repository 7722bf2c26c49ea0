#include "cli/run/started_guests.h"

#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <regex>
#include <thread>

#include "base/in_quotes.h"
#include "base/time.h"
#include "cli/messages.h"
#include "libvirt/programs.h"
#include "platform/clock.h"
#include "platform/parents.h"
#include "platform/small_files.h"
#include "wire/mark.h"

namespace tenure::cli {
namespace {

// Another's mark shows leases through the lock manager, or those of another `tenure run`.
bool is_marked(pid_t pid) {
  return wire::has_a_clients_mark(pid) && wire::read_mark(pid) != wire::read_mark(getpid());
}

// The daemon then takes it for our descendant, even if the keeper is killed. Only root can do this.
void give_our_mark(pid_t pid) {
  rlimit mark{};
  if (getrlimit(RLIMIT_LOCKS, &mark) == 0) prlimit(pid, RLIMIT_LOCKS, &mark, nullptr);
}

// As in sh -c "virsh start 'vm'; echo done".
bool script_names(const std::string& word, const std::string& guest) {
  const auto parts = [](char letter) { return std::strchr(" \t\n'\";&|()", letter) != nullptr; };
  for (size_t at = word.find(guest, 1); at != std::string::npos; at = word.find(guest, at + 1)) {
    if (parts(word[at - 1]) && parts(word[at + guest.size()])) return true;
  }
  return false;
}

bool descends_from_any(const std::vector<pid_t>& processes) {
  for (pid_t pid = getppid(); pid > 1 && !processes.empty(); pid = parent_of(pid)) {
    if (std::ranges::count(processes, pid) != 0) return true;
  }
  return false;
}

// No file shows the first steps of a start, during which libvirtd may not answer.
bool may_be_active(const std::string& guest) {
  constexpr Duration kPatience = 10s;
  const Time deadline = host_now() + kPatience;
  const Result<std::string> id = output_of(
      {system_root() / "usr/bin/virsh", "-rc", "qemu:///system", "domid", "--domain", guest},
      kPatience);
  // Its settings may add other lines.
  return id ? std::regex_search(*id, std::regex("(^|\n)[0-9]+\n")) : host_now() >= deadline;
}

bool is_a_uuid(const std::string& word) {
  return word.size() == 36 && word.find_first_not_of("0123456789abcdefABCDEF-") == word.npos;
}

// virsh takes a UUID in either case.
bool is_uuid_of(const libvirt::Libvirtd& libvirtd, const std::string& guest,
                const std::string& word) {
  if (!is_a_uuid(word)) return false;
  const std::optional<libvirt::GuestStatus> status = libvirtd.status(guest);
  return status && strcasecmp(status->uuid.c_str(), word.c_str()) == 0;
}

}  // namespace

StartedGuests::StartedGuests(const Job& job)
    : job_(job),
      before_(libvirtd_.pid_files()),
      is_in_a_hook_(descends_from_any(libvirtd_.daemons())) {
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
    return word == qemu.guest || word.ends_with("/" + qemu.guest) ||
           script_names(word, qemu.guest) ||
           is_uuid_of(libvirtd_, qemu.guest, std::filesystem::path(word).filename());
  };
  return std::ranges::any_of(job_.leases, names_it, &LeaseRequest::name) ||
         std::ranges::any_of(job_.command, names_it);
}

// A guest that has no definition can be known only by its lease.
std::set<std::string> StartedGuests::yet_to_start() const {
  std::set<std::string> names;
  for (const std::filesystem::path& file : entries_of(system_root() / "etc/libvirt/qemu")) {
    if (file.extension() == ".xml" && is_named({file.stem()})) names.insert(file.stem());
  }
  const auto has_virsh = [](const std::string& word) { return word.find("virsh") != word.npos; };
  if (std::ranges::any_of(job_.command, has_virsh)) {
    for (const LeaseRequest& lease : job_.leases) {
      // Only root can tell whether a UUID is that of a guest which runs already.
      const std::string name = std::filesystem::path(lease.name).filename();
      if (geteuid() == 0 || !is_a_uuid(name)) names.insert(name);
    }
  }
  for (const Qemu& qemu : libvirtd_.pid_files()) {
    if (std::ranges::count(before_, qemu) == 0 && !qemu.runs()) continue;
    std::erase_if(names, [&](const std::string& name) {
      return name == qemu.guest || is_uuid_of(libvirtd_, qemu.guest, name);
    });
  }
  names.erase("");
  return names;
}

bool StartedGuests::may_ask() const { return !is_in_a_hook_ && !libvirtd_.daemons().empty(); }

bool StartedGuests::may_be_starting() const {
  return may_ask() && std::ranges::any_of(yet_to_start(), may_be_active);
}

StartedGuests::Awaited StartedGuests::awaited() const {
  std::vector<Qemu> guests = libvirtd_.pid_files();
  std::erase_if(guests, [&](const Qemu& qemu) { return !is_new(qemu) || !qemu.runs(); });
  const bool named = std::ranges::any_of(guests, [&](const Qemu& qemu) { return is_named(qemu); });
  // A named one counts whoever else guards it, since another host may ask only for our leases.
  std::erase_if(guests,
                [&](const Qemu& qemu) { return named ? !is_named(qemu) : is_marked(qemu.pid); });
  return {std::move(guests), named};
}

std::vector<StartedGuests::Qemu> StartedGuests::claim() const {
  const Awaited found = awaited();
  if (!found.named) return {};
  // A process has one mark. Another run needs its own there, and the lock manager does not.
  for (const Qemu& qemu : found.guests) {
    if (!is_marked(qemu.pid) || libvirtd_.settings().locking) give_our_mark(qemu.pid);
  }
  return found.guests;
}

void StartedGuests::follow(std::vector<Qemu>& guests) const {
  std::vector<Qemu> left;
  for (const Qemu& qemu : guests) {
    const std::vector<Qemu> all = qemu.runs() ? std::vector{qemu} : libvirtd_.qemus();
    if (const auto now = std::ranges::find(all, qemu.guest, &Qemu::guest); now != all.end()) {
      left.push_back(*now);
    } else if (may_ask() && may_be_active(qemu.guest)) {
      left.push_back(qemu);
    }
  }
  guests = std::move(left);
}

void StartedGuests::announce(const std::vector<Qemu>& guests) {
  for (const Qemu& qemu : guests) {
    say(fmt::format("waiting for guest {}, which libvirt has started without this run's leases",
                    in_quotes(qemu.guest)));
  }
}

void StartedGuests::await_unnamed(Ending& ending) const {
  // The keeper may have been killed, or have yet to look.
  if (ending.left_running) claim();
  auto [guests, named] = awaited();
  if (named || ending.had_named_guests || guests.empty()) return;
  announce(guests);
  ending.writes = Writes::kAborted;
  while (!guests.empty() && !ending.left_running && !signal_pending()) {
    std::this_thread::sleep_for(100ms);
    follow(guests);
    std::erase_if(guests, [](const Qemu& qemu) { return is_marked(qemu.pid); });
  }
  if (!guests.empty())
    say(fmt::format("no longer waiting for guest {}, which runs on", in_quotes(guests[0].guest)));
}

}  // namespace tenure::cli
