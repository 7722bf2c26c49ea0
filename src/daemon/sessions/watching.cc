#include "daemon/sessions/watching.h"

#include <span>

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

Result<> Watching::add(const wire::Watch& seen, const User& user, pid_t client) {
  if (open_.size() >= kMost) return failure("a client may have {} watches open", kMost);
  Open open;
  return check_value(seen.value).and_then([&] { return charge(open, seen.lease, user); }).map([&] {
    Open& added = open_[seen.id] = std::move(open);
    if (seen.once && host_.time_left() == Duration::zero())
      return time_out(seen.id, "this host has not joined, so it cannot see the leader");
    if (seen.images.empty()) return begin(seen, {}, user);
    const wire::Watch kept{seen.id, seen.lease, seen.generation, seen.value, seen.once};
    const auto found = [this, kept, user, alive = std::weak_ptr(added.charges.front())](
                           const std::vector<ImageFinder::Found>& images) {
      if (!alive.expired()) begin(kept, images.front().storage, user);
    };
    added.stop_finding = host_.image_finder().find({seen.images.front().location},
                                                   {client, user.uid(), user.privileged()}, found);
  });
}

// Each lease counts as a sector of the host's room for leases, as a long name or a value does.
Result<> Watching::charge(Open& open, const std::string& lease, const User& user) {
  return user.check_room(Users::kLeases, kLeasesPerSector)
      .and_then([&] { return host_.watched_names().charge(user, lease); })
      .map([&](std::shared_ptr<void> name) {
        open.charges.push_back(std::make_shared<Charge>(user, Users::kLeases, kLeasesPerSector));
        open.charges.push_back(std::move(name));
      });
}

// A name that is an image's path stands for that image's leases too, as it does in a status.
void Watching::begin(const wire::Watch& seen, const Storage& image, const User& user) {
  Open& open = open_.at(seen.id);
  open.stop_finding = {};
  open.question.add(seen.lease, seen.lease, image);
  for (const std::string& lease : std::span(open.question.leases()).subspan(1)) {
    if (const Result<> room = charge(open, lease, user); !room)
      return refuse(seen.id, room.error());
  }
  follow(seen, FirstNews::kAtHand);
}

void Watching::follow(const wire::Watch& seen, FirstNews first) {
  Open& open = open_.at(seen.id);
  const std::vector<std::string>& leases = open.question.leases();
  open.next_is_fresh = first == FirstNews::kFresh;
  open.news.clear();
  for (size_t place = 0; place < leases.size(); ++place) {
    // No guard is needed: a session ends these before it finishes.
    const Result<Node::WatchId> watch =
        host_.watch(leases[place], std::bind_front(&Watching::on_news, this, seen, place), first);
    if (!watch) return refuse(seen.id, watch.error());
    open.watches.push_back(*watch);
  }
}

// The node's watch may lag behind what the client has seen, such as its own grant. Until it has
// caught up, only a fresh read can bring news. `seen` is a copy, as this may end its caller's
// watch.
void Watching::on_news(wire::Watch seen, size_t place, const LeaseStatus& status) {
  Open& open = open_.at(seen.id);
  open.news[place] = to_client(status);
  if (open.news.size() < open.watches.size()) return;
  Status all;
  std::set<uint64_t> terms;
  for (const auto& [each, lease] : open.news) {
    all.leases.push_back(lease);
    if (lease.holder) terms.insert(lease.holder->generation);
  }
  if (terms.erase(seen.generation) != 0) open.companions.merge(terms);
  Leader leader = open.question.answer(std::move(all)).leases.front().holder;
  const uint64_t term = leader ? leader->generation : 0;
  const bool fresh = std::exchange(open.next_is_fresh, false);
  if (!is_news(leader, seen) || open.companions.contains(term)) {
    if (seen.once) return time_out(seen.id, "the leader has not changed");
    open.caught_up = open.caught_up || term == seen.generation;
  } else if (fresh || open.caught_up) {
    end(seen.id, wire::LeaderReply{seen.id, std::move(leader)});
  } else {
    for (const Node::WatchId watch : std::exchange(open.watches, {})) host_.unwatch(watch);
    follow(seen, FirstNews::kFresh);
  }
}

void Watching::refuse(wire::Id id, std::string why) {
  end(id, wire::Done{id, Error{ErrorCode::kRefused, std::move(why)}});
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
  if (open.mapped().stop_finding) open.mapped().stop_finding();
  for (const Node::WatchId watch : open.mapped().watches) host_.unwatch(watch);
  send_(reply);
}

}  // namespace tenure
