#include "judge/checks/checker.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "judge/checks/all_or_none.h"
#include "judge/checks/holdings.h"
#include "judge/checks/outages.h"
#include "judge/checks/skew.h"
#include "judge/files/json_text.h"

namespace tenure::judge {
namespace {

// The records that are not null.
std::vector<Record> evidence(const auto*... records) {
  std::vector<Record> found;
  ((records ? void(found.emplace_back(*records)) : void()), ...);
  return found;
}

// One boot's use of a host ID.
struct Membership {
  const JoinedRecord* joined;
  const DownRecord* down;
  Duration end;
};

// Ranks the generations of a lease. The readers between two writers rank alike, because their
// writes may interleave.
class WriteOrder {
 public:
  explicit WriteOrder(const LeaseLog& log) {
    if (log.writes.empty()) return;
    std::map<uint64_t, bool> only_shared;
    for (const Holding& holding : log.holdings)
      only_shared.try_emplace(holding.grant->generation, true).first->second &=
          holding.grant->shared;
    std::optional<uint64_t> first_reader;
    for (const auto& [generation, shared] : only_shared) {
      first_reader = shared ? std::optional(first_reader.value_or(generation)) : std::nullopt;
      if (shared) ranks_[generation] = *first_reader;
    }
  }

  uint64_t operator()(uint64_t generation) const {
    const auto found = ranks_.find(generation);
    return found != ranks_.end() ? found->second : generation;
  }

 private:
  std::map<uint64_t, uint64_t> ranks_;
};

class Checker {
 public:
  Checker(const History& history, const Workload* workload)
      : history_(history),
        workload_(workload),
        downs_(history),
        outages_(history, workload),
        skew_(history) {}

  Verdict run() && {
    for (const LeaseLog& log : logs_by_lease(history_, downs_)) {
      check_overlaps(log);
      check_generations(log);
      check_write_order(log);
      check_writes_were_granted(log);
      check_majorities(log);
    }
    check_host_ids();
    if (workload_) verdict_.partial_grants = find_partial_grants(history_, *workload_);
    verdict_.majority_judged = outages_.complete();
    add_notes();
    return std::move(verdict_);
  }

 private:
  // Promises 1 and 3.
  void check_overlaps(const LeaseLog& log) {
    const Holding* longest = nullptr;
    const Holding* longest_alone = nullptr;
    for (const Holding& holding : log.holdings) {
      const ResultRecord& grant = *holding.grant;
      if (holding.end() < grant.t) ++grants_after_down_;
      const Holding* rival = grant.shared ? longest_alone : longest;
      if (rival && overlap(*rival, holding)) report_overlap(*rival, grant);
      if (!longest || holding.end() > longest->end()) longest = &holding;
      if (!grant.shared && (!longest_alone || holding.end() > longest_alone->end()))
        longest_alone = &holding;
    }
  }

  // `later` was granted last, as far as the clocks show.
  bool overlap(const Holding& earlier, const Holding& later) {
    const Duration skew = skew_between(*earlier.grant, *later.grant);
    const bool apparent = later.grant->t < earlier.end();
    if (skew == 0s) return apparent;
    const bool apart = later.grant->t - skew >= earlier.end();
    const bool certain =
        later.grant->t + skew < earlier.end() && earlier.grant->t + skew < later.end();
    verdict_.close_calls += !apart && !certain ? 1 : 0;
    return apparent && !excused(!certain);
  }

  // One host's records are on one clock.
  Duration skew_between(const auto& earlier, const auto& later) const {
    return earlier.host == later.host ? 0s : skew_.at(later.t);
  }

  bool excused(bool within_skew) {
    verdict_.excused_by_skew += within_skew ? 1 : 0;
    return within_skew;
  }

  void report_overlap(const Holding& old, const ResultRecord& grant) {
    const auto records = evidence(old.grant, &grant, old.ended, old.down);
    breach(Promise::kOneHolder, records, "{} was granted to host {} while host {} {} it",
           subject(grant), grant.host, old.grant->host, old.grant->shared ? "shared" : "held");
    if (old.ended || (old.grant->host == grant.host && old.grant->boot == grant.boot)) return;
    breach(Promise::kResetFirst, records, "host {} took {} before its holder, host {}, was down",
           grant.host, subject(grant), old.grant->host);
  }

