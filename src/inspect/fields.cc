#include "inspect/fields.h"

#include <bit>

#include "protocol/layout/cell.h"
#include "protocol/layout/entry.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/page.h"
#include "protocol/layout/pulse.h"
#include "protocol/layout/record.h"

namespace tenure::inspect {
namespace {

using Json = nlohmann::ordered_json;

// These take their structures apart by position, so that a new field cannot be forgotten here.

// It leaves out the fields in which the disks can rightly differ.
Json step(const Step& step) {
  const auto& [term, count, standby, out, kept_out, places, blind, moving, leaving, vacated] = step;
  if (!step.is_taken()) return nullptr;
  return {{"term", term},
          {"count", count},
          {"standby", places_in(standby)},
          {"out", places_in(out)},
          {"kept_out", places_in(kept_out)},
          {"places", places_in(places)},
          {"blind", blind},
          {"moving", places_in(moving)},
          {"leaving", leaving},
          {"vacated", vacated}};
}

Json header(SectorView sector, SectorNo address) {
  Bytes alone(Layout::kHeaders.count * kSectorBytes);
  std::ranges::copy(sector, &alone[(address - Layout::kHeaders.first) * kSectorBytes]);
  const auto [kind, cluster, place, copy, state, keeper, wwid, seal, guests_as_of, kept_ids,
              last_step] = decode_headers(alone);
  const auto& [id, disks, timers, layout, origin, revision, floor, dated, allows_no_wwid,
               queue_bound, level, stated_limit] = cluster;
  return {{"origin", cluster_name(origin)},
          {"revision", revision},
          {"state", name_of(state)},
          {"disks", disks},
          {"host_ids", layout.host_ids},
          {"renew", to_seconds(timers.renew)},
          {"expiry", to_seconds(timers.expiry)},
          {"fence", to_seconds(timers.fence)},
          {"fence_limit", to_seconds(cluster.fence_limit())},
          {"by_intent", timers.by_intent},
          {"drain", to_seconds(timers.drain)},
          {"watchdog_most", timers.watchdog_most.count()},
          {"watchdog_least", timers.watchdog_least.count()},
          {"floor", floor},
          {"dated", dated.time_since_epoch() / 1s},
          {"allows_no_wwid", allows_no_wwid},
          {"queue_bound", queue_bound},
          {"level", level},
          {"step", step(last_step)},
          {"keeper", fmt::format("{:x}", keeper)}};
}

Json notice(const Notice& notice) {
  const auto& [retired, drained, claimed, highest, named, round, stranded, laggard,
               names_every_host, saw_every_grant] = notice;
  return {{"retired", retired},
          {"drained", places_in(drained)},
          {"claimed", claimed},
          {"highest", highest},
          {"named", named},
          {"round", round},
          {"stranded", stranded.salt},
          {"laggard", laggard},
          {"names_every_host", names_every_host},
          {"saw_every_grant", saw_every_grant}};
}

Json setting(const TimerSetting& setting) {
  const auto& [number, ride_out, wanted, awaited, allowed] = setting;
  if (number == 0) return nullptr;
  return {{"number", number},
          {"ride_out", to_seconds(ride_out)},
          {"wanted", to_seconds(wanted)},
          {"awaited", to_seconds(awaited)},
          {"allowed", to_seconds(allowed)}};
}

Json lowered(LoweredLimit limit) {
  const auto seconds = [](Tenths time) {
    return time == Tenths::max() ? Json() : Json(to_seconds(time));
  };
  if (limit == LoweredLimit()) return nullptr;
  return {{"allowed", seconds(limit.allowed)}, {"awaited", seconds(limit.awaited)}};
}

Json marks(const Marks& marks) {
  const auto& [lost, healed, copies, admitted, compared, takeover_until, summons, level, skipped,
               no_leave, checker, limit, spare, pioneer, luns, timers, order, auditor,
               newest_step] = marks;
  DiskSet stale;
  for (size_t place = 0; place < kMaxDisks; ++place) stale[place] = marks.stale(place);
  Json comparisons = Json::array();
  for (size_t set = 0; set < compared.size(); ++set) {
    if (compared[set] > 0)
      comparisons.push_back({{"disks", places_in(set)}, {"counter", compared[set]}});
  }
  return {{"stale", places_in(stale)},
          {"lost", lost},
          {"healed", healed},
          {"copies", copies},
          {"admitted", admitted},
          {"compared", comparisons},
          {"auditor", auditor.id},
          {"takeover_until", takeover_until},
          {"summons", summons},
          {"timers", setting(timers)},
          {"lowered_limit", lowered(limit)},
          {"ordered_to_reset", order.id},
          {"order_lapses", order.lapses},
          {"skipped", skipped},
          {"no_leave", no_leave},
          {"pioneer", marks.pioneer_id()},
          {"checked_at", checker.date},
          {"checked", places_in(checker.disks)},
          {"step", step(newest_step)},
          {"level", level}};
}

Json record(const Record& record) {
  const auto& [stamp, renewal, left, inherited, unpaged, area_lags, misses_a_disk,
               counts_fewer_disks, replacements, area_sectors, changes, floor, highest, renewed,
               fence, vouched, ordered, stripe_ages, page_ages, filter, host_name, timers] = record;
  int filter_bits = 0;
  for (const uint64_t word : filter.words) filter_bits += std::popcount(word);
  return {{"host_name", host_name},
          {"epoch", stamp.epoch},
          {"salt", stamp.incarnation().salt},
          {"version", stamp.count()},
          {"renewal", renewal},
          {"left", left},
          {"inherited", inherited},
          {"unpaged", unpaged},
          {"area_lags", area_lags},
          {"misses_a_disk", misses_a_disk},
          {"counts_fewer_disks", counts_fewer_disks},
          {"replacements", replacements},
          {"area_sectors", area_sectors},
          {"changes", changes},
          {"floor", floor},
          {"highest", highest},
          {"renewed", renewed},
          {"fence", to_seconds(fence)},
          {"timers", setting(timers)},
          {"vouched", vouched},
          {"ordered", ordered ? Json(to_seconds(*ordered)) : Json()},
          {"filter_bits", filter_bits},
          {"pages", Layout::kRows - std::ranges::count(page_ages, 0)}};
}

Json page(const Page& page) {
  return {{"epoch", page.stamp.epoch},
          {"salt", page.stamp.incarnation().salt},
          {"version", page.stamp.count()},
          {"floor", page.floor},
          {"slots", page.slots.size()}};
}

Json pulse(const Pulse& pulse) {
  const auto& [stamp, clock, interval, age, saved, lags, vouches, fully, has_served, has_settled,
               disowned, reach, heard, comparison, sees, word, cache, seen_on, watches, lately_used,
               lacks, level, deepest_queue, skips, had_the_last, span, timers, needs, has_its_span,
               votes, owes_drains, open_ids, release, leases, slow, image_names, limit, own_step,
               acknowledges, has_a_stale_disk, renews_on, watched, boot] = pulse;
  return {{"epoch", stamp.epoch},
          {"salt", stamp.incarnation().salt},
          {"renewal", stamp.count()},
          {"clock", clock},
          {"interval", to_seconds(interval)},
          {"age", to_seconds(age)},
          {"boot", boot},
          {"level", level},
          {"deepest_queue", deepest_queue},
          {"saved", saved},
          {"expiry", to_seconds(span.expiry)},
          {"fence", to_seconds(span.fence)},
          {"timers", setting(timers)},
          {"needs", to_seconds(needs)},
          {"has_its_span", has_its_span},
          {"votes", votes},
          {"owes_drains", places_in(owes_drains)},
          {"open_ids", open_ids},
          {"release", release_as_text(release)},
          {"leases", leases},
          {"image_names", image_names.count()},
          {"lags", lags},
          {"had_the_last", places_in(had_the_last)},
          {"vouches", vouches},
          {"vouches_fully", fully},
          {"has_served", has_served},
          {"has_settled", has_settled},
          {"vouches_for_cache", cache.word != Voucher::kNone},
          {"vouches_for_cache_fully", cache.word == Voucher::kFull},
          {"laggards", cache.laggards},
          {"disowned", places_in(disowned)},
          {"answering", reach ? Json(places_in(reach->answering)) : Json()},
          {"in_use", reach ? Json(places_in(reach->in_use)) : Json()},
          {"heard", places_in(heard)},
          {"compared", places_in(comparison.disks)},
          {"compared_from", comparison.began},
          {"hosts_seen", sees.rests.size() - std::ranges::count(sees.rests, 0)},
          {"summons", word.summons},
          {"unusable", places_in(word.unusable)},
          {"lowered_limit", lowered(limit)},
          {"step", step(own_step)},
          {"acknowledges", acknowledges},
          {"has_a_stale_disk", has_a_stale_disk},
          {"renews_on", places_in(renews_on)},
          {"watched", watched},
          {"seen_on", places_in(seen_on)},
          {"parts_watched", watches.count()},
          {"skips", places_in(skips)},
          {"lately_used", places_in(lately_used)},
          {"lacks", places_in(lacks)}};
}

Json entry(const Entry& entry) {
  const auto& [lease, state, generation, ticket, taken, has_value, value, offered_by, drained,
               phase, image_disks, pid, undrained, connected, covers, clean, tie, disputed] = entry;
  if (entry.is_bequest())
    return {{"lease", lease}, {"state", "bequest"}, {"image_disks", places_in(image_disks)}};
  Json json{{"lease", lease},
            {"state", tenure::name_of(state)},
            {"generation", generation},
            {"ticket", ticket}};
  if (taken != 0) json["taken"] = taken;
  if (offered_by != 0) json["offered_by"] = offered_by;
  if (drained.any()) json["drained"] = places_in(drained);
  if (clean) json["clean"] = true;
  if (tie != 0) json["tie"] = tie;
  if (disputed.any()) json["disputed"] = places_in(disputed);
  if (phase != Phase::kGranted) json["phase"] = tenure::name_of(phase);
  if (covers != Covers::kNothing) json["covers_offer"] = true;
  if (generation != 0 && state != EntryState::kValue) json["image_disks"] = places_in(image_disks);
  if (pid != 0) json["pid"] = pid;
  if (undrained.any()) json["undrained"] = places_in(undrained);
  if (connected.any()) json["connected"] = places_in(connected);
  if (has_value) json["has_value"] = true;
  if (state == EntryState::kValue) json["value"] = value;
  return json;
}

Json area(SectorView sector) {
  std::vector<Entry> entries;
  const Stamp stamp = stamp_of(sector);
  Json json{{"epoch", stamp.epoch},
            {"salt", stamp.incarnation().salt},
            {"version", stamp.count()},
            {"floor", decode_entries(sector, entries)},
            {"entries", Json::array()}};
  for (const Entry& each : entries) json["entries"].push_back(entry(each));
  return json;
}

Json table_note(const TableNote& note) {
  Json json{{"nonce", fmt::format("{:016x}", note.nonce)}, {"unpaged", Json::array()}};
  for (HostId id = 1; id <= NoteBits::kBits; ++id) {
    if (note.lists(id)) json["unpaged"].push_back(id);
  }
  return json;
}

}  // namespace

Json fields_of(const Part& part, SectorNo address, SectorView sector) {
  if (is_blank(sector.subspan(sizeof(uint64_t)))) return nullptr;
  const Stamp stamp = stamp_of(sector);
  switch (part.kind) {
    case Part::Kind::kHeader:
      return header(sector, address);
    case Part::Kind::kNonce:
      return {{"epoch", stamp.epoch}, {"nonce", fmt::format("{:016x}", stamp.version)}};
    case Part::Kind::kDoor:
      return {{"epoch", stamp.epoch}};
    case Part::Kind::kNotices: {
      const Notice one = decode_notices(sector)[Layout::place_in_notice_page(part.id)];
      return one == Notice() ? Json() : notice(one);
    }
    case Part::Kind::kMarks:
      return marks(decode_marks(sector));
    case Part::Kind::kRecord:
      return record(decode_record(sector));
    case Part::Kind::kPulse:
      return pulse(decode_pulse(sector));
    case Part::Kind::kOther:
      return {{"epoch", stamp.epoch}, {"version", stamp.version}};
    case Part::Kind::kPage:
      return page(decode_page(sector));
    case Part::Kind::kArea:
      return area(sector);
    case Part::Kind::kFlag:
    case Part::Kind::kReply:
    case Part::Kind::kCall:
      return {{"nonce", fmt::format("{:016x}", stamp.version)}, {"date", decode_flag(sector).date}};
    case Part::Kind::kNote:
      return {{"nonce", fmt::format("{:016x}", stamp.version)},
              {"floor", decode_note(sector).floor}};
    case Part::Kind::kTableNote:
      return table_note(decode_table_note(sector));
    case Part::Kind::kGate:
      return {{"open", is_open_gate(sector)}};
    case Part::Kind::kBell:
      return {{"nonce", fmt::format("{:016x}", stamp.version)},
              {"rung_by", FieldReader(sector).get<HostId>()}};
  }
}

}  // namespace tenure::inspect
