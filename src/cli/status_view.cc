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
  std::string text = summary(status) + "\nDISK  STATE        ADDRESS\n";
  for (size_t number = 0; const Status::Disk& disk : status.disks) {
    text += fmt::format("{:<4}  {:<11}  {}{}\n", number++, disk.state, printable(disk.address),
                        disk.detail.empty() ? "" : "  " + printable(disk.detail));
  }
  if (!status.hosts.empty()) text += "\nID    STATE  HOST\n";
  for (const Status::Host& host : status.hosts) {
    text += fmt::format("{:<4}  {:<5}  {}\n", host.id, host.state, printable(host.name));
  }
  if (!status.leases.empty()) text += fmt::format("\n{:<24}  HOLDER\n", "LEASE");
  for (const Status::Lease& lease : status.leases) {
    text += fmt::format("{:<24}  {}\n", printable(lease.name),
                        lease.holder ? describe(*lease.holder) : "free");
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
    json["leases"].push_back({{"name", lease.name}, {"holder", holder_as_json(lease.holder)}});
  }
  return json.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace tenure::cli