  // Promises 2 and 4. Readers are in no order among themselves.
  void check_generations(const LeaseLog& log) {
    const ResultRecord* highest_of_all = nullptr;
    const ResultRecord* highest_alone = nullptr;
    for (const Holding& holding : log.holdings) {
      const ResultRecord& grant = *holding.grant;
      const ResultRecord* highest = grant.shared ? highest_alone : highest_of_all;
      if (!highest || grant.generation > highest->generation) {
        if (!grant.shared) highest_alone = &grant;
        if (!highest_of_all || grant.generation > highest_of_all->generation)
          highest_of_all = &grant;
        continue;
      }
      if (excused(grant.generation < highest->generation &&
                  grant.t - highest->t < skew_between(*highest, grant) && !repeats(log, grant)))
        continue;
      const bool term = is_election(grant);
      breach(term ? Promise::kOneLeader : Promise::kGenerationsRise, evidence(highest, &grant),
             "{} was granted with {} {} after {}", subject(grant), term ? "term" : "generation",
             grant.generation, highest->generation);
    }
  }

  // No skew explains one generation that is granted twice.
  static bool repeats(const LeaseLog& log, const ResultRecord& grant) {
    return std::ranges::any_of(log.holdings, [&](const Holding& other) {
      return other.grant != &grant && other.grant->generation == grant.generation &&
             !(other.grant->shared && grant.shared);
    });
  }

  // Promise 2. A lease's writes are all on one disk, so their order needs no common clock.
  void check_write_order(const LeaseLog& log) {
    const WriteOrder order(log);
    const WriteRecord* highest = nullptr;
    uint64_t granted = 0;
    auto next = log.holdings.begin();
    for (const WriteRecord* write : log.writes) {
      const Duration earliest = write->t - skew_.at(write->t);
      for (; next != log.holdings.end() && next->grant->t < earliest; ++next) {
        granted = std::max(granted, order(next->grant->generation));
      }
      if (!highest || write->generation > highest->generation) highest = write;
      if (order(write->generation) < order(highest->generation)) {
        breach(Promise::kGenerationsRise, evidence(highest, write),
               "on the image of lease {}, a write of generation {} landed after one of {}",
               quote(log.name), write->generation, highest->generation);
      } else if (order(write->generation) < granted) {
        ++verdict_.late_writes;
      }
    }
  }

  // Promise 2. A client records its grant before it writes, and a record outlives its process.
  void check_writes_were_granted(const LeaseLog& log) {
    if (log.writes.empty()) return;
    std::vector<uint64_t> granted;
    granted.reserve(log.holdings.size());
    for (const Holding& holding : log.holdings) granted.push_back(holding.grant->generation);
    std::ranges::sort(granted);

    std::optional<uint64_t> previous;
    for (const WriteRecord* write : log.writes) {
      if (std::exchange(previous, write->generation) == write->generation) continue;
      if (std::ranges::binary_search(granted, write->generation)) continue;
      breach(Promise::kGenerationsRise, evidence(write),
             "the image of lease {} was written with generation {}, which was never granted",
             quote(log.name), write->generation);
    }
  }

  // Promise 5. The whole call must lie within the outage: one that began earlier may have had its
  // answers on the way, or its client may have been frozen before it could record the grant.
  void check_majorities(const LeaseLog& log) {
    for (const Holding& holding : log.holdings) {
      const ResultRecord& grant = *holding.grant;
      auto isolation = outages_.isolation(grant.host, grant.asked - skew_.at(grant.asked),
                                          grant.t + skew_.at(grant.t));
      if (!isolation || shares_earlier_ballot(log, grant, isolation->since)) continue;
      auto records = evidence(&grant);
      for (const FaultRecord* fault : isolation->faults) records.emplace_back(*fault);
      breach(Promise::kMajority, records,
             "{} was granted to host {}, which could reach no majority of disks during the call",
             subject(grant), grant.host);
    }
  }

  // A daemon may run one ballot for all its callers, and hand the win to one that came later.
  static bool shares_earlier_ballot(const LeaseLog& log, const ResultRecord& grant,
                                    Duration outage) {
    auto same_host = std::ranges::equal_range(log.refusals, grant.host, {}, &ResultRecord::host);
    return std::ranges::any_of(same_host, [&](const ResultRecord* other) {
      return other->boot == grant.boot && other->asked < outage && other->t >= grant.asked;
    });
  }

  // Promises 6 and 3.
  void check_host_ids() {
    const std::vector<Membership> all = memberships();
    const Membership* longest = nullptr;
    for (const Membership& member : all) {
      if (longest && longest->joined->host_id != member.joined->host_id) longest = nullptr;
      const JoinedRecord& joined = *member.joined;
      if (longest && joined.t < longest->end &&
          !excused(joined.t + skew_between(*longest->joined, joined) >= longest->end)) {
        report_shared_id(*longest, joined);
      }
      if (!longest || member.end > longest->end) longest = &member;
    }
  }

