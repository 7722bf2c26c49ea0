#include "cli/guests/guest_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/printable.h"
#include "base/words.h"
#include "cli/json.h"
#include "cli/status/status_view.h"

namespace tenure::cli {
namespace {

// One long name must not push every other line's columns off the screen.
constexpr size_t kWidestName = 32;

std::string describe_state(const Guest& guest) {
  const char* const word = kGuestStates.at(static_cast<size_t>(guest.state));
  if (!guest.down_s) return word;
  return fmt::format("{} {}{}", guest.state == Guest::State::kDown ? word : "starting, down",
                     roughly(*guest.down_s), guest.may_be_down_longer ? "+" : "");
}

std::string describe_memory(uint64_t bytes) {
  const double mib = static_cast<double>(bytes) / (1 << 20);
  if (bytes == 0) return "-";
  return mib < 1024 ? fmt::format("{:.0f} MiB", mib)
                    : fmt::format("{:g} GiB", std::round(mib / 1024 * 10) / 10);
}

size_t count_in(const GuestReport& report, Guest::State state) {
  return std::ranges::count(report.guests, state, &Guest::state);
}

Json guest_as_json(const Guest& guest) {
  const LostLease& lease = *guest.lease;
  const auto if_defined = [&](Json fact) {
    return lease.defined == Defined::kNone ? Json() : fact;
  };
  Json json;
  json["name"] = guest.name;
  json["lease"] = lease.name;
  json["state"] = kGuestStates.at(static_cast<size_t>(guest.state));
  json["host_name"] = lease.host_name;
  json["host_id"] = lease.host_id;
  json["down_for"] = guest.down_s ? Json(std::floor(*guest.down_s)) : Json();
  json["restart"] = kRestarts.at(static_cast<size_t>(guest.restart));
  json["why"] = guest.why.empty() ? Json() : Json(guest.why);
  json["problem"] = guest.is_a_problem();
  json["definition"] = name_of(lease.defined);
  json["memory_bytes"] = if_defined(lease.guest.memory_bytes);
  json["priority"] = if_defined(lease.guest.priority);
  json["tries"] = lease.tries;
  return json;
}

}  // namespace

std::string sum_up_guests(const GuestReport& report) {
  std::vector<std::string> parts;
  for (size_t state = 0; state < kGuestStates.size(); ++state) {
    if (const size_t count = count_in(report, static_cast<Guest::State>(state)); count > 0)
      parts.push_back(fmt::format("{} {}", count, kGuestStates.at(state)));
  }
  std::string text = fmt::format("{}{}{}", counted(report.guests.size(), "guest"),
                                 parts.empty() ? "" : ": ", fmt::join(parts, ", "));
  if (const size_t count = std::ranges::count_if(report.guests, &Guest::is_at_risk); count > 0)
    text += fmt::format("; {} at risk", count);
  if (report.list->unlisted > 0)
    text += fmt::format("; the disks lack up to {} more", report.list->unlisted);
  return text;
}

std::string describe_restart(const Guest& guest) {
  using enum Guest::Restart;
  if (guest.state == Guest::State::kDown && guest.restart == kYes)
    return "waits for a host to start it";
  const char* const verdict = guest.restart == kYes     ? "comes back"
                              : guest.restart == kMaybe ? "may come back"
                                                        : "stays down";
  return guest.why.empty() ? verdict : fmt::format("{}: {}", verdict, printable(guest.why));
}

std::vector<std::string> guest_table(std::span<const Guest* const> guests, bool is_narrow) {
  using Row = std::array<std::string, 6>;
  std::vector<Row> rows{{"GUEST", "HOST", "STATE", "MEMORY", "PRIORITY", "AFTER ITS HOST'S DEATH"}};
  rows.reserve(guests.size() + 1);
  for (const Guest* guest : guests) {
    const LostLease& lease = *guest->lease;
    rows.push_back({printable(guest->name), printable(lease.host_name), describe_state(*guest),
                    describe_memory(lease.guest.memory_bytes),
                    lease.defined == Defined::kNone ? "-" : std::to_string(lease.guest.priority),
                    describe_restart(*guest)});
  }
  std::array<size_t, 5> widths{};
  for (const Row& row : rows) {
    for (size_t i = 0; i < widths.size(); ++i) {
      if (row.at(i).size() <= kWidestName) widths.at(i) = std::max(widths.at(i), row.at(i).size());
    }
  }
  std::vector<std::string> lines;
  lines.reserve(rows.size());
  for (const Row& row : rows) {
    const std::string facts =
        is_narrow ? "" : fmt::format("{:>{}}  {:>{}}  ", row[3], widths[3], row[4], widths[4]);
    lines.push_back(fmt::format("{:<{}}  {:<{}}  {:<{}}  {}{}", row[0], widths[0], row[1],
                                widths[1], row[2], widths[2], facts, row[5]));
  }
  return lines;
}

std::string guests_as_json(const GuestReport& report, std::span<const Guest* const> guests) {
  Json counts;
  for (size_t state = 0; state < kGuestStates.size(); ++state)
    counts[kGuestStates.at(state)] = count_in(report, static_cast<Guest::State>(state));
  counts["at_risk"] = std::ranges::count_if(report.guests, &Guest::is_at_risk);
  counts["unlisted"] = report.list->unlisted;
  return with_long_list({{"counts", counts}, {"guests", Json::array()}}, "guests", guests,
                        [](const Guest* guest) { return guest_as_json(*guest); });
}

}  // namespace tenure::cli
