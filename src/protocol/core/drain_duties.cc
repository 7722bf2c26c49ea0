#include "protocol/core/drain_duties.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kMostSightings = 4 * kMaxLeasesPerHost;

}  // namespace

EarlierWriter DrainDuties::on_every_disk(HostId id) const {
  const std::string name = roster_.in_use(id) ? "" : roster_.record(id).host_name;
  return {.shown = {.host = {id, roster_.board()[id].retired, name}},
          .image_disks = {disks_.all()},
          .undrained = disks_.all()};
}

bool DrainDuties::matters(const Bid& bid, HostId id) const {
  return bid.image_disks.any() && (disks_.all() & ~roster_.drained(id)).any();
}

Task<> DrainDuties::note_dead(Bid& bid, HostId id) {
  EarlierWriter writer = on_every_disk(id);
  const Stamp last = roster_.record(id).stamp;
  if (matters(bid, id)) {
    const std::shared_ptr<const Area> area = co_await areas_.read(id, bid.key);
    const Record& record = roster_.record(id);
    if (record.stamp == last && area->as_of == last && shows_every_grant(*area) &&
        !covers_others(record, *area)) {
      note_predecessors(bid, id, bequeathed(area->entries, bid.lease));
      const Entry* written = area->find(bid.lease);
      if (written == nullptr) co_return;
      const Entry entry = disks_.image_arrays().of(*written);
      writer.image_disks = entry.named_disks();
      writer.undrained &= entry.unended_writes();
      // Disks that only the bid names matter too, if the two disagree.
      if (entry.unended_writes().any()) writer.undrained |= disks_.all() & ~entry.image_disks;
    } else {
      scheduler_.reached("drains: a dead host's area does not say where it wrote");
    }
  }
  bid.writers.push_back(std::move(writer));
}

Task<> DrainDuties::note_predecessors(Bid& bid, HostId id) {
  if (!matters(bid, id)) co_return;
  const std::shared_ptr<const Area> area = co_await areas_.read(id, bid.key);
  note_predecessors(bid, id,
                    lists_bequests(area->entries) ? bequeathed(area->entries, bid.lease)
                                                  : NamedDisks{disks_.all()});
}

void DrainDuties::note_predecessors(Bid& bid, HostId id, const NamedDisks& image_disks) const {
  if (image_disks.all.none()) return;
  bid.writers.push_back(on_every_disk(id));
  bid.writers.back().image_disks = disks_.image_arrays().of(image_disks);
}

std::optional<Outcome> DrainDuties::note_abandoned(Bid& bid, Outcome host,
                                                   const Entry& written) const {
  const Entry entry = disks_.image_arrays().of(written);
  host.kind = Kind::kAbandoned;
  // A share that is about to be abandoned does not yet say what is left.
  const DiskSet undrained = entry.is_abandoned() ? entry.undrained : entry.image_disks;
  const DiskSet connected = entry.is_abandoned() ? entry.connected : entry.image_disks;
  host.undrained = must_drain(entry.named_disks(), bid.image_disks) & connected & ~bid.drained;
  // Only its giver's entry tells a presenter which disks it can skip.
  if (host.undrained.any() && bid.presents == 0) return host;
  std::erase_if(bid.writers, [&](const EarlierWriter& known) {
    return known.shown.kind == Kind::kAbandoned && known.shown.host.id == host.host.id;
  });
  bid.writers.push_back({std::move(host), entry.named_disks(), undrained, connected});
  return std::nullopt;
}

std::optional<Outcome> DrainDuties::undrained(const Bid& bid) {
  const DiskSet wanted = bid.drains();
  if (wanted.none()) return std::nullopt;
  std::optional<Outcome> first;
  for (const EarlierWriter& writer : bid.writers) {
    std::optional<Outcome> obstacle = undrained_by(writer, bid);
    if (!first) first = std::move(obstacle);
  }
  if (first) return first;
  const DiskSet undrained = roster_.drain_for_the_unknown(bid.key, wanted);
  if (undrained.any()) {
    scheduler_.reached("ballots: waits for a hidden host's drain");
    return Outcome{.kind = Kind::kUndrained,
                   .undrained = undrained,
                   .unmapped = true,
                   .blind = roster_.hidden().ids().empty()};
  }
  return std::nullopt;
}

std::optional<Outcome> DrainDuties::undrained_by(const EarlierWriter& writer, const Bid& bid) {
  Outcome obstacle = writer.shown;
  obstacle.unmapped = writer.image_disks.all == disks_.all();
  obstacle.undrained =
      must_drain(writer.image_disks, bid.image_disks) & writer.undrained & ~bid.drained;
  if ((obstacle.undrained & writer.connected).any()) {
    obstacle.undrained &= writer.connected;
    return obstacle;
  }
  if (obstacle.kind == Kind::kAbandoned) {
    scheduler_.reached("drains: passes an abandoned entry");
    obstacle.checks_since = first_seen(writer);
    disks_.drain_since(*obstacle.checks_since, obstacle.undrained);
  }
  obstacle.kind = Kind::kUndrained;
  obstacle.undrained = still_undrained(obstacle);
  obstacle.partly_drained = obstacle.undrained != must_drain(writer.image_disks, bid.image_disks);
  if (obstacle.undrained.none()) return std::nullopt;
  if (!obstacle.checks_since) {
    scheduler_.reached(roster_.in_use(obstacle.host.id) ? "ballots: waits for an inherited drain"
                                                        : "ballots: waits for a drain");
  }
  return obstacle;
}

DiskSet DrainDuties::still_undrained(const Outcome& refusal) const {
  if (refusal.checks_since) return refusal.undrained & ~disks_.drained_since(*refusal.checks_since);
  if (refusal.host.id == 0) return refusal.undrained;
  return refusal.undrained & ~roster_.drained(refusal.host.id);
}

// No holder joins a generation once it is abandoned, so what its entry said stays true.
Time DrainDuties::first_seen(const EarlierWriter& writer) {
  const Holder& host = writer.shown.host;
  const Sighting sighting{host.id, host.epoch, host.generation, writer.connected.to_ullong()};
  const auto [found, is_new] = sightings_.try_emplace(sighting, scheduler_.now());
  const Time seen = found->second;
  if (is_new) oldest_first_.push_back(sighting);
  if (oldest_first_.size() > kMostSightings) {
    sightings_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return seen;
}

}  // namespace tenure
