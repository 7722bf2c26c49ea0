#include "watchdog/systemd.h"

#include <sstream>

#include "platform/small_files.h"

namespace tenure {
namespace {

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
  return value == "0" || value == "no" || value == "false" || value == "off";
}

bool forbids_sleep(const Systemd& systemd) {
  if (systemd.output_of("systemctl is-enabled sleep.target").starts_with("masked")) return true;
  const std::string config = systemd.output_of("systemd-analyze cat-config systemd/sleep.conf");
  const auto off = [&](std::string_view key, const char* usual) {
    return is_off(setting(config, key).value_or(usual));
  };
  return off("AllowSuspend", "yes") && off("AllowHibernation", "yes") &&
         off("AllowHybridSleep", "no") && off("AllowSuspendThenHibernate", "no");
}

}  // namespace

bool Systemd::runs() const {
  std::error_code ignored;
  return is_directory(root / "run/systemd/system", ignored);
}

// Opening the device feeds it, and systemd's timeout for a reboot is ten minutes.
Result<std::vector<Systemd::Hazard>> Systemd::watchdog_hazards() const {
  const std::string shown = output_of("systemctl show");
  std::vector<Hazard> hazards;
  for (const std::string_view when : {"Runtime", "Reboot", "KExec"}) {
    const auto value = setting(shown, fmt::format("{}WatchdogUSec", when));
    if (!value) return failure("cannot read systemd's settings");
    if (*value == "0") continue;
    // That is how systemd prints `default`, which uses the device with the timeout that it has.
    const std::string shown_as = *value == "infinity" ? "default" : *value;
    hazards.push_back(
        {fmt::format("{}WatchdogSec is {}, so systemd can take the device and put off a reset",
                     when, shown_as),
         fmt::format("Set {}WatchdogSec=off under [Manager] in "
                     "/etc/systemd/system.conf.d/zz-tenure.conf, and run: systemctl daemon-reexec",
                     when)});
  }
  return hazards;
}

std::optional<Systemd::Hazard> Systemd::sleep_hazard() const {
  if (first_line(root / "sys/power/state").empty()) return std::nullopt;
  if (runs() && forbids_sleep(*this)) return std::nullopt;
  return Hazard{
      "this host can suspend, which stops its clock and its watchdog while its leases move on",
      runs() ? "Run: systemctl mask sleep.target"
             : "Let nothing write to /sys/power/state, or use a kernel without CONFIG_SUSPEND"};
}

}  // namespace tenure
