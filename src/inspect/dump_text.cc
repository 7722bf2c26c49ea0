#include <fmt/ranges.h>

#include <algorithm>

#include "base/in_quotes.h"
#include "inspect/dump.h"

namespace tenure::inspect {
namespace {

std::string text_of(const Json& value) { return value.get<std::string>(); }

std::string disks_of(const Json& numbers) {
  return fmt::format("{} {}", numbers.size() == 1 ? "disk" : "disks",
                     fmt::join(numbers.get<std::vector<size_t>>(), ","));
}

// Only what a client or a host chose is in quotes.
std::string pairs(const Json& fields) {
  std::string text;
  for (const auto& [key, value] : fields.items()) {
    if (key == "entries") continue;
    const bool is_name = key == "lease" || key == "host_name" || key == "value";
    text.append(" ").append(key).append("=");
    text += is_name ? in_quotes(text_of(value)) : value.is_string() ? text_of(value) : value.dump();
  }
  return text;
}

std::string copy_text(const Json& copy) {
  const Json& fields = copy["fields"];
  const std::string state = text_of(copy["state"]);
  const bool decoded = state == "ok" || state == "behind";
  std::string text = state == "ok" ? "" : " " + state;
  if (fields.is_null()) return text + (decoded ? " as formatted\n" : "\n");
  text += pairs(fields) + "\n";
  if (!fields.contains("entries")) return text;
  for (const Json& entry : fields["entries"]) text += "     " + pairs(entry) + "\n";
  return text;
}

std::string sector_text(const Json& sector) {
  std::string text = fmt::format("{} at {}", text_of(sector["part"]), sector["sector"].dump());
  if (!sector["host_id"].is_null()) text.insert(0, fmt::format("ID {} ", sector["host_id"].dump()));
  for (const char* place : {"row", "group"}) {
    if (sector.contains(place)) text.insert(0, fmt::format("{} {} ", place, sector[place].dump()));
  }
  if (sector["agreed"]) return fmt::format("  {}:{}", text, copy_text(sector["copies"][0]));
  text = fmt::format("! {}:\n", text);
  for (const Json& copy : sector["copies"]) {
    text += fmt::format("!   {}:{}", disks_of(copy["disks"]), copy_text(copy));
  }
  return text;
}

std::string cluster_text(const Json& cluster) {
  std::string text = fmt::format("\nSectors with the cluster ID {}, on {}\n",
                                 text_of(cluster["cluster"]), disks_of(cluster["disks"]));
  size_t differing = 0;
  for (const Json& sector : cluster["sectors"]) {
    text += sector_text(sector);
    differing += sector["agreed"] ? 0 : 1;
  }
  return text + fmt::format("{} shown, of which {} damaged or not the same on every disk (!)\n",
                            cluster["sectors"].size(), differing);
}

std::string disk_text(const Json& disk, size_t number, const Json& clusters) {
  std::string text = fmt::format("Disk {}: {}: {}", number, printable(text_of(disk["address"])),
                                 printable(text_of(disk["detail"])));
  if (disk["bytes"] != 0) {
    text +=
        fmt::format(" ({} bytes, {} a sector)", disk["bytes"].dump(), disk["sector_bytes"].dump());
  }
  if (disk.contains("first_bytes")) text += "\n  It starts with " + text_of(disk["first_bytes"]);
  const auto has_it = [&](const Json& cluster) { return cluster["cluster"] == disk["cluster"]; };
  if (disk["kind"] == "headless" && std::none_of(clusters.begin(), clusters.end(), has_it)) {
    text += "\n  To decode it, also list a disk that has a header, or give --host-ids.";
  }
  return text + "\n";
}

}  // namespace

std::string dump_as_text(const Json& dump) {
  std::string text;
  for (size_t number = 0; number < dump["disks"].size(); ++number) {
    text += disk_text(dump["disks"][number], number, dump["clusters"]);
  }
  for (const Json& cluster : dump["clusters"]) text += cluster_text(cluster);
  return text;
}

}  // namespace tenure::inspect
