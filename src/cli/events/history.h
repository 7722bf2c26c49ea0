#pragma once

// The events of all hosts' logs, as `tenure events` and `tenure serve` show them.

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "cli/json.h"
#include "protocol/events/event_page.h"
#include "wire/messages.h"

namespace tenure::cli {

inline constexpr const char* kDefaultSince = "1d";

// Takes an age such as "90m" or "1h30m", a time such as "2027-01-08 03:00", or "all".
Result<WallTime> parse_since(const std::string& text);
Result<> check_event_kind(std::string_view kind);

struct EventQuery {
  bool matches(const events::Event& event) const;

  WallTime since{};
  // An empty list stands for all.
  std::vector<std::string> hosts;
  std::vector<std::string> kinds;
};

struct EventHistory {
  static constexpr size_t kMostEvents = 100'000;

  // A sentence on each reason why events that were asked for may be missing.
  std::vector<std::string> warnings() const;
  bool has_a_majority() const { return disks - unread.size() >= majority_of(disks); }

  std::vector<events::Event> events;  // The oldest first.
  WallTime dropped_until{};           // From the disks, or 0.
  WallTime left_out_until{};          // For kMostEvents, or 0.
  size_t damaged = 0;
  size_t disks = 0;
  std::set<uint32_t> unread;
};

using AskForEvents = std::function<Expected<wire::EventBatch>(const wire::AskEvents&)>;
Expected<EventHistory> collect_events(const EventQuery& query, const AskForEvents& ask);

Json history_as_json(const EventHistory& history);
std::string history_as_text(const EventHistory& history);

}  // namespace tenure::cli
