#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "client/unanswered.h"
#include "platform/file_descriptor.h"
#include "wire/codec.h"

namespace tenure {

// The client's end of the socket. It never blocks. If the daemon goes with no final goodbye, it
// connects to the next one and sends again what has not been answered.
class DaemonLink {
 public:
  ~DaemonLink();

  // Says hello. `holds` tells whether the caller believes that it holds a lease.
  Result<> open(const std::string& path, std::function<bool()> holds = [] { return false; });

  // Readable when receive() has work, which includes sending what did not fit earlier.
  int fd() const { return epoll_.get(); }
  // The descriptor that children inherit, or -1 while the daemon is away.
  int socket() const { return socket_.get(); }
  const std::string& path() const { return path_; }
  // The file for a wire::RunningMark, or -1 if the daemon has passed none.
  int marks() const { return marks_.get(); }

  // Fails only if the request is too large.
  Result<> send(const wire::Request& request);
  // Unset when nothing more has come. While the daemon is away, a request whose time is up gets a
  // Done with an error. A failure is final.
  Result<std::optional<wire::Reply>> receive();
  // The process that it last reached, or 0 if that is in no PID namespace that it can see.
  pid_t daemon() const { return daemon_.pid; }
  const Unanswered& unanswered() const { return unanswered_; }

 private:
  Result<> connect(std::chrono::seconds patience);
  FileDescriptor find_door() const;
  void flush();
  Result<> lose_daemon();
  std::optional<wire::Reply> await_daemon();

  std::string path_;
  std::function<bool()> holds_;
  const pid_t owner_ = getpid();
  const uid_t user_ = geteuid();
  wire::Hello hello_{wire::kVersion};
  Unanswered unanswered_;

  FileDescriptor socket_;  // None while the daemon is away.
  FileDescriptor epoll_;
  FileDescriptor marks_;
  std::string output_;
  size_t sent_ = 0;
  bool watching_output_ = false;
  wire::Decoder<wire::Reply> input_;

  ucred daemon_{};
  std::vector<uint64_t> doors_;  // The last that a daemon is known to have noted, and all since.
  bool shut_out_ = false;

  std::optional<wire::Id> last_heard_;  // If the daemon is known to have gone before the next.
  bool ended_ = false;
  bool settled_ = false;  // The daemon has left with nothing held, and no request half done.
  FileDescriptor retry_timer_;
  Unanswered::Time lost_{};
  Unanswered::Time next_try_{};
};

}  // namespace tenure
