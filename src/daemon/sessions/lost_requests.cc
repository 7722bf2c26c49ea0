#include "daemon/sessions/lost_requests.h"

#include "daemon/sessions/request_checks.h"
#include "wire/translate.h"

namespace tenure {

using Action = wire::AboutLost::Action;

void LostRequests::serve(wire::AboutLost& request, Peer& peer) {
  if (host_.expired()) return send_(wire::Done{request.id, expired_error()});
  if (const Result<> started = start(request, peer); !started)
    send_(wire::Done{request.id, Error{ErrorCode::kRefused, started.error()}});
}

LostCalls::Done<> LostRequests::confirm(wire::Id id) {
  return lifetime_.guard([this, id](Answered<> done) {
    host_.notebook().commit();
    send_(done ? wire::Done{id} : wire::Done{id, to_error(std::move(done.error()))});
  });
}

// A request that reads the disks counts as a report of its user's until it is answered.
template <typename T>
LostCalls::Done<T> LostRequests::answer(wire::Id id, T wire::LostReply::* field, const User& user,
                                        size_t kept) {
  const auto report = std::make_shared<Charge>(user, Users::kReports);
  const auto bytes = std::make_shared<Charge>(user, Users::kBytes, kept);
  return [report, bytes, send = lifetime_.guard(send_), id, field](Answered<T> found) mutable {
    report->set(0);
    bytes->set(0);
    if (!found) return send(wire::Done{id, to_error(std::move(found.error()))});
    wire::LostReply reply{id};
    reply.*field = std::move(*found);
    send(wire::Reply(std::move(reply)));
  };
}

Result<> LostRequests::start(wire::AboutLost& request, Peer& peer) {
  const auto& [id, action, lease, generation, query, definition, image_disks, wait_us] = request;
  LostCalls& calls = host_.lost();
  std::erase_if(watches_, [](const auto& watch) { return watch.second.done(); });
  if (watches_.contains(id) || rescues_.contains(id)) return failure("that request ID is in use");
  if (action != Action::kList && action != Action::kWatch && !peer.privileged())
    return failure("only root and the user that runs tenured may do that");
  if (action == Action::kList || action == Action::kRead) {
    if (Result<> room = peer.user().check_room(Users::kReports, 1); !room) return room;
  }
  if (action >= Action::kRead) {
    if (Result<> named = check_lease_name(lease); !named) return named;
  }
  switch (action) {
    case Action::kList:
      return host_.list_lost(
          query, peer.privileged(),
          answer(id, &wire::LostReply::list, peer.user(), bytes_to_keep(query.names)));
    case Action::kWatch:
      if (watches_.size() == kMostWatches)
        return failure("a client may have {} watches of lost leases open", kMostWatches);
      watches_.emplace(id, watch(id, generation)).first->second.start();
      return {};
    case Action::kListGuests:
      send_(wire::LostReply{.id = id, .list = {calls.guests()}});
      return {};
    case Action::kListRescues:
      send_(wire::LostReply{.id = id, .rescues = calls.rescues()});
      return {};
    case Action::kRead:
      calls.definition(lease, generation, answer(id, &wire::LostReply::definition, peer.user()));
      return {};
    case Action::kDefine:
      calls.define(lease, generation, definition, confirm(id));
      return {};
    case Action::kMarkChanging:
      calls.mark(lease, generation, Defined::kChanging, confirm(id));
      return {};
    case Action::kUndefine:
      calls.mark(lease, generation, Defined::kNone, confirm(id));
      return {};
    case Action::kRescue:
      return rescue(request, peer.pid());
    case Action::kSettle:
      settling_.spawn(settle(id, lease, generation));
      return {};
    case Action::kGiveBack:
      calls.give_back(lease, generation, confirm(id));
      return {};
    case Action::kForget:
      calls.forget(lease, confirm(id));
      return {};
  }
  return failure("tenured does not know that request");
}

Task<> LostRequests::watch(wire::Id id, uint64_t seen) {
  Answered<Estates> estates = co_await host_.lost().await_change(seen);
  if (!estates) co_return send_(wire::Done{id, to_error(std::move(estates.error()))});
  send_(wire::LostReply{.id = id, .estates = std::move(*estates)});
}

// A guest that dies before it hears of its grant must not pass for one that was stopped.
Task<> LostRequests::settle(wire::Id id, std::string lease, Generation generation) {
  if (co_await host_.await_takers_answer(lease))
    co_return host_.lost().settle(lease, generation, confirm(id));
  send_(wire::Done{id, Error{ErrorCode::kOutdated, "the process that took that rescue has ended"}});
}

Result<> LostRequests::rescue(const wire::AboutLost& request, int pid) {
  if (request.generation == 0 || request.generation == kAnyGeneration)
    return failure("a rescue needs the generation at which the lease is lost");
  if (rescues_.size() >= 2 * kMaxLeasesPerHost) forget_ended_rescues();
  // No guard is needed: a session ends these before it finishes.
  const auto decided = [this, id = request.id](AcquireResult result) {
    if (result.outcome != AcquireResult::Outcome::kGranted) {
      rescues_.erase(id);
      return send_(wire::Done{id, to_error(std::move(result))});
    }
    rescues_.at(id).generation = result.generation;
    host_.notebook().commit();
    send_(wire::LostReply{.id = id, .generation = result.generation});
  };
  const Duration wait(std::min<uint64_t>(request.wait_us, kLongestWait.count()));
  return host_.check_room(1)
      .and_then([&] { return host_.request_for({request.lease, request.image_disks}, wait, pid); })
      .map([&](AcquireRequest asked) {
        asked.if_lost = request.generation;
        asked.reserves = true;
        rescues_[request.id] = {request.lease, host_.acquire(std::move(asked), decided)};
      });
}

void LostRequests::forget_ended_rescues() {
  std::set<Generation> open{0};
  for (const OpenRescue& rescue : host_.lost().rescues()) open.insert(rescue.generation);
  std::erase_if(rescues_,
                [&](const auto& asked) { return !open.contains(asked.second.generation); });
}

void LostRequests::end(wire::Id id, const Error& error) {
  if (const auto watch = watches_.extract(id); watch && !watch.mapped().done())
    send_(wire::Done{id, error});
  const auto rescue = rescues_.extract(id);
  if (!rescue) return;
  const auto& [lease, request, generation] = rescue.mapped();
  if (generation != 0) return host_.lost().give_back(lease, generation, [](const Answered<>&) {});
  host_.cancel(request);
  send_(wire::Done{id, error});
}

void LostRequests::end_all(const Error& error) {
  while (!watches_.empty()) end(watches_.begin()->first, error);
  while (!rescues_.empty()) end(rescues_.begin()->first, error);
}

}  // namespace tenure
