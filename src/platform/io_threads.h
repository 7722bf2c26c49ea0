#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

namespace tenure {

// Threads for blocking calls, such as one disk's. They start on demand, and all but one end when
// idle. Nothing here waits for them, not even the destructor: a stalled disk may never let them go.
class IoThreads {
 public:
  // 800 daemons on three disks then stay within one machine's 32,768 process IDs.
  static constexpr size_t kMost = 8;

  enum class Turn : uint8_t { kFirst, kLater };
  using Ticket = std::pair<Turn, uint64_t>;
  // Runs and is destroyed on a thread. What it returns runs on the loop, unless this is gone.
  using Work = std::function<std::function<void()>()>;

  explicit IoThreads(asio::io_context& io);
  IoThreads(const IoThreads&) = delete;
  // Work that has not started never will.
  ~IoThreads();

  Ticket run(Turn turn, Work work);
  // Returns false if it is too late.
  bool withdraw(Ticket ticket);

 private:
  struct Shared;
  static void serve(const std::shared_ptr<Shared>& shared);

  std::shared_ptr<Shared> shared_;
  uint64_t tickets_ = 0;
};

}  // namespace tenure
