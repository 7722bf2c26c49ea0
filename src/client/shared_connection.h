#pragma once

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/on_exit.h"
#include "client/errors.h"
#include "client/lease_time.h"
#include "client/no_thread_cancel.h"
#include "platform/file_descriptor.h"
#include "tenure/client.h"

namespace tenure {

// Lets any number of threads block on one AsyncClient. Whichever wakes first dispatches for all.
class SharedConnection : public std::enable_shared_from_this<SharedConnection> {
 public:
  // How long the daemon may take to answer, beyond a request's own wait.
  static constexpr std::chrono::seconds kPatience{30};
  static std::chrono::microseconds patience_for(std::chrono::microseconds wait) {
    return std::clamp(wait, kNoWait, kWaitForever) + kPatience;
  }

  // The right to use the connection.
  class Turn {
   public:
    AsyncClient* operator->() { return &shared_->connection_; }
    AsyncClient::Impl& core() { return *shared_->connection_.impl_; }
    void heed(const Canceller* canceller) { canceller_ = canceller; }

    // Lets other threads in until `done`. Fails as kTimeout or kCancelled.
    Expected<> wait(const std::function<bool()>& done, std::chrono::microseconds limit);

    // Calls `start` with a callback, and returns what that callback gets.
    template <typename T, typename Start>
    Expected<T> await(Start start, std::chrono::microseconds limit = kPatience) {
      // Shared, since the answer may come after a timeout.
      const auto answer = std::make_shared<std::optional<Expected<T>>>();
      return start([answer](Expected<T> value) { *answer = std::move(value); })
          .and_then([&] { return wait([&] { return answer->has_value(); }, limit); })
          .and_then([&] { return std::move(**answer); });
    }

   private:
    friend class SharedConnection;
    Turn(SharedConnection& shared, const Canceller* canceller)
        : shared_(&shared), lock_(shared.mutex_), canceller_(canceller) {}

    bool sleep(int bell, std::chrono::microseconds limit);

    SharedConnection* shared_;
    std::unique_lock<std::mutex> lock_;
    const Canceller* canceller_;
    bool thread_may_be_cancelled_ = false;  // In `wait`, which then unwinds with the lock held.
    std::chrono::microseconds asked_to_give_up_ = lease_time();
  };

  explicit SharedConnection(AsyncClient connection);

  static SharedConnection& of(Client& client) { return *client.connection_; }

  // Calls `action` with a Turn. It fails in a forked child, or if the canceller has been used.
  template <typename Action>
  std::invoke_result_t<Action, Turn&> use(const Canceller* canceller, Action action) {
    if (auto usable = check(canceller); !usable) return tl::make_unexpected(usable.error());
    const NoThreadCancel whole;
    Turn turn(*this, canceller);
    turn.thread_may_be_cancelled_ = whole.was_possible();
    const OnExit ends([&] { see_to_leftovers(turn); });
    return action(turn);
  }
  // Gives what cancelled calls have left behind a moment to reach the daemon.
  void linger();

 private:
  // One for each thread that has ever waited at the same time as the others.
  struct Seat {
    FileDescriptor bell;
    const std::function<bool()>* done = nullptr;  // Null while nobody waits here.
  };

  Expected<> check(const Canceller* canceller) const;
  Expected<Seat*> find_seat();
  void dispatch(const Seat& own);
  void see_to_leftovers(Turn& turn);
  void deliver_leftovers();

  const pid_t owner_ = getpid();
  std::mutex mutex_;
  AsyncClient connection_;
  bool broken_ = false;
  bool delivering_ = false;
  std::condition_variable delivered_;
  std::list<Seat> seats_;
};

}  // namespace tenure
