// The clients' calls for several leases, all or none.

#include "sim/world/clients.h"

namespace tenure::sim {

Clients::Call Clients::acquire_all(std::vector<Ask> asks) {
  const Call first = last_call_ + 1;
  last_call_ += asks.size();
  process_.run([this, first, asks = std::move(asks)] {
    if (shutting_down_) return;
    std::vector<AcquireRequest> requests;
    for (const Ask& ask : asks) {
      context_.trace("host {} asks for {}, as one of {} together, waiting {} s", name_.host,
                     ask.lease, asks.size(), to_seconds(asks[0].wait));
      pending_.emplace(first + requests.size(), Pending{ask, context_.now()});
      requests.push_back(request_for(ask));
    }
    pending_.at(first).followers = asks.size() - 1;
    send_acquire_all(first, requests, asks[0].wait);
  });
  return first;
}

void Clients::send_acquire_all(Call first, const std::vector<AcquireRequest>& requests,
                               Duration wait) {
  const auto on_outcome = [this, first, requests](const Together::Outcome& outcome) {
    if (outcome) context_.reach("sim: leases are granted together");
    for (size_t i = 0; i < requests.size(); ++i) {
      AcquireResult result = outcome
                                 ? AcquireResult{AcquireResult::Outcome::kGranted, (*outcome)[i]}
                                 : outcome.error().result;
      if (outcome && !requests[i].shared)
        context_.ledger.grants[requests[i].lease][result.generation].settle(context_.now());
      // A refusal names the holder of only the lease that stood in the way.
      if (!outcome && i != outcome.error().index) result.holder.reset();
      on_result(first + i, requests[i].lease, result);
    }
  };
  process_.send(daemon_->process(), [=, this] {
    const auto done = [=, this](Together::Outcome outcome) {
      together_.erase(first);
      daemon_->process().send(process_, [=] { on_outcome(outcome); });
    };
    const auto take = [&] { together_[first] = daemon_->together().acquire(requests, wait, done); };
    expect_answer(first, daemon_->first_clock_read_of(take) + wait);
  });
}

}  // namespace tenure::sim
