#include "daemon/images/protector.h"

#include <sys/auxv.h>

#include <algorithm>

#include "images/read_only.h"
#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"
#include "platform/programs.h"
#include "protect/exemptions.h"

namespace tenure {
namespace {

using protect::Notes;
using protect::Permit;

constexpr Duration kLookEvery = 5s;

// It lies beside the path by which this program was run, since an upgrade replaces both.
std::string helper() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel gives it.
  return std::filesystem::path(reinterpret_cast<const char*>(getauxval(AT_EXECFN)))
      .replace_filename("tenure-protect");
}

// The rules are in the notes, so it needs no settings, which may be half edited.
Result<> run_helper(const std::string& socket, const std::vector<BlockDevice>& devices,
                    bool opens = false) {
  std::vector<std::string> words{helper(), "--config", "/dev/null", "--socket", socket};
  if (opens) words.emplace_back("--open");
  for (const BlockDevice& device : devices) words.push_back(device_path_of(device.number));
  return output_of(std::move(words), 1h).map([](const auto&) {});
}

// Returns the members that have the flag for it. Most devices are not listed, and need no helper.
Result<std::set<dev_t>> shut(const std::string& socket, const Notes& notes,
                             const BlockDevice& device) {
  notes.begin_closing(device);
  const protect::Rules rules = notes.rules().value_or(protect::Rules());
  const protect::Family family =
      device.is_still_there() ? protect::family_of(device.number) : protect::Family();
  const protect::Permits permits(family, notes);
  std::set<dev_t> members;
  for (const protect::Member& member : family) {
    if (is_listed(member, family, rules) && permits.close(member))
      members.insert(member.device.number);
  }
  return (members.empty() ? Result<>() : run_helper(socket, {device})).map([&] { return members; });
}

// A multipath map comes before its paths.
std::optional<BlockDevice> successor_of(const Notes& notes, const BlockDevice& removed) {
  const std::vector<Permit> permits = notes.permits();
  const auto permit = std::ranges::find(permits, removed, &Permit::device);
  if (permit == permits.end() || permit->identity.empty()) return std::nullopt;
  const protect::Rules rules = notes.rules().value_or(protect::Rules());
  for (const dev_t first : protect::all_families()) {
    const protect::Family family = protect::family_of(first);
    const auto is_wanted = [&](const auto& member) { return is_listed(member, family, rules); };
    if (std::ranges::none_of(family, is_wanted)) continue;
    for (const protect::Member& member : family) {
      if (protect::identity_of(member.device) == permit->identity) return member.device;
    }
  }
  return std::nullopt;
}

}  // namespace

Protector::Protector(EventLoop& loop, ImageFlags& flags, Notebook& notebook,
                     const std::string& socket, protect::Rules rules)
    : loop_(loop), flags_(flags), socket_(socket), rules_(std::move(rules)), notes_(socket) {
  if (rules_.patterns.empty() && !notes_.exist()) return;
  std::ignore = notes_.create();  // The start reports a failure.
  flags.set_protection(
      {.commit = [&notebook] { notebook.commit(); },
       .is_protected = std::bind_front(&Notes::has, notes_, Notes::Set::kProtected),
       .open =
           [socket, notes = notes_](const BlockDevice& device) {
             return notes.add({device}).and_then([&] {
               return device.is_still_there() ? run_helper(socket, {device}, true) : Result<>();
             });
           },
       .shut = std::bind_front(shut, socket, notes_),
       .successor = std::bind_front(successor_of, notes_),
       .closed = lifetime_.guard([this](const BlockDevice& device) { close(device); }),
       .look_again = lifetime_.guard([this](const BlockDevice& device) { settle_soon(device); })});
}

void Protector::start() {
  if (rules_.patterns.empty() && !notes_.exist()) return;
  if (const Result<> taken = take_over(); !taken)
    loop_.log(LogLevel::kError, "protected_devices is not applied: " + taken.error());
  settle({});
}

void Protector::set_lock_disks(std::vector<std::string> addresses) {
  rules_.lock_disks = std::move(addresses);
  if (!rules_.patterns.empty() && notes_.set_rules(rules_)) settle({});
}

// Another host has made it a lock disk, and udev hears nothing of that. A flag that the operator
// has lifted for that purpose stays off.
std::function<void(const std::string&)> Protector::opener_of_lock_disks() const {
  return [socket = socket_, notes = notes_](const std::string& address) {
    if (!notes.exist()) return;
    const Location found = locate(address, "/");
    if (found.kind == Location::Kind::kDevice && is_read_only(found.device.number) &&
        notes.has(Notes::Set::kProtected, found.device))
      std::ignore = run_helper(socket, {found.device});  // The open reports a flag that stays.
  };
}

// The permits come first: a new rule may list the device of a guest that runs.
Result<> Protector::take_over() {
  const std::set<BlockDevice> in_use = flags_.devices_of_grants();
  Result<> noted = notes_.create();
  for (const BlockDevice& device : in_use)
    noted = noted.and_then([&] { return notes_.add({device}); });
  for (const Permit& permit : notes_.permits()) {
    if (permit.process == 0 && !in_use.contains(permit.device)) notes_.remove(permit);
  }
  return noted.and_then([&] { return notes_.set_rules(rules_); });
}

void Protector::close(const BlockDevice& device) {
  notes_.remove({device});
  notes_.remove({device, Permit::Kind::kClosing});
  settle_soon(device);
}

// Settling reads the device. So that a dead array's devices hold up no grant, one thread does it.
// One that has been removed may be back under any number.
void Protector::settle_soon(const BlockDevice& device) {
  are_all_due_ |= !device.is_still_there();
  std::ignore = notes_.put(Notes::Set::kUnsettled, device, true);
  is_due_ = true;
  if (!is_settling_) look_again_.set(host_now());
}

void Protector::settle(std::vector<BlockDevice> devices) {
  is_settling_ = true;
  threads_.run(IoThreads::Turn::kFirst, [this, socket = socket_, devices = std::move(devices)] {
    return [this, settled = run_helper(socket, devices)] {
      const std::string why = settled ? "" : settled.error();
      if (std::exchange(last_failure_, why) != why && !settled)
        loop_.log(LogLevel::kWarning, "a protected device may be writable: " + why);
      is_settling_ = false;
      look_again_.set(host_now() + (is_due_ ? Duration() : kLookEvery));
    };
  });
}

void Protector::settle_the_unsettled() {
  if (is_settling_) return;
  is_due_ = false;
  if (std::exchange(are_all_due_, false)) return settle({});
  std::vector<BlockDevice> devices = notes_.all_in(Notes::Set::kUnsettled);
  devices.empty() ? look_again_.set(host_now() + kLookEvery) : settle(std::move(devices));
}

Result<> check_can_protect(const std::vector<std::string>& patterns) {
  if (patterns.empty()) return {};
  if (geteuid() != 0) return failure("protected_devices needs tenured to run as root");
  if (access(helper().c_str(), X_OK) != 0)
    return failure("protected_devices needs the program {}", helper());
  return {};
}

}  // namespace tenure
