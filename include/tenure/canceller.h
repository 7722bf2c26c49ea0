#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>

namespace tenure {

// Ends the blocking calls that it is passed to, as kCancelled. It must outlive them.
class Canceller {
 public:
  // A waiting thread calls `give_up` after each signal and every 100 ms, and true ends that call
  // alone. It must not throw. It suits a language whose signal handlers run later.
  // Throws std::system_error if the process is out of descriptors.
  explicit Canceller(std::function<bool()> give_up = {});
  Canceller(const Canceller&) = delete;
  Canceller& operator=(const Canceller&) = delete;
  ~Canceller();

  // Safe from any thread, and in a signal handler. It ends later calls too, for good.
  // After a fork, each process's copy acts on that process alone.
  void cancel() noexcept;
  bool cancelled() const noexcept { return cancelled_; }

 private:
  friend class SharedConnection;

  std::function<bool()> give_up_;
  std::atomic<bool> cancelled_ = false;
  pid_t maker_;
  int event_;
};

}  // namespace tenure
