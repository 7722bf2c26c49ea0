#include "cli/status/disk_loss.h"

#include <algorithm>
#include <set>

#include "cli/status/status_facts.h"

namespace tenure::cli {
namespace {

// Up to this latency no load resets a host: 0.3 s with the `quick` timers, and 2 s by default.
double most_latency_s(const Status& status) {
  return status.timers ? std::clamp((status.timers->expiry_s - 2) / 14, 0.3, 2.0) : 2.0;
}

}  // namespace

DiskLoss loss_of_disk(const Status& status, uint32_t disk) {
  const size_t all = status.disks.size();
  const auto leaves_a_majority = [&](const std::vector<uint32_t>& lacked,
                                     std::set<uint32_t> missing) {
    missing.insert(lacked.begin(), lacked.end());
    missing.insert(disk);
    return 2 * missing.size() < all;
  };
  std::set<uint32_t> unfit;
  for (uint32_t other = 0; other < all; ++other) {
    const Status::Disk& seen = status.disks[other];
    if (other != disk && (seen.state != "ok" || seen.latency_s > most_latency_s(status)))
      unfit.insert(other);
  }
  DiskLoss loss;
  bool needs_unfit = !leaves_a_majority({}, unfit);
  for (const Status::Host& host : status.hosts) {
    if (!has_id(host)) continue;
    if (!leaves_a_majority(host.lacks, {})) {
      loss.reset.push_back(host.name);
      continue;
    }
    needs_unfit |= !leaves_a_majority(host.lacks, unfit);
    if (is_late(status, host)) loss.silent.push_back(host.name);
  }
  std::ranges::sort(loss.reset);
  std::ranges::sort(loss.silent);
  if (needs_unfit) loss.unfit.assign(unfit.begin(), unfit.end());
  return loss;
}

}  // namespace tenure::cli
