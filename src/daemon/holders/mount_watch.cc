#include "daemon/holders/mount_watch.h"

#include <fcntl.h>

namespace tenure {

MountWatch::MountWatch(asio::io_context& io, std::function<void()> look)
    : table_(io), look_(std::move(look)), thread_(io, {.threads = 1, .later = 1}) {
  const int table = open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC);
  if (table < 0) return;
  table_.assign(table);
  follow();
}

void MountWatch::follow() {
  table_.async_wait(asio::posix::stream_descriptor::wait_error,
                    lifetime_.guard([this](const asio::error_code& error) {
                      if (error) return;
                      follow();
                      thread_.withdraw(last_);
                      last_ = thread_.run(IoThreads::Turn::kLater, [look = look_] {
                        look();
                        return std::function<void()>();
                      });
                    }));
}

}  // namespace tenure
