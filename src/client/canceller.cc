#include "tenure/canceller.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tenure {

Canceller::Canceller(std::function<bool()> give_up)
    : give_up_(std::move(give_up)),
      maker_(getpid()),
      event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (event_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

Canceller::~Canceller() { close(event_); }

void Canceller::cancel() noexcept {
  const int interrupted_errno = errno;
  cancelled_ = true;
  // Unlike eventfd_write, this is no point of thread cancellation.
  const eventfd_t one = 1;
  if (getpid() == maker_) syscall(SYS_write, event_, &one, sizeof one);
  errno = interrupted_errno;
}

}  // namespace tenure
