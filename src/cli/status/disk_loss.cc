#include "cli/status/disk_loss.h"

#include <algorithm>
#include <set>

#include "cli/status/status_facts.h"
#include "protocol/latency_limit.h"

namespace tenure::cli {

DiskLoss loss_of_disk(const Status& status, uint32_t disk) {
  const size_t all = status.disks.size();
  const auto leaves_a_majority = [&](const std::vector<uint32_t>& lacked,
                                     std::set<uint32_t> missing) {
    missing.insert(lacked.begin(), lacked.end());
    missing.insert(disk);
    std::erase_if(missing,
                  [&](uint32_t other) { return other >= all || !votes(status.disks[other]); });
    return 2 * std::ssize(missing) < std::ranges::count_if(status.disks, votes);
  };
  const Duration limit =
      latency_limit(from_seconds(status.timers.value_or(Status::Timing()).expiry_s));
  std::set<uint32_t> unfit;
  for (uint32_t other = 0; other < all; ++other) {
    const Status::Disk& seen = status.disks[other];
    if (other != disk && votes(seen) && (seen.state != "ok" || seen.latency_s > to_seconds(limit)))
      unfit.insert(other);
  }
  DiskLoss loss;
  std::set<uint32_t> needed = leaves_a_majority({}, unfit) ? std::set<uint32_t>() : unfit;
  for (const Status::Host& host : status.hosts) {
    if (!has_id(host)) continue;
    if (!leaves_a_majority(host.lacks, {})) {
      loss.reset.push_back(host.name);
      continue;
    }
    std::set<uint32_t> unfit_there = unfit;
    unfit_there.insert(host.slow_disks.begin(), host.slow_disks.end());
    if (!leaves_a_majority(host.lacks, unfit_there)) needed.merge(unfit_there);
    if (is_late(status, host)) loss.silent.push_back(host.name);
  }
  std::ranges::sort(loss.reset);
  std::ranges::sort(loss.silent);
  needed.erase(disk);
  loss.unfit.assign(needed.begin(), needed.end());
  return loss;
}

}  // namespace tenure::cli
