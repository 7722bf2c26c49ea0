#include "disk/worker.h"

#include <asio/post.hpp>
#include <utility>

#include "disk/fatal.h"

namespace tenure::disk {
namespace {

constexpr Span kTick = 50ms;

// A connection that names no host counts as a host of its own.
uint64_t queueing_host(const Job& job) {
  return job.target.host ? *job.target.host : job.flow + (uint64_t{1} << 32);
}

}  // namespace

Worker::Worker(Medium medium, Pacer& pacer, DrainGuard& guard, size_t index, uint64_t seed)
    : disk_bytes_(medium.store.size()),
      pacer_(pacer),
      pipeline_(medium, guard, index, seed, std::bind_front(&Worker::enqueue, this), Clock::now()) {
}

void Worker::start() {
  tick();
  thread_ = std::thread([this] { run_or_exit([this] { io_.run(); }); });
}

void Worker::stop() {
  io_.stop();
  if (thread_.joinable()) thread_.join();
}

void Worker::adopt(asio::ip::tcp::socket socket, Flow flow) {
  const auto connection = std::make_shared<Connection>(*this, std::move(socket), flow, disk_bytes_);
  connections_.emplace(flow, connection);
  connection->start();
}

void Worker::set_conditions(std::shared_ptr<const Conditions> conditions, Instant changed_at) {
  pipeline_.set_conditions(std::move(conditions), changed_at);
  for (const auto& [flow, connection] : connections_) connection->on_conditions_changed();
  due_.ring_by(pipeline_.next_due());
}

void Worker::abort(const std::unordered_set<LabHost>& hosts) {
  const auto is_named = [&](const Connection& connection) {
    return connection.host() && hosts.contains(*connection.host());
  };
  for (const auto& connection : connections_that(is_named)) connection->abort();
}

void Worker::run_due() {
  pipeline_.run_due(Clock::now());
  due_.ring_by(pipeline_.next_due());
}

void Worker::add_load_to(Load& total) const {
  total.connections += connections_.size();
  total.late_writes += pipeline_.late_writes();
  for (const auto& [flow, connection] : connections_) total.requests += connection->unanswered();
}

void Worker::submit(const std::shared_ptr<Job>& job) {
  pipeline_.submit(job, Clock::now());
  due_.ring_by(pipeline_.next_due());
}

void Worker::abandon(const std::shared_ptr<Job>& job) {
  pipeline_.abandon(job, Clock::now());
  due_.ring_by(pipeline_.next_due());
}

void Worker::forget(const Connection& connection) { connections_.erase(connection.flow()); }

bool Worker::is_silenced(const Export& target) const {
  return pipeline_.conditions().reads.cut_of(target) == CutMode::kSilent;
}

// Most requests have their turns at once, and a trip through the event loop would only add to
// their latency.
void Worker::enqueue(const std::shared_ptr<Job>& job) {
  const auto on_turn = [this, waiting = std::weak_ptr(job), address = job.get()] {
    if (io_.get_executor().running_in_this_thread() && enqueuing_ == address) {
      enqueuing_ = nullptr;
      return;
    }
    asio::post(io_, [this, waiting, turn = Clock::now()] {
      if (const auto job = waiting.lock()) pipeline_.start(job, turn);
      due_.ring_by(pipeline_.next_due());
    });
  };
  enqueuing_ = job.get();
  pacer_.enqueue({.host = queueing_host(*job),
                  .bytes = job->request.length,
                  .is_free = job->target.images || job->request.kind == Request::Kind::kFlush,
                  .on_turn = on_turn});
  if (std::exchange(enqueuing_, nullptr) == nullptr) pipeline_.start(job, Clock::now());
}

// Epoll hands out events in order, so every socket that was ready at the last tick has been read.
void Worker::tick() {
  const Instant now = Clock::now();
  for (const auto& paused : connections_that(&Connection::is_paused)) paused->close_if_hung_up();
  pipeline_.saw_hang_ups(std::exchange(last_tick_, now));
  run_due();
  ticker_.ring_by(now + kTick);
}

std::vector<std::shared_ptr<Connection>> Worker::connections_that(
    const std::function<bool(const Connection&)>& match) const {
  std::vector<std::shared_ptr<Connection>> found;
  for (const auto& [flow, connection] : connections_) {
    if (match(*connection)) found.push_back(connection);
  }
  return found;
}

}  // namespace tenure::disk
