#pragma once

#include <pthread.h>

namespace tenure {

// While one lives, pthread_cancel waits. A call that unwound half way would lose a grant, or leave
// a message half sent for the client's other threads.
class NoThreadCancel {
 public:
  NoThreadCancel() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  NoThreadCancel(const NoThreadCancel&) = delete;
  NoThreadCancel& operator=(const NoThreadCancel&) = delete;
  ~NoThreadCancel() { pthread_setcancelstate(before_, &before_); }

  // Whether the thread could be cancelled before.
  bool was_possible() const { return before_ == PTHREAD_CANCEL_ENABLE; }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace tenure
