#include "model/costs/designs.h"

#include <array>
#include <map>
#include <set>

#include "model/costs/cached_row.h"

namespace tenure::model::costs {
namespace {
double K(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }
// An array that takes so many times its latency has a queue, and so the host is in a crowd.
const int kCrowdedLatencies = K("CROWD", 8);
const size_t kFewRows = K("FEW", 4);
const size_t kRowsWorthACall = K("CALL", 24);
const int kMostLooks = K("LOOKS", 4);
const int kRest = K("REST", 2);
const int kSweeps = K("SWEEPS", 2);
const int kPause = K("PAUSE", 2);
const int kPolls = K("POLLS", 8);
const int kMostPolls = K("MOSTPOLLS", 0);
const size_t kCalm = K("CALM", 4);
const Duration kGap = from_seconds(K("GAP", .02));
const int kWorth = K("WORTH", 2);

using Rows = std::map<int, CachedRow>;

Rows rows_of(Fleet& fleet, Host& host, std::span<const Name> names) {
  Rows rows;
  for (const Name& name : names)
    rows.try_emplace(name.row, fleet, host, name.row).first->second.add(name);
  return rows;
}

Requests for_each(Rows& rows, Request (CachedRow::*make)(), Requests requests = {}) {
  for (auto& [_, row] : rows) requests.push_back((row.*make)());
  return requests;
}

Requests singles(size_t count) { return Requests(count); }

Requests entries_and_pages(size_t names, size_t rows) {
  Requests requests = singles(rows);
  if (names > 0) requests.push_back({area_sectors(names)});
  return requests;
}

bool is_crowded(const Fleet& fleet, const Host& host) {
  return to_seconds(host.port.delay()) > kCrowdedLatencies * fleet.shape.latency_ms / 1000;
}

Requests whole_rows(const Fleet& fleet, size_t count) {
  return {count, Request{static_cast<int>(fleet.shape.hosts * fleet.shape.ids)}};
}

// Calls `read` for each host whose filter of all its leases matches one of so many names.
void for_false_matches(Fleet& fleet, size_t names, const std::function<void(const Host&)>& read) {
  for (const Host& other : fleet.hosts) {
    const double draw = fleet.time.uniform();
    if (draw < names * other.false_match && draw < 1 - std::pow(1 - other.false_match, names))
      read(other);
  }
}

Task<> by_filters(Fleet& fleet, Host& host, std::span<const Name> names) {
  co_await host.port.run(entries_and_pages(host.leases, 1));
  co_await host.port.run(whole_rows(fleet, 1));
  Requests areas;
  for_false_matches(fleet, names.size(),
                    [&](const Host& other) { areas.push_back({area_sectors(other.leases)}); });
  co_await host.port.run(areas);
}

Task<> by_pages(Fleet& fleet, Host& host, std::span<const Name> names) {
  const size_t rows = rows_of(fleet, host, names).size();
  co_await host.port.run(entries_and_pages(names.size(), rows));
  co_await host.port.run(whole_rows(fleet, rows));
}

// Two round trips: the flags go with the pages, and are written again if they do not stand.
Task<> announce_quickly(Host& host, Rows& rows, size_t names) {
  Requests first = for_each(rows, &CachedRow::write_flag, entries_and_pages(names, rows.size()));
  co_await host.port.run(for_each(rows, &CachedRow::read_notes, first));
  for (const bool last_try : {false, true}) {
    Requests reads = for_each(rows, &CachedRow::read_flags, singles(1));  // With the gate.
    for (auto& [_, row] : rows) {
      row.reopen();
      row.read_groups(row.own() | row.matching(), reads);
    }
    co_await host.port.run(reads);
    Requests flags;
    for (auto& [_, row] : rows) {
      if (row.flag_stands()) row.send_note();
      if (!row.flag_stands() && !last_try) flags.push_back(row.write_flag());
    }
    if (flags.empty()) break;
    co_await host.port.run(flags);
  }
}

// Each flag follows its page. Of a crowd, only the host whose flag stands writes the note.
Task<> flag_and_look(Host& host, Rows& rows) {
  co_await host.port.run(for_each(rows, &CachedRow::write_flag));
  co_await host.port.run(for_each(rows, &CachedRow::read_flags_and_notes, singles(1)));
  Requests reads;
  for (auto& [_, row] : rows) {
    if (row.flag_stands()) row.read_groups(row.own(), reads);
  }
  co_await host.port.run(reads);
  for (auto& [_, row] : rows) {
    if (row.flag_stands()) row.send_note();
  }
}

Task<> sweep_own_group(Fleet& fleet, Host& host) {
  Rows all;
  for (int row = 0; row < fleet.shape.rows; ++row) all.try_emplace(row, fleet, host, row);
  co_await host.port.run(for_each(all, &CachedRow::write_flag));
  Requests reads;
  for (auto& [_, row] : all) row.read_groups(row.own(), reads);
  co_await host.port.run(reads);
  for (auto& [_, row] : all) row.send_note();
}

// Returns once some host has refreshed every row of this one's group, beginning after the call.
Task<> share_a_sweep(Fleet& fleet, Host& host) {
  Group& group = fleet.groups[host.group];
  const uint64_t own = fleet.time.random();
  Group seen;
  int sweeping = 0;
  const Requests poll{{2 * static_cast<int>(fleet.groups.size()), [&] {
    seen = group;
    sweeping = std::ranges::count_if(fleet.groups, [](const Group& g) { return g.call != g.reply; });
  }}};
  const Requests call{{1, [&] { group.call = own; group.called = fleet.time.now(); }}};
  const Requests reply{{1, [&] { group.reply = own; }}};
  co_await host.port.run(poll);
  const uint64_t earlier = seen.call;
  const Duration gap = kGap * fleet.groups.size();
  const auto pause = [&] { return std::max(kPause * host.port.delay(), gap / kPolls); };
  for (std::set<uint64_t> later; !later.contains(seen.reply) && seen.call != own;) {
    if (later.empty() && seen.called + gap <= fleet.time.now()) {
      co_await host.port.run(call);
    } else {
      if (later.empty()) co_await fleet.time.scheduler().sleep_until(seen.called + gap);
      co_await fleet.time.sleep(fleet.time.scheduler().random_up_to(2 * pause()));
    }
    co_await host.port.run(poll);
    if (seen.call != earlier) later.insert(seen.call);
  }
  if (seen.call == own) {
    co_await sweep_own_group(fleet, host);
    co_await host.port.run(reply);
  }
  for (int polls = 0; polls < kMostPolls && sweeping > kSweeps; ++polls) {
    co_await fleet.time.sleep(fleet.time.scheduler().random_up_to(2 * pause()));
    co_await host.port.run(poll);
  }
}

Task<bool> is_calm(Fleet& fleet, Host& host, int row) {
  CachedRow probe(fleet, host, row);
  co_await host.port.run(Requests(1, probe.read_flags_and_notes()));
  probe.pass_by_notes();
  co_return probe.open().count() <= kCalm + probe.orphans();
}

// Reads the groups that the notes do not clear. Where many are stale, it waits and looks again.
Task<> settle(Fleet& fleet, Host& host, Rows& rows) {
  for (int looks = 0;; ++looks) {
    Requests reads;
    Requests again;
    for (auto& [_, row] : rows) {
      row.pass_by_notes();
      const size_t stale_sectors = (row.open() & ~row.matching()).count() * fleet.shape.group;
      const size_t look_sectors = std::max<size_t>(2 * fleet.groups.size(), 40);
      if (looks < kMostLooks && stale_sectors > kWorth * look_sectors) {
        again.push_back(row.read_flags_and_notes());
      } else {
        row.read_groups(row.open(), reads);
      }
    }
    co_await host.port.run(reads);
    if (again.empty()) break;
    co_await fleet.time.sleep((kRest << looks) * host.port.delay());
    co_await host.port.run(again);
  }
  for (auto& [_, row] : rows) {
    if (!is_crowded(fleet, host)) row.mend();
  }
}

// Every ballot writes its note, and a window of rows keeps the crowd out.
Task<> by_paced_rows(Fleet& fleet, Host& host, std::span<const Name> names) {
  constexpr Duration kRound = 1500us;
  for (Rows left = rows_of(fleet, host, names); !left.empty();) {
    Rows rows;
    while (!left.empty() && rows.size() + 1 <= std::max(host.window, 1.))
      rows.insert(left.extract(std::next(left.begin(), fleet.time.below(left.size()))));
    co_await announce_quickly(host, rows, std::exchange(names, {}).size());
    double crowd = 0;
    for (auto& [_, row] : rows) {
      row.pass_by_notes();
      crowd += row.open().count() * fleet.shape.group / 64. / rows.size();
    }
    if (crowd < 1) host.window += std::min(host.window, 1.);
    if (crowd >= 2) host.window = std::max(host.window / (crowd * crowd), to_seconds(kRound));
    const Duration rest = from_seconds(to_seconds(kRound) * std::max(1 / host.window - 1, 0.));
    if (crowd >= 2 || !left.empty())
      co_await fleet.time.sleep(rest / 2 + fleet.time.scheduler().random_up_to(rest));
    co_await settle(fleet, host, rows);
  }
  host.window = std::min(host.window, 1.);
}

template <bool kCalls>
Task<> by_last_flag(Fleet& fleet, Host& host, std::span<const Name> names) {
  Rows rows = rows_of(fleet, host, names);
  if (rows.size() <= kFewRows && !is_crowded(fleet, host)) {
    co_await announce_quickly(host, rows, names.size());
  } else {
    co_await host.port.run(entries_and_pages(names.size(), rows.size()));
    if (kCalls && is_crowded(fleet, host) && (rows.size() >= kRowsWorthACall || !co_await is_calm(fleet, host, names.front().row))) {
      co_await share_a_sweep(fleet, host);
      co_await host.port.run(for_each(rows, &CachedRow::read_flags_and_notes, singles(1)));
    } else {
      co_await flag_and_look(host, rows);
    }
  }
  co_await settle(fleet, host, rows);
}

// A large batch goes by a filter of all its host's leases. This is a lower bound: it leaves out how
// lone ballots learn of that batch, and the flags that must follow it.
Task<> by_filters_for_batches(Fleet& fleet, Host& host, std::span<const Name> names) {
  const size_t rows = rows_of(fleet, host, names).size();
  if (rows < kRowsWorthACall) co_return co_await by_last_flag<false>(fleet, host, names);
  co_await host.port.run(entries_and_pages(names.size(), rows + 1));
  co_await host.port.run(whole_rows(fleet, 1));
  Requests areas;
  for_false_matches(fleet, names.size(),
                    [&](const Host& other) { areas.push_back({area_sectors(other.leases)}); });
  co_await host.port.run(areas);
}

constexpr std::array kDesigns{
    Design{"filters", by_filters},          Design{"pages", by_pages},
    Design{"paced", by_paced_rows},         Design{"bypass", by_filters_for_batches},
    Design{"last-flag", by_last_flag<false>}, Design{"calls", by_last_flag<true>}};

}  // namespace

std::span<const Design> designs() { return kDesigns; }

}  // namespace tenure::model::costs
