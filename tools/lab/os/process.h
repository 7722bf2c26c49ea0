#pragma once

#include <sys/types.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/thread_pool.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "lab/os/or_throw.h"
#include "platform/file_descriptor.h"

namespace tenure::lab {

struct Command {
  std::vector<std::string> arguments;    // The first is a program in the lab's own folder.
  std::vector<std::string> environment;  // NAME=VALUE, on top of the lab's own.
  std::filesystem::path log;             // Standard error is appended to it.
  FileDescriptor channel{};  // Standard input and output. Without it, the output goes to the log.
  int niceness = 0;          // Added to the lab's.
};

// A child of the lab. The kernel kills it if the lab dies, however that happens.
class Process {
 public:
  explicit Process(asio::io_context& io) : exit_(io) {}

  // A process that is still being started gets the last such signal once it is there.
  void signal(int number);
  bool running() const { return !exited_; }
  pid_t pid() const { return exited_ ? 0 : pid_; }  // 0 unless it is there.

 private:
  friend class Launcher;

  asio::posix::stream_descriptor exit_;
  pid_t pid_ = 0;
  int early_signal_ = 0;
  bool exited_ = false;
};

// Starts processes on threads of its own, so that booting 500 hosts delays no event and no
// watchdog. Those threads are the parents whose end kills the children.
class Launcher {
 public:
  // Gets the exit code, or 128 plus the signal's number.
  using OnExit = std::function<void(int code)>;

  explicit Launcher(asio::io_context& io) : io_(io) {}
  // Kills and reaps all that is left.
  ~Launcher();

  std::shared_ptr<Process> start(Command command, OnExit on_exit);

 private:
  static void watch(const std::shared_ptr<Process>& process, pid_t pid, OnExit on_exit);
  static void await_exit(const std::shared_ptr<Process>& process, OnExit on_exit);

  asio::io_context& io_;
  asio::thread_pool threads_{4};
};

// The folder of the running program, which holds the others too.
const std::filesystem::path& program_folder();

}  // namespace tenure::lab
