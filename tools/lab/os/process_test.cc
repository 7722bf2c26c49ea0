#include "lab/os/process.h"

#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <thread>

#include "lab/os/channel.h"

namespace tenure::lab {
namespace {

class Launching : public testing::Test {
 protected:
  std::shared_ptr<Process> shell(const std::string& script, Launcher::OnExit on_exit) {
    return launcher.start({.arguments = {"/bin/sh", "-c", script}, .log = "/dev/null"},
                          std::move(on_exit));
  }

  void run_until(const std::function<bool()>& condition) {
    const auto busy = asio::make_work_guard(io);
    while (!condition()) io.run_one();
  }

  asio::io_context io;
  Launcher launcher{io};
};

TEST_F(Launching, ASignalWaitsForItsProcess) {
  std::optional<int> code;
  shell("exec sleep 30", [&](int status) { code = status; })->signal(SIGKILL);
  run_until([&] { return code.has_value(); });
  EXPECT_EQ(code, 128 + SIGKILL);
}

TEST_F(Launching, AMissingProgramIsAnError) {
  launcher.start({.arguments = {"no-such-program"}, .log = "/dev/null"}, [](int) {});
  EXPECT_THROW(run_until([] { return false; }), std::system_error);
}

TEST_F(Launching, AnEventOfAClosedDescriptorIsNoExit) {
  // The loop's queue becomes: collect the pipe's event, close the pipe, watch the process.
  asio::posix::stream_descriptor at_its_end(io, make_pipe().first.release());
  asio::post(io, [&] { at_its_end.close(); });
  std::optional<int> code;
  const auto process = shell("exec sleep 30", [&](int status) { code = status; });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));

  run_until([&] { return process->pid() != 0; });
  io.poll();
  ASSERT_FALSE(code);

  process->signal(SIGKILL);
  run_until([&] { return code.has_value(); });
  EXPECT_EQ(code, 128 + SIGKILL);
}

}  // namespace
}  // namespace tenure::lab
