#include "libvirt/guard/changes.h"

#include <thread>

#include "libvirt/comeback/definitions.h"
#include "libvirt/comeback/xml.h"
#include "libvirt/guard/caller.h"
#include "libvirt/programs.h"
#include "platform/clock.h"

namespace tenure::libvirt {
namespace {

// A little longer than a sound array takes to drain.
constexpr Duration kTimeToOpenOffer = 3s;

// Empty unless the call unplugs one of those disks.
std::string unplugged_by(std::string_view kind, const std::string& text,
                         const DiskActivity& disks) {
  for (const auto& [target, alias] : disks.aliases) {
    if (kind == "unplug" ? target == target_of_disk(text) : kind == "unplug-alias" && alias == text)
      return target;
  }
  return "";
}

// An unplug succeeds as soon as the guest has been asked. False if the call must stay unended.
bool see_through(Changes& changes, const std::string& unplugged) {
  let_it_begin();
  std::string outcome;
  std::getline(std::cin, outcome, '\0');
  if (has_libvirtd_ended()) return false;
  return unplugged.empty() || outcome == "failed" || changes.note_unplug(unplugged).has_value();
}

}  // namespace

Result<> guard_change(const std::string& guest, const std::string& call) {
  const Libvirtd libvirtd;
  if (!may_have_definition(libvirtd, guest)) {
    let_it_run();
    return {};
  }
  const std::string kind = call.substr(0, call.find(' '));
  const std::string text = call.substr(call.find(' ') + 1);
  const bool affects_disks = kind != "settings" && !has_no_storage(text);
  Changes changes(libvirtd, guest);
  Result<> ready = changes.begin(affects_disks);
  if (ready && affects_disks) ready = mark_as_changing(libvirtd, changes, guest);
  // The call may give the target of a disk that has gone to a new one.
  const DiskActivity disks = read_disk_activity(libvirtd.status_file(guest));
  for (const std::string& target : changes.unplugs()) {
    if (!disks.aliases.contains(target)) changes.forget_unplug(target);
  }

  if (!ready) {
    std::cout << "its definition on the disks cannot be marked as changing: " << ready.error()
              << std::flush;
  } else if (!see_through(changes, unplugged_by(kind, text, disks))) {
    return {};
  }
  changes.end();
  in_the_background(guest, kCannotComeBack, [&] { return publish_definition(libvirtd, guest); });
  return {};
}

// To withdraw the definition at once would leave a guest without one just after a brief pause.
Result<> guard_suspend(const std::string& guest) {
  const Libvirtd libvirtd;
  const auto is_listed = [&] {
    const std::optional<GuestStatus> now = libvirtd.status(guest);
    return now && may_have_definition(libvirtd, guest) && may_lack_offer(*now);
  };
  const Time deadline = host_now() + kTimeToOpenOffer;
  bool listed = is_listed();
  for (; listed && host_now() < deadline; listed = is_listed()) std::this_thread::sleep_for(100ms);
  // If this fails, the hook's watcher tries again.
  if (listed) std::ignore = note_power_off(libvirtd, guest);
  let_it_run();
  if (listed)
    in_the_background(guest, kCannotComeBack, [&] { return publish_definition(libvirtd, guest); });
  return {};
}

}  // namespace tenure::libvirt
