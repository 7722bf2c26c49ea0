#pragma once

// For tests that run real processes beside an EventLoop.

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <string>
#include <vector>

#include "base/test_folder.h"
#include "platform/event_loop.h"
#include "platform/processes.h"
#include "platform/unix_socket.h"

namespace tenure {

// A child process, killed when this is destroyed or the test dies.
class Child {
 public:
  explicit Child(std::vector<std::string> words) {
    const std::vector<char*> argv = pointers_to(words);
    pid_ = fork();
    if (pid_ < 0) std::abort();
    if (pid_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    close_range(3, ~0U, 0);  // Or the child would keep the test's connections open.
    execvp(argv[0], argv.data());
    _exit(127);
  }
  Child(const Child&) = delete;
  ~Child() {
    if (status_) return;
    signal(SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void signal(int number) const {
    if (!status_) kill(pid_, number);
  }
  // As waitpid gives it. Unset while the child runs.
  std::optional<int> status() {
    if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) == pid_) status_ = status;
    return status_;
  }

 private:
  pid_t pid_;
  std::optional<int> status_;
};

class LoopTest : public testing::Test {
 protected:
  std::string path(const std::string& name) const { return folder_ / name; }

  // Runs the loop until `condition` holds, and returns whether it did in time.
  bool eventually(const std::function<bool()>& condition, Duration patience = 30s) {
    const Time end = host_now() + patience;
    Alarm poll(loop_.io(), [] {});
    bool held = false;
    loop_.run_until([&] {
      poll.set(host_now() + 5ms);
      held = condition();
      return held || host_now() > end;
    });
    return held;
  }
  void run_for(Duration duration) {
    eventually([] { return false; }, duration);
  }
  bool listens(const std::string& socket) {
    return eventually([&] { return connect_unix(loop_.io(), socket).has_value(); });
  }

  // Calls `start` with a callback, and runs the loop until that has its result.
  template <typename T = void, typename Start>
  Result<T> result_of(Start start) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start([result](Result<T> value) { *result = std::move(value); });
    EXPECT_FALSE(*result) << "the callback ran from inside the call";
    if (!eventually([&] { return result->has_value(); })) ADD_FAILURE() << "no callback came";
    return result->value_or(failure("no callback came"));
  }

  TempFolder folder_;
  EventLoop loop_{"test"};
};

}  // namespace tenure
