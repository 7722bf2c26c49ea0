// What a leader publishes, and a session's watches for it.

#include "daemon/session.h"
#include "daemon/translate.h"

namespace tenure {
namespace {

// Of the host's room for leases, for an unprivileged user. A value, or a watch on a long name, may
// need a sector. So all such users together watch three quarters of kMaxWatchedLeases at most.
constexpr size_t kPlacesInSector = 4;

// The client may have seen a later term by other means than this host's watch.
bool is_news(const Leader& leader, const wire::Watch& seen) {
  if (!leader) return seen.generation != 0;
  return leader->generation > seen.generation ||
         (leader->generation == seen.generation && leader->value != seen.value);
}

}  // namespace

void Session::handle(wire::Publish& request) {
  const wire::Id id = request.id;
  if (host_.expired()) return connection_.send(wire::Done{id, expired_error()});
  const auto done = lifetime_.guard([this, id] { connection_.send(wire::Done{id}); });
  const LeaseRequest lease{.name = request.lease, .value = request.value};
  refuse_if_failed(
      id, check_held({lease.name}).and_then([&] { return widen_places(lease); }).and_then([&] {
        return host_.publish(lease.name, lease.value, done);
      }));
}

void Session::handle(wire::Watch& request) {
  const wire::Id id = request.id;
  if (watches_.contains(id)) return connection_.dismiss("a request reused an open request's ID");
  if (host_.expired()) return connection_.send(wire::Done{id, expired_error()});
  if (watches_.size() >= kMaxWatches)
    return refuse_if_failed(id, failure("a client may have {} watches open", kMaxWatches));
  if (const Result<> room = peer_->user().check_room(Users::kLeases, kPlacesInSector); !room)
    return refuse_if_failed(id, room);
  watches_[id].places = std::make_shared<Share>(peer_->user(), Users::kLeases, kPlacesInSector);
  follow(request);
}

// The node's watch may lag behind what the client has seen, such as its own grant. Until it has
// caught up, only a later term is surely news.
void Session::follow(const wire::Watch& seen) {
  // No guard is needed: a session ends these before it finishes.
  const auto changed = [this, seen](const LeaseStatus& status) {
    Leader leader = to_client(status).holder;
    const uint64_t term = leader ? leader->generation : 0;
    bool& caught_up = watches_.at(seen.id).caught_up;
    if (!is_news(leader, seen)) {
      caught_up = caught_up || term == seen.generation;
    } else if (caught_up || term > seen.generation) {
      end_watch(seen.id, wire::LeaderReply{seen.id, std::move(leader)});
    } else {
      look_afresh(seen);
    }
  };
  const Result<Node::WatchId> watch = host_.watch(seen.lease, changed);
  if (!watch)
    return end_watch(seen.id, wire::Done{seen.id, Error{ErrorCode::kRefused, watch.error()}});
  watches_.at(seen.id).watch = *watch;
}

void Session::look_afresh(const wire::Watch& seen) {
  host_.unwatch(std::exchange(watches_.at(seen.id).watch, 0));
  const auto decide = [this, seen](std::optional<LeaseStatus> found) {
    const auto open = watches_.find(seen.id);
    if (open == watches_.end() || open->second.watch != 0) return;
    // A claimant may be the leader that the client has seen.
    if (!found || (!found->holder && !found->claimants.empty())) return follow(seen);
    Leader leader = to_client(std::move(*found)).holder;
    if (!is_news(leader, seen)) return follow(seen);
    end_watch(seen.id, wire::LeaderReply{seen.id, std::move(leader)});
  };
  host_.look_up(seen.lease, lifetime_.guard(decide));
}

void Session::end_watches(const Error& error) {
  while (!watches_.empty()) {
    const wire::Id id = watches_.begin()->first;
    end_watch(id, wire::Done{id, error});
  }
}

void Session::end_watch(wire::Id id, const wire::Reply& reply) {
  const auto open = watches_.extract(id);
  if (!open) return;
  host_.unwatch(open.mapped().watch);
  connection_.send(reply);
}

}  // namespace tenure
