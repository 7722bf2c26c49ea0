#include "tenure/canceller.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tenure {

Canceller::Canceller(std::function<bool()> give_up)
    : give_up_(std::move(give_up)), event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (event_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

Canceller::~Canceller() { close(event_); }

void Canceller::cancel() noexcept {
  const int interrupted_errno = errno;
  cancelled_ = true;
  eventfd_write(event_, 1);
  errno = interrupted_errno;
}

}  // namespace tenure
