// Sets and clears the flags of protected devices: see settle.h. It is a program of its own since
// udev runs it, from the initramfs on, and since a stalled device must not hold up the daemon.

#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "config/option.h"
#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"
#include "platform/small_files.h"
#include "protect/exemptions.h"
#include "protect/settle.h"

namespace tenure::protect {
namespace {

int report(const Result<>& outcome) {
  if (!outcome) fmt::print(stderr, "tenure-protect: {}\n", outcome.error());
  return outcome ? 0 : 1;
}

// A daemon clears only the flags that it knows of. So once one has run, an edit of the settings
// counts only from its reload. One of 0.4.1 notes no rules, and nor does one that has none.
Rules rules_in_force(const Config& config, const Notes& notes) {
  if (std::optional<Rules> noted = notes.rules()) return *noted;
  if (access(config.socket.c_str(), F_OK) == 0) return {};
  return {config.protected_devices, config.disks};
}

// udev has another event for such a volume once LVM has wiped it.
Result<> settle_unless_new(const Family& family, const Rules& rules, const Notes& notes) {
  if (!family.empty() && family.front().is_being_made &&
      !notes.has(Notes::Set::kProtected, family.front().device))
    return notes.put(Notes::Set::kUnsettled, family.front().device, false);
  return settle(family, rules, notes).map([](bool) {});
}

// Each gets a process, so that one which has stalled holds up the others only for a moment.
int settle_each(const std::vector<dev_t>& devices, const Rules& rules, const Notes& notes) {
  std::map<pid_t, dev_t> running;
  int result = 0;
  const auto await = [&](Duration patience, const auto& is_enough) {
    for (const Time limit = host_now() + patience; !is_enough() && host_now() < limit;) {
      int status = 0;
      if (running.erase(waitpid(-1, &status, WNOHANG)) == 0) std::this_thread::sleep_for(200us);
      if (status != 0) result = 1;
    }
  };
  for (const dev_t device : devices) {
    const pid_t child = fork();
    if (child == 0) _exit(report(settle_unless_new(family_of(device), rules, notes)));
    if (child < 0) return report(failure("cannot start a process: {}", std::strerror(errno)));
    running[child] = device;
    await(1s, [&] { return !running.contains(child); });
  }
  await(30s, [&] { return running.empty(); });
  for (const auto& [child, device] : running)
    result = report(failure("{} does not answer", device_path_of(device)));
  return result;
}

// udev's rule has judged the device of its event, and another may have that number by now.
bool is_of_this_event(const Member& member) {
  const char* const of_event = std::getenv("DISKSEQ");
  const std::string own = first_line(member.folder / "diskseq");
  return of_event == nullptr || own.empty() || own == of_event;
}

// udev has not yet made the links of the device that it asks about.
int settle_for_udev(dev_t device, const Rules& rules, const Notes& notes) {
  if (rules.patterns.empty() && !notes.exist()) return 1;
  Family family = family_of(device);
  for (Member& member : family) {
    if (member.device.number != device) continue;
    if (!is_of_this_event(member)) return 1;
    const char* const variable = std::getenv("DEVLINKS");
    std::istringstream links(variable != nullptr ? variable : "");
    for (std::string link; links >> link;) member.names.push_back(link);
  }
  const Result<bool> is_protected = settle(family, rules, notes);
  return report(is_protected.map([](bool) {})) != 0 || !*is_protected ? 1 : 0;
}

// A host could not boot if its root had the flag.
int check_for_initramfs(const Rules& rules) {
  for (const dev_t device : all_families()) {
    const Family family = family_of(device);
    for (const Member& member : family) {
      if (is_listed(member, family, rules) && (has_system_files(member) || is_swap(member)))
        return report(failure("protected_devices lists {}, which the system is on", member.node()));
    }
  }
  return rules.patterns.empty() ? 1 : 0;
}

}  // namespace
}  // namespace tenure::protect

int main(int argc, char** argv) {
  using namespace tenure;
  using namespace tenure::protect;
  CLI::App app("Makes protected devices read-only, unless this host has their leases.",
               "tenure-protect");
  app.set_version_flag("--version", TENURE_VERSION);
  Config config;
  std::vector<std::string> paths;
  add_config_option(app, config, BadKeys::kSkipBadLinesToo);
  add_socket_option(app, config, "The daemon's socket");
  app.add_option("device", paths, "Those to look at (default: all)");
  const auto* const udev = app.add_flag("--udev")->group("");
  const auto* const opens = app.add_flag("--open")->group("");
  const auto* const initramfs = app.add_flag("--check-initramfs")->group("");
  app.footer(
      "udev and tenured run it. Run it yourself to undo a `blockdev --setrw`.\n"
      "Exit status: 0, or 1 if a flag could not be changed, 2 for bad options.");
  sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);  // The daemon's threads block them all.
  std::vector<dev_t> devices;
  try {
    parse_words(app, {argv + 1, argv + argc});
    for (const std::string& path : paths) {
      const Location found = locate(path, "/");
      if (found.kind != Location::Kind::kDevice)
        throw CLI::ValidationError(printable(path) + " is no block device");
      devices.push_back(found.device.number);
    }
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  if (*initramfs) return check_for_initramfs({config.protected_devices, config.disks});
  const Notes notes(config.socket);
  const Rules rules = rules_in_force(config, notes);
  if (*udev && devices.size() == 1) return settle_for_udev(devices[0], rules, notes);
  if (*opens && devices.size() == 1) {
    const Family family = family_of(devices[0]);
    if (report(open_up(family, notes)) != 0) return 1;
    // A grant should not wait for a read of a device that is known.
    if (notes.has(Notes::Set::kProtected, BlockDevice::with_number(devices[0]))) return 0;
  }
  return settle_each(devices.empty() ? all_families() : devices, rules, notes);
}
