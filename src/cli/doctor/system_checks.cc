#include <iterator>
#include <sstream>

#include "cli/doctor/doctor.h"
#include "platform/small_files.h"

namespace tenure::doctor {
namespace {

bool runs_systemd(const Machine& machine) {
  std::error_code ignored;
  return is_directory(machine.root / "run/systemd/system", ignored);
}

// The last value that lines such as "Key = value" give it.
std::optional<std::string> setting(const std::string& text, std::string_view key) {
  std::optional<std::string> value;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::erase_if(line, [](unsigned char c) { return std::isspace(c) != 0; });
    if (line.starts_with(fmt::format("{}=", key))) value = line.substr(key.size() + 1);
  }
  return value;
}

bool is_off(const std::string& value) {
  return value == "0" || value == "no" || value == "false" || value == "off" || value == "infinity";
}

// Opening the device feeds it, and systemd's timeout for a reboot is ten minutes.
void check_systemd_watchdogs(const Machine& machine, Check check) {
  if (!runs_systemd(machine)) return check.ok("systemd is not running");
  const std::string shown = machine.output_of("systemctl show");
  bool all_off = true;
  for (const std::string_view when : {"Runtime", "Reboot", "KExec"}) {
    const auto value = setting(shown, fmt::format("{}WatchdogUSec", when));
    if (!value)
      return check.warn("cannot read systemd's settings", "See why `systemctl show` fails");
    if (is_off(*value)) continue;
    all_off = false;
    check.fail(
        fmt::format("{}WatchdogSec is {}, so systemd can take the device and put off a reset", when,
                    *value),
        fmt::format(
            "Set {}WatchdogSec=off under [Manager] in /etc/systemd/system.conf.d/zz-tenure.conf, "
            "and run: systemctl daemon-reexec",
            when));
  }
  if (all_off) check.ok("systemd leaves the device alone");
}

// They would open the device once a dead feeder had let it go.
void check_other_feeders(const Machine& machine, Check check) {
  bool found = false;
  for (const auto& process : entries_of(machine.root / "proc")) {
    const std::string name = first_line(process / "comm");
    if (name != "watchdog" && name != "wd_keepalive" && name != "wdmd" && name != "sbd" &&
        name != "watchdog-mux")
      continue;
    found = true;
    check.warn(
        fmt::format(
            "{} (process {}) is running, and would cancel a reset if it opened Tenure's device",
            name, process.filename().string()),
        fmt::format("Stop and disable {}, unless it has a device of its own", name));
  }
  if (!found) check.ok("no other watchdog daemon is running");
}

bool sleep_is_forbidden(const Machine& machine) {
  if (!runs_systemd(machine)) return false;
  if (machine.output_of("systemctl is-enabled sleep.target").starts_with("masked")) return true;
  const std::string config = machine.output_of("systemd-analyze cat-config systemd/sleep.conf");
  const auto off = [&](std::string_view key, const char* usual) {
    return is_off(setting(config, key).value_or(usual));
  };
  return off("AllowSuspend", "yes") && off("AllowHibernation", "yes") &&
         off("AllowHybridSleep", "no") && off("AllowSuspendThenHibernate", "no");
}

void check_suspend(const Machine& machine, Check check) {
  if (first_line(machine.root / "sys/power/state").empty())
    return check.ok("the kernel cannot suspend");
  if (sleep_is_forbidden(machine)) return check.ok("systemd will neither suspend nor hibernate");
  check.fail(
      "this host can suspend, which stops its clock and its watchdog while its leases move on",
      runs_systemd(machine)
          ? "Run: systemctl mask sleep.target"
          : "Let nothing write to /sys/power/state, or use a kernel without CONFIG_SUSPEND");
}

void check_kdump(const Machine& machine, Check check) {
  if (first_line(machine.root / "sys/kernel/kexec_crash_loaded") != "1")
    return check.ok("no crash kernel is loaded");
  check.warn(
      "the watchdog will cut a crash dump short, unless the crash kernel stops it, which is unsafe",
      "Keep the watchdog's driver out of the crash kernel's initramfs, and expect only short "
      "dumps");
}

void check_clock(const Machine& machine, Check check) {
  const std::string source =
      first_line(machine.root / "sys/devices/system/clocksource/clocksource0/current_clocksource");
  if (source.ends_with("jiffies")) {
    return check.fail("the clock counts interrupts, and loses time when they are missed",
                      "Boot with a clocksource such as tsc or hpet");
  }
  if (source.empty()) return check.warn("cannot tell which clock the kernel uses", "Mount /sys");
  std::ifstream processors(machine.root / "proc/cpuinfo");
  if (std::find(std::istream_iterator<std::string>(processors), {}, "hypervisor") ==
      std::istream_iterator<std::string>()) {
    return check.ok("the clock is " + source);
  }
  check.warn("this host is a virtual machine, whose clock and watchdog stop while it is paused",
             "Never pause, save or snapshot it while it holds leases, and set its watchdog's "
             "action to reset");
}

void check_kernel(const Machine& machine, Check check) {
  const std::string release = first_line(machine.root / "proc/sys/kernel/osrelease");
  std::pair<int, int> version;
  char dot = 0;
  std::istringstream(release) >> version.first >> dot >> version.second;
  if (version >= std::pair(6, 1)) return check.ok("Linux " + release);
  check.fail(fmt::format("Linux {} lacks calls that Tenure uses", release),
             "Boot Linux 6.1 or later");
}

void check_cgroups(const Machine& machine, Check check) {
  std::ifstream mounts(machine.root / "proc/self/mounts");
  for (std::string line; std::getline(mounts, line);) {
    if (line.find(" cgroup2 rw") != std::string::npos)
      return check.ok("cgroup v2 can enclose holders");
  }
  check.warn("no cgroup v2 hierarchy is writable, so a privileged holder's child can escape notice",
             "Boot with systemd.unified_cgroup_hierarchy=1, or mount cgroup2");
}

}  // namespace

void check_system(const Machine& machine, Findings& findings) {
  check_systemd_watchdogs(machine, {findings, "systemd-watchdog"});
  check_other_feeders(machine, {findings, "other-watchdogs"});
  check_suspend(machine, {findings, "suspend"});
  check_kdump(machine, {findings, "kdump"});
  check_clock(machine, {findings, "clock"});
  check_kernel(machine, {findings, "kernel"});
  check_cgroups(machine, {findings, "cgroups"});
}

}  // namespace tenure::doctor