  // By ID, then time. A daemon that restarts and joins again gives up the boot's earlier ID.
  std::vector<Membership> memberships() const {
    std::vector<Membership> all;
    for (const JoinedRecord& joined : history_.joins) {
      const DownRecord* down = downs_.of(joined.host, joined.boot);
      all.push_back({&joined, down, down ? down->t : kForever});
    }
    auto boot = [](const Membership& each) {
      return std::pair(each.joined->host, each.joined->boot);
    };
    std::ranges::sort(
        all, {}, [&](const Membership& each) { return std::pair(boot(each), each.joined->t); });
    for (size_t i = 1; i < all.size(); ++i) {
      if (boot(all[i - 1]) != boot(all[i])) continue;
      all[i - 1].end = std::min(all[i - 1].end, all[i].joined->t);
    }
    std::ranges::sort(all, {}, [](const Membership& each) {
      return std::tuple(each.joined->host_id, each.joined->t, each.end);
    });
    return all;
  }

  void report_shared_id(const Membership& old, const JoinedRecord& joined) {
    const auto records = evidence(old.joined, &joined, old.down);
    breach(Promise::kDistinctIds, records, "hosts {} and {} both ran with host ID {}",
           old.joined->host, joined.host, joined.host_id);
    if (!old.down || old.down->why != Why::kReset) return;
    breach(Promise::kResetFirst, records, "host {} took host ID {} before host {} was reset",
           joined.host, joined.host_id, old.joined->host);
  }

  void add_notes() {
    auto note = [&](size_t count, std::string_view what) {
      if (count > 0) verdict_.notes.push_back(fmt::format("{}: {}", what, count));
    };
    note(verdict_.late_writes,
         "image writes that landed after a later grant, but before its writes");
    note(grants_after_down_, "grants recorded after their host was down");
    for (const SkewRecord& skew : history_.skews)
      verdict_.skew = std::max(verdict_.skew, skew.bound);
    if (verdict_.skew > 0s) {
      verdict_.notes.push_back(
          fmt::format("times from different machines are out of place by at most {:.2f} ms",
                      to_seconds(verdict_.skew) * 1000));
    }
    note(verdict_.close_calls, "changes of holder too close for the clocks to put in order");
    note(verdict_.excused_by_skew, "apparent breaches that the skew could explain");
    note(history_.unknown_records, "records of unknown kinds, passed over");
  }

  bool is_election(const ResultRecord& result) const {
    const Event* event = workload_ ? workload_->event_at(result.line) : nullptr;
    return result.election || (event && event->action == Action::kCampaign);
  }

  std::string subject(const ResultRecord& result) const {
    return (is_election(result) ? "election " : "lease ") + quote(result.lease);
  }

  template <typename... Args>
  void breach(Promise promise, const std::vector<Record>& records,
              fmt::format_string<Args...> format, Args&&... args) {
    if (++verdict_.counts[static_cast<size_t>(promise) - 1] > kBreachesKept) return;
    verdict_.breaches.insert(
        std::ranges::upper_bound(verdict_.breaches, promise, {}, &Breach::promise),
        {promise, fmt::format(format, std::forward<Args>(args)...), records});
  }

  const History& history_;
  const Workload* workload_;
  const Downs downs_;
  Outages outages_;
  const Skew skew_;
  Verdict verdict_;
  size_t grants_after_down_ = 0;
};

constexpr std::array<std::string_view, kPromises> kTitles = {
    "one holder at a time",   "generations rise, in order", "reset before takeover",
    "one leader, terms rise", "grants need a majority",     "host IDs are distinct"};

std::string state_of(const Verdict& verdict, size_t index) {
  if (verdict.counts[index] > 0) return fmt::format("BROKEN ({})", verdict.counts[index]);
  if (static_cast<Promise>(index + 1) == Promise::kMajority && !verdict.majority_judged) {
    return "not judged: the fault records do not say what failed, so pass --workload";
  }
  return "held";
}

}  // namespace

Verdict check(const History& history, const Workload* workload) {
  return Checker(history, workload).run();
}

std::string describe(const Verdict& verdict) {
  std::string text;
  for (size_t i = 0; i < kPromises; ++i) {
    text += fmt::format("promise {}  {:<27} {}\n", i + 1, kTitles[i], state_of(verdict, i));
  }
  for (const Breach& breach : verdict.breaches) {
    text +=
        fmt::format("breach of promise {}: {}\n", static_cast<int>(breach.promise), breach.what);
    for (const Record& record : breach.records) text += fmt::format("    {}\n", to_json(record));
  }
  for (const std::string& call : verdict.partial_grants)
    text += fmt::format("breach of all or none: {}\n", call);
  for (const std::string& note : verdict.notes) text += fmt::format("note: {}\n", note);
  if (!verdict.held()) return text + "A promise was broken.\n";
  return text + (verdict.majority_judged ? "Every promise held.\n"
                                         : "Every promise that could be judged held.\n");
}

}  // namespace tenure::judge
