#pragma once

#include <unistd.h>

#include "client/acquires.h"
#include "client/locations.h"

namespace tenure {

// What is behind an AsyncClient. The blocking interfaces come here for their calls on many leases,
// so as to copy no name.
class AsyncClient::Impl {
 public:
  ~Impl() {
    // A forked child's copy must not speak for its parent.
    if (getpid() == opened_by_) acquires.abandon_all();
  }

  // For requests that Done answers.
  template <typename Message>
  Expected<> call(Message message, OnDone done) {
    const auto on_answer = [done = std::move(done)](const Expected<wire::Done>& answer) {
      done(answer.map([](auto&) {}));
    };
    return conversation.ask<wire::Done>(std::move(message), on_answer).map([](auto) {});
  }

  Expected<> release(const Picks& picks, Writes writes, Ends ends, OnDone done) {
    return holdings.release(picks, writes, ends).and_then([&](wire::Release&& request) {
      return call(std::move(request), std::move(done));
    });
  }

  Expected<> offer(const Picks& picks, OnDone done) {
    return holdings.offer(picks).and_then(
        [&](wire::Offer&& request) { return call(std::move(request), std::move(done)); });
  }

  Expected<RequestId> watch(std::string election, const Leader& seen, bool once, OnLeader changed) {
    const auto on_answer = [changed = std::move(changed)](Expected<wire::LeaderReply> answer) {
      changed(
          std::move(answer).map([](wire::LeaderReply&& reply) { return std::move(reply.leader); }));
    };
    wire::Watch request{0, std::move(election), seen ? seen->generation : 0,
                        seen ? seen->value : "", once};
    request.images = lookups.run([&] { return locate_names({request.lease}); });
    return conversation.ask<wire::LeaderReply>(std::move(request), on_answer);
  }

  Conversation conversation;
  Holdings holdings;
  Lookups lookups;
  Acquires acquires{conversation, holdings, lookups};

 private:
  pid_t opened_by_ = getpid();
};

}  // namespace tenure
