#include "protocol/admin/retired_disks.h"

#include "protocol/admin/addresses.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr int64_t kTellers = 3;

// Returns whether that address needs no further look. It may have been put to another use.
Task<bool> tell(Disks& disks, Roster& roster, RawDisk disk, size_t place,
                std::vector<Extent> news) {
  if (!co_await disk.connect()) co_return false;
  const Result<Buffer> headers = co_await disk.read(Layout::kHeaders);
  if (!headers) co_return false;
  const Label label = decode_headers(**headers);
  if (label.cluster != disks.cluster() || label.place != place ||
      !roster.board().marks().has_replaced(place, label.copy))
    co_return true;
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
    if (disk && co_await tell(disks, roster, {scheduler, **disk, place}, place, news)) co_return;
  }
}

}  // namespace

Task<> keep_telling_retired_disks(Disks& disks, Roster& roster, DiskPlaces& places, HostId own_id) {
  const auto& copies = roster.board().marks().copies;
  const auto is_a_teller = [&] {
    return std::ranges::count_if(roster.live_ids(), [=](HostId id) { return id < own_id; }) <
           kTellers;
  };
  Tasks telling;
  for (std::array<uint32_t, kMaxDisks> told{};; co_await disks.scheduler().sleep(kLookEvery)) {
    co_await disks.changed().until([&] { return copies != told; });
    if (!is_a_teller() || !disks.scheduler().defends("a-retired-disk-is-told")) continue;
    told = copies;
    telling.cancel();
    for (size_t place = 0; place < kMaxDisks; ++place) {
      if (told[place] > 0) telling.spawn(await_and_tell(disks, roster, places, place));
    }
  }
}

}  // namespace tenure
