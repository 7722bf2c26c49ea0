#include "protocol/lost/census.h"

#include <set>

#include "protocol/guests.h"

namespace tenure::wills {
namespace {

constexpr size_t kWillsAtOnce = 32;

// One grant can show in two wills, and goes through these states in this order.
int stage_of(GuestState state) {
  if (state == GuestState::kStarting) return 0;
  return state == GuestState::kLost ? 2 : 1;
}

}  // namespace

Census::Census(Disks& disks, WillReader& reader, Estates& estates, const std::vector<HostId>& ids)
    : disks_(disks), reader_(reader), estates_(estates) {
  const std::set<HostId> wanted(ids.begin(), ids.end());
  for (HostId id = 1; id <= disks.layout().open_ids(); ++id) {
    if (wanted.empty() || wanted.contains(id)) ended_[id] = reader.ended(id);
  }
}

bool Census::is_live(HostId id, const Head& head) const {
  return head.revision >= disks_.cluster().revision && head.epoch > ended_.at(id);
}

Task<LostList> Census::count(LostList down) {
  const Layout layout = disks_.layout();
  if (ended_.empty()) co_return down;
  found_.unlisted = down.unlisted;
  for (LostLease& guest : std::exchange(down.leases, {})) add(std::move(guest));
  Ranges all;
  for (const auto& [id, ended] : ended_) all.add(layout.will_heads(id));
  const Reading heads = co_await read(disks_, all, {From::kWhole, Lane::kHint});
  auto next = ended_.begin();
  const auto count_some = [&]() -> Task<> {
    while (next != ended_.end()) {
      const HostId id = (next++)->first;
      co_await count_host(id, find_head(heads, layout, id).head);
    }
  };
  std::vector<Task<>> counters;
  std::generate_n(std::back_inserter(counters), kWillsAtOnce, std::ref(count_some));
  co_await run_together(disks_.scheduler(), std::move(counters));
  found_.leases.reserve(guests_.size());
  for (auto& [name, guest] : std::exchange(guests_, {})) found_.leases.push_back(std::move(guest));
  co_return std::move(found_);
}

Task<> Census::count_host(HostId id, std::optional<Head> head) {
  if (head && !is_live(id, *head) && co_await estates_.may_still_run(id, *head))
    ended_.at(id) = head->epoch - 1;
  std::optional<Index> index;
  while (head && is_live(id, *head)) {
    const WillReader::Blobs found = co_await reader_.read_blobs(id, {head->index}, Lane::kHint);
    if (const Buffer& sectors = found.extents.front().data)
      index = decode_index(decode_blob(head->index, *sectors), *head, disks_.layout());
    if (index) break;
    // Its host may have written over that index, and then has a new head.
    const Reading again =
        co_await read(disks_, disks_.layout().will_heads(id), {From::kWhole, Lane::kHint});
    const Head old = *std::exchange(head, find_head(again, disks_.layout(), id).head);
    if (head && head->order() != old.order()) continue;
    if (found.heard_every_disk) {
      found_.unlisted += old.listed.leases;
      break;
    }
    co_await disks_.scheduler().sleep(kReadAgainAfter);
  }
  if (!index) co_return;

  found_.unlisted += head->unlisted;
  if (index->host) found_.hosts.emplace_back(*index->host).host_id = id;
  for (const Item& item : index->items) {
    if (item.inherited || item.state == Item::State::kDropped ||
        !is_guest(item.lease, item.defined))
      continue;
    const bool rests = item.state == Item::State::kResting;
    add(item.as_lease(id, rests ? GuestState::kPaused : GuestState::kRunning));
  }
}

void Census::add(LostLease guest) {
  const auto [kept, is_new] = guests_.try_emplace(guest.name);
  const auto order = [](const LostLease& row) {
    return std::pair(row.generation, stage_of(row.state));
  };
  if (is_new || order(guest) > order(kept->second)) kept->second = std::move(guest);
}

}  // namespace tenure::wills
