#include "daemon/sessions/lost_requests.h"

#include "daemon/sessions/request_checks.h"
#include "wire/translate.h"

namespace tenure {

using Action = wire::AboutLost::Action;

void LostRequests::serve(wire::AboutLost& request, Peer& peer, uint64_t token) {
  if (client_ == 0 && peer.privileged()) client_ = token != 0 ? token : scheduler_.random();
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
  const auto& [id, action, lease, generation, query, definition, image_disks, wait_us, power_cuts,
               up_at_us, was_held, own_rescue, images, host, remark] = request;
  LostCalls& calls = host_.lost();
  std::erase_if(watches_, [](const auto& watch) { return watch.second.done(); });
  if (watches_.contains(id) || rescues_.contains(id)) return failure("that request ID is in use");
  if (action != Action::kList && action != Action::kWatch && !peer.privileged())
    return failure("only root and the user that runs tenured may do that");
  if (action == Action::kList || action == Action::kRead) {
    if (Result<> room = peer.user().check_room(Users::kReports, 1); !room) return room;
  }
  if (action >= Action::kRead && action != Action::kAttend) {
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
    case Action::kListRescues: {
      std::vector<OpenRescue> open = calls.rescues();
      for (OpenRescue& rescue : open) rescue.attended = host_.rescuers().is_attended(rescue);
      send_(wire::LostReply{.id = id, .rescues = std::move(open)});
      return {};
    }
    case Action::kAttend:
      return attend(id, host);
    case Action::kRead:
      calls.definition(lease, generation, answer(id, &wire::LostReply::definition, peer.user()));
      return {};
    case Action::kDefine:
      calls.define(lease, generation, definition, confirm(id), own_rescue);
      return {};
    case Action::kMarkChanging:
      calls.mark(lease, generation, Defined::kChanging, confirm(id), own_rescue,
                 definition.guest.caveat);
      return {};
    case Action::kUndefine:
      calls.mark(lease, generation, Defined::kNone, confirm(id), own_rescue,
                 definition.guest.caveat);
      return {};
    case Action::kRescue:
      return rescue(request, peer.pid());
    case Action::kSettle:
      calls.settle_as_of(lease, generation, Time(Duration(up_at_us)), was_held, confirm(id));
      return {};
    case Action::kNotePages:
      calls.note_pages(lease, generation, definition.guest.has_ordinary_pages, confirm(id));
      return {};
    case Action::kGiveBack:
      calls.note_failure(lease, generation, remark);
      calls.give_back(lease, generation, confirm(id));
      return {};
    case Action::kPark:
    case Action::kUnpark:
      calls.park(lease, generation, action == Action::kPark, confirm(id));
      return {};
    case Action::kForget:
      forget(lease, confirm(id));
      return {};
  }
  return failure("tenured does not know that request");
}

Result<> LostRequests::attend(wire::Id id, const std::optional<HostFacts>& offer) {
  if (Result<> offered = offer ? host_.lost().offer_room(offer) : Result<>(); !offered)
    return offered;
  offers_room_ |= offer.has_value();
  attends_ = true;
  host_.rescuers().attend(client_);
  send_(wire::Done{id});
  return {};
}

Task<> LostRequests::watch(wire::Id id, uint64_t seen) {
  Answered<Estates> estates = co_await host_.lost().await_change(seen);
  if (!estates) co_return send_(wire::Done{id, to_error(std::move(estates.error()))});
  send_(wire::LostReply{.id = id, .estates = std::move(*estates)});
}

void LostRequests::once_relisted(std::vector<std::string> leases, std::function<void()> done) {
  tasks_.spawn(await_relisted(std::move(leases), std::move(done)));
}

Task<> LostRequests::await_relisted(std::vector<std::string> leases, std::function<void()> done) {
  for (const std::string& lease : leases) {
    while (host_.lost().is_relisting(lease) && !host_.expired()) co_await scheduler_.sleep(2ms);
  }
  done();
}

void LostRequests::note_run(const std::string& lease, const wire::Flush& flush) {
  if (host_.rescuers().of(lease) == nullptr) return;
  host_.lost().note_run(lease, Time(Duration(flush.began_us)), Time(Duration(flush.ended_us)));
}

Result<> LostRequests::rescue(const wire::AboutLost& request, int pid) {
  if (request.generation == 0 || request.generation == kAnyGeneration)
    return failure("a rescue needs the generation at which the lease is lost");
  // The last daemon may have died before it could answer.
  if (const Rescuers::Rescuer* last = host_.rescuers().of(request.lease);
      last != nullptr && last->client == client_ && last->request == request.id &&
      host_.lost().is_open(request.lease, last->generation)) {
    send_(wire::LostReply{.id = request.id, .generation = last->generation});
    return {};
  }
  // No guard is needed: a session ends these before it finishes.
  const auto decided = [this, id = request.id, lease = request.lease, pid](AcquireResult result) {
    rescues_.erase(id);
    if (result.outcome != AcquireResult::Outcome::kGranted)
      return send_(wire::Done{id, to_error(std::move(result))});
    host_.rescuers().add(lease, {client_, id, pid, result.generation, attends_});
    host_.notebook().commit();
    send_(wire::LostReply{.id = id, .generation = result.generation});
  };
  if (std::optional<AcquireResult> own = host_.lost().reopen(request.lease, request.generation)) {
    decided(std::move(*own));
    return {};
  }
  const Duration wait(std::min<uint64_t>(request.wait_us, kLongestWait.count()));
  return host_.check_room(1)
      .and_then([&] { return host_.request_for({request.lease, request.image_disks}, wait, pid); })
      .map([&](AcquireRequest asked) {
        asked.if_lost = request.generation;
        asked.reserves = true;
        asked.power_cuts = request.power_cuts;
        rescues_[request.id] = host_.acquire(std::move(asked), decided);
      });
}

void LostRequests::forget(std::string lease, LostCalls::Done<> done) {
  const auto place = forgets_.emplace(forgets_.end());
  const auto ended = [this, place, done = std::move(done)](Answered<> answer) {
    forgets_.erase(place);
    done(std::move(answer));
  };
  *place = host_.lost().forget(std::move(lease), lifetime_.guard(ended));
}

void LostRequests::stop_forgetting() {
  for (const uint64_t request : forgets_) host_.lost().stop_forgetting(request);
}

void LostRequests::end(wire::Id id, const Error& error) {
  if (const auto watch = watches_.extract(id); watch && !watch.mapped().done())
    send_(wire::Done{id, error});
  const auto rescue = rescues_.extract(id);
  if (!rescue) return host_.rescuers().leave(client_, id);
  host_.cancel(rescue.mapped());
  send_(wire::Done{id, error});
}

void LostRequests::end_all(const Error& error) {
  while (!watches_.empty()) end(watches_.begin()->first, error);
  while (!rescues_.empty()) end(rescues_.begin()->first, error);
  host_.rescuers().leave(client_);
  if (std::exchange(offers_room_, false)) std::ignore = host_.lost().offer_room(std::nullopt);
}

}  // namespace tenure
