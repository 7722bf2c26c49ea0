#include "client/acquires.h"

#include <algorithm>

#include "client/errors.h"
#include "client/kept_inodes.h"
#include "client/lease_time.h"
#include "client/locations.h"
#include "client/stale_cache.h"

namespace tenure {
namespace {

using std::chrono::microseconds;

bool is_grant(const wire::Decision& decision) { return !decision.error; }

size_t granted_bytes(const wire::Decisions& reply, const wire::Packed& leases) {
  size_t bytes = 0;
  for (const wire::Decision& decision : reply.decisions) {
    if (is_grant(decision) && decision.index < leases.size())
      bytes += leases.item(decision.index).name_size;
  }
  return bytes;
}

// Looking any other path up could block on a file server.
void drop_stale_cache(std::string_view image) {
  if (image.starts_with("/dev/")) drop_cache_of_device(image);
}

// The places of the grants that may stand for images.
std::vector<uint32_t> granted_paths(const wire::Decisions& reply, const wire::Packed& leases) {
  std::vector<uint32_t> places;
  for (const auto& [index, generation, error] : reply.decisions) {
    if (!error && index < leases.size() &&
        (leases.name(index).starts_with('/') || !leases.image(index).empty()))
      places.push_back(index);
  }
  return places;
}

// Readies the granted images for use, unless one has moved. It then returns where all are now.
std::optional<std::vector<wire::Located>> look_again(const wire::Decisions& reply,
                                                     const wire::Packed& leases,
                                                     const std::vector<wire::Located>& earlier,
                                                     Acquires::Inodes& inodes) {
  for (const uint32_t index : granted_paths(reply, leases)) {
    const auto image = std::ranges::lower_bound(earlier, index, {}, &wire::Located::index);
    if (image != earlier.end() && image->index == index)
      inodes[index] = keep_inode_of(image->location);
    if (has_moved(leases, index, earlier)) return locate_images(leases);
    drop_stale_cache(leases.name(index));
    drop_stale_cache(leases.image(index));
  }
  return std::nullopt;
}

}  // namespace

Expected<wire::Id> Acquires::start(std::shared_ptr<const wire::Packed> leases, microseconds wait,
                                   bool together, Caller caller, OnDecisions on_decisions) {
  std::vector<wire::Located> images = lookups_.run([&] { return locate_images(*leases); });
  return send(std::move(leases), std::move(images), wait, together, caller,
              std::move(on_decisions));
}

Expected<wire::Id> Acquires::send(std::shared_ptr<const wire::Packed> leases,
                                  std::vector<wire::Located> images, microseconds wait,
                                  bool together, Caller caller, OnDecisions on_decisions) {
  const wire::Id id = conversation_.next_id();
  const size_t count = leases->size();
  const auto open = std::make_shared<Open>(
      Open{leases, std::vector<bool>(count), count, lease_time(), caller, std::move(on_decisions)});
  open->images = std::move(images);
  open->wait = std::clamp(wait, kNoWait, kWaitForever);
  open->together = together;
  open->first_id = id;
  const wire::Acquire request{.id = id,
                              .wait_us = static_cast<uint64_t>(std::max(wait, kNoWait).count()),
                              .together = together,
                              .packed = std::move(leases),
                              .images = open->images,
                              .guest = guest_,
                              .is_admitted = is_admitted_};
  const auto handler = [this, id](wire::Reply& reply) { return on_reply(id, reply); };
  return check_count(count)
      .and_then([&] { return conversation_.start(id, request, handler); })
      .map([&] {
        open_[id] = open;
        return id;
      });
}

wire::Id Acquires::id_now(wire::Id first_id) const {
  const auto found = asked_again_.find(first_id);
  return found != asked_again_.end() ? found->second : first_id;
}

void Acquires::forget(wire::Id id) {
  asked_again_.erase(open_.extract(id).mapped()->first_id);
  conversation_.close(id);
}

bool Acquires::cancel(wire::Id id) {
  const auto open = open_.find(id_now(id));
  if (open == open_.end()) return false;
  open->second->is_cancelled = true;
  conversation_.tell(wire::Cancel{open->first});
  return true;
}

bool Acquires::abandon(wire::Id id) {
  id = id_now(id);
  if (!open_.contains(id)) return false;
  disown(id, *open_.at(id));
  forget(id);
  return true;
}

// Has the daemon release each grant of that request that the caller has not been given.
void Acquires::disown(wire::Id id, const Open& open) {
  wire::Abandon request{.id = id};
  for (uint32_t index = 0; index < open.decided.size(); ++index) {
    if (open.decided[index]) request.decided.push_back(index);
  }
  conversation_.tell(request);
}

void Acquires::abandon_all() {
  if (open_.empty()) return;
  for (const auto& [id, open] : std::exchange(open_, {})) conversation_.close(id);
  asked_again_.clear();
  conversation_.tell(wire::Abandon{holdings_.held()});
}

bool Acquires::confirming() const {
  return std::ranges::any_of(open_, [](const auto& open) { return open.second->confirming > 0; });
}

Result<> Acquires::on_reply(wire::Id id, wire::Reply& reply) {
  Open& open = *open_.at(id);
  if (auto* decisions = std::get_if<wire::Decisions>(&reply)) {
    if (open.caller != kAnyCaller && !granted_paths(*decisions, *open.leases).empty()) {
      ++open.confirming;
      open.unchecked.push_back(std::move(*decisions));
      return {};
    }
    auto moved = look_again(*decisions, *open.leases, open.images, open.inodes);
    return moved ? ask_again(id, std::move(*moved)) : deliver_if_fresh(*decisions, open.asked);
  }
  const Error* error = Conversation::error_in(reply);
  if (error == nullptr) return Conversation::wrong_kind();
  if (open.confirming > 0) disown(id, open);
  return fail_the_rest(id, *error);
}

bool Acquires::has_paths_to_check(wire::Id id) const {
  const auto open = open_.find(id_now(id));
  return open != open_.end() && !open->second->unchecked.empty();
}

Result<> Acquires::check_paths(wire::Id id) {
  id = id_now(id);
  const std::shared_ptr<Open> open = open_.at(id);
  wire::Decisions reply = std::move(open->unchecked.front());
  open->unchecked.pop_front();
  Inodes inodes;
  auto moved = lookups_.run([&] { return look_again(reply, *open->leases, open->images, inodes); });
  open->inodes.merge(inodes);
  --open->confirming;
  if (!open_.contains(id)) return {};  // It has failed meanwhile, and its grants are disowned.
  return moved ? ask_again(id, std::move(*moved)) : deliver_if_fresh(reply, open->asked);
}

Result<> Acquires::fail_the_rest(wire::Id id, const Error& error) {
  const Open& open = *open_.at(id);
  wire::Decisions rest{id};
  for (uint32_t index = 0; index < open.decided.size(); ++index) {
    if (!open.decided[index]) rest.decisions.push_back({index, 0, error});
  }
  return deliver(rest);
}

// The last holder has put another image at a path, and the caller would write to that one. So all
// that it has yet to hear of is given back, and asked for by where the paths lead now.
Result<> Acquires::ask_again(wire::Id id, std::vector<wire::Located> images) {
  constexpr size_t kMostLateAttempts = 8;
  const std::shared_ptr<Open> old = open_.at(id);
  disown(id, *old);
  if (old->is_cancelled)
    return fail_the_rest(id, {ErrorCode::kCancelled, "the request was cancelled"});
  const microseconds left = old->wait - (lease_time() - old->asked);
  if (left <= kNoWait && old->attempts >= kMostLateAttempts)
    return fail_the_rest(id, {ErrorCode::kUnavailable, "an image's path keeps leading to another"});

  const auto leases = std::make_shared<wire::Packed>(old->undecided);
  std::vector<uint32_t> places;
  std::erase_if(images, [&](const wire::Located& image) { return old->decided[image.index]; });
  auto image = images.begin();
  for (uint32_t index = 0; index < old->decided.size(); ++index) {
    if (old->decided[index]) continue;
    if (image != images.end() && image->index == index) (image++)->index = places.size();
    leases->add(*old->leases, index);
    places.push_back(old->places.empty() ? index : old->places[index]);
  }
  // A wait that is used up is still a wait, so that it ends as a timeout and not as busy.
  const Expected<wire::Id> next =
      send(leases, std::move(images), std::max(left, std::min(old->wait, microseconds(1))),
           old->together, old->caller, old->on_decisions);
  if (!next) return fail_the_rest(id, next.error());
  forget(id);
  Open& open = *open_.at(*next);
  open.first_id = old->first_id;
  open.attempts = old->attempts + 1;
  open.places = std::move(places);
  asked_again_[open.first_id] = *next;
  return {};
}

// The reply was written after `asked`, so its grants stand until at least asked + valid_us.
// Past that, this process may have been frozen while its host expired, so it asks again.
Result<> Acquires::deliver_if_fresh(wire::Decisions& reply, microseconds asked) {
  holdings_.note_expiry(asked, reply.valid_us);
  const microseconds now = lease_time();
  const bool fresh = static_cast<uint64_t>((now - asked).count()) < reply.valid_us;
  if (fresh || std::ranges::none_of(reply.decisions, is_grant)) return deliver(reply);
  ++open_.at(reply.id)->confirming;
  const wire::Id id = conversation_.next_id();
  auto on_answer = [this, id, asked, now, reply = std::move(reply)](wire::Reply& answer) mutable {
    conversation_.close(id);
    if (!open_.contains(reply.id)) return Result<>();
    --open_.at(reply.id)->confirming;
    if (Conversation::error_in(answer) != nullptr) return deliver_if_fresh(reply, asked);
    const auto* confirmed = std::get_if<wire::Confirmed>(&answer);
    if (confirmed == nullptr) return Conversation::wrong_kind();
    reply.valid_us = confirmed->valid_us;
    for (wire::Decision& decision : reply.decisions) {
      if (reply.valid_us > 0 || !is_grant(decision)) continue;
      decision.error = Error{ErrorCode::kUnavailable, "this host expired after the grant"};
    }
    return deliver_if_fresh(reply, now);
  };
  conversation_.start(id, wire::Confirm{id}, std::move(on_answer));
  return {};
}

Result<> Acquires::deliver(wire::Decisions& reply) {
  const std::shared_ptr<Open> open = open_.at(reply.id);
  const wire::Packed& leases = *open->leases;
  holdings_.expect(reply.decisions.size(), granted_bytes(reply, leases));
  size_t sound = 0;
  wire::Release ended{.writes_ended = true};
  for (auto& [index, generation, error] : reply.decisions) {
    if (index >= leases.size() || open->decided[index] || (!error && generation == 0)) break;
    open->decided[index] = true;
    ++sound;
    const wire::Packed::Item& asked = leases.item(index);
    if (!error) {
      const auto inode = open->inodes.extract(index);
      if (holdings_.add(leases.name(index), {generation,
                                             asked.shared,
                                             asked.presents,
                                             open->caller,
                                             {reply.id, index},
                                             inode ? inode.mapped() : nullptr}))
        ended.offers.emplace_back(leases.name(index));
      const size_t rescue = std::ranges::find(reply.rescues, index) - reply.rescues.begin();
      if (rescue < std::min(reply.rescues.size(), reply.marks.size()))
        holdings_.mark_as_running(leases.name(index), reply.marks[rescue], conversation_.path(),
                                  conversation_.marks());
    }
    if (error && error->lease.empty()) error->lease = leases.name(index);
    if (!open->places.empty()) index = open->places[index];
  }
  // The daemon has ended only the offers that it had when it made those grants.
  if (!ended.offers.empty()) conversation_.ask<wire::Done>(std::move(ended), [](const auto&) {});
  open->undecided -= sound;
  if (open->undecided == 0) forget(reply.id);
  if (sound > 0) open->on_decisions({reply.decisions.data(), sound});
  if (sound < reply.decisions.size()) return failure("tenured sent a malformed result");
  return {};
}

}  // namespace tenure
