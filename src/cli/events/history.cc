#include "cli/events/history.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <charconv>
#include <ctime>
#include <unordered_set>

#include "base/in_quotes.h"
#include "base/words.h"

namespace tenure::cli {
namespace {

using events::Event;

constexpr std::array<std::string_view, 12> kKinds{"join",  "leave",       "verdict",  "reset",
                                                  "order", "cordon",      "uncordon", "timers",
                                                  "disk",  "maintenance", "restart",  "give-up"};

// In seconds.
std::optional<double> parse_age(std::string_view text) {
  static const std::map<std::string_view, double> kUnits{
      {"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86400}, {"w", 7 * 86400}};
  std::optional<double> age;
  while (!text.empty()) {
    double count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
    if (error != std::errc() || !std::isfinite(count) || count < 0) return std::nullopt;
    text = {end, text.end()};
    const std::string_view unit = text.substr(0, text.find_first_of("0123456789"));
    if (text.empty() && !age) return count;
    if (!kUnits.contains(unit)) return std::nullopt;
    age = age.value_or(0) + count * kUnits.at(unit);
    text.remove_prefix(unit.size());
  }
  return age;
}

// It is local, unless it ends with a zone.
std::optional<std::time_t> parse_date(const std::string& text) {
  for (const char* form : {"%FT%T", "%F %T", "%FT%R", "%F %R", "%F"}) {
    std::tm date{.tm_isdst = -1};
    const char* rest = strptime(text.c_str(), form, &date);
    if (rest == nullptr) continue;
    if (*rest == '.') rest += 1 + std::strspn(rest + 1, "0123456789");
    if (*rest == '\0') return std::mktime(&date);
    std::tm zone{};
    rest = strptime(rest, " %z", &zone);
    if (rest != nullptr && *rest == '\0') return timegm(&date) - zone.tm_gmtoff;
  }
  return std::nullopt;
}

// Whatever a wrong clock has said, the year has four digits.
std::time_t seconds_of(WallTime time) {
  constexpr std::time_t kYear9999 = 253'370'764'800;
  return std::clamp<std::time_t>(time.time_since_epoch() / 1s, 0, kYear9999);
}

std::string local(WallTime time) {
  return fmt::format("{:%F %T}", fmt::localtime(seconds_of(time)));
}

Json in_utc(WallTime time) {
  if (time <= WallTime()) return nullptr;
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(seconds_of(time)),
                     (time.time_since_epoch() % 1s).count());
}

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

// Sorts the events, and keeps the first word on each and the newest kMostEvents.
void tidy(EventHistory& history) {
  std::vector<Event>& events = history.events;
  std::ranges::sort(events, {}, [](const Event& event) {
    return std::tie(event.time, event.by, event.kind, event.host, event.lease, event.text);
  });
  events.erase(std::ranges::unique(events).begin(), events.end());
  std::unordered_set<uint64_t> keys;
  std::erase_if(
      events, [&](const Event& event) { return event.key != 0 && !keys.insert(event.key).second; });
  if (events.size() <= EventHistory::kMostEvents) return;
  const auto kept = events.end() - EventHistory::kMostEvents;
  history.left_out_until = std::max(history.left_out_until, std::prev(kept)->time);
  events.erase(events.begin(), kept);
}

}  // namespace

Result<WallTime> parse_since(const std::string& text) {
  const WallTime now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  if (text == "all") return WallTime();
  if (const auto age = parse_age(text))
    return now - from_seconds(std::min(*age, to_seconds(now.time_since_epoch())));
  if (const auto date = parse_date(text)) return WallTime(std::chrono::seconds(*date));
  return failure(
      "takes an age such as 90s, 30m, 1h or 7d, a time such as \"2027-01-08 03:00\", or "
      "all, and not {}",
      in_quotes(text));
}

Result<> check_event_kind(std::string_view kind) {
  if (std::ranges::count(kKinds, kind) > 0) return {};
  return failure("{} is no kind of event: use one of {}", in_quotes(kind), fmt::join(kKinds, ", "));
}

bool EventQuery::matches(const Event& event) const {
  return event.time >= since && (hosts.empty() || std::ranges::count(hosts, event.host) > 0) &&
         (kinds.empty() || std::ranges::count(kinds, event.kind) > 0);
}

std::vector<std::string> EventHistory::warnings() const {
  std::vector<std::string> warnings;
  if (dropped_until != WallTime()) {
    warnings.push_back(
        fmt::format("some events up to {} have been dropped from the disks", local(dropped_until)));
  }
  if (left_out_until != WallTime()) {
    warnings.push_back(fmt::format(
        "events up to {} are left out, as the limit is {}: ask for fewer hosts or kinds",
        local(left_out_until), kMostEvents));
  }
  if (damaged > 0)
    warnings.push_back(fmt::format("the events of {} are damaged", counted(damaged, "host ID")));
  for (const uint32_t disk : unread)
    warnings.push_back(fmt::format("disk {} could not be read, and may have more events", disk));
  return warnings;
}

Expected<EventHistory> collect_events(const EventQuery& query, const AskForEvents& ask) {
  EventHistory history;
  uint32_t first = 0;
  do {
    const WallTime since = std::max(query.since, history.left_out_until);
    const Expected<wire::EventBatch> batch = ask({1, since.time_since_epoch().count(), first});
    if (!batch) return tl::unexpected(batch.error());
    const Bytes pages(batch->pages.begin(), batch->pages.end());
    for (size_t index = 0; index < pages.size() / kSectorBytes; ++index) {
      events::EventPage page = events::decode_page(sector_at(pages, index));
      for (Event& event : page.events) {
        if (query.matches(event)) history.events.push_back(std::move(event));
      }
    }
    if (history.events.size() > 2 * EventHistory::kMostEvents) tidy(history);
    history.dropped_until =
        std::max(history.dropped_until, WallTime(Duration(batch->dropped_until_us)));
    history.damaged += batch->damaged;
    history.disks = batch->disks;
    history.unread.insert(batch->unread.begin(), batch->unread.end());
    first = batch->next;
  } while (first != 0);
  tidy(history);
  return history;
}

Json history_as_json(const EventHistory& history) {
  Json json{{"dropped_until", in_utc(history.dropped_until)},
            {"left_out_until", in_utc(history.left_out_until)},
            {"unread_disks", history.unread},
            {"warnings", history.warnings()}};
  Json& list = json["events"] = Json::array();
  for (const Event& event : history.events) {
    Json& fields = list.emplace_back();
    fields["time"] = in_utc(event.time);
    fields["kind"] = event.kind;
    fields["host"] = or_null(event.host);
    fields["lease"] = or_null(event.lease);
    fields["by"] = or_null(event.by);
    fields["text"] = event.text;
  }
  return json;
}

std::string history_as_text(const EventHistory& history) {
  if (history.events.empty()) return history.has_a_majority() ? "No events in that time.\n" : "";
  size_t width = 4;
  for (const Event& event : history.events) width = std::max(width, event.host.size());
  const auto row = [width](auto time, auto kind, auto host, auto what) {
    return fmt::format("{:<19}  {:<11}  {:<{}}  {}\n", time, kind, host, width, what);
  };
  std::string text = row("TIME", "KIND", "HOST", "WHAT");
  for (const Event& event : history.events) {
    const std::string by = event.by == event.host ? "" : fmt::format(" (by {})", event.by);
    text += row(local(event.time), printable(event.kind),
                event.host.empty() ? "-" : printable(event.host), printable(event.text + by));
  }
  return text;
}

}  // namespace tenure::cli
