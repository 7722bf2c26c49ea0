#include "protocol/admin/retired_disks.h"

#include "protocol/admin/addresses.h"
#include "protocol/io/other_data.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 2s;

// Whether it says that it is retired, and where the next disk is.
Task<bool> has_been_told(RawDisk& disk, const Label& label, const AddressBook& news) {
  const Cluster& cluster = label.cluster;
  const SectorNo address = cluster.layout.marks();
  const Result<Buffer> marks = co_await disk.read({address});
  const Result<Buffer> addresses = co_await disk.read(Layout::kAddresses);
  if (!marks || !addresses || !is_intact(sector_at(**marks, 0), cluster.id, address))
    co_return false;
  AddressBook book;
  book.absorb(**addresses, cluster.origin);
  co_return decode_marks(sector_at(**marks, 0)).has_replaced(label.place, label.copy) &&
      book.disks[label.place].version >= news.disks[label.place].version;
}

// Returns whether that address needs no further look. It may have been put to another use.
Task<bool> tell(Disks& disks, Roster& roster, RawDisk disk, size_t place, const AddressBook& book,
                std::vector<Extent> news) {
  if (!co_await disk.connect()) co_return false;
  const Result<Buffer> headers = co_await disk.read(Layout::kHeaders);
  if (!headers) co_return false;
  const Label label = decode_headers(**headers);
  if (label.cluster != disks.cluster() || label.place != place ||
      !roster.board().marks().has_replaced(place, label.copy))
    co_return true;
  if (disks.scheduler().defends("a-retired-disk-is-spared")) {
    if (co_await has_been_told(disk, label, book)) co_return true;
    const Result<Buffer> start = co_await disk.read_signatures();
    if (!start || starts_with_other_data(**start)) co_return start.has_value();
  }
  disks.scheduler().reached("replace: told a retired disk");
  co_return (co_await disk.write_all(std::move(news))).has_value();
}

// The disk stays open while it is awaited, as each opening of a device that hangs keeps a thread.
Task<> await_and_tell(Disks& disks, Roster& roster, DiskPlaces& places, size_t place) {
  Scheduler& scheduler = disks.scheduler();
  const AddressBook book = co_await read_addresses(disks);
  const std::string& address = book.disks[place].retired;
  if (address.empty()) co_return;
  // Each try sends the same bytes, as a write that has failed may still land.
  ExtentBuilder marks(disks.cluster().id, disks.layout().marks());
  encode_marks(roster.board().marks(), marks);
  const std::vector<Extent> news{marks.finish(), book.encode(disks.cluster().origin)};
  DiskPlaces::Opened disk = failure("it is not open yet");
  for (;; co_await scheduler.sleep(kLookEvery)) {
    if (!disk) disk = co_await places.open(place, address);
    if (disk && co_await tell(disks, roster, {scheduler, **disk, place}, place, book, news))
      co_return;
  }
}

}  // namespace

Task<> keep_telling_retired_disks(Disks& disks, Roster& roster, DiskPlaces& places, HostId own_id) {
  const auto& copies = roster.board().marks().copies;
  Tasks telling;
  for (std::array<uint32_t, kMaxDisks> told{};; co_await disks.scheduler().sleep(kLookEvery)) {
    co_await disks.changed().until([&] { return copies != told; });
    if (!is_a_caretaker(roster, own_id) || !disks.scheduler().defends("a-retired-disk-is-told"))
      continue;
    told = copies;
    telling.cancel();
    for (size_t place = 0; place < kMaxDisks; ++place) {
      if (told[place] > 0) telling.spawn(await_and_tell(disks, roster, places, place));
    }
  }
}

}  // namespace tenure
