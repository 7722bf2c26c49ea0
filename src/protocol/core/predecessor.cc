#include "protocol/core/predecessor.h"

#include <algorithm>

#include "base/in_quotes.h"
#include "protocol/core/doubts.h"
#include "protocol/layout/entry.h"

namespace tenure {
namespace {

Task<> read_record(Disks& disks, Roster& roster, HostId id) {
  const Reading reading = co_await roster.read({disks.layout().record(id)}, From::kMajority);
  if (reading.proves(reading.range())) co_return;
  // The verdict on the board says how much a bad sector may be hiding.
  disks.scheduler().reached("join: the predecessor's record is bad");
  co_await roster.read({disks.layout().notice_page(id)}, From::kMajority);
  roster.hidden().note_bad_record();
}

// Whether a rollback may be hiding the holder's last record from every disk that answers.
Task<bool> stays_in_doubt(Disks& disks, Roster& roster, HostId id) {
  const auto is_in_doubt = [&](DiskSet heard) {
    return std::ranges::count(hosts_in_doubt(disks, roster, heard), id) > 0;
  };
  if (!is_in_doubt({}) || !disks.scheduler().defends("an-heir-in-doubt-awaits-open-offers"))
    co_return false;
  const SectorNo record = disks.layout().record(id);
  const Reading reading = co_await roster.read({record}, From::kWhole);
  co_return is_in_doubt(reading.intact(record));
}

// Returns nothing if a disk that cannot be read may tell of more.
Task<std::optional<TakenOffers>> read_taken_offers(Disks& disks, const Roster& roster, HostId id) {
  if (roster.hidden().contains(id)) co_return std::nullopt;
  if (roster.strays().filter(id).may_have(EntryState::kSpent)) co_return std::nullopt;
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the roster's may change.
  const Record record = roster.record(id);
  TakenOffers offers;
  if (!record.filter.may_have(EntryState::kSpent) || record.area_sectors == 0) co_return offers;

  const Range area{disks.layout().area(id), record.area_sectors};
  const Reading reading = co_await read(disks, area, From::kAll);
  for (uint32_t i = 0; i < area.count; ++i) {
    // The record may have landed without its area, whose sectors are then older or still blank.
    const bool behind = reading.at_least(area.first + i, record.area_stamp(i)).none();
    if (behind && !disks.is_everything(reading.answered())) co_return std::nullopt;
    std::vector<Entry> entries;
    if (const auto sector = reading.newest(area.first + i)) decode_entries(*sector, entries);
    for (const Entry& entry : entries) {
      if (entry.taken == 0) continue;
      disks.scheduler().reached("join: inherited a taken offer");
      // An older sector may have an earlier entry for the same lease.
      TakenOffer& offer = offers[std::string(entry.lease)];
      if (entry.taken > offer.generation) offer = {entry.taken, i};
    }
  }
  co_return offers;
}

Task<std::optional<HostId>> find_a_giver(Disks& disks, Roster& roster) {
  co_await roster.read(disks.layout().table(), From::kMajority);
  const std::vector<HostId>& live = roster.live_ids();
  const auto giver = std::ranges::find_if(
      live, [&](HostId id) { return roster.record(id).filter.may_have(EntryState::kOffered); });
  co_return giver != live.end() ? std::optional(*giver) : std::nullopt;
}

}  // namespace

Task<std::optional<TakenOffers>> read_predecessor(Disks& disks, Roster& roster, HostId id) {
  co_await read_record(disks, roster, id);
  if (!co_await stays_in_doubt(disks, roster, id)) {
    if (auto offers = co_await read_taken_offers(disks, roster, id)) co_return offers;
  }

  // What it took does not matter once no offer is open.
  const std::optional<HostId> giver = co_await find_a_giver(disks, roster);
  if (!giver) co_return TakenOffers();
  disks.scheduler().reached("join: the predecessor may have taken an open offer");
  disks.scheduler().log(LogLevel::kWarning,
                        "host ID {} cannot be used while host {} has an offer open: only a disk "
                        "that cannot be read says whether the ID's last holder took it",
                        id, in_quotes(roster.record(*giver).host_name));
  co_return std::nullopt;
}

}  // namespace tenure
