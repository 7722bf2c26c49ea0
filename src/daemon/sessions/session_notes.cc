// What a session keeps in the notebook, and how it carries on after a restart.
//
// A new daemon makes an absent session for each client that held anything. It has no connection,
// and ends with the client's processes, unless the client connects again and takes it over.

#include <algorithm>

#include "daemon/sessions/session.h"

namespace tenure {
namespace {

using Kind = Notebook::Kind;

// Children that outlive many restarts may each have a different one, but notes must be bounded.
constexpr size_t kMostSockets = 1024;

// In order of their numbers.
std::string numbered(const std::string& key, uint64_t number) {
  std::string text = key;
  for (int shift = 56; shift >= 0; shift -= 8) text += static_cast<char>(number >> shift);
  return text;
}

// Calls `visit` with each note whose key starts with `prefix`.
template <typename Visit>
void for_each_under(const Notebook::Notes& notes, const std::string& prefix, Visit visit) {
  for (auto next = notes.lower_bound(prefix);
       next != notes.end() && next->first.starts_with(prefix); ++next) {
    visit(Notebook::Note(next->second));
  }
}

}  // namespace

std::string Session::new_key(EventLoop& loop) { return numbered("", loop.random()); }

void Session::note_client() {
  noted_ = !held_.empty() || !offered_.empty();
  if (!noted_) return host_.notebook().erase(Kind::kClient, key_);
  const std::string_view sockets(reinterpret_cast<const char*>(sockets_.data()),
                                 sockets_.size() * sizeof(uint64_t));
  host_.notebook().put(Kind::kClient, key_, peer_->id().to_string(), token_, last_given_up_,
                       sockets, peer_->user().uid(), door_number_, has_run_a_command_);
}

void Session::note_grant(const std::string& lease, const Grant& grant) {
  const own_mounts::Claim claim = grant.claim ? *grant.claim : own_mounts::Claim();
  host_.notebook().put(
      Kind::kGrant, numbered(key_, grant.number), lease, grant.generation, grant.request,
      grant.index, grant.shared, grant.number, grant.has_image, grant.ending, grant.offering,
      grant.has_value, grant.image_disks, claim.since, claim.device, grant.offspring.granted.ticks,
      grant.offspring.granted.pid, grant.offspring.given_up.ticks, grant.offspring.given_up.pid,
      grant.image, grant.file.with_name, /*unused=*/false, grant.file.with_mount, grant.file.born,
      grant.file.with_file_system, grant.file.only_name, grant.counted.handle,
      grant.counted.file_system, grant.counted.inode, grant.use ? grant.use->image : BlockDevice(),
      grant.closes_device);
  if (!noted_) note_client();
}

void Session::forget_grant(const Grant& grant) {
  host_.notebook().erase(Kind::kGrant, numbered(key_, grant.number));
}

void Session::note_offer(const std::string& lease) {
  const auto offer = offered_.find(lease);
  if (offer == offered_.end()) return host_.notebook().erase(Kind::kOffer, key_ + lease);
  host_.notebook().put(Kind::kOffer, key_ + lease, lease, offer->second.generation,
                       offer->second.shared, offer->second.granted.ticks,
                       offer->second.granted.pid);
}

std::optional<HolderId> Session::holder_in(Notebook::Note client) {
  std::string_view holder;
  client.get(holder);
  return HolderId::parse(holder);
}

void Session::restore(const std::string& key, Notebook::Note client, const Notebook::Notes& grants,
                      const Notebook::Notes& offers, const Notebook::Notes& bundles) {
  std::string_view holder;
  std::string_view sockets;
  uid_t user = peer_->uid();
  client.get(holder, token_, last_given_up_, sockets, user, door_number_, has_run_a_command_);
  note_sender(user);
  sockets_.resize(sockets.size() / sizeof(uint64_t));
  sockets.copy(reinterpret_cast<char*>(sockets_.data()), sockets_.size() * sizeof(uint64_t));
  old_sockets_ = sockets_;
  key_ = key;
  noted_ = absent_ = true;
  if (token_ != 0) absentees_[token_] = this;

  for_each_under(bundles, key,
                 [this](Notebook::Note note) { bundles_.restore(note, peer_->user()); });
  for_each_under(grants, key, [this](Notebook::Note note) {
    std::string lease;
    Grant grant;
    own_mounts::Claim claim;
    bool unused = false;
    BlockDevice device;
    note.get(lease, grant.generation, grant.request, grant.index, grant.shared, grant.number,
             grant.has_image, grant.ending, grant.offering, grant.has_value, grant.image_disks,
             claim.since, claim.device, grant.offspring.granted.ticks, grant.offspring.granted.pid,
             grant.offspring.given_up.ticks, grant.offspring.given_up.pid, grant.image,
             grant.file.with_name, unused, grant.file.with_mount, grant.file.born,
             grant.file.with_file_system, grant.file.only_name, grant.counted.handle,
             grant.counted.file_system, grant.counted.inode, device, grant.closes_device);
    claim_mounts(lease, grant, claim.since, claim.device);
    const bool has_noted_use = device.serial != 0;
    // Release 0.4.1 noted only an image that the request named, or a path under /dev.
    if (device.serial == 0) device = grant.image;
    if (const auto named = block_devices::number_within_dev(claim.device);
        named && device.serial == 0)
      device = BlockDevice::with_number(*named);
    if (grant.claim && device.serial != 0 && (has_noted_use || peer_->privileged()))
      grant.use = peer_->image_flags().use(device, false);
    grant.closes_device = grant.use && (grant.closes_device || grant.names_a_device());
    if (grant.use) grant.use->is_closed_at_end = grant.closes_device;
    grants_made_ = grant.number;
    host_.claim({bundles_.first_of(lease), grant.generation});
    host_.monitor().leases().began(
        {lease, grant.generation, grant.shared, peer_->pid(), peer_->uid(), true});
    grant.places = places_[lease] = Places::take_again(peer_->user(), lease, grant.has_value);
    add_grant(std::move(lease), grant);
  });
  for_each_under(offers, key, [this](Notebook::Note note) {
    std::string lease;
    OpenOffer offer;
    note.get(lease, offer.generation, offer.shared, offer.granted.ticks, offer.granted.pid);
    host_.claim({bundles_.first_of(lease), offer.generation, true});
    places_[lease] = Places::take(peer_->user(), {lease});
    offered_[lease] = offer;
  });
  resume_releases();
}

void Session::open_door(Door::Admit admit) {
  if (door_number_ == 0) return;
  auto door = Door::open(loop_.io(), door_number_, peer_->pid(), std::move(admit));
  if (door) return void(door_ = std::move(*door));
  loop_.scheduler().log(LogLevel::kWarning,
                        "client {} can come back only if it may still use the socket: {}",
                        peer_->pid(), door.error());
}

void Session::end_absence() {
  door_.reset();
  if (const auto listed = absentees_.find(token_);
      std::exchange(absent_, false) && listed != absentees_.end() && listed->second == this) {
    absentees_.erase(listed);
  }
}

void Session::carry_on(const wire::Hello& hello) {
  token_ = hello.token;
  door_number_ = hello.door;
  // With no notes it holds nothing, so whatever it sends again has been done.
  last_given_up_ = resent_ = hello.resent;
  // A forked child knows the token too.
  if (const auto absent = absentees_.find(token_);
      absent != absentees_.end() && absent->second->peer_->pid() == peer_->pid()) {
    take_over(*absent->second);
  } else if (hello.holds) {
    return connection_.dismiss("this daemon knows nothing of the client's leases");
  }
  given_up_before_ = std::min(last_given_up_, resent_);
  if (sockets_.size() == kMostSockets) sockets_.erase(sockets_.begin() + 1);
  if (hello.socket != 0) sockets_.push_back(hello.socket);
  if (noted_) note_client();
}

// The first peer stays, because it has the cgroup and the mark of all that may write.
void Session::take_over(Session& absent) {
  absent.end_absence();
  std::swap(peer_, absent.peer_);
  note_sender(absent.peer_->user().uid());
  peer_->count_connection();
  peer_->on_exit(lifetime_.guard([this] { on_exit(); }));
  held_.swap(absent.held_);
  by_number_.swap(absent.by_number_);
  offered_.swap(absent.offered_);
  std::swap(places_, absent.places_);
  bundles_.swap(absent.bundles_);
  key_.swap(absent.key_);
  old_sockets_ = sockets_ = absent.sockets_;
  grants_made_ = absent.grants_made_;
  has_run_a_command_ = absent.has_run_a_command_;
  last_given_up_ = absent.last_given_up_;
  noted_ = true;
  absent.finished_();
  resume_releases();
}

// The leases of a request that was sent again and need no new attempt. Sends the unheard grants.
std::vector<bool> Session::answer_again(const wire::Acquire& request) {
  std::vector<bool> settled(request.leases.size());
  if (request.id > resent_) return settled;
  for (const uint32_t index : request.decided) {
    if (index < settled.size()) settled[index] = true;
  }
  for (const auto& [lease, grant] : held_) {
    if (grant.request != request.id || grant.index >= settled.size() || settled[grant.index] ||
        known_as(request.leases[grant.index]) != lease)
      continue;
    settled[grant.index] = true;
    prepare_to_answer(acquires_[request.id], grant);
    const std::string& first = bundles_.first_of(lease);
    acquires_[request.id].presented.push_back(first);
    if (host_.rescuers().of(first) != nullptr) acquires_[request.id].were_lost[grant.index] = first;
    queue(request.id, {grant.index, grant.generation});
  }
  return settled;
}

Error Session::forgotten_error() {
  return {ErrorCode::kUnavailable,
          "this daemon did not take over from the last one, whose leases stay held until its host "
          "has been reset"};
}

// Whether those name something that the client had from a daemon whose notes are lost.
bool Session::names_the_forgotten(const std::vector<std::string>& leases,
                                  const std::vector<std::string>& offers) const {
  if (resent_ == 0 || host_.succeeds()) return false;
  return !std::ranges::all_of(leases, [this](const auto& l) { return held_.contains(l); }) ||
         !std::ranges::all_of(offers, [this](const auto& l) { return offered_.contains(l); });
}

// Returns false if it is an earlier daemon's business. If that one has done it, this only waits for
// the disks, and has `check` say how each lease's went.
bool Session::is_new(wire::Id id, const std::vector<std::string>& leases,
                     const std::vector<std::string>& offers, const Check& check) {
  if (names_the_forgotten(leases, {})) {
    connection_.send(wire::Done{id, forgotten_error()});
    return false;
  }
  if (id == 0 || id > given_up_before_) {
    last_given_up_ = id;
    return true;
  }
  const auto reply = std::make_shared<wire::Done>(id);
  if (names_the_forgotten({}, offers)) reply->error = forgotten_error();
  const auto step_done = answer_after(leases.size() + offers.size() + 1, reply);
  // An offer that was closed before it was made ends as a grant does.
  std::map<std::string_view, Grant*> ending;  // The newest of each lease.
  for (auto& [lease, grant] : held_) {
    if (grant.ending) ending[lease] = &grant;
  }
  const auto once_ended = [&](const std::string& lease, const auto& await) {
    const auto newest = ending.find(lease);
    if (newest == ending.end() || newest->second->is_outlived) return await();
    newest->second->closings.push_back(lifetime_.guard(await));
  };
  for (const std::string& lease : leases) {
    once_ended(lease, [this, lease, reply, check, step_done] {
      if (check) check(lease, *reply);
      host_.await_written(bundles_.first_of(lease), step_done);
    });
  }
  for (const std::string& lease : offers)
    once_ended(lease, [this, lease, step_done] { host_.await_written(lease, step_done); });
  step_done();
  return false;
}

// The client sends it again to the successor, whose answer is the success. One that came too late
// for the vetting needs a restart of its own.
void Session::handle(wire::Restart& request) {
  const wire::Id id = request.id;
  if (const Result<> allowed = check_privileged(); !allowed) return refuse_if_failed(id, allowed);
  const std::string name = fmt::format("[{}:{}]", peer_->pid(), id);
  if (id <= resent_ && host_.has_restarted_for(name))
    return host_.await_written("",
                               lifetime_.guard([this, id] { connection_.send(wire::Done{id}); }));
  host_.restart(name, lifetime_.guard([this, id](const std::string& why) {
    connection_.send(wire::Done{id, Error{ErrorCode::kUnavailable, why}});
  }));
}

}  // namespace tenure
