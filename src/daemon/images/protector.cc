#include "daemon/images/protector.h"

#include <sys/auxv.h>

#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"
#include "platform/programs.h"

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
       .closed = lifetime_.guard([this](const BlockDevice& device) { close(device); })});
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

// The permits come first: a new rule may list the device of a guest that runs.
Result<> Protector::take_over() {
  const std::set<BlockDevice> in_use = flags_.devices_of_grants();
  Result<> noted = notes_.create();
  for (const BlockDevice& device : in_use)
    noted = noted.and_then([&] { return notes_.add({device}); });
  for (const Permit& permit : notes_.permits()) {
    if (permit.kind == Permit::Kind::kLease && !in_use.contains(permit.device))
      notes_.remove(permit);
  }
  return noted.and_then([&] { return notes_.set_rules(rules_); });
}

// Settling reads the device. So that a dead array's devices hold up no grant, one thread does it.
void Protector::close(const BlockDevice& device) {
  notes_.remove({device});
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
