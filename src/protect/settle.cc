#include "protect/settle.h"

#include <cstring>
#include <thread>

#include "base/time.h"
#include "images/read_only.h"
#include "platform/shell.h"
#include "platform/small_files.h"
#include "protect/exemptions.h"

namespace tenure::protect {
namespace {

using enum Notes::Set;

Result<> set_flag(const Member& member, bool read_only) {
  const int error = FlagChange(member.device, read_only).make();
  if (error == 0) return {};
  return failure("cannot make {} {}: {}", member.node(), read_only ? "read-only" : "writable",
                 std::strerror(error));
}

// multipathd loads a map read-only if it finds the flag on a path as it adds one, and no change of
// a flag undoes that. So a map's paths are writable whenever it is.
//
// It also remembers that choice for every later load, until it reconfigures. It answers that
// request before it has done so.
bool reload_if_read_only(const Member& map) {
  if (!first_line(map.folder / "dm/uuid").starts_with("mpath-") || !is_read_only(map.device.number))
    return false;
  constexpr int kMostLoads = 10;
  shell_output("multipathd reconfigure");
  for (int load = 0; load < kMostLoads && is_read_only(map.device.number); ++load) {
    if (load > 0) std::this_thread::sleep_for(500ms);
    shell_output("multipathd reload map " + map.folder.filename().native());
  }
  return true;
}

// It goes on past a failure, as a path that is offline cannot be opened.
Result<> for_each(const Family& family, const std::function<Result<>(const Member&)>& change) {
  Result<> all;
  for (const Member& member : family) {
    if (Result<> changed = change(member); all) all = std::move(changed);
  }
  return all;
}

// A partition's `ro` in sysfs also shows its disk's flag, which may be about to go.
bool may_lack_own_flag(const Member& member) {
  return !first_line(member.folder / "partition").empty() &&
         first_line(member.folder.parent_path() / "ro") == "1";
}

// A path that is offline cannot be opened, so it stays unsettled until it is back.
Result<> clear_for_permits(const Family& family, const Permits& permits, const Notes& notes) {
  const auto is_noted = [&](const Member& member) { return notes.has(kProtected, member.device); };
  const auto is_due = [&](const Member& member) {
    return is_noted(member) && permits.cover(member) && is_read_only(member.device.number);
  };
  if (std::ranges::none_of(family, is_due)) return {};
  for (const Member& member : family) {
    if (is_noted(member) && !permits.cover(member) && may_lack_own_flag(member))
      std::ignore = set_flag(member, true);
  }
  return for_each(family, [&](const Member& member) {
    Result<> changed = is_due(member) ? set_flag(member, false) : Result<>();
    if (changed || !is_path(member, family)) return changed;
    return notes.put(kUnsettled, family.front().device, true);
  });
}

}  // namespace

// The note comes before the flag and goes after it, so that a crash leaves no flag without one.
Result<bool> settle(const Family& family, const Rules& rules, const Notes& notes) try {
  const auto is_wanted = [&](const Member& member) { return is_listed(member, family, rules); };
  const auto is_noted = [&](const Member& member) { return notes.has(kProtected, member.device); };
  const bool is_any_wanted = std::ranges::any_of(family, is_wanted);
  // If this stalls, the daemon must not send another process after it.
  for (const Member& member : family) std::ignore = notes.put(kUnsettled, member.device, false);
  if (!is_any_wanted && std::ranges::none_of(family, is_noted)) return false;
  if (Result<> made = notes.create(); !made) return failure("{}", made.error());

  // No grant should wait for this read, so it comes before the lock.
  const auto exemption = is_any_wanted ? exemption_of(family, rules) : std::nullopt;
  const Result<FileDescriptor> lock = notes.lock(family.front().device.number);
  if (!lock) return failure("{}", lock.error());
  // A daemon that has started meanwhile settles every device by its own rules.
  if (notes.rules().value_or(rules) != rules) return false;
  if (!exemption) {
    std::ignore = notes.put(kUnsettled, family.front().device, true);
    return failure("{}", exemption.error());
  }

  const Permits permits(family, notes);
  std::optional<Writers> writers;
  bool has_writer = false;
  bool has_cleared = false;
  Result<> changed = for_each(family, [&](const Member& member) -> Result<> {
    if (*exemption || !is_wanted(member)) {
      if (!is_noted(member)) return {};
      has_cleared = true;
      return set_flag(member, false).and_then([&] {
        return notes.put(kProtected, member.device, false);
      });
    }
    if (Result<> noted = notes.put(kProtected, member.device, true); !noted) return noted;
    if (permits.cover(member)) return {};
    if (is_read_only(member.device.number))
      return may_lack_own_flag(member) ? set_flag(member, true) : Result<>();
    if (!writers) writers.emplace(family, permits);
    if (!writers->of(member)) return set_flag(member, true);
    has_writer = true;
    return {};
  });
  if (Result<> cleared = clear_for_permits(family, permits, notes); changed) changed = cleared;
  if (has_cleared) reload_if_read_only(family.front());
  const bool is_settled = changed && !has_writer && !permits.can_lapse();
  return (is_settled ? Result<>() : notes.put(kUnsettled, family.front().device, true))
      .and_then([&] { return changed; })
      .map([&] { return is_any_wanted && !*exemption && !has_writer; });
} catch (const std::system_error& error) {
  std::ignore = notes.put(kUnsettled, family.front().device, true);
  return failure("cannot search for writers: {}", error.what());
}

Result<> open_up(const Family& family, const Notes& notes) {
  if (family.empty()) return {};
  Result<FileDescriptor> lock = notes.lock(family.front().device.number);
  if (!lock) return failure("{}", lock.error());
  const Permits permits(family, notes);
  if (permits.can_lapse()) std::ignore = notes.put(kUnsettled, family.front().device, true);
  const Result<> cleared = clear_for_permits(family, permits, notes);
  const Member& first = family.front();
  if (notes.has(kProtected, first.device) && permits.cover(first) && reload_if_read_only(first)) {
    // udev takes the map's links away until it has seen the new table, and needs the lock for that.
    lock->reset();
    shell_output("udevadm settle");
  }
  return cleared;
}

}  // namespace tenure::protect
