#include "platform/io_threads.h"

#include <semaphore.h>

#include <asio/post.hpp>
#include <cstdlib>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/processes.h"

namespace tenure {
namespace {

constexpr time_t kKeepIdleSeconds = 2;

// With $TENURE_NO_RESERVE_THREADS, a host takes 7 process IDs in place of 17, so that 2,000 fit on
// one machine. That is only for the lab: a real host that has run out of IDs must still reach its
// disks. See journal/where-the-time-goes.md.
size_t threads_in_reserve() {
  static const size_t kThreads = std::getenv("TENURE_NO_RESERVE_THREADS") != nullptr ? 0 : 1;
  return kThreads;
}

// Wakes one thread. Signalling a shared condition variable can make the loop wait for a thread that
// it woke before.
class Bell {
 public:
  Bell() { sem_init(&semaphore_, 0, 0); }
  Bell(const Bell&) = delete;
  ~Bell() { sem_destroy(&semaphore_); }

  void ring() { sem_post(&semaphore_); }
  void wait() { sem_wait(&semaphore_); }
  void wait_a_while() {
    timespec end{};
    clock_gettime(CLOCK_MONOTONIC, &end);
    end.tv_sec += kKeepIdleSeconds;
    sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &end);
  }

 private:
  sem_t semaphore_;
};

}  // namespace

struct IoThreads::Shared : std::enable_shared_from_this<Shared> {
  Shared(asio::io_context& loop, Limits limits) : io(&loop), most(limits) {}

  // Call these with the mutex held.
  bool may_start(Turn turn) const { return turn == Turn::kFirst || busy_later < most.later; }
  bool has_work() const { return !queue.empty() && may_start(queue.begin()->first.first); }
  void add_thread() {
    std::thread(serve, shared_from_this()).detach();
    ++threads;
  }

  std::mutex mutex;
  asio::io_context* io;  // Null once the owner is gone. Only the loop's thread changes it.
  std::map<Ticket, Work> queue;
  const Limits most;
  size_t threads = 0;
  size_t busy_later = 0;
  std::vector<std::shared_ptr<Bell>> idle;  // The last goes first, so that spare ones time out.
};

IoThreads::IoThreads(asio::io_context& io, Limits limits)
    : shared_(std::make_shared<Shared>(io, limits)) {
  const std::lock_guard lock(shared_->mutex);
  if (threads_in_reserve() > 0) shared_->add_thread();
}

IoThreads::~IoThreads() {
  const std::lock_guard lock(shared_->mutex);
  shared_->io = nullptr;
  for (const auto& bell : shared_->idle) bell->ring();
}

IoThreads::Ticket IoThreads::run(Turn turn, Work work) {
  const Ticket ticket{turn, ++tickets_};
  std::unique_lock lock(shared_->mutex);
  shared_->queue.emplace(ticket, std::move(work));
  if (!shared_->may_start(turn)) return ticket;
  if (!shared_->idle.empty()) {
    const std::shared_ptr<Bell> bell = std::move(shared_->idle.back());
    shared_->idle.pop_back();
    lock.unlock();
    bell->ring();
    return ticket;
  }
  try {
    if (shared_->threads < shared_->most.threads) shared_->add_thread();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // The machine is out of threads, so the work waits for one that we have.
  }
  return ticket;
}

bool IoThreads::withdraw(Ticket ticket) {
  const std::lock_guard lock(shared_->mutex);
  return shared_->queue.erase(ticket) > 0;
}

void IoThreads::serve(const std::shared_ptr<Shared>& shared) {
  block_all_signals();

  const auto bell = std::make_shared<Bell>();
  std::unique_lock lock(shared->mutex);
  while (shared->io != nullptr) {
    if (!shared->has_work()) {
      shared->idle.push_back(bell);
      const bool last = shared->threads == threads_in_reserve();
      lock.unlock();
      last ? bell->wait() : bell->wait_a_while();
      lock.lock();
      const bool unwanted = std::erase(shared->idle, bell) > 0;
      if (unwanted && shared->threads > threads_in_reserve() && !shared->has_work()) break;
      continue;
    }
    const bool later = shared->queue.begin()->first.first == Turn::kLater;
    Work work = std::move(shared->queue.extract(shared->queue.begin()).mapped());
    shared->busy_later += later;
    lock.unlock();
    std::function<void()> done = std::exchange(work, nullptr)();
    lock.lock();
    shared->busy_later -= later;
    if (!done || shared->io == nullptr) continue;
    asio::post(*shared->io, [owner = std::weak_ptr(shared), done = std::move(done)] {
      if (const auto alive = owner.lock(); alive && alive->io != nullptr) done();
    });
  }
  --shared->threads;
}

}  // namespace tenure
