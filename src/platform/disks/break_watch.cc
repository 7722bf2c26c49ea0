#include "platform/disks/break_watch.h"

#include <algorithm>

#include "platform/clock.h"
#include "platform/disks/nfs_watch.h"
#include "platform/repeat.h"
#include "platform/small_files.h"

namespace tenure {

namespace fs = std::filesystem;

// Nothing is known of the time before this process began.
BreakWatch::BreakWatch(fs::path sysfs, fs::path procfs, Duration period)
    : sysfs_(std::move(sysfs)),
      procfs_(std::move(procfs)),
      looked_(host_now()),
      last_break_(connections_.empty() ? kLongAgo : looked_),
      looker_(repeat_every(period, [this] { last_break(); })) {}

Time BreakWatch::last_break() {
  const std::lock_guard lock(mutex_);
  look();
  return last_break_;
}

BreakWatch::Connections BreakWatch::read_connections() const {
  Connections found;
  const auto add_each = [&](const char* kind, const char* attribute) {
    for (const fs::path& one : entries_of(sysfs_ / "class" / kind))
      found[one] = first_line(one / attribute);
  };
  add_each("iscsi_session", "state");
  add_each("iscsi_connection", "local_port");
  add_each("fc_remote_ports", "port_state");
  for (const fs::path& controller : entries_of(sysfs_ / "class/nvme")) {
    if (first_line(controller / "transport") != "pcie")
      found[controller] = first_line(controller / "state") + first_line(controller / "cntlid");
  }
  for (auto& [mount_point, counts] : nfs_connections(procfs_ / "self/mountstats"))
    found[mount_point] = std::move(counts);
  std::ifstream smb(procfs_ / "fs/cifs/Stats");
  for (std::string line; std::getline(smb, line);) {
    if (line.ends_with("share reconnects")) found["smb"] = line;
  }
  return found;
}

void BreakWatch::look() {
  const Time began = host_now();
  Connections now = read_connections();
  const bool blind = !connections_.empty() && host_now() - looked_ >= kLongestGap;
  if (blind || !std::ranges::includes(now, connections_)) last_break_ = host_now();
  connections_ = std::move(now);
  looked_ = began;
}

}  // namespace tenure
