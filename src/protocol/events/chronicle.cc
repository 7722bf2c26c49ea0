#include "protocol/events/chronicle.h"

#include "base/backoff.h"
#include "base/words.h"

namespace tenure::events {
namespace {

constexpr size_t kMostWaiting = 8192;  // More than a ring holds.
constexpr size_t kMostRecentKeys = 256;
constexpr uint64_t kNoPage = UINT64_MAX;
constexpr Duration kBurstOfVerdicts = 1min;
constexpr Duration kCountVerdictsFor = 2s;
constexpr Duration kFirstRetry = 1s;
constexpr Duration kLongestRetry = 1min;

std::vector<EventPage> copies_in(const Reading& reading, const Cluster& cluster, SectorNo sector,
                                 DiskSet ignored = {}) {
  std::vector<EventPage> pages;
  for (const size_t place : places_in(reading.answered() & ~ignored)) {
    if (auto page = decode_page(reading.copy(place, sector), cluster, sector))
      pages.push_back(std::move(*page));
  }
  return pages;
}

EventPage newest_of(const std::vector<EventPage>& pages) {
  return pages.empty() ? EventPage() : std::ranges::max(pages, &EventPage::is_behind);
}

}  // namespace

void Chronicle::record(Event event) {
  if (event.key != 0) {
    if (std::ranges::count(recent_keys_, event.key) > 0) return;
    if (recent_keys_.size() == kMostRecentKeys) recent_keys_.pop_front();
    recent_keys_.push_back(event.key);
  }
  event.by = own_name_;
  event.time = disks_.scheduler().wall_time();
  if (log_) return append(event);
  if (waiting_.size() == kMostWaiting) waiting_.pop_front();
  waiting_.push_back(std::move(event));
}

// After a power loss a host may find the whole fleet dead, which would empty its log just when that
// is wanted. So it names one host for each page of the ring, and counts the rest.
void Chronicle::record_verdict(const Roster& roster, HostId id) {
  const Time now = disks_.scheduler().now();
  if (now >= burst_.began + kBurstOfVerdicts) burst_ = {now};
  if (++burst_.verdicts > disks_.layout().event_ring(id).count) {
    if (++uncounted_verdicts_ == 1) tasks_.spawn(count_verdicts());
    return;
  }
  const Incarnation dead = roster.incarnation(id);
  const std::string why = roster.pulse(id).obeys_an_order()
                              ? "obeyed the order to reset"
                              : fmt::format("was silent for its fence time of {:.0f} s",
                                            to_seconds(roster.span(id).fence));
  record(
      {.kind = "verdict",
       .host = roster.record(id).host_name,
       .text = fmt::format("found dead: ID {} {}", id, why),
       .key = key_of(fmt::format("{} {} {} {}", disks_.cluster().id, id, dead.epoch, dead.salt))});
}

Task<> Chronicle::count_verdicts() {
  co_await disks_.scheduler().sleep(kCountVerdictsFor);
  record({"verdict", "",
          "found dead: " + counted(std::exchange(uncounted_verdicts_, 0), "more host")});
}

void Chronicle::open(const Membership& member, const Roster& roster) {
  if (disks_.layout().events().count == 0) return;
  member_ = &member;
  tasks_.spawn(load());
  disks_.for_each_link(
      tasks_, [this, &roster](size_t place) { tasks_.spawn(keep_idle_logs_up(place, roster)); });
}

Task<bool> Chronicle::await_saved(Time deadline) {
  const auto is_awaited = [this](size_t place) {
    return member_ != nullptr && disks_[place].keeps_up() && disks_.taking_writes()[place] &&
           (!log_ || saved_[place] != appended_);
  };
  return disks_.changed().until([=, this] { return disks_.where(is_awaited).none(); }, deadline);
}

Task<> Chronicle::load() {
  const SectorNo head = disks_.layout().event_head(member_->id());
  const std::vector<EventPage> heads = copies_in(co_await read({head}), disks_.cluster(), head);
  log_ = {member_->id(), newest_of(heads)};
  for (const Event& event : std::exchange(waiting_, {})) append(event);
  disks_.for_each_link(tasks_, [this](size_t place) { tasks_.spawn(keep_up(place)); });
}

void Chronicle::append(const Event& event) {
  const uint64_t number = log_->head.number;
  if (const auto full = append_to(log_->head, event, disks_.cluster(), log_->id)) {
    log_->ring[number] = *full;
    log_->ring.erase(number - disks_.layout().event_ring(log_->id).count);
  }
  ++appended_;
  disks_.changed().notify();
}

Task<> Chronicle::keep_up(size_t place) {
  Link& link = disks_[place];
  const SectorNo head = disks_.layout().event_head(log_->id);
  uint64_t session = 0;  // The one in which the disk took `saved_`.
  uint64_t differs_from = kNoPage;
  for (Backoff backoff(disks_.scheduler(), kFirstRetry, kLongestRetry);;) {
    co_await disks_.changed().until([&] {
      return link.session() != 0 && (link.session() != session || saved_[place] != appended_) &&
             member_->may_write(place) && disks_.taking_writes()[place];
    });
    const uint64_t began = link.session();
    // A disk's head says which pages it has, since it is written after them.
    if (const Buffer old = co_await link.read(Range{head}, Lane::kHint)) {
      const auto has = decode_page(sector_at(*old, 0), disks_.cluster(), head);
      std::optional<uint64_t> first = has ? has->number : 0;
      if (has && began != session) first = co_await take_in_forgotten(place, *has);
      differs_from = std::min(differs_from, first.value_or(kNoPage));
      const uint64_t appended = appended_;
      if (first && co_await write(*log_, differs_from, place)) {
        session = began;
        differs_from = kNoPage;
        saved_[place] = appended;
        disks_.changed().notify();
        backoff.reset();
        continue;
      }
    }
    co_await disks_.scheduler().sleep(backoff.next());
  }
}

// The disks that the log was loaded from may have forgotten events that only this one has. Appends
// those, and returns the first page that differs there, or nothing if the disk could not be read.
Task<std::optional<uint64_t>> Chronicle::take_in_forgotten(size_t place, EventPage head) {
  const Cluster& cluster = disks_.cluster();
  const Range ring = cluster.layout.event_ring(log_->id);
  const auto begins = [](const EventPage& page, const EventPage& whole) {
    return page.number == whole.number &&
           std::ranges::mismatch(page.events, whole.events).in1 == page.events.end();
  };
  if (begins(head, log_->head)) co_return head.number;
  const Buffer found = co_await disks_[place].read(ring, Lane::kHint);
  if (!found) co_return std::nullopt;
  if (log_->head.number > 0) co_await fetch_ring(*log_, DiskSet().set(place));

  std::map<uint64_t, EventPage> ours{{log_->head.number, log_->head}};
  for (const auto& [number, page] : log_->ring)
    ours[number] = decode_page(sector_at(*page.data, 0));
  std::map<uint64_t, EventPage> theirs{{head.number, head}};
  for (SectorNo slot = ring.first; slot < ring.end(); ++slot) {
    const auto page = decode_page(sector_at(*found, slot - ring.first), cluster, slot);
    if (page && page->number < head.number) theirs[page->number] = *page;
  }
  const uint64_t oldest = log_->head.number - std::min<uint64_t>(log_->head.number, ring.count);
  uint64_t first = head.number;
  for (const auto& [number, page] : theirs) {
    if (number < oldest || begins(page, ours[number])) continue;
    first = std::min(first, number);
    for (const Event& event : page.events) {
      const auto has_it = [&](const auto& own) {
        return std::ranges::count(own.second.events, event) > 0;
      };
      if (std::ranges::none_of(ours, has_it)) append(event);
    }
  }
  co_return first;
}

void Chronicle::copy_idle_logs_to(size_t place, const Roster& roster) {
  if (member_ != nullptr) tasks_.spawn(copy_logs(place, roster));
}

// A disk that was away or restored may lack events whose hosts have gone. One host copies those,
// once it has had time to learn which are live.
Task<> Chronicle::keep_idle_logs_up(size_t place, const Roster& roster) {
  const auto session = [&] { return disks_.taking_writes()[place] ? disks_[place].session() : 0; };
  for (;;) {
    co_await disks_.changed().until([&] { return session() != 0; });
    const auto has_broken = [&, began = session()] { return session() != began; };
    const Time settled = disks_.scheduler().now() + disks_.time_to_settle();
    if (co_await disks_.changed().until(has_broken, settled)) continue;
    const auto is_lower = [this](HostId id) { return id < member_->id(); };
    if (std::ranges::none_of(roster.live_ids(), is_lower)) co_await copy_logs(place, roster);
    co_await disks_.changed().until(has_broken);
  }
}

Task<> Chronicle::copy_logs(size_t place, const Roster& roster) {
  co_await disks_.changed().until(
      [&] { return disks_.taking_writes()[place] && member_->may_write(place); });
  const Layout& layout = disks_.layout();
  const Reading heads = co_await read({layout.event_head(0), layout.open_ids() + 1});
  for (HostId id = kMaintenanceLog; id <= layout.open_ids(); ++id) {
    if (id != kMaintenanceLog && std::ranges::count(roster.live_ids(), id) > 0) continue;
    const SectorNo head = layout.event_head(id);
    Log log{id, newest_of(copies_in(heads, disks_.cluster(), head))};
    const auto has = heads.answered()[place]
                         ? decode_page(heads.copy(place, head), disks_.cluster(), head)
                         : std::nullopt;
    if (has ? has->is_behind(log.head) : !log.head.events.empty()) co_await write(log, 0, place);
  }
}

Task<Reading> Chronicle::read(Range range) {
  ReadOptions options(From::kAll, Lane::kHint);
  options.takes_any_copy = true;
  return tenure::read(disks_, range, options);
}

Task<> Chronicle::fetch_ring(Log& log, DiskSet ignored) {
  const Range ring = disks_.layout().event_ring(log.id);
  const Range used{ring.first,
                   static_cast<uint32_t>(std::min<uint64_t>(ring.count, log.head.number))};
  const Reading reading = co_await read(used);
  for (SectorNo slot = used.first; slot < used.end(); ++slot) {
    for (const EventPage& page : copies_in(reading, disks_.cluster(), slot, ignored)) {
      if (page.number < log.head.number && log.head.number - page.number <= ring.count)
        log.ring.try_emplace(page.number, encode_page(page, disks_.cluster(), slot));
    }
  }
}

// Writes the full pages from that one on, and then the head.
Task<bool> Chronicle::write(Log& log, uint64_t first_page, size_t place) {
  if (first_page < log.head.number && !log.ring.contains(first_page)) co_await fetch_ring(log);
  std::vector<Extent> full;
  for (auto page = log.ring.lower_bound(first_page); page != log.ring.end(); ++page)
    full.push_back(page->second);
  std::vector<Extent> head(
      1, encode_page(log.head, disks_.cluster(), disks_.layout().event_head(log.id)));
  if (!member_->may_write(place)) co_return false;
  const bool has_the_ring = co_await disks_[place].write(std::move(full), Lane::kHint);
  if (!has_the_ring || !member_->may_write(place)) co_return false;
  co_return co_await disks_[place].write(std::move(head), Lane::kHint);
}

}  // namespace tenure::events
