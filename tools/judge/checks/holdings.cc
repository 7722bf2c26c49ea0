#include "judge/checks/holdings.h"

#include <algorithm>
#include <tuple>
#include <unordered_map>

namespace tenure::judge {
namespace {

using Endings = std::vector<const EndedRecord*>;

template <typename Kind>
auto holding_key(const Kind* record) {
  return std::tuple(record->generation, record->host, record->boot, record->t);
}

// The readers on one host have one generation, so each of them uses an ending up.
const EndedRecord* ending_of(const ResultRecord* grant, const Endings& sorted,
                             std::vector<bool>& used) {
  auto found = std::ranges::lower_bound(sorted, holding_key(grant), {}, holding_key<EndedRecord>);
  while (found != sorted.end() && used[found - sorted.begin()]) ++found;
  if (found == sorted.end()) return nullptr;
  const EndedRecord* ended = *found;
  const bool same = ended->generation == grant->generation && ended->host == grant->host &&
                    ended->boot == grant->boot;
  if (same && grant->shared) used[found - sorted.begin()] = true;
  return same ? ended : nullptr;
}

void close_holdings(std::vector<Holding>& holdings, Endings& endings, const Downs& downs) {
  std::ranges::sort(endings, {}, holding_key<EndedRecord>);
  std::ranges::sort(holdings, {}, [](const Holding& holding) { return holding.grant->t; });
  std::vector<bool> used(endings.size());
  for (Holding& holding : holdings) {
    holding.ended = ending_of(holding.grant, endings, used);
    const DownRecord* down = downs.of(holding.grant->host, holding.grant->boot);
    if (down && down->t < holding.end()) holding = {.grant = holding.grant, .down = down};
  }
}

void put_in_order(LeaseLog& log) {
  std::ranges::sort(log.holdings, {}, [](const Holding& holding) {
    return std::tuple(holding.grant->t, holding.grant->generation, holding.end());
  });
  std::ranges::sort(log.refusals, {}, [](const ResultRecord* refusal) {
    return std::tuple(refusal->host, refusal->asked);
  });
  // Time comes first, since a disk that restarts may count `seq` from the start again.
  std::ranges::sort(log.writes, {}, [](const WriteRecord* write) {
    return std::tuple(write->t, write->disk, write->seq, write->generation);
  });
}

}  // namespace

Downs::Downs(const History& history) {
  for (const DownRecord& down : history.downs) {
    const DownRecord*& first = downs_[{down.host, down.boot}];
    if (!first || down.t < first->t) first = &down;
  }
}

const DownRecord* Downs::of(HostNumber host, Boot boot) const {
  auto found = downs_.find({host, boot});
  return found == downs_.end() ? nullptr : found->second;
}

std::vector<LeaseLog> logs_by_lease(const History& history, const Downs& downs) {
  std::vector<LeaseLog> logs;
  std::unordered_map<std::string_view, size_t> places;
  auto log_of = [&](std::string_view lease) -> LeaseLog& {
    auto [place, is_new] = places.try_emplace(lease, logs.size());
    return is_new ? logs.emplace_back(LeaseLog{.name = lease}) : logs[place->second];
  };

  for (const ResultRecord& result : history.results) {
    if (result.outcome == Outcome::kGranted) {
      log_of(result.lease).holdings.push_back({.grant = &result});
    } else if (result.outcome != Outcome::kSkipped) {
      log_of(result.lease).refusals.push_back(&result);
    }
  }
  for (const WriteRecord& write : history.writes) log_of(write.lease).writes.push_back(&write);

  std::vector<Endings> endings(logs.size());
  for (const EndedRecord& ended : history.endings) {
    auto place = places.find(ended.lease);
    if (place != places.end()) endings[place->second].push_back(&ended);
  }
  for (size_t i = 0; i < logs.size(); ++i) {
    close_holdings(logs[i].holdings, endings[i], downs);
    put_in_order(logs[i]);
  }
  return logs;
}

}  // namespace tenure::judge
