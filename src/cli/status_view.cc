#include "cli/status_view.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/printable.h"

namespace tenure::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Health {
  std::string word;
  std::string why;
};

Health health_of(const Status& status) {
  const size_t all = status.disks.size();
  const size_t ok = std::ranges::count(status.disks, "ok", &Status::Disk::state);
  const std::string disks = fmt::format("{} of {} disks are ok", ok, all);
  if (status.state == "expired") return {"unavailable", "this host has expired, and will be reset"};
  if (2 * ok <= all) return {"unavailable", disks + ", and acquires need a majority"};
  if (!status.problem.empty()) return {"unavailable", status.problem};
  if (ok < all) return {"degraded", disks};
  return {"healthy", disks};
}

std::string summary(const Status& status) {
  const Health health = health_of(status);
  std::string text = fmt::format("Cluster:   {}: {}\n", health.word, printable(health.why));
  if (!status.problem.empty() && status.problem != health.why) {
    text += fmt::format("Problem:   {}\n", printable(status.problem));
  }
  text += fmt::format("This host: {}, {}{}\n", printable(status.host_name), status.state,
                      status.host_id ? fmt::format(", ID {}", *status.host_id) : "");
  if (const auto& timers = status.timers) {
    text += fmt::format("Timers:    renew {} s, expiry {} s, fence {} s\n", timers->renew_s,
                        timers->expiry_s, timers->fence_s);
  }
  return text;
}

// What the operator can do about a disk in that state.
std::string advice(const Status::Disk& disk, size_t number) {
  if (disk.state == "empty") {
    return fmt::format("If disk {0} is this cluster's to use, run: tenure disk repair {0}\n",
                       number);
  }
  if (disk.state == "foreign") {
    return fmt::format("Put the right disk, or a blank one, at the address of disk {}.\n", number);
  }
  return "";
}

std::string disk_table(const Status& status) {
  std::string text = "\nDISK  STATE        ADDRESS\n";
  std::string footer;
  for (size_t number = 0; number < status.disks.size(); ++number) {
    const Status::Disk& disk = status.disks[number];
    text += fmt::format("{:<4}  {:<11}  {}{}\n", number, disk.state, printable(disk.address),
                        disk.detail.empty() ? "" : "  " + printable(disk.detail));
    footer += advice(disk, number);
  }
  return text + footer;
}

Json holder_as_json(const std::optional<LeaseHolder>& holder) {
  if (!holder) return nullptr;
  return {{"host_name", holder->host_name},
          {"host_id", holder->host_id},
          {"epoch", holder->epoch},
          {"generation", holder->generation}};
}

}  // namespace

std::string describe(const LeaseHolder& holder, std::string_view generation) {
  return fmt::format("{} (ID {}), {} {}", printable(holder.host_name), holder.host_id, generation,
                     holder.generation);
}

std::string status_as_text(const Status& status) {
  std::string text = summary(status) + disk_table(status);
  if (!status.hosts.empty()) text += "\nID    STATE  HOST\n";
  for (const Status::Host& host : status.hosts) {
    text += fmt::format("{:<4}  {:<5}  {}\n", host.id, host.state, printable(host.name));
  }
  if (!status.leases.empty()) text += fmt::format("\n{:<24}  HOLDER\n", "LEASE");
  for (const Status::Lease& lease : status.leases) {
    text += fmt::format("{:<24}  {}{}\n", printable(lease.name),
                        lease.holder ? describe(*lease.holder) : "free",
                        lease.offered ? ", on offer" : "");
  }
  return text;
}

std::string status_as_json(const Status& status) {
  Json json{{"health", health_of(status).word},
            {"problem", status.problem.empty() ? Json() : Json(status.problem)},
            {"host_name", status.host_name},
            {"state", status.state},
            {"host_id", status.host_id ? Json(*status.host_id) : Json()},
            {"host_ids", status.host_ids},
            {"timers", nullptr},
            {"disks", Json::array()},
            {"hosts", Json::array()},
            {"leases", Json::array()}};
  if (const auto& timers = status.timers) {
    json["timers"] = {
        {"renew", timers->renew_s}, {"expiry", timers->expiry_s}, {"fence", timers->fence_s}};
  }
  for (const Status::Disk& disk : status.disks) {
    json["disks"].push_back(
        {{"address", disk.address}, {"state", disk.state}, {"detail", disk.detail}});
  }
  for (const Status::Host& host : status.hosts) {
    json["hosts"].push_back(
        {{"id", host.id}, {"epoch", host.epoch}, {"name", host.name}, {"state", host.state}});
  }
  for (const Status::Lease& lease : status.leases) {
    json["leases"].push_back({{"name", lease.name},
                              {"holder", holder_as_json(lease.holder)},
                              {"offered", lease.offered}});
  }
  return json.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace tenure::cli
