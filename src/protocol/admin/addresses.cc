#include "protocol/admin/addresses.h"

#include "base/backoff.h"
#include "protocol/io/quorum_read.h"

namespace tenure {
namespace {

constexpr Duration kPatienceWithWrites = 10s;
constexpr Duration kPatienceWithTheRest = 2s;
constexpr Duration kRetryAfter = 100ms;
constexpr Duration kFirstRest = 250ms;
constexpr Duration kLongestRest = 8s;
constexpr Duration kRestWhileJoining = 3s;

}  // namespace

Task<AddressBook> read_addresses(Disks& disks) {
  ReadOptions options(From::kAll);
  options.takes_any_copy = true;
  const Reading reading = co_await read(disks, Layout::kAddresses, options);
  AddressBook book;
  for (const size_t place : places_in(reading.answered())) {
    Bytes sectors;
    for (SectorNo sector = Layout::kAddresses.first; sector < Layout::kAddresses.end(); ++sector)
      std::ranges::copy(reading.copy(place, sector), std::back_inserter(sectors));
    book.absorb(sectors, disks.cluster().origin);
  }
  co_return book;
}

Task<bool> write_addresses(Disks& disks, AddressBook book) {
  Scheduler& scheduler = disks.scheduler();
  const std::vector<Extent> extents{book.encode(disks.cluster().origin)};
  DiskSet written;
  Signal changed(scheduler);
  const auto write = [&](size_t place) -> Task<> {
    while (!co_await disks[place].write(extents, Lane::kBallot))
      co_await scheduler.sleep(kRetryAfter);
    written.set(place);
    changed.notify();
  };
  Tasks writing;
  for (const size_t place : places_in(disks.all())) writing.spawn(write(place));
  const auto is_saved = [&] { return disks.is_majority(written); };
  if (!co_await changed.until(is_saved, scheduler.now() + kPatienceWithWrites)) co_return false;
  co_await changed.until([&] { return (disks.taking_writes() & ~written).none(); },
                         scheduler.now() + kPatienceWithTheRest);
  co_return true;
}

Generation next_version(Roster& roster, const AddressBook& book) {
  Generation version = std::max(roster.clock().next(), book.plan.version + 1);
  for (const AddressBook::Entry& entry : book.disks) version = std::max(version, entry.version + 1);
  return version;
}

Task<bool> publish_address(Disks& disks, Roster& roster, RawDisk& fresh, size_t place) {
  AddressBook book = co_await read_addresses(disks);
  AddressBook::Entry& entry = book.disks.at(place);
  // An attempt that failed may have left this address, and with it the old disk's.
  if (entry.address != fresh.address() && disks.all()[place]) {
    const bool has_name = entry.address.find("{name}") != std::string::npos;
    entry.retired = has_name ? entry.address : disks[place].disk().address();
    if (entry.retired.size() > AddressBook::kLongestAddress) entry.retired.clear();
  }
  entry.version = next_version(roster, book);
  entry.address = fresh.address();
  if (!co_await fresh.write(book.encode(disks.cluster().origin))) co_return false;
  co_return co_await write_addresses(disks, std::move(book));
}

// A leader that dies as a change ends may have left a step that the next one takes back. So a disk
// is closed only once the next has had time to begin.
Task<> keep_closing_disks_that_left(Disks& disks, DiskPlaces& places) {
  for (Step seen;;) {
    co_await disks.changed().until([&] { return disks.step() != seen; });
    seen = disks.step();
    if (seen.places.none() || seen.moving.any()) continue;
    const auto has_moved_on = [&] { return !disks.step().is_seated_as(seen); };
    const Time end = disks.scheduler().now() + 2 * disks.time_to_settle();
    if (co_await disks.changed().until(has_moved_on, end)) continue;
    for (const size_t place : places_in(~seen.places)) places.vacate(place);
  }
}

Task<> keep_following(Disks& disks, const std::optional<Roster>& roster, DiskPlaces& places,
                      std::function<bool()> has_joined) {
  Scheduler& scheduler = disks.scheduler();
  // The newest copy in each place that this host has used. A disk that is merely down stays put.
  std::array<uint32_t, kMaxDisks> used{};
  const auto missed = [&] {
    std::array<uint32_t, kMaxDisks> copies{};
    const Marks& marks = roster->board().marks();
    for (const size_t place : places_in(disks.all())) {
      if (disks[place].session() != 0) used[place] = disks[place].label().copy;
      if (marks.has_replaced(place, used[place])) copies[place] = marks.copies[place];
    }
    return copies;
  };
  // A host with an old list may have no majority from which to hear of any replacement.
  while (!co_await disks.changed().until(has_joined, scheduler.now() + kRestWhileJoining)) {
    if (!roster || !disks.is_majority(disks.usable()) || missed() != decltype(used){})
      co_await places.follow(roster ? std::optional(disks.cluster().origin) : std::nullopt);
  }
  for (Backoff backoff(scheduler, kFirstRest, kLongestRest);;) {
    co_await disks.changed().until([&] { return missed() != decltype(used){}; });
    const auto before = missed();
    co_await places.follow(disks.cluster().origin);
    const auto has_news = [&] { return missed() != before; };
    if (co_await disks.changed().until(has_news, scheduler.now() + backoff.next())) backoff.reset();
  }
}

}  // namespace tenure
