#include "model/costs/steps.h"

#include <set>

namespace tenure::model::costs {
namespace {

constexpr int kMostLooks = 4;
// The array could send so many sectors in the time that any request takes.
constexpr size_t kRequestCost = 40;
constexpr int kRoundTripsToGather = 16;
constexpr Duration kSlowestPoll = 250ms;

Task<> sweep_own_group(Fleet& fleet, Host& host) {
  Rows all;
  for (int row = 0; row < fleet.shape.rows; ++row) all.try_emplace(row, fleet, host, row);
  co_await host.port.run(for_each(all, &CachedRow::write_flag));
  Requests reads;
  for (auto& [_, row] : all) row.read_groups(row.own(), reads);
  co_await host.port.run(reads);
  for (auto& [_, row] : all) row.send_note();
}

}  // namespace

Rows rows_of(Fleet& fleet, Host& host, std::span<const Name> names) {
  Rows rows;
  for (const Name& name : names)
    rows.try_emplace(name.row, fleet, host, name.row).first->second.add(name);
  return rows;
}

Requests for_each(Rows& rows, Request (CachedRow::*make)(), Requests requests) {
  for (auto& [_, row] : rows) requests.push_back((row.*make)());
  return requests;
}

Requests claims(size_t names, size_t rows) {
  Requests requests(rows);
  if (names > 0) requests.insert(requests.end(), {{1}, {area_sectors(names)}});
  return requests;
}

Task<> claim_and_look(Host& host, Rows& rows, size_t names) {
  const Requests writes = for_each(rows, &CachedRow::write_flag, claims(names, rows.size()));
  co_await host.port.run(for_each(rows, &CachedRow::read_notes, writes));
  for (const bool last_try : {false, true}) {
    Requests reads = for_each(rows, &CachedRow::read_flags, head());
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

Task<> call_for_a_sweep(Fleet& fleet, Host& host) {
  Group& group = fleet.groups[host.group];
  const uint64_t own = fleet.time.random();
  std::set<uint64_t> calls;
  Group seen;
  const Requests call{{1, [&] { group.call = own; }}};
  const Requests poll{{2, [&] { seen = group; }}};
  const Requests reply{{1, [&] { group.reply = own; }}};
  co_await host.port.run(call);
  Duration rest = std::min(kRoundTripsToGather * host.port.delay(), kSlowestPoll);
  do {
    co_await fleet.time.sleep(std::exchange(rest, std::min(2 * rest, kSlowestPoll)));
    co_await host.port.run(poll);
    calls.insert(seen.call);
  } while (seen.call != own && !calls.contains(seen.reply));
  if (seen.call != own) co_return;
  co_await sweep_own_group(fleet, host);
  co_await host.port.run(reply);
}

Task<> settle(Fleet& fleet, Host& host, Rows& rows) {
  const size_t cost_of_a_look = std::max(2 * fleet.groups.size(), kRequestCost);
  for (int looks = 0;; ++looks) {
    Requests reads;
    Requests again;
    for (auto& [_, row] : rows) {
      row.pass_by_notes();
      const size_t stale = (row.open() & ~row.matching()).count();
      if (looks < kMostLooks && stale > 1 && stale * fleet.shape.group > cost_of_a_look) {
        again.push_back(row.read_flags_and_notes());
      } else {
        row.read_groups(row.open(), reads);
      }
    }
    co_await host.port.run(reads);
    if (again.empty()) break;
    co_await fleet.time.sleep((2 << looks) * host.port.delay());
    co_await host.port.run(again);
  }
  for (auto& [_, row] : rows) row.mend();
}

}  // namespace tenure::model::costs
