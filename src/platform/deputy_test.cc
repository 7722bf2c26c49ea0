#include "platform/deputy.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "platform/disks/write_token.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"

namespace tenure {
namespace {

void on_a_thread(const std::function<void()>& work) {
  std::thread([&] {
    block_all_signals();
    work();
  }).join();
}

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{-1, -1};
    EXPECT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
    out.reset(ends[0]);
    in.reset(ends[1]);
  }

  long read_by_deputy(char& byte) const {
    return call_by_deputy(SYS_read, out.get(), {reinterpret_cast<long>(&byte), 1});
  }

  FileDescriptor out;
  FileDescriptor in;
};

pid_t deputy() { return static_cast<pid_t>(call_by_deputy(SYS_getpid, STDERR_FILENO, {})); }

TEST(Deputy, ReadsIntoOurMemoryAndGivesItsError) {
  on_a_thread([] {
    const Pipe pipe;
    char byte = 0;
    EXPECT_EQ(pipe.read_by_deputy(byte), -1);
    EXPECT_EQ(errno, EAGAIN);
    ASSERT_EQ(write(pipe.in.get(), "x", 1), 1);
    EXPECT_EQ(pipe.read_by_deputy(byte), 1);
    EXPECT_EQ(byte, 'x');
  });
}

TEST(Deputy, KeepsNoFileOpen) {
  on_a_thread([] {
    Pipe pipe;
    call_by_deputy(SYS_getpid, pipe.in.get(), {});
    pipe.in.reset();
    char byte = 0;
    EXPECT_EQ(read(pipe.out.get(), &byte, 1), 0);
  });
}

TEST(Deputy, WritesAndThenLetsGoOfTheToken) {
  on_a_thread([] {
    const FileDescriptor file(memfd_create("disk", 0));
    const FileDescriptor inherited(memfd_create("notebook", 0));
    auto token = WriteToken::make(inherited.get(), 0).value();
    const auto successor = WriteToken::make(inherited.get(), 0).value();
    const std::array<uint8_t, 2> data{7, 8};
    EXPECT_EQ(write_by_deputy(file.get(), data, 3, token->fd()), 2);
    std::array<uint8_t, 2> found{};
    EXPECT_EQ(pread(file.get(), found.data(), found.size(), 3), 2);
    EXPECT_EQ(found, data);
    EXPECT_EQ(write_by_deputy(token->fd(), data, 3, token->fd()), -1);
    EXPECT_EQ(errno, EBADF);

    EXPECT_TRUE(successor->has_orphans());
    token.reset();
    EXPECT_FALSE(successor->has_orphans());
  });
}

TEST(Deputy, IsReplacedIfKilledAndEndsWithItsThread) {
  pid_t second = 0;
  on_a_thread([&] {
    const pid_t first = deputy();
    ASSERT_GT(first, 0);
    ASSERT_NE(first, getpid());
    kill(first, SIGKILL);
    siginfo_t ended;
    ASSERT_EQ(waitid(P_PID, first, &ended, WEXITED | WNOWAIT | __WALL), 0);
    second = deputy();
    EXPECT_GT(second, 0);
    EXPECT_NE(second, first);
    EXPECT_NE(second, getpid());
  });
  EXPECT_EQ(kill(second, 0), -1);
}

}  // namespace
}  // namespace tenure
