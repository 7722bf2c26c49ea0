#include "model/costs/designs.h"

#include <array>

#include "model/costs/steps.h"

namespace tenure::model::costs {
namespace {

constexpr size_t kFewRows = 4;
constexpr size_t kRowsOfALargeBatch = 24;
// Stale groups in a row.
constexpr double kCalm = 2;
constexpr double kCrowd = 4;

Task<> read_every_id(Fleet& fleet, Host& host, size_t times) {
  const Request read{static_cast<int>(fleet.shape.hosts * fleet.shape.ids)};
  return host.port.run(Requests(times, read));
}

// The records, and then the area of each host whose filter matches a name by chance.
Task<> read_table(Fleet& fleet, Host& host, size_t names) {
  co_await read_every_id(fleet, host, 1);
  Requests areas;
  for (const Host& other : fleet.hosts) {
    const double draw = fleet.time.uniform();
    if (draw < names * other.false_match && draw < 1 - std::pow(1 - other.false_match, names))
      areas.push_back({area_sectors(other.leases)});
  }
  co_await host.port.run(areas);
}

Task<> by_filters(Fleet& fleet, Host& host, std::span<const Name> names) {
  co_await host.port.run(claims(host.leases, 0));
  co_await read_table(fleet, host, names.size());
}

Task<> by_pages(Fleet& fleet, Host& host, std::span<const Name> names) {
  const size_t rows = rows_of(fleet, host, names).size();
  co_await host.port.run(claims(names.size(), rows));
  co_await read_every_id(fleet, host, rows);
}

// Stale groups show how many other hosts are in a row. Returns how long to rest.
Duration adapt_window(Fleet& fleet, Host& host, double stale) {
  constexpr Duration kRound = 1500us;
  constexpr double kLeastWindow = to_seconds(kRound);  // One row a second.
  if (stale < kCalm) host.window = std::min(2 * host.window, Host::kMostWindow);
  if (stale >= kCrowd)
    host.window = std::max(host.window / std::pow(stale / kCalm, 2), kLeastWindow);
  const Duration rest = from_seconds(to_seconds(kRound) * std::max(1 / host.window - 1, 0.));
  return rest / 2 + fleet.time.scheduler().random_up_to(rest);
}

Task<> by_paced_rows(Fleet& fleet, Host& host, std::span<const Name> names) {
  for (Rows left = rows_of(fleet, host, names); !left.empty();) {
    Rows rows;
    while (!left.empty() && rows.size() + 1 <= std::max(host.window, 1.))
      rows.insert(left.extract(std::next(left.begin(), fleet.time.below(left.size()))));
    co_await claim_and_look(host, rows, std::exchange(names, {}).size());
    double stale = 0;
    for (auto& [_, row] : rows) {
      row.pass_by_notes();
      stale += (row.open() & ~row.matching()).count() / static_cast<double>(rows.size());
    }
    const Duration rest = adapt_window(fleet, host, stale);
    if (stale >= kCrowd || !left.empty()) co_await fleet.time.sleep(rest);
    co_await settle(fleet, host, rows);
  }
}

// No pacing. In a crowd each flag follows its page, and only the last to flag writes the note.
Task<> by_last_flag(Fleet& fleet, Host& host, std::span<const Name> names) {
  Rows rows = rows_of(fleet, host, names);
  const bool crowded = to_seconds(host.port.delay()) > 8 * fleet.shape.latency_ms / 1000;
  if (rows.size() <= kFewRows && !crowded) {
    co_await claim_and_look(host, rows, names.size());
    co_return co_await settle(fleet, host, rows);
  }
  co_await host.port.run(claims(names.size(), rows.size()));
  co_await host.port.run(for_each(rows, &CachedRow::write_flag));
  co_await host.port.run(for_each(rows, &CachedRow::read_flags_and_notes, head()));
  Requests reads;
  for (auto& [_, row] : rows) {
    if (row.flag_stands()) row.read_groups(row.own(), reads);
  }
  co_await host.port.run(reads);
  for (auto& [_, row] : rows) {
    if (row.flag_stands()) row.send_note();
  }
  co_await settle(fleet, host, rows);
}

// A large batch writes its flags, leaves their notes to others, and reads the table.
Task<> by_table_for_batches(Fleet& fleet, Host& host, std::span<const Name> names) {
  Rows rows = rows_of(fleet, host, names);
  if (rows.size() < kRowsOfALargeBatch) co_return co_await by_paced_rows(fleet, host, names);
  co_await host.port.run(claims(names.size(), rows.size()));
  co_await host.port.run(for_each(rows, &CachedRow::write_flag));
  co_await read_table(fleet, host, names.size());
}

Task<> by_calls_for_batches(Fleet& fleet, Host& host, std::span<const Name> names) {
  Rows rows = rows_of(fleet, host, names);
  if (rows.size() < kRowsOfALargeBatch) co_return co_await by_paced_rows(fleet, host, names);
  co_await host.port.run(claims(names.size(), rows.size()));
  co_await call_for_a_sweep(fleet, host);
  co_await host.port.run(for_each(rows, &CachedRow::read_flags_and_notes, head()));
  co_await settle(fleet, host, rows);
}

constexpr std::array kDesigns{
    Design{"filters", by_filters},         Design{"pages", by_pages},
    Design{"paced", by_paced_rows},        Design{"last-flag", by_last_flag},
    Design{"table", by_table_for_batches}, Design{"calls", by_calls_for_batches}};

}  // namespace

std::span<const Design> designs() { return kDesigns; }

}  // namespace tenure::model::costs
