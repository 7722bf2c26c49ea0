#include <ostream>

#include "judge/files/json_text.h"
#include "judge/files/names.h"
#include "judge/files/workload.h"

namespace tenure::judge {
namespace {

void put_speed(const DiskSpeed& speed, Json& json) {
  if (speed.latency_ms) json["latency_ms"] = *speed.latency_ms;
  if (speed.jitter_ms) json["jitter_ms"] = *speed.jitter_ms;
  if (speed.iops) json["iops"] = *speed.iops;
  if (speed.mib_s) json["mib_s"] = *speed.mib_s;
}

Json cluster_json(const Cluster& cluster) {
  Json json{{"hosts", cluster.hosts},
            {"disks", cluster.disks},
            {"seed", cluster.seed},
            {"duration", to_seconds(cluster.duration)}};
  if (cluster.disk != DiskSpeed{}) put_speed(cluster.disk, json["disk"]);
  if (cluster.queue != QueuePolicy::kFifo) json["disk"]["queue"] = word_for(cluster.queue);
  if (cluster.spare_disks > 0) json["spare_disks"] = cluster.spare_disks;
  if (cluster.spare_luns) json["spare_luns"] = true;
  if (!cluster.down.empty()) json["down"] = cluster.down;
  json["timers"] = cluster.profile.empty() ? Json{{"renew", to_seconds(cluster.timers.renew)},
                                                  {"fence", to_seconds(cluster.timers.fence)}}
                                           : Json(cluster.profile);
  return json;
}

// Actions are declared with those on hosts first, then cut, then those on disks.
void put_subjects(const Event& event, Json& json) {
  if (event.action == Action::kHandover) {
    json["from"] = event.from;
    json["to"] = event.to;
  } else if (event.action <= Action::kCut || event.action == Action::kUpgradeHost) {
    json["hosts"] = event.all_hosts ? Json("all") : Json(event.hosts);
  }
  if (event.action >= Action::kCut && event.action < Action::kGrow) json["disks"] = event.disks;
  if (event.action <= Action::kHandover) json["leases"] = event.leases;
  if (event.action == Action::kCampaign) json["election"] = event.leases.front();
  if (event.action == Action::kCorrupt) json["sector"] = event.sector;
}

void put_options(const Event& event, Json& json) {
  if (event.wait > 0s || event.action == Action::kHandover) json["wait"] = to_seconds(event.wait);
  if (event.hold) json["hold"] = to_seconds(*event.hold);
  if (event.write_every) json["write_every"] = to_seconds(*event.write_every);
  if (event.together) json["together"] = true;
  if (event.shared) json["shared"] = true;
  if (event.length) json["for"] = to_seconds(*event.length);
  if (event.after_renewal) json["after_renewal"] = true;
  if (event.host_id) json["host_id"] = *event.host_id;
  if (event.host_state == HostState::kEmpty) json["state"] = word_for(event.host_state);
  if (event.host_state == HostState::kClone) json["state"] = {{"clone_of", event.clone_of}};
  if (event.clock_rate != 1) json["clock_rate"] = event.clock_rate;
  if (event.only != Frozen::kWholeHost) json["only"] = word_for(event.only);
  if (event.traffic != Traffic::kAll) json["only"] = word_for(event.traffic);
  if (event.mode != CutMode::kSilent) json["mode"] = word_for(event.mode);
  if (event.disk_state != DiskState::kIntact) json["state"] = word_for(event.disk_state);
  put_speed(event.speed, json);
  if (!event.tag.empty()) json["tag"] = event.tag;
}

}  // namespace

void write_workload(const Workload& workload, std::ostream& out) {
  out << dump(cluster_json(workload.cluster)) << '\n';
  for (const Event& event : workload.events) {
    Json json;
    json["at"] = to_seconds(event.at);
    json["do"] = name_of(event.action);
    put_subjects(event, json);
    put_options(event, json);
    out << dump(json) << '\n';
  }
}

}  // namespace tenure::judge
