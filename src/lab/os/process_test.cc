#include "lab/os/process.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>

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
  auto [ours, theirs] = make_pipe();
  const FileDescriptor as_a_child_would(fcntl(ours.get(), F_DUPFD_CLOEXEC, 0));
  asio::posix::stream_descriptor(io, ours.release()).close();

  std::optional<int> code;
  const auto process = shell("exec sleep 30", [&](int status) { code = status; });
  run_until([&] { return process->pid() != 0; });
  theirs.reset();
  io.restart();
  io.poll();
  EXPECT_FALSE(code);

  process->signal(SIGKILL);
  io.restart();
  run_until([&] { return code.has_value(); });
  EXPECT_EQ(code, 128 + SIGKILL);
}

}  // namespace
}  // namespace tenure::lab
