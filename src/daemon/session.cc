#include "daemon/session.h"

#include <unistd.h>

#include "daemon/translate.h"

namespace tenure {
namespace {

Error expired() { return {ErrorCode::kUnavailable, "this host has expired, and will be reset"}; }
Error cancelled() { return {ErrorCode::kCancelled, "the request was cancelled"}; }

}  // namespace

Session::Session(EventLoop& loop, Host& host, Turns& turns, UnixSocket socket,
                 std::unique_ptr<Peer> peer, std::function<void()> finished)
    : loop_(loop),
      host_(host),
      turns_(turns),
      peer_(std::move(peer)),
      finished_(std::move(finished)),
      connection_(std::move(socket), turns,
                  {.request = [this](wire::Request& request) { on_request(request); },
                   .may_release = [this] { return !held_.empty(); },
                   .ended = [this](const std::string& fault) { on_ended(fault); },
                   .hung_up = [this] { peer_->on_all_gone([this] { on_holder_gone(); }); }}) {
  peer_->on_exit([this] { end_all_undecided(cancelled()); });
}

void Session::stop_holder() {
  end_all_undecided(expired());
  if (held_.empty()) return;
  peer_->kill_all();
  loop_.scheduler().log(LogLevel::kError, "killing client {}, which holds {} leases", peer_->pid(),
                        held_.size());
}

void Session::dismiss(const std::string& why) {
  while (!acquires_.empty()) {
    const wire::Id id = acquires_.begin()->first;
    end_undecided(id, {ErrorCode::kUnavailable, why});
    send_decisions(id);
  }
  connection_.dismiss(why);
}

void Session::on_request(wire::Request& request) {
  if (greeted_ == std::holds_alternative<wire::Hello>(request)) {
    return connection_.dismiss("a client must say hello first, and only once");
  }
  const bool only_for_its_answer = std::holds_alternative<wire::Acquire>(request) ||
                                   std::holds_alternative<wire::AskStatus>(request);
  if (only_for_its_answer && connection_.hung_up()) return;
  std::visit([this](auto& message) { handle(message); }, request);
}

void Session::on_ended(const std::string& fault) {
  end_all_undecided(cancelled());
  for (const auto& [lease, generation] : std::exchange(offered_, {}))
    host_.close_offer(lease, generation, [] {});
  if (!fault.empty()) {
    loop_.scheduler().log(LogLevel::kWarning, "dismissed client {}, which keeps its {} leases: {}",
                          peer_->pid(), held_.size(), fault);
  }
  if (held_.empty()) finished_();
}

void Session::on_holder_gone() {
  if (held_.empty() || host_.expired()) return;
  loop_.scheduler().log(LogLevel::kWarning, "client {} ended without releasing {} leases",
                        peer_->pid(), held_.size());
  for (const std::string& lease : std::exchange(held_, {})) {
    release_unasked(lease, ImageWrites::kAborted);
  }
  finished_();
}

void Session::release_unasked(const std::string& lease, ImageWrites writes) {
  const Result<> released = host_.release(lease, writes, [] {});
  if (!released) loop_.log(LogLevel::kError, released.error());
}

void Session::handle(wire::Hello& hello) {
  greeted_ = true;
  if (hello.version == wire::kVersion) return;
  connection_.dismiss(fmt::format("the client speaks protocol version {}, and tenured speaks {}",
                                  hello.version, wire::kVersion));
}

void Session::handle(wire::Acquire& request) {
  const wire::Id id = request.id;
  if (acquires_.contains(id)) return connection_.dismiss("a request reused an open request's ID");
  if (host_.expired()) return connection_.send(wire::Done{id, expired()});
  if (request.leases.empty()) return refuse_if_failed(id, failure("no lease was named"));
  if (open_leases_ + request.leases.size() > kMaxOpenLeases) {
    return refuse_if_failed(id, failure("a client may wait for at most {} leases", kMaxOpenLeases));
  }
  if (const Result<> room = host_.check_room(request.leases.size()); !room) {
    return refuse_if_failed(id, room);
  }

  const Duration wait(std::min<uint64_t>(request.wait_us, kWaitForever.count()));
  for (uint32_t index = 0; index < request.leases.size(); ++index) {
    auto asked = to_protocol(request.leases[index], wait);
    if (!asked) {
      queue(id, {index, 0, Error{ErrorCode::kRefused, asked.error()}});
      continue;
    }
    // No guard is needed: a session cancels these before it finishes.
    auto done = [this, id, index, lease = asked->lease](AcquireResult result) {
      on_decided(id, index, lease, std::move(result));
    };
    acquires_[id].undecided[index] = host_.acquire(std::move(*asked), std::move(done));
    ++open_leases_;
  }
}

void Session::on_decided(wire::Id id, uint32_t index, const std::string& lease,
                         AcquireResult result) {
  acquires_[id].undecided.erase(index);
  --open_leases_;
  if (result.outcome != AcquireResult::Outcome::kGranted) {
    return queue(id, {index, 0, to_error(std::move(result))});
  }
  held_.insert(lease);
  offered_.erase(lease);
  queue(id, {index, result.generation});
}

void Session::end_undecided(wire::Id id, const Error& error) {
  const auto open = acquires_.find(id);
  if (open == acquires_.end()) return;
  for (const auto& [index, request] : std::exchange(open->second.undecided, {})) {
    host_.cancel(request);
    --open_leases_;
    queue(id, {index, 0, error});
  }
}

void Session::end_all_undecided(const Error& error) {
  for (const auto& open : acquires_) end_undecided(open.first, error);
}

void Session::queue(wire::Id id, wire::Decision decision) {
  auto& unsent = acquires_[id].unsent;
  if (unsent.empty()) turns_.add(lifetime_.guard([this, id] { send_decisions(id); }));
  unsent.push_back(std::move(decision));
}

void Session::send_decisions(wire::Id id) {
  const auto open = acquires_.find(id);
  if (open == acquires_.end()) return;
  // The daemon may have been frozen since the grant, so the clock is read again.
  const uint64_t valid_us = host_.time_left().count();
  wire::Decisions reply{id, valid_us, std::exchange(open->second.unsent, {})};
  for (wire::Decision& decision : reply.decisions) {
    if (valid_us == 0 && !decision.error) decision = {decision.index, 0, expired()};
  }
  if (open->second.undecided.empty()) acquires_.erase(open);
  connection_.send(std::move(reply));
}

void Session::handle(wire::Cancel& request) { end_undecided(request.id, cancelled()); }

void Session::handle(wire::Confirm& request) {
  connection_.send(wire::Confirmed{request.id, static_cast<uint64_t>(host_.time_left().count())});
}

void Session::handle(wire::Release& request) {
  const wire::Id id = request.id;
  if (host_.expired()) return connection_.send(wire::Done{id, expired()});
  if (const Result<> held = check_held(request.leases); !held) return refuse_if_failed(id, held);

  const auto reply = std::make_shared<wire::Done>(id);
  const auto step_done = answer_after(request.leases.size() + request.offers.size() + 1, reply);
  const auto writes = request.writes_ended ? ImageWrites::kEnded : ImageWrites::kAborted;
  for (const std::string& lease : request.leases) {
    if (held_.erase(lease) == 0) {
      step_done();
    } else if (const Result<> started = host_.release(lease, writes, step_done); !started) {
      reply->error = Error{ErrorCode::kUnavailable, started.error()};
      step_done();
    }
  }
  for (const std::string& lease : request.offers) {
    const auto offer = offered_.extract(lease);
    if (!offer || !host_.close_offer(lease, offer.mapped(), step_done)) step_done();
  }
  step_done();
}

void Session::handle(wire::Offer& request) {
  const wire::Id id = request.id;
  if (host_.expired()) return connection_.send(wire::Done{id, expired()});
  if (const Result<> held = check_held(request.leases); !held) return refuse_if_failed(id, held);
  const std::unordered_set<std::string> leases(request.leases.begin(), request.leases.end());
  if (offered_.size() + leases.size() > wire::kMaxOffers) {
    return refuse_if_failed(
        id, failure("a client may have {} offers that it has not released", wire::kMaxOffers));
  }

  const auto reply = std::make_shared<wire::Done>(id);
  const auto step_done = answer_after(leases.size() + 1, reply);
  for (const std::string& lease : leases) {
    held_.erase(lease);
    if (const Result<Generation> offered = host_.offer(lease, step_done)) {
      offered_[lease] = *offered;
    } else {
      reply->error = Error{ErrorCode::kUnavailable, offered.error()};
      step_done();
    }
  }
  step_done();
}

Result<> Session::check_held(const std::vector<std::string>& leases) const {
  for (const std::string& lease : leases) {
    if (held_.contains(lease)) continue;
    return check_lease_name(lease).and_then(
        [&]() -> Result<> { return failure("this client does not hold \"{}\"", lease); });
  }
  return {};
}

// The reply is sent when the result has been called that many times.
std::function<void()> Session::answer_after(size_t steps,
                                            const std::shared_ptr<wire::Done>& reply) {
  return lifetime_.guard([this, reply, left = std::make_shared<size_t>(steps)] {
    if (--*left == 0) connection_.send(*reply);
  });
}

void Session::handle(wire::AskStatus& request) {
  const auto done = [this, id = request.id](Status status) {
    connection_.send(wire::StatusReply{id, std::move(status)});
  };
  refuse_if_failed(request.id, host_.status(std::move(request.leases), lifetime_.guard(done)));
}

void Session::handle(wire::Leave& request) {
  if (host_.expired()) return connection_.send(wire::Done{request.id, expired()});
  const auto done = lifetime_.guard([this, id = request.id] { connection_.send(wire::Done{id}); });
  refuse_if_failed(request.id, check_privileged().and_then([&] { return host_.leave(done); }));
}

void Session::handle(wire::RepairDisk& request) {
  if (host_.expired()) return connection_.send(wire::Done{request.id, expired()});
  const auto done = lifetime_.guard([this, id = request.id](const Result<>& repaired) {
    repaired ? connection_.send(wire::Done{id}) : refuse_if_failed(id, repaired);
  });
  refuse_if_failed(request.id, check_privileged().and_then(
                                   [&] { return host_.repair_disk(request.disk, done); }));
}

void Session::handle(wire::Abandon& request) {
  end_all_undecided(cancelled());
  acquires_.clear();
  if (host_.expired()) return;
  const std::unordered_set<std::string> kept(request.kept.begin(), request.kept.end());
  for (const std::string& lease : std::exchange(held_, {})) {
    if (kept.contains(lease)) {
      held_.insert(lease);
    } else {
      release_unasked(lease, ImageWrites::kEnded);
    }
  }
}

void Session::refuse_if_failed(wire::Id id, const Result<>& result) {
  if (!result) connection_.send(wire::Done{id, Error{ErrorCode::kRefused, result.error()}});
}

Result<> Session::check_privileged() const {
  if (peer_->uid() == 0 || peer_->uid() == geteuid()) return {};
  return failure("only root and the user that runs tenured may do that");
}

}  // namespace tenure
