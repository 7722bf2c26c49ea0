#include "protocol/together.h"

#include <algorithm>

#include "protocol/requests/patience.h"
#include "protocol/requests/refusal.h"

namespace tenure {
namespace {

using Ending = AcquireResult::Outcome;

constexpr Duration kReleasePatience = 3s;
// A call that has outlasted its wait by this much leaves its releases only a moment.
constexpr Duration kOverdue = 14s;

}  // namespace

struct Together::Call {
  struct Part {
    size_t index = 0;
    AcquireRequest asked;
    std::optional<Node::RequestId> open;
    AcquireResult result;

    const std::string& name() const { return asked.lease; }
    bool held() const { return result.outcome == Ending::kGranted; }
  };

  explicit Call(Scheduler& scheduler) : changed(scheduler) {}

  std::optional<Refusal> flaw() const {
    if (parts.empty()) return Refusal{0, refused("no lease was named")};
    if (const auto twice = std::ranges::adjacent_find(parts, {}, &Part::name); twice != parts.end())
      return Refusal{twice->index, refused("it is listed twice")};
    for (const Part& part : parts) {
      if (part.asked.presents != 0)
        return Refusal{part.index, refused("a handover cannot be all or none")};
    }
    return std::nullopt;
  }

  // What no wait can mend comes first.
  Refusal refusal(size_t end) const {
    const auto first = parts.begin() + kept;
    const auto found = std::find_if(first, parts.begin() + end, [](const Part& part) {
      return part.result.outcome == Ending::kRefused;
    });
    const Part& part = found != parts.begin() + end ? *found : *first;
    return {part.index, part.result};
  }

  std::vector<Part> parts;  // By name.
  size_t kept = 0;          // So many of the first parts are held.
  std::vector<std::string> to_confirm;
  bool waits = false;
  Time deadline;
  Time gives_up_at;
  size_t undecided = 0;
  size_t releasing = 0;
  bool cancelled = false;
  Signal changed;
};

Together::RequestId Together::acquire(std::vector<AcquireRequest> leases, Duration wait,
                                      std::function<void(Outcome)> done) {
  const auto call = std::make_shared<Call>(scheduler_);
  call->parts.reserve(leases.size());
  call->gives_up_at = time_to_give_up(scheduler_.now(), wait);
  if (!leases.empty()) call->gives_up_at = leases.front().gives_up_at.value_or(call->gives_up_at);
  for (AcquireRequest& lease : leases) {
    lease.gives_up_at = call->gives_up_at;
    if (leases.size() > 1 && scheduler_.defends("all-or-none-is-tentative") &&
        !std::exchange(lease.tentative, true))
      call->to_confirm.push_back(lease.lease);
    call->parts.push_back({call->parts.size(), std::move(lease)});
  }
  std::ranges::sort(call->parts, {}, &Call::Part::name);
  call->waits = wait > 0s;
  call->deadline = scheduler_.now() + std::clamp<Duration>(wait, 0s, kLongestWait);
  open_leases_ += leases.size();
  calls_[++last_id_] = call;
  tasks_.spawn(serve(last_id_, call, std::move(done)));
  return last_id_;
}

void Together::cancel(RequestId request) {
  const auto found = calls_.find(request);
  if (found == calls_.end()) return;
  const std::shared_ptr<Call> call = found->second;
  for (Call::Part& part : call->parts) {
    if (part.open) node_.cancel(*part.open);
  }
  give_back(call, 0);
  call->cancelled = true;
  call->changed.notify();
  close(request);
}

Time Together::releases_due(Time now, Time wait_ends, Time gives_up_at) {
  return end_of_last_step(now, kReleasePatience, std::min(wait_ends + kOverdue, gives_up_at));
}

void Together::close(RequestId id) { open_leases_ -= calls_.extract(id).mapped()->parts.size(); }

Task<> Together::serve(RequestId id, std::shared_ptr<Call> call,
                       std::function<void(Outcome)> done) {
  std::optional<Refusal> refusal = call->flaw();
  if (refusal) {
    co_await scheduler_.yield();
  } else {
    refusal = co_await take(call);
  }
  if (!refusal && !call->cancelled && !call->to_confirm.empty()) refusal = co_await confirm(call);
  if (refusal) {
    give_back(call, 0);
    co_await call->changed.until([&] { return call->releasing == 0; },
                                 releases_due(scheduler_.now(), call->deadline, call->gives_up_at));
  }
  if (call->cancelled) co_return;
  close(id);
  if (refusal) co_return done(tl::make_unexpected(std::move(*refusal)));
  std::vector<Generation> generations(call->parts.size());
  for (const Call::Part& part : call->parts) generations[part.index] = part.result.generation;
  done(std::move(generations));
}

// By turns: try all that remain at once, then wait for the first that failed.
Task<std::optional<Together::Refusal>> Together::take(std::shared_ptr<Call> call) {
  const size_t all = call->parts.size();
  for (bool waiting = false; call->kept < all; waiting = !waiting) {
    if (call->waits && call->kept + 1 == all) waiting = true;
    const size_t end = waiting ? call->kept + 1 : all;
    // A call that has waited ends as a timeout, even if no time is left for its last attempt.
    co_await attempt(*call, end, waiting ? std::max(call->deadline - scheduler_.now(), 1us) : 0us);
    if (call->cancelled) break;
    while (call->kept < end && call->parts[call->kept].held()) ++call->kept;
    if (call->kept == end) continue;
    Refusal refusal = call->refusal(end);
    if (waiting || !call->waits || refusal.result.outcome == Ending::kRefused) co_return refusal;
    // Another attempt could run as far past the deadline again.
    if (scheduler_.now() >= call->deadline) {
      if (refusal.result.outcome == Ending::kBusy) refusal.result.outcome = Ending::kTimeout;
      co_return refusal;
    }
    scheduler_.reached("together: waited for one of several");
    give_back(call, call->kept);
  }
  co_return std::nullopt;
}

// Asks for the parts from the first that is not kept up to `end`.
Task<> Together::attempt(Call& call, size_t end, Duration wait) {
  for (size_t i = call.kept; i < end; ++i) {
    Call::Part& part = call.parts[i];
    part.asked.wait = wait;
    ++call.undecided;
    part.open = node_.acquire(part.asked, [&call, &part](AcquireResult result) {
      part.open.reset();
      part.result = std::move(result);
      if (--call.undecided == 0) call.changed.notify();
    });
  }
  co_await call.changed.until([&] { return call.undecided == 0 || call.cancelled; });
}

Task<std::optional<Together::Refusal>> Together::confirm(std::shared_ptr<Call> call) {
  const Answered<> confirmed = co_await await_callback<Answered<>>(scheduler_, [&](auto done) {
    node_.confirm(std::move(call->to_confirm), call->deadline, done);
  });
  co_return confirmed ? std::nullopt : std::optional(Refusal{0, confirmed.error()});
}

void Together::give_back(const std::shared_ptr<Call>& call, size_t from) {
  for (size_t i = from; i < call->parts.size(); ++i) {
    Call::Part& part = call->parts[i];
    if (!part.held()) continue;
    part.result = {};
    const auto released = [call] {
      if (--call->releasing == 0) call->changed.notify();
    };
    if (node_.release(part.name(), ImageWrites::kEnded, released)) ++call->releasing;
  }
}

}  // namespace tenure
