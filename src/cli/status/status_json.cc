#include "cli/status/status_json.h"

#include <cmath>

#include "images/leases.h"

namespace tenure::cli {
namespace {

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json seconds(std::optional<double> value) {
  return value ? Json(std::round(*value * 1e6) / 1e6) : Json();
}

template <typename T, typename Convert>
Json each(const std::vector<T>& values, Convert convert) {
  Json list = Json::array();
  for (const T& value : values) list.push_back(convert(value));
  return list;
}

Json disk_as_json(const Status::Disk& disk) {
  const auto bad_sector = [](const Status::BadSector& bad) {
    return Json{{"sector", bad.sector}, {"part", bad.part}};
  };
  return {{"address", disk.address},
          {"state", disk.state},
          {"detail", disk.detail},
          {"vote", disk.vote},
          {"kept_out", disk.is_kept_out},
          {"latency", disk.state == "unreachable" ? Json() : seconds(disk.latency_s)},
          {"bad_sector_count", disk.bad_sector_count},
          {"bad_sectors", each(disk.bad_sectors, bad_sector)}};
}

Json host_as_json(const Status& status, const Status::Host& host) {
  const bool live = host.state == "live";
  return {{"id", host.id},
          {"epoch", host.epoch},
          {"name", host.name},
          {"state", host.state},
          {"cordoned", host.cordoned},
          {"release", or_null(host.release)},
          {"late", is_late(status, host)},
          {"renewed_ago", status.ages_are_known ? seconds(host.renewed_ago_s) : Json()},
          {"expires_in", live ? seconds(expires_in(status, host)) : Json()},
          {"silent_for", is_late(status, host) ? seconds(host.renewed_ago_s) : Json()},
          {"fence", has_id(host) && host.fence_s > 0 ? Json(host.fence_s) : Json()},
          {"estimated", host.id != status.host_id},
          {"lacks_disks", has_id(host) ? Json(host.lacks) : Json::array()}};
}

}  // namespace

// Assigning fields is several times faster than a list in braces, which copies them.
Json holder_as_json(const LeaseHolder& holder) {
  Json json;
  json["host_name"] = holder.host_name;
  json["host_id"] = holder.host_id;
  json["epoch"] = holder.epoch;
  json["generation"] = holder.generation;
  if (holder.pid != 0) json["pid"] = holder.pid;
  if (!holder.value.empty()) json["value"] = holder.value;
  if (holder.silent_s == 0) return json;
  json["silent_for"] = seconds(holder.silent_s);
  json["moves_in"] = holder.moves_in_s > 0 ? seconds(holder.moves_in_s) : Json();
  return json;
}

Json lease_as_json(const Status::Lease& lease) {
  Json json;
  json["name"] = lease.name;
  json["state"] = lease.state;
  json["offered"] = lease.offered;
  json["readers"] = each(lease.readers, holder_as_json);
  json["claimants"] = each(lease.claimants, [](const LeaseHolder& claimant) {
    Json host = holder_as_json(claimant);
    host["shared"] = claimant.shared;
    return host;
  });
  json["holder"] = lease.holder ? holder_as_json(*lease.holder) : Json();
  json["image_disks"] = lease.image_disks;
  if (!lease.image.empty()) json["image"] = lease.image;
  if (!lease.guest.empty()) json["guest"] = lease.guest;
  if (lease.waits_for.empty()) return json;
  json["waits_for"] = lease.waits_for;
  json["undrained"] = lease.undrained;
  json["last_holder"] = lease.last_holder ? holder_as_json(*lease.last_holder) : Json();
  return json;
}

Json leader_as_json(const std::string& election, const Leader& leader) {
  return {{"election", election},
          {"term", leader ? Json(leader->generation) : Json()},
          {"value", leader ? Json(leader->value) : Json()},
          {"leader", leader ? holder_as_json(*leader) : Json()}};
}

Json lost_as_json(const LostLease& lease) {
  const GuestFacts& guest = lease.guest;
  const Json facts{{"name", guest.name},
                   {"kind", guest.kind},
                   {"priority", guest.priority},
                   {"memory_bytes", guest.memory_bytes},
                   {"image_disks", guest.image_disks}};
  const ImageLabel label = ImageLabel::in(lease.name, lease.label).value_or(ImageLabel());
  return {{"name", lease.name},
          {"lost", true},
          {"image", or_null(label.image)},
          {"guest_name", or_null(guest.name.empty() ? label.guest : guest.name)},
          {"generation", lease.generation},
          {"host_name", lease.host_name},
          {"host_id", lease.host_id},
          {"image_disks", lease.image_disks},
          {"definition", name_of(lease.defined)},
          {"guest", lease.defined == Defined::kNone ? Json() : facts},
          {"parked", lease.state == GuestState::kParked},
          {"tries", lease.tries},
          {"hosts_lost", lease.hosts_lost}};
}

Json status_as_json(const Status& status, const Health& health) {
  const std::optional<double>& age = status.renewed_ago_s;
  Json json{{"health", health.word},
            {"health_detail", health.why},
            {"guests_down", health.guests_down ? Json(*health.guests_down) : Json()},
            {"problem", or_null(status.problem)},
            {"cluster", or_null(status.cluster)},
            {"host_name", or_null(status.host_name)},
            {"state", status.state},
            {"host_id", status.host_id ? Json(*status.host_id) : Json()},
            {"renewed_ago", seconds(age)},
            {"expires_in", age ? seconds(expires_in(status, *age)) : Json()},
            {"last_reset", or_null(status.last_reset)},
            {"unapplied_settings", status.unapplied},
            {"host_ids", status.host_ids},
            {"timers", nullptr}};
  if (const auto& timers = status.timers) {
    json["timers"] = {
        {"renew", timers->renew_s},
        {"expiry", timers->expiry_s},
        {"fence", timers->fence_s},
        {"drain", timers->drain_s},
        {"rides_out", timers->ride_out_s},
        {"should_ride_out",
         timers->wanted_ride_out_s > 0 ? Json(timers->wanted_ride_out_s) : Json()},
        {"fence_limit", timers->fence_limit_s > 0 ? Json(timers->fence_limit_s) : Json()}};
  }
  json["disks"] = each(status.disks, disk_as_json);
  json["hosts"] = each(status.hosts, [&](const auto& host) { return host_as_json(status, host); });
  json["leases"] = each(status.leases, lease_as_json);
  return json;
}

}  // namespace tenure::cli
