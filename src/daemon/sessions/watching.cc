#include "daemon/sessions/watching.h"

#include "protocol/layout/entry.h"
#include "wire/translate.h"

namespace tenure {
namespace {

// The client may have seen a later term by other means than this host's watch.
bool is_news(const Leader& leader, const wire::Watch& seen) {
  if (!leader) return seen.generation != 0;
  return leader->generation > seen.generation ||
         (leader->generation == seen.generation && leader->value != seen.value);
}

}  // namespace

// A watch counts as a sector of the host's room for leases, as a long name or a value does.
Result<> Watching::add(const wire::Watch& seen, const User& user) {
  if (open_.size() >= kMost) return failure("a client may have {} watches open", kMost);
  return check_value(seen.value)
      .and_then([&] { return user.check_room(Users::kLeases, kLeasesPerSector); })
      .and_then([&] { return host_.watched_names().charge(user, seen.lease); })
      .map([&](std::shared_ptr<void> name) {
        open_[seen.id] = {
            .places = std::make_shared<Charge>(user, Users::kLeases, kLeasesPerSector),
            .name = std::move(name)};
        if (seen.once && host_.time_left() == Duration::zero())
          return time_out(seen.id, "this host has not joined, so it cannot see the leader");
        follow(seen, FirstNews::kAtHand);
      });
}

// The node's watch may lag behind what the client has seen, such as its own grant. Until it has
// caught up, only a fresh read can bring news.
void Watching::follow(const wire::Watch& seen, FirstNews first) {
  // No guard is needed: a session ends these before it finishes.
  const auto changed = [this, seen](const LeaseStatus& status) {
    Leader leader = to_client(status).holder;
    const uint64_t term = leader ? leader->generation : 0;
    Open& open = open_.at(seen.id);
    const bool fresh = std::exchange(open.next_is_fresh, false);
    if (!is_news(leader, seen)) {
      if (seen.once) return time_out(seen.id, "the leader has not changed");
      open.caught_up = open.caught_up || term == seen.generation;
    } else if (fresh || open.caught_up) {
      end(seen.id, wire::LeaderReply{seen.id, std::move(leader)});
    } else {
      host_.unwatch(std::exchange(open.watch, 0));
      follow(seen, FirstNews::kFresh);
    }
  };
  const Result<Node::WatchId> watch = host_.watch(seen.lease, changed, first);
  if (!watch) return end(seen.id, wire::Done{seen.id, Error{ErrorCode::kRefused, watch.error()}});
  open_.at(seen.id).watch = *watch;
  open_.at(seen.id).next_is_fresh = first == FirstNews::kFresh;
}

void Watching::time_out(wire::Id id, std::string why) {
  end(id, wire::Done{id, Error{ErrorCode::kTimeout, std::move(why)}});
}

void Watching::end_all(const Error& error) {
  while (!open_.empty()) {
    const wire::Id id = open_.begin()->first;
    end(id, wire::Done{id, error});
  }
}

void Watching::end(wire::Id id, const wire::Reply& reply) {
  const auto open = open_.extract(id);
  if (!open) return;
  host_.unwatch(open.mapped().watch);
  send_(reply);
}

}  // namespace tenure
