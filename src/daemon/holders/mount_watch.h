#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <functional>

#include "platform/io_threads.h"
#include "platform/lifetime.h"

namespace tenure {

// Runs `look` off the event loop after each change to the host's mounts. Linux does not date them,
// so one that was first seen at a holder's end would pass for that holder's.
class MountWatch {
 public:
  MountWatch(asio::io_context& io, std::function<void()> look);

 private:
  void follow();

  asio::posix::stream_descriptor table_;
  std::function<void()> look_;
  IoThreads thread_;
  IoThreads::Ticket last_{IoThreads::Turn::kFirst, 0};
  Lifetime lifetime_;
};

}  // namespace tenure
