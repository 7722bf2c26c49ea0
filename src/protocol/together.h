#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "protocol/lost_calls.h"
#include "protocol/node.h"

namespace tenure {

// Takes several leases from a Node, all or none.
//
// A call waits for a lease only while it holds none with a later name, so waits cannot form a
// cycle. Nobody hears of a grant until all are held, so giving one back needs no drain, and
// leaves a lost lease listed. Destroy it just before its node.
class Together {
 public:
  using RequestId = uint64_t;
  struct Refusal {
    size_t index = 0;  // Of the lease that stood in the way.
    AcquireResult result;
  };
  // The generations are in the order of the call.
  using Outcome = tl::expected<std::vector<Generation>, Refusal>;

  // Node's calls of these names, or wrappers that watch them.
  struct NodeCalls {
    std::function<Node::RequestId(AcquireRequest, std::function<void(AcquireResult)>)> acquire;
    std::function<void(Node::RequestId)> cancel;
    std::function<Result<>(const std::string&, ImageWrites, std::function<void()>)> release;
    std::function<void(std::vector<std::string>, Time, LostCalls::Done<>)> confirm;
  };

  Together(Scheduler& scheduler, NodeCalls node) : scheduler_(scheduler), node_(std::move(node)) {}
  Together(Scheduler& scheduler, Node& node)
      : Together(scheduler,
                 {std::bind_front(&Node::acquire, &node), std::bind_front(&Node::cancel, &node),
                  std::bind_front(&Node::release, &node),
                  std::bind_front(&LostCalls::confirm, &node.lost())}) {}

  // `wait` replaces each lease's own, and the first lease's `gives_up_at` counts for all. `done`
  // runs from Scheduler::run. It is for the caller to confirm those that it marks as tentative.
  RequestId acquire(std::vector<AcquireRequest> leases, Duration wait,
                    std::function<void(Outcome)> done);
  // Its callback will not run, and no lease will be left held. No effect once it has run.
  void cancel(RequestId request);

  // Until when a refusal waits for other hosts to see that nothing was kept.
  static Time releases_due(Time now, Time wait_ends, Time gives_up_at);

  // The leases of all open calls.
  size_t open_leases() const { return open_leases_; }

 private:
  struct Call;

  Task<> serve(RequestId id, std::shared_ptr<Call> call, std::function<void(Outcome)> done);
  Task<std::optional<Refusal>> take(std::shared_ptr<Call> call);
  Task<> attempt(Call& call, size_t end, Duration wait);
  Task<std::optional<Refusal>> confirm(std::shared_ptr<Call> call);
  void give_back(const std::shared_ptr<Call>& call, size_t from);
  void close(RequestId id);

  Scheduler& scheduler_;
  NodeCalls node_;
  RequestId last_id_ = 0;
  size_t open_leases_ = 0;
  std::map<RequestId, std::shared_ptr<Call>> calls_;
  Tasks tasks_;
};

}  // namespace tenure
