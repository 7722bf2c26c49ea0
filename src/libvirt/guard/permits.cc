#include "libvirt/guard/permits.h"

#include <poll.h>
#include <sys/socket.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <vector>

#include "base/in_quotes.h"
#include "libvirt/guard/helpers.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "platform/unix_socket.h"

namespace tenure::libvirt {
namespace {

constexpr int kLookEveryMs = 100;
// A call comes back to a file that it has made within moments.
constexpr size_t kMostRemembered = 4096;

// It leaves the packet where it is.
std::optional<PermitRequest> peek_request(int asker) {
  const ssize_t size = recv(asker, nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return std::nullopt;
  std::string packet(size, '\0');
  if (recv(asker, packet.data(), packet.size(), MSG_PEEK) != size) return std::nullopt;
  std::istringstream fields(packet);
  PermitRequest request;
  for (std::string* field : request.fields()) std::getline(fields, *field, '\0');
  return fields ? std::optional(request) : std::nullopt;
}

// False at the end of the connection.
bool drop_packet(int asker) { return recv(asker, nullptr, 0, MSG_TRUNC) > 0; }

// To close with the request unread would lose the answer.
void answer(int asker, const std::string& refusal) {
  drop_packet(asker);
  send(asker, refusal.c_str(), refusal.size() + 1, MSG_NOSIGNAL);
}

// A packet of one byte that carries a descriptor.
struct Parcel {
  explicit Parcel(int descriptor = -1) : file(descriptor) {}

  alignas(cmsghdr) size_t length = CMSG_LEN(sizeof(int));
  int level = SOL_SOCKET;
  int type = SCM_RIGHTS;
  int file;
  char byte = 0;
  iovec part{&byte, 1};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = this, .msg_controllen = length};
};

class Holder {
 public:
  Holder(FileDescriptor inbox, pid_t libvirtd, const TakeLeases& take)
      : inbox_(std::move(inbox)), libvirtd_(libvirtd), take_(take) {}

  void run() {
    while (wait() || !permits_.empty() || is_any_written(files_, libvirtd_)) continue;
    inbox_.reset();
    if (was_cut_short_) outlast_helpers(before_);
  }

 private:
  struct Granted {
    FileDescriptor asker;
    bool for_a_command = false;
  };

  // Whether anything has happened.
  bool wait() {
    std::vector<pollfd> watched;
    watched.reserve(permits_.size() + 1);
    for (const Granted& permit : permits_) watched.push_back({permit.asker.get(), POLLIN, 0});
    watched.push_back({inbox_.get(), POLLIN, 0});
    if (poll(watched.data(), watched.size(), permits_.empty() ? kLookEveryMs : -1) == 0)
      return false;
    for (size_t i = permits_.size(); i-- > 0;) {
      if (watched[i].revents == 0) continue;
      // The programs of a command, such as lvremove, get no permits of their own.
      was_cut_short_ |= !drop_packet(watched[i].fd) && permits_[i].for_a_command;
      permits_.erase(permits_.begin() + static_cast<ptrdiff_t>(i));
    }
    if (watched.back().revents != 0) serve_next();
    return true;
  }

  void serve_next() {
    Parcel parcel;
    if (recvmsg(inbox_.get(), &parcel.message, MSG_CMSG_CLOEXEC) <= 0) return inbox_.reset();
    FileDescriptor asker(parcel.file);
    const std::optional<PermitRequest> request = peek_request(asker.get());
    if (!request) return;
    const bool for_a_command = request->kind != kOpen && request->kind != kChange;
    if (for_a_command && before_.empty()) before_ = process_group();
    const Result<> taken = take_(*request);
    answer(asker.get(), taken ? "" : taken.error());
    if (!taken) {
      // libvirt ignores some failures, such as that to remove a TPM's state.
      return syslog(LOG_DAEMON | LOG_WARNING, "libvirtd may not change %s: %s",
                    in_quotes(request->subject).c_str(), taken.error().c_str());
    }
    std::error_code unseen;
    const std::filesystem::path file = std::filesystem::canonical(request->subject, unseen);
    if (!for_a_command) files_.insert(unseen ? request->subject : file.native());
    permits_.push_back({std::move(asker), for_a_command});
  }

  FileDescriptor inbox_;
  pid_t libvirtd_;
  const TakeLeases& take_;
  std::vector<Granted> permits_;
  std::set<std::string> files_;
  std::set<pid_t> before_;
  bool was_cut_short_ = false;
};

// It touches no file, so a server that hangs holds up only the calls that need it.
class Server {
 public:
  Server(int listener, pid_t libvirtd, const TakeLeases& take)
      : listener_(listener), libvirtd_(libvirtd), take_(take) {}

  void run() {
    const FileDescriptor libvirtd(open_pidfd(libvirtd_));
    while (libvirtd) {
      std::vector<pollfd> watched{{libvirtd.get(), POLLIN, 0}, {listener_, POLLIN, 0}};
      for (const FileDescriptor& asker : askers_) watched.push_back({asker.get(), POLLIN, 0});
      poll(watched.data(), watched.size(), -1);
      if (watched[0].revents != 0) return;
      for (size_t i = askers_.size(); i-- > 0;) {
        if (watched[i + 2].revents == 0) continue;
        route(askers_[i].get());
        askers_.erase(askers_.begin() + static_cast<ptrdiff_t>(i));
      }
      if (watched[1].revents != 0) admit();
    }
  }

 private:
  void admit() {
    FileDescriptor asker(accept4(listener_, nullptr, nullptr, SOCK_CLOEXEC));
    const std::optional<ucred> peer = peer_of(asker.get());
    if (peer && peer->pid > 0 && getpgid(peer->pid) == getpgrp())
      askers_.push_back(std::move(asker));
  }

  // An asker that gets no answer tries again.
  void route(int asker) {
    const std::optional<PermitRequest> request = peek_request(asker);
    if (!request) return;
    const std::pair file(request->call, request->subject);
    if (request->kind == kMade) made_.push_back(file);
    if (made_.size() > kMostRemembered) made_.pop_front();
    if (std::ranges::count(made_, file) != 0) return answer(asker, "");
    std::erase_if(holders_, [](const auto& holder) {
      pollfd ended{holder.second.get(), POLLIN, 0};
      return poll(&ended, 1, 0) != 0;
    });
    if (!holders_.contains(request->call)) start_holder(request->call);
    const Parcel parcel(asker);
    sendmsg(holders_[request->call].get(), &parcel.message, MSG_NOSIGNAL | MSG_DONTWAIT);
  }

  void start_holder(const std::string& call) {
    std::array<int, 2> ends{-1, -1};
    socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data());
    holders_[call].reset(ends[0]);
    FileDescriptor inbox(ends[1]);
    if (!inbox || fork() != 0) return;
    holders_.clear();
    askers_.clear();
    dup2(STDERR_FILENO, listener_);  // This closes it, and keeps a standard number in use.
    std::signal(SIGCHLD, SIG_DFL);
    Holder(std::move(inbox), libvirtd_, take_).run();
    _exit(0);
  }

  int listener_;
  pid_t libvirtd_;
  const TakeLeases& take_;
  std::vector<FileDescriptor> askers_;                    // Their requests have yet to come.
  std::map<std::string, FileDescriptor> holders_;         // By their calls.
  std::deque<std::pair<std::string, std::string>> made_;  // Calls, and the paths of their files.
};

}  // namespace

void serve_permits(int listener, pid_t libvirtd, const TakeLeases& take) {
  std::signal(SIGCHLD, SIG_IGN);
  Server(listener, libvirtd, take).run();
}

}  // namespace tenure::libvirt
