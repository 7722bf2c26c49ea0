#include "lab/remote.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "lab/os/process_tree.h"
#include "lab/session.h"
#include "lab/up.h"
#include "platform/processes.h"
#include "platform/unix_socket.h"

namespace tenure::lab {
namespace {

using Json = nlohmann::ordered_json;

class Connection {
 public:
  explicit Connection(const std::filesystem::path& out) {
    // By way of the open folder, because its path may be too long for a socket.
    const FileDescriptor folder(open((out / kClusterFolder).c_str(), O_PATH | O_CLOEXEC));
    auto socket =
        connect_unix(io_, fmt::format("/proc/self/fd/{}/{}", folder.get(), kControlSocket));
    if (!socket) throw std::runtime_error("no `tenure-lab up` is ready in " + out.string());
    socket_ = std::move(*socket);
  }

  int fd() { return socket_.native_handle(); }

  Json ask(const Json& request) {
    asio::write(socket_, asio::buffer(request.dump() + "\n"));
    std::string line;
    std::error_code error;
    asio::read_until(socket_, asio::dynamic_buffer(line), '\n', error);
    if (error) throw std::runtime_error("the lab or the host went away");
    Json reply = Json::parse(line);
    if (reply.contains("error")) throw std::runtime_error(reply.value("error", ""));
    return reply;
  }

 private:
  asio::io_context io_;
  UnixSocket socket_{io_};
};

// The child asks for its place itself, so that it exists by the time the lab may look for it.
[[noreturn]] void become_guest(Connection& lab, uint32_t host, std::vector<std::string> command) {
  try {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    std::vector<std::string> environment = lab.ask({{"attach", host}}).at("environment");
    for (std::string& entry : environment) putenv(entry.data());
    const std::vector<char*> arguments = pointers_to(command);
    or_throw(execvp(arguments[0], arguments.data()), "run " + command[0]);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tenure-lab: {}\n", error.what());
  }
  _exit(2);
}

// Reaps until no descendant is left. It passes signals on, and kills them all when the lab hangs
// up or dies.
int keep(pid_t guest, int lab, const FileDescriptor& signals) {
  std::optional<int> code;
  bool doomed = false;
  while (true) {
    int status = 0;
    pid_t ended = 0;
    while ((ended = waitpid(-1, &status, WNOHANG)) > 0) {
      if (ended == guest) code = exit_code_of(status);
    }
    if (ended < 0) return *code;
    if (doomed) signal_descendants(getpid(), SIGKILL);

    std::array<pollfd, 2> sources{{{signals.get(), POLLIN}, {doomed ? -1 : lab, POLLRDHUP}}};
    poll(sources.data(), sources.size(), doomed ? 10 : -1);
    doomed |= sources[1].revents != 0;
    signalfd_siginfo signal{};
    if (read(signals.get(), &signal, sizeof signal) <= 0) continue;
    // A terminal sends its signals to the guest as well.
    if (signal.ssi_signo == SIGCHLD || signal.ssi_code == SI_KERNEL) continue;
    for (const pid_t child : children_of(getpid())) kill(child, static_cast<int>(signal.ssi_signo));
  }
}

}  // namespace

void do_event(const std::filesystem::path& out, const std::string& event) {
  const Json fields = Json::parse(event, nullptr, false);
  if (fields.is_discarded()) throw std::runtime_error("the event is not JSON: " + event);
  std::cout << Connection(out).ask({{"event", fields}}).dump() << '\n';
}

void print_status(const std::filesystem::path& out) {
  std::cout << Connection(out).ask({{"status", true}}).dump(2) << '\n';
}

void print_history(const std::filesystem::path& out) {
  const Duration zero = from_seconds(Connection(out).ask({{"status", true}}).at("time_zero"));
  const auto merged = merge_records(out / kClusterFolder / kRecordFolder, zero, std::cout);
  if (!merged) throw std::runtime_error(merged.error());
}

int run_on_host(const std::filesystem::path& out, uint32_t host, std::vector<std::string> command) {
  Connection lab(out);
  // Orphans become our children, so the lab finds them all below us.
  or_throw(prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
  sigset_t handled, before;
  sigemptyset(&handled);
  for (const int number : {SIGCHLD, SIGINT, SIGTERM, SIGHUP}) sigaddset(&handled, number);
  sigprocmask(SIG_BLOCK, &handled, &before);
  const FileDescriptor signals(
      or_throw(signalfd(-1, &handled, SFD_CLOEXEC | SFD_NONBLOCK), "watch signals"));

  const pid_t guest = or_throw(fork(), "start a process");
  if (guest == 0) {
    sigprocmask(SIG_SETMASK, &before, nullptr);
    become_guest(lab, host, std::move(command));
  }
  return keep(guest, lab.fd(), signals);
}

}  // namespace tenure::lab
