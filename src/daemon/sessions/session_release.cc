// A session's releases and offers.

#include <algorithm>
#include <unordered_set>

#include "base/countdown.h"
#include "client/write_tally.h"
#include "daemon/sessions/session.h"
#include "platform/clock.h"
#include "wire/translate.h"

namespace tenure {
namespace {

using Scope = LateWrites::Scope;

Error lost_write_error() {
  return {ErrorCode::kUnavailable,
          "a write from this host's page cache has failed, and may yet land"};
}

}  // namespace

void Session::handle(wire::Release& request) {
  const wire::Id id = request.id;
  if (refuse_if_expired(id)) return;
  if (!is_new(id, request.leases, request.offers)) return;
  if (const Result<> held = check_held(request.leases); !held) return refuse_if_failed(id, held);

  const auto reply = std::make_shared<wire::Done>(id);
  if (names_the_forgotten({}, request.offers)) reply->error = forgotten_error();
  const auto step_done = answer_after(request.leases.size() + request.offers.size() + 1, reply);
  const auto writes = request.writes_ended ? ImageWrites::kEnded : ImageWrites::kAborted;
  if (request.writes_ended) request.written = written_or_seen(std::move(request.written));
  const Scope scope{
      .holder = request.writes_ended ? LateWrites::Holder::kRunning : LateWrites::Holder::kFailed,
      .written = request.written.value_or(wire::Written()),
      .may_run = true};
  const bool wrote = request.written.has_value();
  const auto end = [this, scope, writes, wrote, reply](const std::string& lease, Grant& grant,
                                                       bool outlived, const auto& done) {
    if (outlived) return end_unvouched(lease, grant, done);
    const bool waits =
        grant.has_image && (writes == ImageWrites::kAborted || (wrote && !grant.shared));
    end_after_writers(lease, grant, waits ? std::optional(scope) : std::nullopt, writes, reply,
                      done);
  };
  std::vector<Numbered> with_children;
  const std::vector<Grant*> picked = pick_to_end(request.leases, request.origins);
  for (size_t place = 0; const std::string& lease : request.leases) {
    Grant* const grant = picked[place++];
    if (grant == nullptr) {
      step_done();
    } else if (request.children) {
      grant->ending = true;
      with_children.emplace_back(lease, grant->number);
    } else if (grant->claim) {
      end(lease, *grant, false, step_done);
    } else {
      release_now(lease, *take_out(lease, grant->number), writes, *reply, step_done);
    }
  }
  if (!with_children.empty()) end_with_children(*request.children, with_children, end, step_done);
  for (const std::string& lease : request.offers) close_offer(lease, step_done);
  note_client();
  step_done();
}

void Session::close_offer(const std::string& lease, const std::function<void()>& done) {
  if (Grant* const grant = yet_to_offer(lease)) {
    grant->offering = false;
    grant->closings.push_back(done);
    return note_grant(lease, *grant);
  }
  const auto offer = offered_.extract(lease);
  if (offer) note_offer(lease);
  // The host closes a taken offer by itself, and may be halfway through that.
  if (!offer || !bundles_.close_offer(lease, offer.mapped().generation, with_places(lease, done)))
    host_.await_written(lease, done);
}

void Session::handle(wire::Offer& request) {
  const wire::Id id = request.id;
  if (refuse_if_expired(id)) return;
  const auto check = std::bind_front(&Session::check_offer, this);
  if (!is_new(id, request.leases, {}, check)) return;
  if (const Result<> held = check_held(request.leases); !held) return refuse_if_failed(id, held);
  std::unordered_set<std::string> leases(request.leases.begin(), request.leases.end());
  if (offered_.size() + leases.size() > wire::kMaxOffers) {
    return refuse_if_failed(
        id, failure("a client may have {} offers that it has not released", wire::kMaxOffers));
  }
  const auto is_offered = [this](const std::string& lease) {
    return offered_.contains(lease) || yet_to_offer(lease) != nullptr;
  };
  if (std::ranges::any_of(leases, is_offered))
    return refuse_if_failed(id, failure("a client may offer one share of a lease at a time"));

  const auto reply = std::make_shared<wire::Done>(id);
  const auto step_done = answer_after(leases.size() + 1, reply);
  request.written = written_or_seen(std::move(request.written));
  const Scope scope{LateWrites::Holder::kRunning, request.written.value_or(wire::Written())};
  const std::vector<Grant*> picked = pick_to_end(request.leases, request.origins);
  for (size_t place = 0; place < request.leases.size(); ++place) {
    const std::string& lease = request.leases[place];
    if (leases.erase(lease) == 0) continue;
    Grant& grant = *picked[place];
    const bool wrote = request.written && grant.has_image && !grant.shared;
    if (grant.claim) {
      grant.offering = true;
      end_after_writers(lease, grant, wrote ? std::optional(scope) : std::nullopt,
                        ImageWrites::kEnded, reply, step_done);
    } else {
      offer_now(lease, *take_out(lease, grant.number), *reply, step_done);
    }
  }
  note_client();
  step_done();
}

void Session::offer_now(const std::string& lease, const Grant& grant, wire::Done& reply,
                        const std::function<void()>& done) {
  log_end(lease, Ending::kOffered);
  const Result<Generation> offered = bundles_.offer(lease, done, peer_->user().for_offers());
  if (!offered) {
    reply.error = Error{ErrorCode::kUnavailable, offered.error()};
    return done();
  }
  offered_[lease] = {*offered, grant.shared, grant.offspring.granted};
  note_offer(lease);
  check_offer(lease, reply);
}

void Session::check_offer(const std::string& lease, wire::Done& reply) const {
  const auto offer = offered_.find(lease);
  const auto [first, end] = held_.equal_range(lease);
  const auto is_outlived = [](const auto& held) { return held.second.is_outlived; };
  if (offer == offered_.end() && std::any_of(first, end, is_outlived)) {
    reply.error = no_offer_error();
  } else if (offer == offered_.end()) {
    reply.error = Error{ErrorCode::kUnavailable,
                        "the offer is not open, and the daemon that knew why has restarted: a "
                        "write from this host's page cache may have failed"};
  } else if (offer->second.shared &&
             !host_.may_present_share(bundles_.first_of(lease), peer_->user().for_offers())) {
    reply.error = Error{ErrorCode::kUnavailable,
                        "two other users on this host offer that share, so only root and they can "
                        "take this offer: take it back, and offer it when theirs have closed"};
  }
}

void Session::note_takers(Taker taker) {
  for (const auto& [lease, grant] : held_) host_.lost().note_taker(bundles_.first_of(lease), taker);
}

void Session::handle(wire::Flush& request) {
  const wire::Id id = request.id;
  if (std::exchange(flushing_, true))
    return refuse_if_failed(id, failure("a client may have one flush open"));
  const auto answer = [this, id](std::optional<Error> error) {
    flushing_ = false;
    connection_.send(wire::Done{id, std::move(error)});
  };
  const auto ended = [this, answer, succeeded = request.succeeded](bool failed) {
    if (failed) return answer(lost_write_error());
    // After a failure, the release drains.
    if (!succeeded) return answer(std::nullopt);
    drain_after_command(scope_of_all({}).image_disks, std::bind_front(answer, std::nullopt));
  };
  has_run_a_command_ = true;
  if (noted_) note_client();
  note_takers(Taker::kEnded);
  for (const auto& [lease, grant] : held_) lost_.note_run(bundles_.first_of(lease), request);
  // The release waits for its mounts, and says so in the status.
  constexpr size_t kMostDevices = 256;
  for (const auto& [lease, grant] : held_) {
    if (grant.claim && request.devices.size() <= kMostDevices)
      grant.claim->of_command.assign(request.devices.begin(), request.devices.end());
  }
  const Scope scope = scope_of_all(
      {request.succeeded ? LateWrites::Holder::kSucceeded : LateWrites::Holder::kFailed,
       std::move(request.written)});
  const bool only_reports = request.only_reports;
  peer_->find_strays(lifetime_.guard([=, this](bool any) {
    if (any) note_takers(Taker::kRuns);
    if (any) return answer(Error{ErrorCode::kBusy, "a process runs on in another PID namespace"});
    for (const auto& [lease, grant] : held_) host_.lost().note_end(bundles_.first_of(lease));
    if (only_reports) return answer(std::nullopt);
    // A connection that holds nothing asks for another one.
    const auto has_image = [](const auto& held) { return held.second.has_image; };
    if (!held_.empty() && std::ranges::none_of(held_, has_image)) return answer(std::nullopt);
    if (has_only_counted_images()) return ended(false);
    const auto explain = [this](const std::string& cause) {
      for (const auto& [lease, grant] : held_) bundles_.keep_until(lease, grant.generation, cause);
    };
    peer_->on_writes_ended(scope, lifetime_.guard(ended), lifetime_.guard(explain));
  }));
}

void Session::release_now(const std::string& lease, const Grant& grant, ImageWrites writes,
                          wire::Done& reply, const std::function<void()>& done) {
  log_end(lease, Ending::kReleased);
  const Result<> started =
      bundles_.release(lease, grant.generation, writes, with_places(lease, done));
  if (started) return;
  reply.error = Error{ErrorCode::kUnavailable, started.error()};
  done();
}

// Waits for its mounts, and then for the writes in `scope`. The grant stays held and noted
// meanwhile, so a successor waits too.
void Session::end_after_kernel(const std::string& lease, Grant& grant, std::optional<Scope> scope,
                               ImageWrites writes, const std::shared_ptr<wire::Done>& reply,
                               const std::function<void()>& done) {
  grant.ending = true;
  note_grant(lease, grant);
  after_kernel(lease, grant, std::move(scope),
               [this, which = Numbered(lease, grant.number), writes, reply, done](bool failed) {
                 const auto held = find_grant(which.first, which.second);
                 // An aborted release drains by itself.
                 if (failed || writes == ImageWrites::kAborted || held == held_.end())
                   return finish_ending(which, writes, failed, *reply, done);
                 const Letting letting{.writes = writes, .reply = reply, .done = done};
                 if (held->second.offering && may_have_unanswered_writes(held->second))
                   return tasks_.spawn(finish_after_a_drain(which, letting));
                 if (may_have_failed_writes(held->second))
                   return tasks_.spawn(finish_after_failures(which, letting));
                 finish_ending(which, writes, failed, *reply, done);
               });
}

void Session::finish_ending(const Numbered& which, ImageWrites writes, bool failed,
                            wire::Done& reply, const std::function<void()>& done) {
  const auto& [lease, number] = which;
  if (host_.expired()) {
    reply.error = expired_error();
    const auto held = find_grant(lease, number);
    return held == held_.end() ? done() : with_closings(held->second, done)();
  }
  const std::optional<Grant> given = take_out(lease, number);
  if (!given) return done();
  end_grant(lease, *given, writes, failed, reply, done);
  note_client();
  if (ended_ && held_.empty()) finished_();
}

void Session::after_kernel(const std::string& lease, const Grant& grant, std::optional<Scope> scope,
                           const std::function<void(bool)>& ended) {
  if (scope) scope->image_disks = grant.image_disks;
  if (scope) scope->granted = grant.since();
  if (scope && grant.image.serial != 0) scope->images = {grant.image};
  const auto explain =
      lifetime_.guard([this, lease, generation = grant.generation](const std::string& cause) {
        bundles_.keep_until(lease, generation, cause);
      });
  const auto unmounted = [this, scope, ended, explain] {
    scope ? peer_->on_writes_ended(*scope, lifetime_.guard(ended), explain) : ended(false);
  };
  grant.claim ? peer_->on_unmounted(grant.claim, lifetime_.guard(unmounted), explain) : unmounted();
}

Scope Session::scope_of_all(Scope scope) const {
  if (held_.empty()) return scope;
  scope.image_disks.reset();
  scope.granted = Duration::max();
  for (const auto& [lease, grant] : held_) {
    scope.image_disks |= grant.image_disks;
    scope.granted = std::min(scope.granted, grant.since());
  }
  scope.images = only_images();
  return scope;
}

// Linux's counts can miss a child's writes, and a client need not say what it wrote.
std::optional<wire::Written> Session::written_or_seen(std::optional<wire::Written> said) const {
  if (said || !peer_->has_opened_devices()) return said;
  return wire::Written{.since_us = static_cast<uint64_t>(read_clock(CLOCK_REALTIME).count()),
                       .device_folder = device_folder(),
                       .same_mounts = true};
}

std::function<void()> Session::with_closings(const Grant& grant, std::function<void()> done) {
  return [done = std::move(done), closings = grant.closings] {
    done();
    for (const auto& closed : closings) closed();
  };
}

// A write that has `failed` may yet land, so only a drain can end the grant.
void Session::end_grant(const std::string& lease, const Grant& grant, ImageWrites writes,
                        bool failed, wire::Done& reply, const std::function<void()>& done) {
  const auto all_done = with_closings(grant, done);
  if (grant.offering && !failed && !ended_) return offer_now(lease, grant, reply, all_done);
  if (grant.offering && failed) reply.error = lost_write_error();
  if (may_have_unanswered_writes(grant)) writes = ImageWrites::kAborted;
  release_now(lease, grant, failed ? ImageWrites::kAborted : writes, reply, all_done);
}

// Those that an earlier daemon began. What their holders said of their writes is not kept.
void Session::resume_releases() {
  const auto end = [this](const std::string& lease, Grant& grant, bool, const auto& done) {
    end_unvouched(lease, grant, done);
  };
  for (auto& [lease, grant] : held_) {
    if (!grant.ending) continue;
    if (!grant.offspring.is_awaited()) {
      end_unvouched(lease, grant, [] {});
    } else {
      end_after_offspring({{lease, grant.number}}, Offspring(grant.offspring), end, [] {});
    }
  }
}

// Nobody has said anything of its writes, so it waits for them all, and for a drain.
void Session::end_unvouched(const std::string& lease, Grant& grant,
                            const std::function<void()>& done) {
  const Scope scope{.may_run = true};
  end_after_writers(lease, grant,
                    grant.has_image || !grant.claim ? std::optional(scope) : std::nullopt,
                    ImageWrites::kAborted, std::make_shared<wire::Done>(), done);
}

// A caller does not say which share it means, so the oldest ends. If the client has yet to hear of
// that one, the one that it has given up stands for it. Null for a name that comes too often.
//
// A call may name one lease thousands of times, so each lease's grants are gone through only once.
std::vector<Session::Grant*> Session::pick_to_end(const std::vector<std::string>& leases,
                                                  const std::vector<wire::Origin>& origins) {
  std::unordered_map<std::string_view, std::vector<size_t>> places;
  for (size_t place = 0; place < leases.size(); ++place) places[leases[place]].push_back(place);
  std::vector<Grant*> picked(leases.size());
  for (const auto& [name, listed] : places) {
    const std::string& lease = leases[listed.front()];
    make_shares_alike(lease);
    std::map<std::pair<wire::Id, uint32_t>, Grant*> meant;  // By origin.
    for (const size_t place : listed) {
      if (place < origins.size()) meant[{origins[place].request, origins[place].index}] = nullptr;
    }
    const auto note_origin = [&](Grant& grant) {
      if (const auto found = meant.find({grant.request, grant.index}); found != meant.end())
        found->second = &grant;
    };
    auto next = listed.begin();
    for (auto [held, end] = held_.equal_range(lease); held != end; ++held) {
      if (held->second.ending) continue;
      note_origin(held->second);
      if (next != listed.end()) picked[*next++] = &held->second;
    }
    for (const size_t place : listed) {
      if (picked[place] == nullptr || place >= origins.size()) break;
      Grant* const named =
          std::exchange(meant[{origins[place].request, origins[place].index}], nullptr);
      if (named == nullptr || named == picked[place]) continue;
      std::swap(named->request, picked[place]->request);
      std::swap(named->index, picked[place]->index);
      note_origin(*named);
      note_grant(lease, *named);
    }
  }
  return picked;
}

// Any may stand for any other, so all count as having each one's image disks.
void Session::make_shares_alike(const std::string& lease) {
  const auto [first, end] = held_.equal_range(lease);
  DiskSet all;
  for (auto held = first; held != end; ++held) {
    if (held->second.has_image) all |= held->second.image_disks;
  }
  // So do they count as writing anywhere, if they do not all name the same image.
  const bool one_image = std::all_of(
      first, end, [&](const auto& held) { return held.second.image == first->second.image; });
  for (auto held = first; held != end && !one_image; ++held) {
    held->second.image = {};
    if (held->second.claim) held->second.claim->image = {};
    note_grant(lease, held->second);
  }
  for (auto held = first; held != end && all.any(); ++held) {
    held->second.has_image = true;
    if (std::exchange(held->second.image_disks, all) != all) note_grant(lease, held->second);
  }
}

Session::Grant* Session::oldest_in_use(const std::string& lease) {
  const auto [first, end] = held_.equal_range(lease);
  const auto found = std::find_if(first, end, [](const auto& held) { return !held.second.ending; });
  return found == end ? nullptr : &found->second;
}

Session::Grant* Session::yet_to_offer(const std::string& lease) {
  const auto [first, end] = held_.equal_range(lease);
  const auto found =
      std::find_if(first, end, [](const auto& held) { return held.second.offering; });
  return found == end ? nullptr : &found->second;
}

Session::Grant& Session::add_grant(std::string lease, Grant grant) {
  const auto added = held_.emplace(std::move(lease), std::move(grant));
  by_number_[added->second.number] = added;
  return added->second;
}

Session::Grants::iterator Session::find_grant(const std::string& lease, uint64_t number) {
  const auto found = by_number_.find(number);
  return found != by_number_.end() && found->second->first == lease ? found->second : held_.end();
}

std::optional<Session::Grant> Session::take_out(const std::string& lease, uint64_t number) {
  const auto found = find_grant(lease, number);
  if (found == held_.end()) return std::nullopt;
  forget_grant(found->second);
  by_number_.erase(number);
  return held_.extract(found).mapped();
}

// The lease's room is given back with `done`, unless the client has another grant or offer of it.
std::function<void()> Session::with_places(const std::string& lease, std::function<void()> done) {
  if (held_.contains(lease) || offered_.contains(lease)) return done;
  return places_.give_back_after(lease, std::move(done));
}

Result<> Session::check_held(const std::vector<std::string>& leases) {
  for (const std::string& lease : leases) {
    if (oldest_in_use(lease) != nullptr) continue;
    return check_lease_name(lease).and_then(
        [&]() -> Result<> { return failure("this client does not hold \"{}\"", lease); });
  }
  return {};
}

// The reply is sent when the result has been called that many times. The steps count against the
// user until the node lets go of them, even if the session has ended.
std::function<void()> Session::answer_after(size_t steps,
                                            const std::shared_ptr<wire::Done>& reply) {
  constexpr size_t kBytesPerStep = 1 << 10;
  const auto bytes = std::make_shared<Charge>(peer_->user(), Users::kBytes, steps * kBytesPerStep);
  return after(steps, [bytes, send = lifetime_.guard([this, reply] {
                 connection_.send(*reply);
               })]() mutable { send(); });
}

}  // namespace tenure
