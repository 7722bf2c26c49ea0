// A session's acquires, from the request to the reply.

#include <algorithm>
#include <unordered_set>

#include "daemon/sessions/request_checks.h"
#include "daemon/sessions/session.h"
#include "images/leases.h"
#include "platform/clock.h"
#include "protocol/admin/repair.h"
#include "protocol/requests/refusal.h"
#include "wire/translate.h"

namespace tenure {
namespace {

// The notes keep it, so it is no longer than a name.
std::string device_named_by(const LeaseRequest& lease) {
  const std::string& path = lease.image.empty() ? lease.name : lease.image;
  return path.starts_with("/dev/") && path.size() <= kMaxLeaseNameBytes ? path : "";
}

const Location* image_at(const std::map<uint32_t, Location>& images, uint32_t index) {
  const auto found = images.find(index);
  return found != images.end() ? &found->second : nullptr;
}

}  // namespace

void Session::handle(wire::Acquire& request) {
  const wire::Id id = request.id;
  if (acquires_.contains(id)) return connection_.dismiss("a request reused an open request's ID");
  if (refuse_if_expired(id)) return;
  if (request.leases.empty()) return refuse_if_failed(id, failure("no lease was named"));
  const std::vector<bool> settled = answer_again(request);
  const auto check_forks = [this] { return peer_->check_forks_are_recorded(); };
  if (const Result<> room = check_room(request, settled).and_then(check_forks); !room) {
    if (!acquires_.contains(id)) return refuse_if_failed(id, room);
    for (uint32_t index = 0; index < settled.size(); ++index) {
      if (!settled[index]) queue(id, {index, 0, Error{ErrorCode::kRefused, room.error()}});
    }
    return;
  }

  peer_->enclose();
  guest_ = peer_->privileged() ? std::move(request.guest) : "";
  is_admitted_ = peer_->privileged() && request.is_admitted;
  const Duration wait(std::min<uint64_t>(request.wait_us, kWaitForever.count()));
  const Locations images = locations_in(std::move(request.images));
  if (!request.together) acquire_each(id, request.leases, images, wait, settled);
  if (request.together && !settled.front()) acquire_all(id, request.leases, images, wait);
  if (wait > 0s) watch_waiters(id, request.leases, images);
}

Result<> Session::check_room(const wire::Acquire& request, const std::vector<bool>& settled) const {
  const std::vector<LeaseRequest>& leases = request.leases;
  const size_t count = std::ranges::count(settled, false);
  if (open_leases_ + count > kMaxOpenLeases)
    return failure("a client may wait for at most {} leases", kMaxOpenLeases);
  if (held_.size() + open_leases_ + count > kMaxGrants)
    return failure("a client may hold and wait for {} grants", kMaxGrants);
  // An offer has its places already, which one open take-back may use.
  std::vector<bool> has_places = settled;
  size_t offers = offered_.size() - std::min(offered_.size(), open_leases_);
  size_t places = 0;
  for (size_t index = 0; index < leases.size(); ++index) {
    if (settled[index]) continue;
    const auto offer = offered_.find(known_as(leases[index]));
    has_places[index] = offers > 0 && offer != offered_.end() &&
                        offer->second.generation == leases[index].presents &&
                        leases[index].value.empty();
    has_places[index] ? --offers : places += Places::needed_for(leases[index]);
  }
  for (const wire::Located& image : request.images) {
    const bool is_paid_for =
        image.index < settled.size() &&
        (settled[image.index] ||
         (has_places[image.index] && bundles_.has(known_as(leases[image.index]))));
    places += is_paid_for ? 0 : Bundles::kPlaces;
  }
  return host_.check_room(count).and_then([&] {
    return places == 0 ? Result<>()
                       : peer_->user().check_room(Users::kLeases, places, host_.spent_room());
  });
}

void Session::acquire_each(wire::Id id, const std::vector<LeaseRequest>& leases,
                           const Locations& images, Duration wait,
                           const std::vector<bool>& settled) {
  for (uint32_t index = 0; index < leases.size(); ++index) {
    if (settled[index]) continue;
    auto wanted = admit(leases[index], image_at(images, index), wait);
    if (!wanted) {
      queue(id, {index, 0, Error{ErrorCode::kRefused, wanted.error()}});
      continue;
    }
    // No guard is needed: a session cancels these before it finishes.
    auto done = [this, id, index, device = device_named_by(leases[index]),
                 places = Places::take(peer_->user(), leases[index])](Taken taken) {
      acquires_[id].undecided.erase(index);
      --open_leases_;
      if (!taken) return queue(id, {index, 0, to_error(std::move(taken.error().result))});
      places_[taken->front().lease.request.lease] = places;
      grant(id, index, taken->front(), device);
    };
    acquires_[id].undecided[index] = wanted->has_image()
                                         ? take({std::move(*wanted)}, wait, std::move(done))
                                         : take_plain(std::move(wanted->request), std::move(done));
    ++open_leases_;
  }
}

void Session::acquire_all(wire::Id id, const std::vector<LeaseRequest>& leases,
                          const Locations& images, Duration wait) {
  std::vector<WantedLease> all;
  std::vector<std::string> names;
  std::vector<std::string> devices;
  std::vector<Places::Taken> places;
  std::unordered_set<std::string> distinct;
  for (const LeaseRequest& lease : leases) {
    auto wanted = admit(lease, image_at(images, all.size()), wait);
    if (wanted && lease.presents != 0) wanted = failure("a handover cannot be all or none");
    // Later calls go by these names, whichever of the host's leases each stands for.
    if (wanted && !distinct.insert(known_as(lease)).second) wanted = failure("it is listed twice");
    if (!wanted) return refuse_all(id, known_as(lease), {ErrorCode::kRefused, wanted.error()});
    all.push_back(std::move(*wanted));
    names.push_back(known_as(lease));
    devices.push_back(device_named_by(lease));
    places.push_back(Places::take(peer_->user(), lease));
  }
  auto done = [this, id, names, devices](Taken taken) {
    open_leases_ -= names.size();
    const auto places = std::exchange(acquires_[id].together, {})->places;
    if (!taken) {
      auto& [index, result] = taken.error();
      Error error = to_error(std::move(result));
      host_.monitor().decided(error.code, loop_.now() - acquires_[id].asked, names.size());
      acquires_.erase(id);
      return refuse_all(id, names[index], std::move(error));
    }
    for (uint32_t index = 0; index < names.size(); ++index) {
      places_[names[index]] = places[index];
      grant(id, index, (*taken)[index], devices[index]);
    }
  };
  // Their parts must be taken in order: see BundleTaker::take_afresh.
  const bool has_order = std::ranges::any_of(all, [this](const WantedLease& lease) {
    return lease.has_image() || host_.lost().is_untaken(lease.request.lease, 0);
  });
  acquires_[id].together = {has_order ? take(std::move(all), wait, std::move(done))
                                      : take_all_plain(std::move(all), wait, std::move(done)),
                            leases.size(), std::move(places)};
  open_leases_ += leases.size();
}

Session::Cancel Session::take_plain(AcquireRequest request, std::function<void(Taken)> done) {
  auto decided = [this, request, done = std::move(done)](AcquireResult result) mutable {
    if (result.outcome != AcquireResult::Outcome::kGranted)
      return done(tl::make_unexpected(Together::Refusal{0, std::move(result)}));
    done(keep_plain({{{std::move(request)}, result.generation}}));
  };
  return
      [this, open = host_.acquire(std::move(request), std::move(decided))] { host_.cancel(open); };
}

Session::Cancel Session::take_all_plain(std::vector<WantedLease> leases, Duration wait,
                                        std::function<void(Taken)> done) {
  std::vector<AcquireRequest> requests;
  std::ranges::transform(leases, std::back_inserter(requests), &WantedLease::request);
  auto decided = [this, requests, done = std::move(done)](Together::Outcome outcome) mutable {
    if (!outcome) return done(tl::make_unexpected(std::move(outcome.error())));
    std::vector<Won> won;
    won.reserve(requests.size());
    for (AcquireRequest& request : requests)
      won.push_back({{std::move(request)}, (*outcome)[won.size()]});
    done(keep_plain(std::move(won)));
  };
  const auto open = host_.together().acquire(std::move(requests), wait, std::move(decided));
  return [this, open] { host_.together().cancel(open); };
}

Session::Taken Session::keep_plain(std::vector<Won> won) {
  for (size_t index = 0; index < won.size(); ++index) {
    const std::string& name = won[index].lease.request.lease;
    const Result<> clear = check_one_meaning(name, name);
    if (clear) continue;
    for (const Won& each : won)
      (void)host_.release(each.lease.request.lease, ImageWrites::kEnded, [] {});
    return tl::make_unexpected(Together::Refusal{index, refused(clear.error())});
  }
  for (const Won& each : won) bundles_.add_plain(each.lease.request.lease);
  return won;
}

void Session::refuse_all(wire::Id id, const std::string& lease, Error error) {
  error.lease = lease.substr(0, kMaxLeaseNameBytes);
  connection_.send(wire::Done{id, std::move(error)});
}

Result<WantedLease> Session::admit(const LeaseRequest& lease, const Location* image,
                                   Duration wait) const {
  if (const Result<> sound = check_wanted(lease, image); !sound)
    return failure("{}", sound.error());
  if (lease.name.starts_with(kOwnLeasePrefix) && !peer_->privileged()) {
    return failure("names that start with \"{}\" are Tenure's own", kOwnLeasePrefix);
  }
  Result<AcquireRequest> request = host_.request_for(lease, wait, peer_->pid());
  if (!request) return failure("{}", request.error());
  request->lease = known_as(lease);
  request->user = peer_->user().for_offers();
  request->is_admitted = is_admitted_;
  request->starts_guest = request->lease == guest_;
  request->takes_back = own_offers(*request).contains(request->lease);

  using enum WantedLease::Naming;
  const auto naming = lease.image.empty() ? kLease : lease.name.empty() ? kImage : kBoth;
  WantedLease wanted{std::move(*request), naming, image != nullptr ? *image : Location()};
  // The map has absolute paths.
  if (naming == kImage && !wanted.request.image_disks)
    wanted.request.image_disks = host_.mapped_disks(wanted.location.path);
  return wanted;
}

// By the node's names. Empty unless the request takes this client's own offer back.
std::map<std::string, Generation> Session::own_offers(const AcquireRequest& presenter) const {
  const auto offer = offered_.find(presenter.lease);
  if (offer == offered_.end() || offer->second.generation != presenter.presents) return {};
  std::map<std::string, Generation> offers = bundles_.offers_beside(presenter.lease);
  offers[bundles_.first_of(presenter.lease)] = presenter.presents;
  return offers;
}

void Session::grant(wire::Id id, uint32_t index, const Won& won, const std::string& device) {
  const AcquireRequest& asked = won.lease.request;
  const Generation generation = won.generation;
  const std::string& lease = asked.lease;
  Grant made{generation, id, index, asked.shared, ++grants_made_, places_[lease]};
  made.has_image = has_image(asked.image_disks);
  made.image_disks = asked.image_disks.value_or(~DiskSet());
  if (const Location& image = won.lease.location; won.lease.naming != WantedLease::Naming::kLease) {
    if (image.kind == Location::Kind::kDevice) made.image = image.device;
  }
  // A name that is the path of a file with no identity is only a name.
  if (const Location& image = won.lease.location;
      image.kind == Location::Kind::kFile &&
      (won.lease.naming != WantedLease::Naming::kLease || bundles_.has(lease))) {
    made.file = ImageWriters::File::at(image);
    made.counted = CountedFile::at(image);
  }
  if (const Location& image = won.lease.location;
      image.kind == Location::Kind::kDevice && reads_any_device(made) && won.may_write)
    made.use = peer_->image_flags().use(image.device, true);
  // A name that is a device's path stands for that image, though its holder may write elsewhere
  // too.
  made.closes_device =
      made.names_a_device() || (made.use && bundles_.has(lease) && !won.was_mounted);
  if (made.use) made.use->is_closed_at_end = made.closes_device;
  claim_mounts(lease, made, read_clock(CLOCK_MONOTONIC), device);
  // The client hears of it later, so one look serves all the grants of a reply.
  if (acquires_[id].unsent.empty()) acquires_[id].granted = Birth::now();
  made.offspring.granted = held_since(asked).value_or(acquires_[id].granted);
  made.has_value = !asked.value.empty();
  const std::string& first = bundles_.first_of(lease);
  if (host_.lost().note_taker(first, Taker::kUnanswered)) acquires_[id].were_lost[index] = first;
  if (asked.presents != 0) acquires_[id].presented.push_back(first);
  note_grant(lease, add_grant(lease, made));
  // The offer of a share stands beside new shares, and only a take-back ends it.
  if (const auto open = offered_.find(lease);
      open != offered_.end() && (!open->second.shared || asked.presents != 0)) {
    const OpenOffer offer = offered_.extract(open).mapped();
    if (offer.shared) host_.close_offer(bundles_.first_of(lease), offer.generation, [] {});
    note_offer(lease);
  }
  host_.monitor().leases().began({lease, generation, asked.shared, peer_->pid(), peer_->uid()});
  prepare_to_answer(acquires_[id], made);
  queue(id, {index, generation});
}

void Session::claim_mounts(const std::string& lease, Grant& grant, Duration since,
                           const std::string& device) {
  if (reads_any_device(grant))
    grant.claim = peer_->claim_mounts(
        {.since = since,
         .device = device,
         .shared = grant.shared,
         .image_disks = grant.has_image ? grant.image_disks : DiskSet(),
         .of_pool = peer_->privileged() &&
                    (is_identity(lease) || (grant.image.serial != 0 && !grant.shared)),
         .image = grant.image});
}

void Session::end_undecided(wire::Id id, const Error& error) {
  const auto open = acquires_.find(id);
  if (open == acquires_.end()) return;
  for (const auto& [index, cancel] : std::exchange(open->second.undecided, {})) {
    cancel();
    --open_leases_;
    queue(id, {index, 0, error});
  }
  if (const auto together = std::exchange(open->second.together, {})) {
    together->cancel();
    open_leases_ -= together->leases;
    for (uint32_t index = 0; index < together->leases; ++index) queue(id, {index, 0, error});
  }
}

void Session::end_all_undecided(const Error& error) {
  for (const auto& open : acquires_) end_undecided(open.first, error);
}

void Session::queue(wire::Id id, wire::Decision decision) {
  auto& unsent = acquires_[id].unsent;
  host_.monitor().decided(decision.error ? std::optional(decision.error->code) : std::nullopt,
                          loop_.now() - acquires_[id].asked);
  if (unsent.empty()) turns_.add(lifetime_.guard([this, id] { prepare_decisions(id); }));
  unsent.push_back(std::move(decision));
}

// Even if it is named for one: each partition and volume on a disk has a cache of its own.
bool Session::reads_any_device(const Grant& grant) { return grant.has_image || grant.shared; }

void Session::prepare_to_answer(OpenAcquire& open, const Grant& grant) {
  if (grant.use) open.flagged.push_back(grant.use);
  if (!grant.names_a_device() && reads_any_device(grant)) open.stale.reset();
  if (grant.names_a_device() && open.stale) open.stale->insert(grant.image.number);
}

Task<> Session::prepare_once_writable(wire::Id id, std::vector<ImageFlags::Use> uses) {
  for (ImageFlags::Use& use : uses) co_await peer_->image_flags().await_writable(std::move(use));
  turns_.add(lifetime_.guard([this, id] { prepare_decisions(id); }));
}

// A grant that comes after the pages' drop has begun needs another.
void Session::prepare_decisions(wire::Id id) {
  peer_->once_enclosed(lifetime_.guard([this, id] {
    const auto open = acquires_.find(id);
    if (open == acquires_.end()) return;
    if (!open->second.presented.empty()) {
      return lost_.once_relisted(std::exchange(open->second.presented, {}),
                                 [this, id] { prepare_decisions(id); });
    }
    if (!open->second.flagged.empty())
      return tasks_.spawn(prepare_once_writable(id, std::exchange(open->second.flagged, {})));
    const StalePages::Images stale = std::exchange(open->second.stale, std::set<dev_t>());
    if (stale && stale->empty()) return send_decisions(id);
    peer_->drop_stale_pages(stale, lifetime_.guard([this, id, count = open->second.unsent.size()] {
      send_decisions(id, count);
    }));
  }));
}

void Session::send_decisions(wire::Id id, size_t most) {
  const auto open = acquires_.find(id);
  if (open == acquires_.end()) return;
  host_.notebook().commit();
  // The daemon may have been frozen since the grant, so the clock is read again.
  const uint64_t valid_us = host_.time_left().count();
  auto& unsent = open->second.unsent;
  const auto end = unsent.begin() + std::min(most, unsent.size());
  wire::Decisions reply{id, valid_us, {unsent.begin(), end}};
  unsent.erase(unsent.begin(), end);
  for (wire::Decision& decision : reply.decisions) {
    if (valid_us == 0 && !decision.error) decision = {decision.index, 0, expired_error()};
    // A guest that will never read its answer must not pass for one that runs.
    if (const auto lost = open->second.were_lost.extract(decision.index);
        lost && !decision.error && !peer_->is_doomed()) {
      host_.lost().note_taker(lost.mapped(), Taker::kRuns);
      if (const Rescuers::Rescuer* const rescuer = host_.rescuers().of(lost.mapped())) {
        reply.rescues.push_back(decision.index);
        reply.marks.push_back(rescuer->generation);
      }
    }
  }
  if (!unsent.empty()) {
    turns_.add(lifetime_.guard([this, id] { prepare_decisions(id); }));
  } else if (open->second.undecided.empty() && !open->second.together) {
    acquires_.erase(open);
  }
  if (!reply.rescues.empty() && peer_->privileged())
    connection_.pass(host_.rescuers().open_marks());
  connection_.send(std::move(reply));
}

void Session::handle(wire::Cancel& request) {
  end_undecided(request.id, cancelled_error());
  watches_.end(request.id, wire::Done{request.id, cancelled_error()});
  lost_.end(request.id, cancelled_error());
}

void Session::handle(wire::Confirm& request) {
  connection_.send(wire::Confirmed{request.id, static_cast<uint64_t>(host_.time_left().count())});
}

void Session::handle(wire::Abandon& request) {
  if (request.id == 0) {
    end_all_undecided(cancelled_error());
    acquires_.clear();
  } else {
    end_undecided(request.id, cancelled_error());
    acquires_.erase(request.id);
  }
  if (host_.expired()) return;
  std::unordered_multiset<std::string> kept(request.kept.begin(), request.kept.end());
  const std::unordered_set<uint32_t> decided(request.decided.begin(), request.decided.end());
  std::vector<Numbered> unseen;
  for (const auto& [lease, grant] : held_) {
    if (grant.ending) continue;
    const bool seen = request.id == 0
                          ? !kept.extract(lease).empty()
                          : grant.request != request.id || decided.contains(grant.index);
    if (!seen) unseen.emplace_back(lease, grant.number);
  }
  for (const auto& [lease, number] : unseen) {
    host_.lost().note_taker(bundles_.first_of(lease), Taker::kUnanswered);
    Grant& grant = find_grant(lease, number)->second;
    // Another share may have left its count to this one.
    if (grant.closes_device && (grant.shared || peer_->image_flags().protects_any())) {
      end_after_writers(lease, grant, {}, ImageWrites::kEnded, std::make_shared<wire::Done>(),
                        [] {});
    } else {
      release_unasked(lease, number, ImageWrites::kEnded);
    }
  }
  note_client();
}

}  // namespace tenure
