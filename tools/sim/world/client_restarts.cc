// How the clients carry on with a daemon that has restarted, as libtenure and the sessions do.

#include "sim/world/clients.h"

namespace tenure::sim {

void Clients::tell(Change change) {
  unhandled_.push_back(change);
  send_change(std::move(change.act));
}

void Clients::send_change(Step act) {
  process_.send(daemon_->process(), [this, act = std::move(act)] {
    act();
    daemon_->commit();
    daemon_->process().emit([this] { unhandled_.pop_front(); });
  });
}

void Clients::ask(const std::function<void(Call)>& question) {
  const Call call = ++last_call_;
  process_.send(daemon_->process(), questions_[call] = [=] { question(call); });
}

void Clients::answer(Call call, Step done) {
  daemon_->process().send(process_, [this, call, done = std::move(done)] {
    questions_.erase(call);
    done();
  });
}

void Clients::reconnect(Daemon& successor) {
  successor.process().send(process_, [this, &successor, kept = successor.node().kept()] {
    daemon_ = &successor;
    process_.send(successor.process(), [this, unknown = unknown_among(kept)] { take_up(unknown); });
    await_releases_again();
    for (const Change& change : unhandled_) send_change(change.act);
    for (const auto& [call, question] : questions_) process_.send(successor.process(), question);
    acquire_again();
  });
}

// Fails the run if the daemon has forgotten a holder.
std::vector<Kept> Clients::unknown_among(const std::vector<Kept>& kept) const {
  std::map<std::string, int> held;
  std::map<std::string, int> offered;
  for (const auto& [lease, holding] : holdings_) {
    ++held[lease];
    if (std::ranges::count(kept, Kept{lease, holding.generation}) == 0)
      context_.fail("host {} restarts, and loses generation {} of {}", name_.host,
                    holding.generation, lease);
  }
  for (const auto& [lease, offer] : offers_) ++offered[lease];
  for (const Change& change : unhandled_) {
    held[change.lease] -= change.held;
    offered[change.lease] -= change.offered;
  }
  std::vector<Kept> unknown;
  for (const Kept& each : kept) {
    if (--(each.offered ? offered : held)[each.lease] < 0) unknown.push_back(each);
  }
  for (const auto& [lease, missing] : held) {
    if (missing > 0) context_.fail("host {} restarts, and loses a holder of {}", name_.host, lease);
  }
  if (!holdings_.empty()) context_.reach("sim: a holder outlives its daemon");
  return unknown;
}

void Clients::take_up(const std::vector<Kept>& unknown) {
  requests_.clear();
  together_.clear();
  for (auto& [lease, watch] : watches_) {
    watch.log.begin_again();
    start_watch(lease, watch);
  }
  for (const auto& [lease, generation, offered] : unknown) {
    context_.reach("sim: a restarted daemon gives up what no client knows of");
    offered ? daemon_->close_offer(lease, generation, [] {})
            : daemon_->release(lease, ImageWrites::kEnded, [] {});
  }
}

void Clients::await_releases_again() {
  std::multiset<std::string> begun = releasing_;
  for (const Change& change : unhandled_) {
    if (change.held + change.offered < 0) begun.extract(change.lease);
  }
  process_.send(daemon_->process(), [this, begun] {
    for (const std::string& lease : begun)
      daemon_->node().await_written(lease, [this, lease] { releasing_.extract(lease); });
  });
}

void Clients::acquire_again() {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto& [call, first] = *next;
    const Duration wait =
        std::max(first.asked + first.ask.wait - context_.now(), std::min(first.ask.wait, 1us));
    std::vector<AcquireRequest> requests;
    for (size_t i = 0; i <= first.followers; ++i, ++next) {
      requests.push_back(request_for(next->second.ask));
      requests.back().wait = wait;
    }
    requests.size() == 1 ? send_acquire(call, requests[0]) : send_acquire_all(call, requests, wait);
  }
}

}  // namespace tenure::sim
