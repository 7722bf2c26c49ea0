#pragma once

#include <functional>
#include <list>
#include <string>

#include "base/scheduler.h"
#include "platform/clock.h"

namespace tenure {

// Reads whose answers grow with the cluster, such as a list of every lease. Each can take tens of
// megabytes, so only a few run at once. Those that have had to wait share a read with all that ask
// the same. Privileged users never wait for the others.
template <typename Answer>
class Surveys {
 public:
  using Done = std::function<void(Answer)>;
  using Read = std::function<void(Done)>;

  explicit Surveys(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Any `read` must serve for every call that has its `question`.
  void ask(std::string question, bool privileged, Read read, Done done) {
    Lane& lane = privileged ? privileged_ : others_;
    lane.waiting.push_back({std::move(question), std::move(read), std::move(done)});
    if (lane.spare > 0) tasks_.spawn(serve(lane));
  }

 private:
  struct Call {
    std::string question;
    Read read;
    Done done;
  };
  struct Lane {
    size_t spare = 0;  // So many more reads may run.
    std::list<Call> waiting;
  };

  Task<> serve(Lane& lane) {
    --lane.spare;
    while (!lane.waiting.empty()) {
      std::list<Call> calls;
      for (auto next = lane.waiting.begin(); next != lane.waiting.end();) {
        const auto call = next++;
        if (calls.empty() || call->question == calls.front().question)
          calls.splice(calls.end(), lane.waiting, call);
      }
      Answer answer = co_await await_callback<Answer>(scheduler_, calls.front().read);
      // Renewals, and the clients that are reading their copies, get half of the time.
      for (; calls.size() > 1; calls.pop_front()) {
        const Time began = host_now();
        calls.front().done(answer);
        co_await scheduler_.sleep(host_now() - began);
      }
      calls.front().done(std::move(answer));
    }
    ++lane.spare;
  }

  Scheduler& scheduler_;
  Lane privileged_{4};
  Lane others_{1};
  Tasks tasks_;
};

}  // namespace tenure
