#include "watchdog/devices/drivers.h"

#include <algorithm>
#include <array>

#include "platform/small_files.h"

namespace tenure {
namespace {

constexpr std::string_view kHpe = "HPE iLO2+ HW Watchdog Timer";

constexpr auto kCountOnce = std::to_array<std::string_view>(
    {kHpe, "i6300ESB timer", "Software Watchdog", "SP5100 TCO timer", "xen_wdt"});

// Each has a shutdown hook of its own, which stops the timer or lengthens it.
constexpr auto kStopThemselves = std::to_array<std::string_view>(
    {"Hardware Watchdog for TXx9", "imx2+ watchdog", "Mediatek Watchdog", "MEN A21 Watchdog",
     "menf21bmc_wdt", "OMAP Watchdog", "Orion Watchdog", "RAVE SP Watchdog", "S3C2410 Watchdog",
     "SH WDT", "StarFive Watchdog", "STMP3XXX RTC Watchdog"});

// Each has WDIOF_ALARMONLY.
constexpr auto kOnlyAlarm = std::to_array<std::string_view>({"iamt_wdt", "mlx-wdt-aux"});

// An option that keeps the chip from resetting the host. sysfs does not have it, so only the line
// that the driver logs as it loads shows how it is set.
struct HiddenOption {
  std::string_view identity;
  std::string_view module;
  std::string_view remedy;
  std::string_view line;
  std::string_view if_it_resets;
};
constexpr auto kHiddenOptions = std::to_array<HiddenOption>({
    {"Software Watchdog", "softdog", "soft_noboot=0", "softdog: initialized.", " soft_noboot=0 "},
    {"IT87 WDT", "it87_wdt", "testmode=0", "it87_wdt: Chip IT", " testmode=0)"},
    {"MPC8xxx", "mpc8xxx_wdt", "reset=1", "WDT driver for MPC8xxx initialized.", " mode:reset "},
});

Result<> check_logged(const HiddenOption& option, std::string_view log) {
  const size_t start = log.rfind(option.line);
  const bool logged = start != std::string_view::npos;
  const std::string_view line = logged ? log.substr(start, log.find('\n', start) - start) : "";
  if (line.find(option.if_it_resets) != std::string_view::npos) return {};
  return failure("{0}. Run: modprobe -r {1}; modprobe {1} {2}",
                 logged ? fmt::format("{} is inert, because it was not loaded with {}",
                                      option.module, option.remedy)
                        : fmt::format("the kernel's log does not show that {} will reset the host",
                                      option.module),
                 option.module, option.remedy);
}

bool among(const auto& identities, const DeviceFacts& facts) {
  return std::ranges::find(identities, facts.identity) != identities.end();
}

Result<> require_zero(const std::filesystem::path& root, const std::string& module,
                      const std::string& option, std::string_view when) {
  if (first_line(root / "sys/module" / module / "parameters" / option) == "0") return {};
  return failure(
      "the kernel can stop the watchdog {0}, as {1}.{2} is not 0. Reboot, if Tenure's package was "
      "installed in this boot, or else put {1}.{2}=0 on the kernel's command line",
      when, module, option);
}

}  // namespace

// Many chips reset only at their second timeout, and the first tick may be late. Intel's TCO is
// one, and wdat_wdt drives that or any other. Chips also have clocks of their own: an i6300esb's
// second is 0.7% long.
Duration allowance(const DeviceFacts& facts, Seconds timeout) {
  const Duration tick = facts.identity == "iTCO_wdt" ? 600ms : 1000ms;
  const Duration counted = among(kCountOnce, facts) ? timeout : 2 * timeout + tick;
  return counted + counted / 100;
}

Result<> check_not_inert(const DeviceFacts& facts, bool allow_softdog,
                         const std::function<std::string()>& kernel_log,
                         const std::filesystem::path& root) {
  if (facts.is_softdog() && !allow_softdog) {
    return failure(
        "the watchdog device is softdog, a timer that a hung kernel may never fire. Use a hardware "
        "watchdog, or for a trial set watchdog.allow_softdog = true in tenure.toml");
  }
  if (facts.alarm_only || among(kOnlyAlarm, facts)) {
    return failure("{} only raises an alarm, and never resets the host. Use another device",
                   facts.identity);
  }
  if (facts.identity == "Intel Atom E6xx Watchdog")
    return failure("nothing shows whether ie6xx_wdt's resetmode lets it reset. Use another device");
  if (facts.identity == "z Watchdog" &&
      first_line(root / "sys/module/diag288_wdt/parameters/cmd") != "SYSTEM RESTART") {
    return failure(
        "diag288_wdt runs a command of its own, which may not reset the host. Load it without cmd");
  }
  const auto* const option =
      std::ranges::find(kHiddenOptions, facts.identity, &HiddenOption::identity);
  return option != kHiddenOptions.end() ? check_logged(*option, kernel_log()) : Result<>();
}

// A reboot, a halt and a kexec each stop the timer first, and then flush the disks' caches. That
// can hang, while programs run on. hpwdt stops it before a panic, which leaves an adapter's queue.
Result<> check_never_stopped(const DeviceFacts& facts, const std::filesystem::path& root) {
  if (among(kStopThemselves, facts)) {
    return failure("the driver of {} stops the watchdog as a reboot begins. Use another device",
                   facts.identity);
  }
  return require_zero(root, "watchdog", "stop_on_reboot", "as a reboot begins").and_then([&] {
    return facts.identity == kHpe ? require_zero(root, "hpwdt", "kdumptimeout", "at an NMI")
                                  : Result<>();
  });
}

}  // namespace tenure
