// The report, for people.

#include "judge/files/json_text.h"
#include "judge/report/report.h"

namespace tenure::judge {
namespace {

constexpr size_t kMostTags = 30;
constexpr size_t kMostResets = 8;
constexpr double kMiB = 1 << 20;

size_t count(const Json& json, const char* key) { return json.at(key).get<size_t>(); }
double number(const Json& json, const char* key) { return json.at(key).get<double>(); }

std::string time_of(const Json& json, const char* key) {
  if (json.at(key).is_null()) return "-";
  const double seconds = number(json, key);
  return seconds < 1 ? fmt::format("{:.2f} ms", seconds * 1000) : fmt::format("{:.2f} s", seconds);
}

std::string tag_table(const Json& tags) {
  if (tags.empty()) return "";
  constexpr std::string_view kRow =
      "{:<14} {:>8} {:>7} {:>7} {:>7} {:>7} {:>9} {:>9} {:>9} {:>9}\n";
  std::string text = fmt::format(kRow, "tag", "granted", "busy", "timeout", "unavail", "skipped",
                                 "no result", "wait p50", "p99", "worst");
  size_t rows = 0;
  for (const auto& [name, tag] : tags.get_ref<const Json::object_t&>()) {
    if (++rows > kMostTags) return text + fmt::format("and {} more\n", tags.size() - kMostTags);
    const Json& wait = tag.at("wait");
    text += fmt::format(kRow, name.empty() ? "(none)" : quote(name), count(tag, "granted"),
                        count(tag, "busy"), count(tag, "timeout"), count(tag, "unavailable"),
                        count(tag, "skipped"), count(tag, "no_result"), time_of(wait, "p50"),
                        time_of(wait, "p99"), time_of(wait, "worst"));
  }
  return text;
}

std::string disk_lines(const Json& disks) {
  std::string text;
  for (const Json& disk : disks) {
    const Json& rate = disk.at("per_second");
    text += fmt::format(
        "disk {}: read {:.1f} MiB ({:.0f}/s, {:.2f} MiB/s), "
        "wrote {:.1f} MiB ({:.0f}/s, {:.2f} MiB/s)\n",
        count(disk, "disk"), number(disk, "read_bytes") / kMiB, number(rate, "reads"),
        number(rate, "read_bytes") / kMiB, number(disk, "written_bytes") / kMiB,
        number(rate, "writes"), number(rate, "written_bytes") / kMiB);
  }
  return text;
}

std::string reset_line(const Json& resets) {
  std::string text = fmt::format("resets: {}", resets.size());
  for (size_t i = 0; i < std::min(resets.size(), kMostResets); ++i) {
    text += fmt::format(", host {} at {:.2f} s", count(resets[i], "host"), number(resets[i], "t"));
  }
  return text + (resets.size() > kMostResets ? ", ...\n" : "\n");
}

std::string spread_line(std::string_view title, const Json& spread) {
  if (count(spread, "count") == 0) return "";
  return fmt::format("{}: {}, p50 {}, p99 {}, worst {}\n", title, count(spread, "count"),
                     time_of(spread, "p50"), time_of(spread, "p99"), time_of(spread, "worst"));
}

std::string count_line(std::string_view title, const Json& json, const char* key) {
  return count(json, key) == 0 ? "" : fmt::format("{}: {}\n", title, count(json, key));
}

std::string restart_lines(const Json& restarts) {
  std::string resumed = spread_line("daemons that resumed", restarts);
  if (count(restarts, "leases_held") == 0) return resumed;
  return resumed +
         fmt::format(
             "leases held over a restart: {}, lost {} ({} in resets), confirmed by a rival {}\n",
             count(restarts, "leases_held"), count(restarts, "leases_lost"),
             count(restarts, "leases_lost_in_resets"), count(restarts, "leases_confirmed"));
}

}  // namespace

std::string summarize(const Report& report) {
  const Json& handovers = report.at("handovers");
  return tag_table(report.at("tags")) + disk_lines(report.at("io")) +
         reset_line(report.at("resets")) + spread_line("joins", report.at("joins")) +
         count_line("starts that never joined", report.at("joins"), "never_joined") +
         restart_lines(report.at("restarts")) + spread_line("failovers", report.at("failovers")) +
         count_line("leases of dead hosts not held again", report.at("failovers"),
                    "leases_not_held_again") +
         spread_line("release to next grant", report.at("release_to_grant")) +
         spread_line("handovers", handovers.at("wait")) +
         count_line("failed handovers", handovers, "failed") +
         count_line("handovers that a third host cut in on", handovers, "cut_in") +
         count_line("leases taken back", handovers, "taken_back") +
         count_line("skipped events", report.at("skipped"), "events");
}

}  // namespace tenure::judge
