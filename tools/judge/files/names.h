#pragma once

// How the files spell each enum, in the order of its values.

#include <array>
#include <span>
#include <string_view>

#include "judge/files/history.h"
#include "judge/files/workload.h"

namespace tenure::judge {

template <typename... Words>
constexpr auto words(Words... each) {
  return std::array{std::string_view(each)...};
}

template <typename Enum>
inline constexpr auto kNames = nullptr;

template <>
inline constexpr auto kNames<Action> =
    words("acquire", "release", "handover", "campaign", "kill_host", "start_host", "stop_host",
          "freeze_host", "kill_daemon", "cut", "stall", "slow", "snapshot_disk", "kill_disk",
          "start_disk", "repair_disk", "corrupt", "remove_disk", "add_disk", "replace_disk", "grow",
          "shrink", "raise_level", "upgrade_host");
// A clone is an object. A whole host, or all traffic, is the absence of `only`. None has a word.
template <>
inline constexpr auto kNames<HostState> = words("intact", "empty");
template <>
inline constexpr auto kNames<Frozen> = words("", "daemon", "clients");
template <>
inline constexpr auto kNames<Traffic> = words("", "writes");
template <>
inline constexpr auto kNames<DiskState> = words("intact", "empty", "snapshot");
template <>
inline constexpr auto kNames<CutMode> = words("silent", "error", "lose_replies");
template <>
inline constexpr auto kNames<QueuePolicy> = disk::kQueuePolicyNames;
template <>
inline constexpr auto kNames<Why> = words("killed", "reset", "stopped");
template <>
inline constexpr auto kNames<Outcome> =
    words("granted", "busy", "timeout", "unavailable", "skipped");

// In the order of Record's alternatives.
inline constexpr auto kRecordNames = words("started", "joined", "down", "result", "ended", "write",
                                           "fault", "skipped", "io", "end", "resumed", "skew");
static_assert(kRecordNames.size() == std::variant_size_v<Record>);
static_assert(kNames<Action>.size() == static_cast<size_t>(Action::kUpgradeHost) + 1);

template <typename Enum>
constexpr std::string_view word_for(Enum value) {
  return kNames<Enum>[static_cast<size_t>(value)];
}

}  // namespace tenure::judge
