#include "protocol/trust/page_audit.h"

#include "base/backoff.h"
#include "protocol/roster/record_proof.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"
#include "protocol/trust/vouching.h"

namespace tenure {
namespace {

constexpr Duration kFirstRest = 50ms;
constexpr Duration kLongestRest = 2s;

class PageAudit {
 public:
  PageAudit(Disks& disks, Roster& roster, Cells& cells, DiskSet audited)
      : disks_(disks), roster_(roster), cells_(cells), audited_(audited) {}

  // The sweep must come last. A host that writes a lost page again raises no flag, so a note from
  // before the survey could lack a name that the page now has.
  Task<bool> run() {
    const bool sweeps_last = scheduler_.defends("audit-sweeps-last");
    const std::vector<HostId> ids = co_await prove_used_ids();
    if (!sweeps_last && !co_await sweep(ids)) co_return false;
    co_await await_whole_or_posted(ids);
    co_return !sweeps_last || co_await sweep(ids);
  }

 private:
  Task<Reading> read(Ranges ranges) {
    ReadOptions options = ReadOptions::patiently();
    options.passed_over = ~audited_;
    return roster_.read(std::move(ranges), options);
  }

  Task<std::vector<HostId>> prove_used_ids() {
    co_await prove_records(disks_, roster_, layout_.table());
    std::vector<HostId> ids;
    for (HostId id = 1; id <= roster_.size(); ++id) {
      if (roster_.record(id).stamp.epoch != 0 || roster_.board()[id].highest != 0)
        ids.push_back(id);
    }
    co_return ids;
  }

  Task<> await_whole_or_posted(std::vector<HostId> ids) {
    for (Backoff backoff(scheduler_, kFirstRest, kLongestRest);;) {
      ids = co_await survey(std::move(ids));
      roster_.board().mend();
      if (ids.empty()) break;
      scheduler_.reached("page audit: waited for a host's pages");
      co_await scheduler_.sleep(backoff.next());
      co_await judge_due(disks_, roster_, ids);
    }
    if (roster_.board().laggards().empty()) co_return;
    co_await await_soundness(disks_, roster_, {}, kLongAgo);
  }

  // Returns the IDs that are neither whole on a majority nor posted.
  Task<std::vector<HostId>> survey(std::vector<HostId> ids) {
    std::vector<Surveyed> hosts;
    hosts.reserve(ids.size());
    for (const HostId id : ids) hosts.push_back({id, roster_.record(id), audited_});
    DiskSet answered = co_await survey_records(hosts, ids);
    for (size_t row = 0; row < Layout::kRows && scheduler_.defends("audit-checks-pages"); ++row)
      answered &= co_await survey_pages(hosts, row);
    if (answered != audited_) co_return ids;
    ids.clear();
    for (const Surveyed& host : hosts) {
      if (!settle(host)) ids.push_back(host.id);
    }
    co_return ids;
  }

  struct Surveyed {
    HostId id;
    Record record;
    DiskSet whole;
  };

  Task<DiskSet> survey_records(std::vector<Surveyed>& hosts, std::span<const HostId> ids) {
    Ranges ranges;
    add_records(add_notices(ranges, layout_, ids).add(layout_.marks_and_head()), layout_, ids);
    const Reading reading = co_await read(ranges);
    for (auto& [id, record, whole] : hosts) {
      whole &= showing(reading, layout_.record(id), record.stamp);
      if (layout_.has_gate(id) && scheduler_.defends("audit-checks-gates"))
        whole &= reading.at_least(layout_.gate(layout_.gate_of(id)), {.version = 1});
    }
    co_return reading.answered() & audited_;
  }

  // An unpaged host's pages count too: it does not write them again as it leaves the table's note.
  Task<DiskSet> survey_pages(std::vector<Surveyed>& hosts, size_t row) {
    const bool checks_all = scheduler_.defends("audit-checks-the-unpaged");
    const auto named = [&](const Record& record) {
      return checks_all || !record.unpaged ? record.page_stamp(row) : std::nullopt;
    };
    Ranges ranges;
    for (const Surveyed& host : hosts) {
      if (named(host.record)) ranges.add({layout_.page(host.id, row)});
    }
    if (ranges.size() == 0) co_return audited_;
    const Reading reading = co_await read(ranges);
    for (auto& [id, record, whole] : hosts) {
      if (const auto stamp = named(record))
        whole &= showing(reading, layout_.page(id, row), *stamp);
    }
    co_return reading.answered();
  }

  // The disks whose copy is at least that new, and by the same incarnation.
  static DiskSet showing(const Reading& reading, SectorNo sector, Stamp stamp) {
    DiskSet disks = reading.at_least(sector, stamp);
    for (const size_t place : places_in(disks))
      disks[place] = stamp_of(reading.copy(place, sector)).incarnation() == stamp.incarnation();
    return disks;
  }

  bool settle(const Surveyed& host) {
    const auto& [id, record, whole] = host;
    if (!roster_.retired(id, record.stamp.epoch)) return disks_.is_majority(whole);
    if (roster_.record(id).stamp != record.stamp) return false;
    // No page stands for a record that only the board tells of, or for a stray's.
    const bool tells_all =
        record.highest >= roster_.board()[id].highest && !roster_.strays().contains(id);
    if ((disks_.is_majority(whole) && tells_all) || !scheduler_.defends("dead-laggard-is-posted"))
      return true;
    scheduler_.reached("page audit: posted a laggard");
    if (!roster_.board()[id].laggard) roster_.board().post(id, {.laggard = true});
    return true;
  }

  // Group by group, so that few cells are stale at once.
  Task<bool> sweep(std::span<const HostId> ids) {
    std::set<uint32_t> groups;
    for (const HostId id : ids) groups.insert(layout_.group_of(id));
    bool swept = true;
    const auto sweep_one = [&](size_t place) -> Task<> {
      for (const uint32_t group : groups) {
        if (swept && !co_await cells_.sweep(place, group, Lane::kBallot)) swept = false;
      }
      if (!scheduler_.defends("audit-refreshes-table")) co_return;
      if (swept && !co_await cells_.refresh_table(place)) swept = false;
    };
    const DiskSet spared = scheduler_.defends("audit-sweeps-every-disk") ? 0 : disks_.cached();
    std::vector<Task<>> sweeps;
    for (const size_t place : places_in(audited_ & ~spared)) sweeps.push_back(sweep_one(place));
    co_await run_together(scheduler_, std::move(sweeps));
    co_return swept;
  }

  Disks& disks_;
  Roster& roster_;
  Cells& cells_;
  const DiskSet audited_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Layout& layout_ = disks_.layout();
};

}  // namespace

Task<bool> audit_pages(Disks& disks, Roster& roster, Cells& cells, DiskSet audited) {
  PageAudit audit(disks, roster, cells, audited);
  co_return co_await audit.run();
}

// An heir that has taken up pages has put in them all that it inherited.
std::vector<HostId> posted_laggards(const Roster& roster) {
  std::vector<HostId> ids;
  for (const HostId id : roster.board().laggards()) {
    if (!roster.in_use(id) || roster.record(id).unpaged) ids.push_back(id);
  }
  return ids;
}

}  // namespace tenure
