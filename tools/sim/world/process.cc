#include "sim/world/process.h"

namespace tenure::sim {

void Process::send(Process& receiver, Step message) {
  constexpr Duration kLocalSocket = 20us;
  emit([&receiver, kLocalSocket, message = std::move(message)]() mutable {
    receiver.after(kLocalSocket, std::move(message));
  });
}

void Process::freeze(Duration length) {
  const Instant end = timeline_.now() + length;
  if (!alive_ || end <= now()) return;
  time_lost_ += end - now();
  thaw_ = end;
  frozen_ = true;
  timeline_.at(end, [this, end] {
    if (end == thaw_) thaw();
  });
}

void Process::thaw() {
  frozen_ = false;
  while (running() && !(outputs_.empty() && inputs_.empty())) {
    std::list<Step>& backlog = outputs_.empty() ? inputs_ : outputs_;
    const Step step = std::move(backlog.front());
    backlog.pop_front();
    step();
  }
}

void Process::kill() {
  alive_ = false;
  outputs_.clear();
  inputs_.clear();
}

}  // namespace tenure::sim
