// How a client learns that its leases are about to be lost. It goes by its own clock, so that a
// daemon which is dead or frozen cannot keep the news from it.

#include "client/lease_time.h"
#include "client/shared_connection.h"
#include "tenure/client.h"

namespace tenure {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;
using Turn = SharedConnection::Turn;

// What the client knows may just be old, so the daemon always gets this long to answer.
constexpr microseconds kLeastPatience = 500ms;
constexpr microseconds kShortestNap = 20ms;
// A renewal during a nap stays unknown if the daemon then dies.
constexpr microseconds kLongestNap = 1s;

Expected<> refresh(Turn& turn, microseconds patience) {
  return turn.await<void>([&](auto done) { return turn->refresh(done); }, patience);
}

bool ends_the_wait(const Expected<>& step) {
  return !step && step.error().code != ErrorCode::kTimeout &&
         step.error().code != ErrorCode::kDisconnected;
}

}  // namespace

Expected<microseconds> Client::time_left(const Canceller* canceller) {
  return connection_->use(canceller, [&](Turn& turn) {
    return refresh(turn, SharedConnection::kPatience).map([&] { return turn->time_left(); });
  });
}

Expected<Loss> Client::await_loss(Wait notice, Wait wait, const Canceller* canceller) {
  notice = std::clamp(notice, kNoWait, kWaitForever);
  const microseconds deadline = lease_time() + std::clamp(wait, kNoWait, kWaitForever);
  return connection_->use(canceller, [&](Turn& turn) -> Expected<Loss> {
    const auto slack = [&] { return turn->time_left() - notice; };
    for (;;) {
      Expected<> step =
          refresh(turn, std::max(std::min(slack(), deadline - lease_time()), kLeastPatience));
      if (ends_the_wait(step)) return tl::make_unexpected(step.error());
      const bool at_risk = slack() <= 0us;
      if (at_risk && !turn->held().empty()) return Loss{turn->held(), turn->time_left()};
      if (lease_time() >= deadline) return fail(ErrorCode::kTimeout, "no lease was lost");
      const microseconds nap =
          at_risk ? kLongestNap : std::clamp(slack() / 2, kShortestNap, kLongestNap);
      step = turn.wait([] { return false; }, std::min(nap, deadline - lease_time()));
      if (ends_the_wait(step)) return tl::make_unexpected(step.error());
    }
  });
}

}  // namespace tenure
