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
constexpr Duration kRestAfterALook = 2s;
// For a loss that breaks no connection.
constexpr Duration kLookAtTheBookEvery = 1min;
constexpr int64_t kCaretakers = 3;

Task<Reading> read_copies(Disks& disks, Lane lane) {
  ReadOptions options(From::kAll, lane);
  options.takes_any_copy = true;
  return read(disks, Layout::kAddresses, options);
}

AddressBook book_on(DiskSet places, const Reading& reading, ClusterId origin) {
  AddressBook book;
  for (const size_t place : places_in(places)) {
    Bytes sectors;
    for (SectorNo sector = Layout::kAddresses.first; sector < Layout::kAddresses.end(); ++sector)
      std::ranges::copy(reading.copy(place, sector), std::back_inserter(sectors));
    book.absorb(sectors, origin);
  }
  return book;
}

// Returns whether some disk was behind. It writes only the sectors that were.
Task<bool> mend_addresses(Disks& disks) {
  const ClusterId origin = disks.cluster().origin;
  const Reading reading = co_await read_copies(disks, Lane::kHint);
  const Extent newest = book_on(reading.answered(), reading, origin).encode(origin);
  bool was_behind = false;
  for (const size_t place : places_in(reading.answered() & disks.taking_writes())) {
    const Extent own = book_on(DiskSet().set(place), reading, origin).encode(origin);
    std::vector<Extent> lacking;
    for (SectorNo index = 0; index < range_of(newest).count; ++index) {
      if (!std::ranges::equal(sector_at(*own.data, index), sector_at(*newest.data, index)))
        lacking.push_back(part_of(newest, {newest.first + index}));
    }
    if (lacking.empty()) continue;
    was_behind = true;
    disks.scheduler().reached("places: mended the addresses");
    co_await disks[place].write(std::move(lacking), Lane::kHint);
  }
  co_return was_behind;
}

}  // namespace

Task<AddressBook> read_addresses(Disks& disks) {
  const Reading reading = co_await read_copies(disks, Lane::kBallot);
  co_return book_on(reading.answered(), reading, disks.cluster().origin);
}

Task<bool> write_addresses(Disks& disks, AddressBook book, Range part) {
  Scheduler& scheduler = disks.scheduler();
  const std::vector<Extent> extents{part_of(book.encode(disks.cluster().origin), part)};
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
  return std::max(roster.clock().next(), book.version() + 1);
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
  co_return co_await write_addresses(disks, std::move(book), AddressBook::kDisks);
}

bool is_a_caretaker(const Roster& roster, HostId own_id) {
  return std::ranges::count_if(roster.live_ids(), [=](HostId id) { return id < own_id; }) <
         kCaretakers;
}

// A mend may land on top of a newer entry, so each is followed by another look.
Task<> keep_mending_addresses(Disks& disks, Roster& roster, HostId own_id) {
  Scheduler& scheduler = disks.scheduler();
  using Numbers = std::array<uint32_t, kMaxDisks>;
  const auto sessions = [&] {
    Numbers numbers{};
    for (const size_t place : places_in(disks.all())) numbers[place] = disks[place].session();
    return numbers;
  };
  // No disk moves without a new copy number.
  co_await disks.changed().until([&] { return roster.board().marks().copies != Numbers(); });
  for (Numbers seen{};; co_await scheduler.sleep(kRestAfterALook)) {
    co_await disks.changed().until([&] { return sessions() != seen; },
                                   scheduler.now() + kLookAtTheBookEvery);
    seen = sessions();
    if (!is_a_caretaker(roster, own_id) || !scheduler.defends("addresses-are-mended")) continue;
    if (co_await mend_addresses(disks)) seen = {};
  }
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
