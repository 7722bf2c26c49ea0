#include "daemon/peer.h"

#include <sys/socket.h>

#include <cstring>

namespace tenure {
namespace {

// The watchdog deals with whatever outlasts these.
constexpr int kKillRounds = 20;

}  // namespace

Result<std::unique_ptr<Peer>> Peer::of_socket(EventLoop& loop, Census& census, int socket) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size) != 0) {
    return failure("cannot identify the client: {}", std::strerror(errno));
  }
  if (credentials.pid == 0) return failure("the client is outside tenured's PID namespace");

  // The mark comes first: a process that can still be opened was there to be read.
  const auto mark = wire::read_mark(credentials.pid);
  if (!mark) return failure("{}", mark.error());
  auto process = Process::open(loop.io(), credentials.pid);
  if (!process) return failure("{}", process.error());
  if (!*process) return failure("the process that connected has exited");

  std::unique_ptr<Peer> peer(new Peer(loop, census));
  peer->uid_ = credentials.uid;
  peer->process_ = std::move(*process);
  peer->mark_ = *mark;
  return peer;
}

void Peer::on_all_gone(std::function<void()> gone) {
  gone_ = std::move(gone);
  on_exit([this] { mark_ ? look_for_survivors() : gone_(); });
}

// Watching one survivor is enough: nothing can be released before it exits.
void Peer::look_for_survivors() {
  survivor_.reset();
  const auto found = [this](std::unique_ptr<Process> process) {
    if (!survivor_) survivor_ = std::move(process);
  };
  const auto done = [this] {
    if (!survivor_) return gone_();
    loop_.scheduler().log(LogLevel::kInfo,
                          "client {} is gone, and process {} keeps its leases held", pid(),
                          survivor_->pid());
    survivor_->on_exit([this] { look_for_survivors(); });
  };
  census_.search({*mark_, lifetime_.guard(found), lifetime_.guard(done)});
}

void Peer::kill_all() {
  kill(*process_);
  if (mark_) kill_descendants(kKillRounds);
}

// A process may fork just before it is killed, so this repeats until it finds none.
void Peer::kill_descendants(int rounds) {
  const auto any = std::make_shared<bool>(false);
  const auto found = [this, any](std::unique_ptr<Process> process) {
    *any = true;
    kill(*process);
  };
  const auto done = [this, any, rounds] {
    if (*any && rounds > 1) kill_descendants(rounds - 1);
  };
  census_.search({*mark_, lifetime_.guard(found), lifetime_.guard(done)});
}

void Peer::kill(Process& process) {
  if (const Result<> killed = process.kill(); !killed) loop_.log(LogLevel::kError, killed.error());
}

}  // namespace tenure
