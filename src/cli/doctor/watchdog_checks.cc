#include "cli/doctor/doctor.h"
#include "platform/small_files.h"
#include "watchdog/devices/drivers.h"
#include "watchdog/devices/parking.h"
#include "watchdog/resets/notes.h"

namespace tenure::doctor {
namespace {

// The feeder's refusals are a sentence, and then its remedy.
void refuse(Check& check, const std::string& refusal) {
  const size_t stop = refusal.rfind(". ");
  check.fail(refusal.substr(0, stop), stop == std::string::npos ? "" : refusal.substr(stop + 2));
}

void check_user(Check& check, const Machine& machine, const std::string& path,
                const DeviceFacts& facts) {
  const std::string device = fmt::format("{} ({})", path, facts.identity);
  if (!facts.running) return check.ok(device + " is free");
  const std::optional<DeviceUser> user = find_device_user(path, machine.root);
  if (user && user->name == "tenure-watchdog")
    return check.ok(device + " is fed by tenure-watchdog");
  if (user) {
    return check.fail(
        fmt::format("{} is busy: {} (process {}) has it open", device, user->name, user->pid),
        user->remedy());
  }
  if (!machine.privileged) {
    return check.warn(device + " is running, and only root can see who feeds it",
                      "Run this as root");
  }
  check.fail(device + " is running and nobody feeds it, so this host is about to be reset",
             Parking::is_parked(facts) ? "Start tenure-watchdog, which will take it over"
                                       : "Let it happen: peers may already count on the reset");
}

void check_chip(Check& check, const DeviceFacts& facts) {
  if (facts.is_softdog()) {
    check.warn("softdog is a timer that a hung kernel may never fire", "Use a hardware watchdog");
  }
  if (allowance(facts, 1s) >= 2s)
    check.ok("the chip may be one that counts each timeout twice, which is allowed for");
  if (facts.nowayout)
    check.ok("it has nowayout, so tenure-watchdog must keep running once it has armed");
  if (facts.caused_last_boot) check.ok("the chip reports that it caused the last boot");
  if (const std::string early = first_line(facts.folder / "pretimeout");
      !early.empty() && early != "0") {
    check.warn(
        fmt::format(
            "its pretimeout can panic the kernel {} s early, and some drivers then stop the timer",
            early),
        "Turn the pretimeout off in the driver's options or the firmware");
  }
}

}  // namespace

void check_watchdog(const Machine& machine, const Config& config, Findings& findings) {
  Check check(findings, "watchdog");
  if (!config.watchdog_device) {
    return check.fail("no device is named", "Set watchdog.device in tenure.toml");
  }
  const Result<DeviceFacts> facts = inspect_device(*config.watchdog_device, machine.root);
  if (!facts) return refuse(check, facts.error());
  const Result<> fit = check_not_inert(*facts, config.allow_softdog, read_kernel_log, machine.root);
  if (!fit) return refuse(check, fit.error());
  check_user(check, machine, *config.watchdog_device, *facts);
  check_chip(check, *facts);
  const Result<> kept = check_never_stopped(*facts, machine.root);
  kept ? check.ok("the kernel leaves it running at a reboot, a halt or a panic")
       : refuse(check, kept.error());
}

void check_last_reset(const std::string& state_dir, Findings& findings) {
  Check check(findings, "last-reset");
  std::error_code error;
  if (const std::filesystem::directory_iterator listing(state_dir, error); error) {
    return check.warn(
        fmt::format("cannot read the notes on resets in {}: {}", state_dir, error.message()),
        "Give tenured, tenure-watchdog and this command the same --state-dir");
  }
  const std::optional<Reset> reset = Notes(state_dir).last_reset();
  if (!reset) return check.ok("none is on record");
  if (!reset->last_boot) return check.ok(reset->sentence);
  check.warn(reset->sentence,
             reset->test
                 ? "None, if that was within the time allowed. Otherwise use another device"
                 : "Mend the cause. For more, run: journalctl -b -1 -u tenured -u tenure-watchdog");
}

}  // namespace tenure::doctor
