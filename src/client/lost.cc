// Both clients' calls on lost leases and definitions.

#include "client/core.h"
#include "client/shared_connection.h"

namespace tenure {
namespace {

using Action = wire::AboutLost::Action;
using Turn = SharedConnection::Turn;
using wire::LostReply;

// `pick` takes the answer from the reply.
template <typename T, typename Pick>
Expected<wire::Id> ask(Conversation& conversation, wire::AboutLost request, Pick pick,
                       std::function<void(Expected<T>)> done) {
  const auto on_answer = [pick, done = std::move(done)](Expected<LostReply> answer) {
    done(answer.map([&](LostReply& reply) -> T { return std::move(std::invoke(pick, reply)); }));
  };
  return conversation.ask<LostReply>(std::move(request), on_answer);
}

Expected<> without_id(const Expected<wire::Id>& started) {
  return started.map([](wire::Id) {});
}

Expected<wire::Id> start_rescue(Conversation& conversation, const LostLease& lease,
                                Client::Wait wait, AsyncClient::OnTerm done) {
  const wire::AboutLost request{.action = Action::kRescue,
                                .lease = lease.name,
                                .generation = lease.generation,
                                .image_disks = lease.image_disks,
                                .wait_us = static_cast<uint64_t>(std::max(wait, kNoWait).count()),
                                .power_cuts = lease.power_cuts};
  return ask(conversation, request, &LostReply::generation, std::move(done));
}

// For a request that the daemon must be told to end if the call does.
template <typename T, typename Start>
Expected<T> await_or_cancel(Turn& turn, Client::Wait limit, Start start) {
  wire::Id request = 0;
  const OnExit ends([&] {
    if (request == 0) return;
    turn.core().conversation.tell(wire::Cancel{request});
    turn.core().conversation.close(request);
  });
  Expected<T> answer = turn.await<T>(
      [&](auto done) { return start(done).map([&](wire::Id id) { request = id; }); }, limit);
  if (answer) request = 0;
  return answer;
}

// Makes a call of AsyncClient's, and waits for its answer.
template <typename T = void, typename Call, typename... Arguments>
Expected<T> await(SharedConnection& connection, const Canceller* canceller, Call call,
                  Arguments... arguments) {
  return connection.use(canceller, [&](Turn& turn) {
    return turn.await<T>([&](auto done) {
      return std::invoke(call, turn.operator->(), std::move(arguments)..., done);
    });
  });
}

}  // namespace

const char* name_of(Defined defined) {
  if (defined == Defined::kNone) return "none";
  return defined == Defined::kReady ? "ready" : "changing";
}

Expected<> AsyncClient::lost(LostQuery query, std::function<void(Expected<LostList>)> done) {
  wire::AboutLost request{.action = Action::kList, .query = std::move(query)};
  request.images = impl_->lookups.run([&] { return locate_names(request.query.names); });
  return without_id(
      ask(impl_->conversation, std::move(request), &LostReply::list, std::move(done)));
}

Expected<AsyncClient::RequestId> AsyncClient::watch_estates(
    uint64_t seen, std::function<void(Expected<Estates>)> changed) {
  return ask(impl_->conversation, {.action = Action::kWatch, .generation = seen},
             &LostReply::estates, std::move(changed));
}

Expected<> AsyncClient::define(std::string lease, uint64_t generation, Definition definition,
                               OnDone done) {
  if (definition.body.size() > kMaxDefinitionBytes) {
    return fail(ErrorCode::kRefused, "the definition is {} bytes long, and the limit is {}",
                definition.body.size(), kMaxDefinitionBytes);
  }
  return impl_->call(
      wire::AboutLost{0, Action::kDefine, std::move(lease), generation, {}, std::move(definition)},
      std::move(done));
}

Expected<> AsyncClient::mark_changing(std::string lease, uint64_t generation, OnDone done) {
  return impl_->call(wire::AboutLost{0, Action::kMarkChanging, std::move(lease), generation},
                     std::move(done));
}

Expected<> AsyncClient::undefine(std::string lease, uint64_t generation, OnDone done) {
  return impl_->call(wire::AboutLost{0, Action::kUndefine, std::move(lease), generation},
                     std::move(done));
}

Expected<> AsyncClient::definition(std::string lease, uint64_t generation,
                                   std::function<void(Expected<Definition>)> done) {
  return without_id(ask(impl_->conversation, {0, Action::kRead, std::move(lease), generation},
                        &LostReply::definition, std::move(done)));
}

Expected<> AsyncClient::rescue(const LostLease& lease, Client::Wait wait, OnTerm done) {
  return without_id(start_rescue(impl_->conversation, lease, wait, std::move(done)));
}

Expected<> AsyncClient::settle(std::string lease, uint64_t generation, OnDone done) {
  return settle_as_of(std::move(lease), generation, {}, false, std::move(done));
}

Expected<> AsyncClient::settle_as_of(std::string lease, uint64_t generation,
                                     std::chrono::microseconds up_at, bool was_held, OnDone done) {
  return impl_->call(wire::AboutLost{.action = Action::kSettle,
                                     .lease = std::move(lease),
                                     .generation = generation,
                                     .up_at_us = static_cast<uint64_t>(up_at.count()),
                                     .was_held = was_held},
                     std::move(done));
}

Expected<> AsyncClient::note_pages(std::string lease, uint64_t generation, bool are_ordinary,
                                   OnDone done) {
  wire::AboutLost request{0, Action::kNotePages, std::move(lease), generation};
  request.definition.guest.has_ordinary_pages = are_ordinary;
  return impl_->call(std::move(request), std::move(done));
}

Expected<> AsyncClient::give_back(std::string lease, uint64_t generation, OnDone done) {
  return give_back_as_failed(std::move(lease), generation, "", std::move(done));
}

Expected<> AsyncClient::give_back_as_failed(std::string lease, uint64_t generation, std::string why,
                                            OnDone done) {
  wire::AboutLost request{0, Action::kGiveBack, std::move(lease), generation};
  request.remark = std::move(why);
  return impl_->call(std::move(request), std::move(done));
}

Expected<> AsyncClient::open_rescues(std::function<void(Expected<std::vector<OpenRescue>>)> done) {
  return without_id(
      ask(impl_->conversation, {0, Action::kListRescues}, &LostReply::rescues, std::move(done)));
}

Expected<> AsyncClient::attend_rescues(OnDone done) {
  return impl_->call(wire::AboutLost{0, Action::kAttend}, std::move(done));
}

Expected<> AsyncClient::offer_room(HostFacts facts, OnDone done) {
  return impl_->call(wire::AboutLost{.action = Action::kAttend, .host = std::move(facts)},
                     std::move(done));
}

Expected<> AsyncClient::guests_here(std::function<void(Expected<std::vector<LostLease>>)> done) {
  const auto leases = [](LostReply& reply) -> auto& { return reply.list.leases; };
  return without_id(ask(impl_->conversation, {0, Action::kListGuests}, leases, std::move(done)));
}

Expected<> AsyncClient::forget(std::string lease, OnDone done) {
  wire::AboutLost request{0, Action::kForget, std::move(lease)};
  request.images = impl_->lookups.run([&] { return locate_names({request.lease}); });
  return impl_->call(std::move(request), std::move(done));
}

Expected<LostList> Client::lost(LostQuery query, const Canceller* canceller) {
  return await<LostList>(*connection_, canceller, &AsyncClient::lost, std::move(query));
}

Expected<Estates> Client::watch_estates(uint64_t seen, Wait wait, const Canceller* canceller) {
  // The first answer needs a look at the disks.
  const Wait limit =
      seen == 0 ? SharedConnection::patience_for(wait) : std::min(wait, kWaitForever);
  return connection_->use(canceller, [&](Turn& turn) {
    return await_or_cancel<Estates>(turn, limit,
                                    [&](auto done) { return turn->watch_estates(seen, done); });
  });
}

Expected<> Client::define(std::string lease, uint64_t generation, Definition definition,
                          const Canceller* canceller) {
  return await(*connection_, canceller, &AsyncClient::define, std::move(lease), generation,
               std::move(definition));
}

Expected<> Client::mark_changing(std::string lease, uint64_t generation,
                                 const Canceller* canceller) {
  return await(*connection_, canceller, &AsyncClient::mark_changing, std::move(lease), generation);
}

Expected<> Client::undefine(std::string lease, uint64_t generation, const Canceller* canceller) {
  return await(*connection_, canceller, &AsyncClient::undefine, std::move(lease), generation);
}

Expected<Definition> Client::definition(std::string lease, uint64_t generation,
                                        const Canceller* canceller) {
  return await<Definition>(*connection_, canceller, &AsyncClient::definition, std::move(lease),
                           generation);
}

Expected<uint64_t> Client::rescue(const LostLease& lease, Wait wait, const Canceller* canceller) {
  const NoThreadCancel whole;  // Or its grant could be lost.
  return connection_->use(canceller, [&](Turn& turn) {
    return await_or_cancel<uint64_t>(turn, SharedConnection::patience_for(wait), [&](auto done) {
      return start_rescue(turn.core().conversation, lease, wait, done);
    });
  });
}

Expected<> Client::settle(std::string lease, uint64_t generation, const Canceller* canceller) {
  return await(*connection_, canceller, &AsyncClient::settle, std::move(lease), generation);
}

Expected<> Client::give_back(std::string lease, uint64_t generation, const Canceller* canceller) {
  return await(*connection_, canceller, &AsyncClient::give_back, std::move(lease), generation);
}

Expected<std::vector<OpenRescue>> Client::open_rescues(const Canceller* canceller) {
  return await<std::vector<OpenRescue>>(*connection_, canceller, &AsyncClient::open_rescues);
}

Expected<std::vector<LostLease>> Client::guests_here(const Canceller* canceller) {
  return await<std::vector<LostLease>>(*connection_, canceller, &AsyncClient::guests_here);
}

Expected<> Client::forget(std::string lease, const Canceller* canceller) {
  return await(*connection_, canceller, &AsyncClient::forget, std::move(lease));
}

}  // namespace tenure
