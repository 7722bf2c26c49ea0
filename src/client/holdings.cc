#include "client/holdings.h"

#include <algorithm>
#include <exception>
#include <functional>

#include "client/errors.h"
#include "client/lease_time.h"
#include "client/scopes.h"

namespace tenure {

using Duty = ShareGuards::Duty;

void Holdings::expect(size_t grants, size_t name_bytes) {
  entries_.reserve(entries_.size() + grants);
  arrival_ = std::make_shared<Arrival>();
  arrival_->names.reserve(name_bytes);
}

// The daemon ends an offer by the same rule.
bool Holdings::add(std::string_view name, const Grant& grant) {
  lapsed_.forget(name, grant.caller);
  const auto offer = offers_ > 0 ? find(name, std::nullopt, true) : entries_.end();
  bool ends_a_share = false;
  if (offer != entries_.end() && (grant.presented != 0 || !offer->second.shared)) {
    const Entry& old = offer->second;
    if (old.giver != grant.caller)
      lapsed_.add(name, {old.giver, old.generation, grant.presented == old.generation});
    ends_a_share = old.shared;
    if (!grant.shared) guards_.note_end_of_offer(name);
    entries_.erase(offer);
    --offers_;
  }
  if (grant.shared) guards_.note_grant(name, grant.caller, ends_a_share);
  // The names must never move.
  if (!arrival_ || arrival_->names.capacity() - arrival_->names.size() < name.size())
    expect(1, name.size());
  const std::string_view names = arrival_->names.append(name);
  entries_.emplace(names.substr(names.size() - name.size()), Entry{.generation = grant.generation,
                                                                   .arrival = arrival_,
                                                                   .origin = grant.origin,
                                                                   .inode = grant.inode,
                                                                   .shared = grant.shared});
  return ends_a_share;
}

Holdings::Place Holdings::find(std::string_view name, Wanted generation, bool offered) {
  for (auto [place, end] = entries_.equal_range(name); place != end; ++place) {
    const Entry& entry = place->second;
    if (entry.offered == offered && !entry.picked &&
        generation.value_or(entry.generation) == entry.generation)
      return place;
  }
  return entries_.end();
}

tl::unexpected<Error> Holdings::not_held(std::string_view name, Wanted generation) {
  if (const Expected<> named = check_lease(name); !named) return tl::make_unexpected(named.error());
  const bool offered = find(name, generation, true) != entries_.end();
  return refuse(name, "this client does not hold {}{}{}",
                generation ? fmt::format("generation {} of ", *generation) : "", in_quotes(name),
                offered ? ", or has offered it" : "");
}

Expected<> Holdings::check_held(std::string_view name, uint64_t generation) {
  if (find(name, generation, false) == entries_.end()) return not_held(name, generation);
  return {};
}

// `pick` gives the entry for a name and a generation, or the end to pass over them.
template <typename Pick>
Expected<std::vector<Holdings::Place>> Holdings::pick_all(const Picks& picks, Pick pick) {
  Expected<> sound =
      check_count(picks.names.size()).and_then([&] { return check_generations(picks); });
  std::vector<Place> places;
  places.reserve(picks.names.size());
  for (size_t i = 0; sound && i < picks.names.size(); ++i) {
    const Wanted generation = picks.generations ? Wanted((*picks.generations)[i]) : std::nullopt;
    sound = pick(picks.names[i], generation).map([&](Place place) {
      if (place != entries_.end()) places.emplace_back(place)->second.picked = true;
    });
  }
  for (const Place place : places) place->second.picked = false;
  return sound.map([&] { return std::move(places); });
}

Expected<Holdings::Place> Holdings::pick_to_release(std::string_view name, Wanted generation,
                                                    Caller caller, Ends ends) {
  const LapsedOffers::Offer* const lapsed = generation ? nullptr : lapsed_.find(name, caller);
  if (ends == Ends::kOfferOnly) {
    return check_lease(name).map(
        [&] { return lapsed != nullptr ? entries_.end() : find(name, generation, true); });
  }
  if (lapsed != nullptr && !lapsed->taken_back && ends == Ends::kOfferFirst) {
    return refuse(name,
                  "this thread's offer of {} has ended, and another thread has been granted the "
                  "lease since. To release that grant, give its generation",
                  in_quotes(name));
  }
  const bool offer_first = ends == Ends::kOfferFirst && offers_ > 0;
  for (const bool offered : {offer_first, !offer_first}) {
    if (const auto place = find(name, generation, offered); place != entries_.end()) return place;
  }
  return not_held(name, generation);
}

void Holdings::add_guard(std::string_view name, uint64_t generation, const void* guard) {
  const auto grant = find(name, generation, false);
  if (grant != entries_.end() && grant->second.shared) guards_.add(name, guard);
}

const WriteTally* Holdings::oldest_tally(const std::vector<Place>& places) {
  const WriteTally* oldest = nullptr;
  for (const Place place : places) {
    const Entry& entry = place->second;
    if (!entry.offered && (oldest == nullptr || entry.arrival->tally.boot < oldest->boot))
      oldest = &entry.arrival->tally;
  }
  return oldest;
}

std::optional<wire::Children> Holdings::children_under(const std::vector<Place>& places,
                                                       const Picks& picks, Writes writes) {
  if (writes == Writes::kEnded && !picks.ends_a_scope) return std::nullopt;
  // Even a child that ended before the grant may have left a fork server.
  if (oldest_tally(places) == nullptr || !WriteTally().may_have_had_children()) return std::nullopt;
  if (!picks.ends_a_scope) return wire::Children{.are_adopted = scopes::adopts_orphans()};
  return wire::Children{true, scopes::of_other_threads(), scopes::adopts_orphans()};
}

std::optional<wire::Written> Holdings::written_under(const std::vector<Place>& places,
                                                     Writes writes) {
  const WriteTally* const oldest = oldest_tally(places);
  if (oldest == nullptr || (writes == Writes::kEnded && !oldest->may_have_written()))
    return std::nullopt;
  wire::Written written = oldest->written();
  // It may have killed processes whose writes nobody counted.
  if (writes == Writes::kAborted) written.device_folder = 0;
  return written;
}

std::vector<wire::Origin> Holdings::origins_of(const std::vector<Place>& places) {
  std::vector<wire::Origin> origins;
  if (std::ranges::none_of(places, [](Place place) { return place->second.shared; })) return {};
  for (const Place place : places) {
    if (!place->second.offered) origins.push_back(place->second.origin);
  }
  return origins;
}

void Holdings::forget_writes() {
  const WriteTally tally = WriteTally::now();
  for (auto& [name, entry] : entries_) entry.arrival->tally = tally;
}

Expected<wire::Release> Holdings::release(const Picks& picks, Writes writes, Ends ends) {
  // A program's own guard is being destroyed, and cannot know what the exception has cut short.
  if (std::uncaught_exceptions() > 0) writes = Writes::kAborted;
  bool is_a_guards = false;
  const auto pick = [&](std::string_view name, Wanted generation) -> Expected<Place> {
    if (const std::optional<Duty> duty = guards_.remove(name, picks.guard)) {
      is_a_guards = true;
      return duty == Duty::kNothing ? entries_.end()
                                    : find(name, generation, duty == Duty::kCloseOffer);
    }
    return pick_to_release(name, generation, picks.caller, ends);
  };
  return pick_all(picks, pick).map([&](const std::vector<Place>& places) {
    const auto held = std::make_shared<wire::Packed>(places.size());
    wire::Release request{.writes_ended = writes == Writes::kEnded,
                          .packed = held,
                          .written = written_under(places, writes),
                          .origins = origins_of(places),
                          .children = children_under(places, picks, writes)};
    if (const WriteTally* const oldest = oldest_tally(places))
      request.has_had_children = oldest->may_have_had_children();
    for (const Place place : places) {
      if (place->second.offered) {
        request.offers.emplace_back(place->first);
        guards_.note_end_of_offer(place->first);
      } else {
        held->add_name(place->first);
        if (place->second.shared && !is_a_guards) guards_.note_release(place->first, picks.caller);
      }
      if (!running_.empty()) running_.erase(std::string(place->first));
      entries_.erase(place);
    }
    offers_ -= request.offers.size();
    for (size_t i = 0; i < picks.names.size(); ++i) {
      picks.generations ? lapsed_.forget_generation(picks.names[i], (*picks.generations)[i])
                        : lapsed_.forget(picks.names[i], picks.caller);
    }
    return request;
  });
}

// A client may offer one share of a lease at a time.
Expected<Holdings::Place> Holdings::pick_to_offer(std::string_view name, Wanted generation) {
  const auto [first, last] = entries_.equal_range(name);
  const auto on_offer = [](const auto& entry) {
    return entry.second.offered || entry.second.picked;
  };
  const auto place = find(name, generation, false);
  if (place == entries_.end() || std::any_of(first, last, on_offer))
    return not_held(name, generation);
  return place;
}

Expected<wire::Offer> Holdings::offer(const Picks& picks) {
  if (offers_ + picks.names.size() > wire::kMaxOffers) {
    return fail(ErrorCode::kRefused, "a client may have {} offers that it has not released",
                wire::kMaxOffers);
  }
  const auto pick = std::bind_front(&Holdings::pick_to_offer, this);
  return pick_all(picks, pick).map([&](const std::vector<Place>& places) {
    wire::Offer request{.leases = {picks.names.begin(), picks.names.end()},
                        .written = written_under(places, Writes::kEnded),
                        .origins = origins_of(places)};
    for (const Place place : places) {
      if (!running_.empty()) running_.erase(std::string(place->first));
      if (place->second.shared) guards_.note_offer(place->first, picks.caller);
      place->second.offered = true;
      place->second.giver = picks.caller;
      lapsed_.forget(place->first, picks.caller);
    }
    offers_ += places.size();
    return request;
  });
}

std::vector<std::string> Holdings::held() const {
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) {
    if (!entry.offered) names.emplace_back(name);
  }
  return names;
}

void Holdings::note_expiry(std::chrono::microseconds asked, uint64_t valid_us) {
  const std::chrono::microseconds valid(std::min<uint64_t>(valid_us, kWaitForever.count()));
  sure_until_ = valid_us == 0 ? asked : std::max(sure_until_, asked + valid);
}

std::chrono::microseconds Holdings::time_left() const {
  return std::max(sure_until_ - lease_time(), kNoWait);
}

}  // namespace tenure
