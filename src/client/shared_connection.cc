#include "client/shared_connection.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <thread>

#include "client/core.h"

namespace tenure {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr microseconds kAskToGiveUpEvery = 100ms;

tl::unexpected<Error> cancelled() { return fail(ErrorCode::kCancelled, "the call was cancelled"); }

}  // namespace

SharedConnection::SharedConnection(AsyncClient connection) : connection_(std::move(connection)) {
  Turn(*this, nullptr).core().lookups.let_go_of(mutex_);
}

Expected<> SharedConnection::check(const Canceller* canceller) const {
  // A child's release would free a lease that its parent still writes under.
  if (getpid() != owner_)
    return fail(ErrorCode::kRefused, "a forked child cannot use its parent's client");
  if (canceller != nullptr && canceller->cancelled()) return cancelled();
  return {};
}

Expected<SharedConnection::Seat*> SharedConnection::find_seat() {
  for (Seat& seat : seats_) {
    if (seat.done == nullptr) return &seat;
  }
  FileDescriptor bell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell) return fail(ErrorCode::kInternal, "cannot wait: {}", std::strerror(errno));
  return &seats_.emplace_back(Seat{std::move(bell)});
}

void SharedConnection::dispatch(const Seat& own) {
  broken_ = !connection_.dispatch();  // The error reaches the callbacks.
  for (const Seat& seat : seats_) {
    if (&seat != &own && seat.done != nullptr && (*seat.done)()) eventfd_write(seat.bell.get(), 1);
  }
}

// A call that gave up may leave a request behind that frees leases. The program need never call
// again, so a thread sees it to a daemon, and keeps the connection open until then.
void SharedConnection::see_to_leftovers(Turn& turn) {
  const auto is_taken = [](const Seat& seat) { return seat.done != nullptr; };
  if (delivering_ || broken_ || std::ranges::any_of(seats_, is_taken) ||
      !turn.core().conversation.has_leftovers())
    return;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    std::thread(&SharedConnection::deliver_leftovers, shared_from_this()).detach();
    delivering_ = true;
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // The process is out of threads, so it is up to the next call.
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

void SharedConnection::deliver_leftovers() {
  Turn turn(*this, nullptr);
  const auto done = [&] { return broken_ || !turn.core().conversation.has_leftovers(); };
  while (!done()) {
    // Its answer shows that the requests with none of their own have been dealt with.
    const Expected<> step =
        turn.await<void>([&](auto answered) { return turn->refresh(answered); }, kWaitForever)
            .and_then([&] { return turn.wait(done, 1s); });
    if (!step && step.error().code == ErrorCode::kInternal) break;
  }
  delivering_ = false;
  delivered_.notify_all();
}

// Otherwise a program could leave threads and connections behind faster than the daemon ends them.
void SharedConnection::linger() {
  if (getpid() != owner_) return;
  std::unique_lock lock(mutex_);
  delivered_.wait_for(lock, 1s, [this] { return !delivering_; });
}

Expected<> SharedConnection::Turn::wait(const std::function<bool()>& done, microseconds limit) {
  const Expected<Seat*> found = shared_->find_seat();
  if (!found) return tl::make_unexpected(found.error());
  const auto leave = [](Seat* seat) { seat->done = nullptr; };
  const std::unique_ptr<Seat, decltype(leave)> seat(*found);
  seat->done = &done;

  const microseconds deadline = lease_time() + limit;
  while (!done()) {
    const bool go_on = sleep(seat->bell.get(), std::max(deadline - lease_time(), 0us));
    if (!go_on && !done()) return cancelled();
    shared_->dispatch(*seat);
    if (!done() && lease_time() >= deadline) {
      return fail(ErrorCode::kTimeout, "tenured has not answered after {:.3g} s",
                  std::chrono::duration<double>(limit).count());
    }
  }
  return {};
}

// Returns false if the call is cancelled.
bool SharedConnection::Turn::sleep(int bell, microseconds limit) {
  const bool asks = canceller_ != nullptr && canceller_->give_up_;
  // The event of an inherited canceller is its maker's.
  const bool rings_here = canceller_ != nullptr && canceller_->maker_ == shared_->owner_;
  std::array<pollfd, 3> events{{{shared_->broken_ ? -1 : shared_->connection_.fd(), POLLIN, 0},
                                {bell, POLLIN, 0},
                                {rings_here ? canceller_->event_ : -1, POLLIN, 0}}};
  // NTP can slow the clock of ppoll by a tenth.
  limit -= limit / 8;
  if (asks || (canceller_ != nullptr && !rings_here)) limit = std::min(limit, kAskToGiveUpEvery);
  const timespec timeout{limit / 1s, (limit % 1s) / 1ns};

  bool gives_up = false;
  {
    lock_.unlock();
    const OnExit wakes([this] {
      pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
      lock_.lock();
    });
    if (thread_may_be_cancelled_) pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr);
    const int ready = ppoll(events.data(), events.size(), &timeout, nullptr);
    if (asks && (ready <= 0 || lease_time() >= asked_to_give_up_ + kAskToGiveUpEvery)) {
      gives_up = canceller_->give_up_();
      asked_to_give_up_ = lease_time();
    }
  }

  eventfd_t rings = 0;
  if (events[1].revents != 0) eventfd_read(bell, &rings);
  return !gives_up && (canceller_ == nullptr || !canceller_->cancelled());
}

}  // namespace tenure
