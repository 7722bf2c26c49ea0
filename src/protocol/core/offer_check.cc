#include "protocol/core/offer_check.h"

#include <algorithm>

#include "protocol/core/share_takers.h"
#include "protocol/io/unused.h"

namespace tenure {

using Kind = Outcome::Kind;

namespace {

// Whether each sector is as new as the record says, or no disk has a newer copy.
bool is_fully_seen(const Area& area) {
  return std::ranges::all_of(area.behind, [&](SectorNo sector) {
    return area.source->is_exhaustive(sector, unused_on(*area.source, sector));
  });
}

// Whether some sector is missing, or an earlier holder's.
bool has_older_epochs(const Area& area) {
  return std::ranges::any_of(area.behind, [&](SectorNo sector) {
    return area.source->at_least(sector, {area.as_of.epoch, 0}).none();
  });
}

Generation taken_in_any_epoch(const Reading& area, std::string_view lease) {
  std::vector<Entry> entries;
  for (SectorNo sector = area.range().first; sector < area.range().end(); ++sector) {
    if (const std::optional<SectorView> copy = area.newest(sector)) decode_entries(*copy, entries);
  }
  Generation taken = 0;
  for (const Entry& entry : entries) {
    if (entry.lease == lease) taken = std::max(taken, entry.taken);
  }
  return taken;
}

}  // namespace

Task<> OfferCheck::account_for_dead(Bid& bid, HostId id) {
  if (!rivals_.may_have_taken(bid, id) || roster_.record(id).highest <= bid.presents) co_return;
  scheduler_.reached("ballots: a dead host may have taken the offer");
  const std::shared_ptr<const Area> area = co_await areas_.read(id);
  const Entry* entry = area->find(bid.lease);
  if (entry != nullptr) bid.taken = std::max(bid.taken, entry->taken);
  // Its last write may be torn, but a win would be in an earlier one that we can see. Only before
  // its first renewal can what it inherited be in a predecessor's sectors.
  if (!is_fully_seen(*area) || area->newest.epoch != area->as_of.epoch) {
    bid.may_be_taken = true;
  } else if (has_older_epochs(*area) && roster_.record(id).renewal == 0) {
    bid.taken = std::max(bid.taken, taken_in_any_epoch(*area->source, bid.lease));
  }
}

Task<HostId> OfferCheck::read_lone_giver(const Bid& bid, HostId own_id) {
  if (!bid.takes_offer()) co_return 0;
  std::vector<HostId> others = bid.suspects;
  std::erase(others, own_id);
  if (others.size() != 1 || !roster_.in_use(others[0])) co_return 0;
  if (co_await roster_.strays().has_taken(bid.lease, bid.presents)) co_return 0;
  areas_.prefetch(others[0], bid.key);
  co_await prove_records(disks_, roster_, {disks_.layout().record(others[0])});
  co_return others[0];
}

// Is the generation presented still the newest, and on offer?
Task<std::optional<Outcome>> OfferCheck::check_offer(Bid& bid, HostId lone_giver) {
  const Outcome outdated{Kind::kOutdated};
  if (std::max(bid.taken, handovers_.taken(bid.lease)) >= bid.presents) co_return outdated;
  if (co_await roster_.strays().has_taken(bid.lease, bid.presents)) co_return outdated;
  bid.may_be_taken |= roster_.strays().may_have_taken(bid.key, bid.presents);
  Time offered = kLongAgo;
  if (const Handovers::Offer own = handovers_.offer(bid.lease); own.generation == bid.presents) {
    bid.drained = own.drained;
    bid.offer_date = own.date;
    offered = own.made;
  } else {
    const HostId id = bid.giver;
    if (id == 0) co_return outdated;
    // A later holder leaves no trace once the offer is closed, so the offer is read last.
    if (id != lone_giver) co_await prove_records(disks_, roster_, {disks_.layout().record(id)});
    bid.giver = 0;
    std::optional<Outcome> rival = co_await rivals_.examine(bid, id);
    if (!roster_.in_use(id) || (!rival && bid.giver == 0)) co_return outdated;
    if (!rival) rival = doubt_about(bid, id);
    if (rival) {
      bid.suspects.push_back(id);
      co_return rival;
    }
    note_giver(bid, id);
  }
  // A host whose area or record we cannot read may have taken it, if it lived to see it.
  if (bid.may_be_taken || roster_.hidden().highest() > std::max(bid.presents, bid.offer_date))
    co_return Outcome{Kind::kUndrained};
  // So may one of which a disk lost all trace. That was a fence time before it was trusted blind.
  if (offered + disks_.claim_span().fence < disks_.blind_since())
    bid.drained &= disks_.drained_since(disks_.blind_since());
  co_return std::nullopt;
}

// While the share that is presented stands, no writer can have come since. A share that is not on
// offer is no proof: it ends in one step, so a writer may have seen it gone on a single disk.
Task<std::optional<Outcome>> OfferCheck::check_share(Bid& bid) {
  Outcome verdict{Kind::kOutdated};
  if (bid.joins == bid.presents) {
    std::optional<Outcome> own = handovers_.check_own_share(bid);
    if (!own || !scheduler_.defends("own-share-must-be-on-offer")) co_return std::nullopt;
    verdict = std::move(*own);
  }
  // A grant can return while a majority still shows only its claim.
  const std::vector<HostId> ids = rivals_.showing(
      bid, {EntryState::kOfferingShare, EntryState::kSharing, EntryState::kClaimingShare});
  for (size_t i = 0; i < ids.size(); ++i) {
    rivals_.read_ahead(bid, std::span(ids).subspan(i), i);
    std::optional<Outcome> giver = co_await presented_share(bid, ids[i]);
    if (giver && giver->state == EntryState::kOfferingShare) {
      co_await prove_records(disks_, roster_, {disks_.layout().record(ids[i])});
      giver = co_await presented_share(bid, ids[i]);
    }
    if (!giver) continue;
    if (giver->state == EntryState::kOfferingShare) {
      note_giver(bid, ids[i]);
      co_return doubt_about(bid, ids[i]);
    }
    if (giver->host.shared) co_return giver;
    verdict = std::move(*giver);
  }
  co_return verdict;
}

// The host, if it has the share that is presented or its area cannot be read.
Task<std::optional<Outcome>> OfferCheck::presented_share(Bid& bid, HostId id) {
  const std::shared_ptr<const Area> area = co_await areas_.read(id, bid.key);
  if (roster_.retired(id, area->as_of.epoch)) co_return std::nullopt;
  if (!area->complete || !area->up_to_date) co_return rivals_.describe(id, *area);
  const Entry* entry = area->find(bid.lease);
  if (entry == nullptr || !entry->is_a_readers() || entry->generation != bid.presents ||
      entry->is_abandoned())
    co_return std::nullopt;
  if (entry->state == EntryState::kOfferingShare &&
      !ShareTakers{entry->offered_by}.include(bid.user))
    co_return Outcome{Kind::kForbidden};
  bid.drained = entry->drained;
  co_return rivals_.describe(id, *area, entry);
}

// A claim that must ripen waits for that host's word: see Ripening::hear_the_giver.
void OfferCheck::note_giver(Bid& bid, HostId giver) const {
  if (bid.ripeness.later_rounds == 0 && scheduler_.defends("a-presenter-hears-its-giver"))
    bid.ripeness.unheard_giver = giver;
}

// A verdict on the giver need not have reached us. But whoever acted on one has first written a
// generation that is a fence time past the giver's last renewal: see Roster::read.
std::optional<Outcome> OfferCheck::doubt_about(const Bid& bid, HostId giver) const {
  const Record& record = roster_.record(giver);
  const Generation now = std::max(roster_.clock().next(), bid.must_exceed);
  if (now < record.vouched) return std::nullopt;
  scheduler_.reached("ballots: a giver may be dead");
  return Outcome{Kind::kContended, {giver, record.stamp.epoch, record.host_name}, record.stamp};
}

}  // namespace tenure
