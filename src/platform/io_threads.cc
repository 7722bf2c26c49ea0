#include "platform/io_threads.h"

#include <asio/post.hpp>
#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace tenure {
namespace {

constexpr Duration kKeepIdle = 2s;

}  // namespace

struct IoThreads::Shared : std::enable_shared_from_this<Shared> {
  explicit Shared(asio::io_context& loop) : io(&loop) {}

  // Call it with the mutex held.
  void add_thread() {
    std::thread(serve, shared_from_this()).detach();
    ++threads;
    ++idle;
  }

  std::mutex mutex;
  std::condition_variable wake;
  asio::io_context* io;  // Null once the owner is gone. Only the loop's thread changes it.
  std::map<Ticket, Work> queue;
  size_t threads = 0;
  size_t idle = 0;
};

IoThreads::IoThreads(asio::io_context& io) : shared_(std::make_shared<Shared>(io)) {
  const std::lock_guard lock(shared_->mutex);
  shared_->add_thread();
}

IoThreads::~IoThreads() {
  const std::lock_guard lock(shared_->mutex);
  shared_->io = nullptr;
  shared_->wake.notify_all();
}

IoThreads::Ticket IoThreads::run(Turn turn, Work work) {
  const Ticket ticket{turn, ++tickets_};
  std::unique_lock lock(shared_->mutex);
  shared_->queue.emplace(ticket, std::move(work));
  try {
    if (shared_->queue.size() > shared_->idle && shared_->threads < kMost) shared_->add_thread();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // The machine is out of threads, so the work waits for one that we have.
  }
  lock.unlock();
  shared_->wake.notify_one();
  return ticket;
}

bool IoThreads::withdraw(Ticket ticket) {
  const std::lock_guard lock(shared_->mutex);
  return shared_->queue.erase(ticket) > 0;
}

void IoThreads::serve(const std::shared_ptr<Shared>& shared) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const auto needed = [&] { return shared->io == nullptr || !shared->queue.empty(); };
  std::unique_lock lock(shared->mutex);
  for (;;) {
    if (!shared->wake.wait_for(lock, kKeepIdle, needed) && shared->threads > 1) break;
    shared->wake.wait(lock, needed);
    if (shared->io == nullptr) break;
    Work work = std::move(shared->queue.extract(shared->queue.begin()).mapped());
    --shared->idle;
    lock.unlock();
    std::function<void()> done = std::exchange(work, nullptr)();
    lock.lock();
    ++shared->idle;
    if (!done || shared->io == nullptr) continue;
    asio::post(*shared->io, [owner = std::weak_ptr(shared), done = std::move(done)] {
      if (const auto alive = owner.lock(); alive && alive->io != nullptr) done();
    });
  }
  --shared->idle;
  --shared->threads;
}

}  // namespace tenure
