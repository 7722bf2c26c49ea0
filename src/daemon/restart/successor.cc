#include "daemon/restart/successor.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "daemon/sessions/client_socket.h"
#include "platform/disks/disk_list.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "protocol/notebook.h"
#include "protocol/storage/disk_status.h"
#include "protocol/storage/identify.h"

namespace tenure {
namespace {

constexpr const char* kListenerVariable = "TENURE_LISTENER";
constexpr std::string_view kFit = "could succeed\n";
constexpr Duration kPatienceWithDisks = 5s;
constexpr Duration kPatienceWithProgram = 15s;
constexpr Duration kPatienceWithThreads = 5s;

std::string describe(const Heritage& heritage) {
  return fmt::format("notebook format {}, socket {}, watchdog socket {}, cluster {:016x}",
                     Notebook::kFormat, heritage.socket, heritage.watchdog_socket,
                     heritage.cluster);
}

std::string read_until_closed(int pipe) {
  constexpr size_t kMostBytes = 1024;
  std::string said;
  std::array<char, kMostBytes> bytes;
  pollfd event{pipe, POLLIN, 0};
  while (said.size() < kMostBytes && poll(&event, 1, kPatienceWithProgram / 1ms) == 1) {
    const ssize_t count = read(pipe, bytes.data(), bytes.size());
    if (count <= 0) break;
    said.append(bytes.data(), count);
  }
  return said;
}

// Only its words count, since any program can exit with 0.
Result<> ask(const std::string& program, std::vector<std::string> arguments) {
  std::array<int, 2> ends{-1, -1};
  int error = pipe2(ends.data(), O_CLOEXEC) == 0 ? 0 : errno;
  const FileDescriptor ours(ends[0]);
  FileDescriptor theirs(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_adddup2(&actions, theirs.get(), output);
  // If its exec were slow, a copy of a disk's connection would stay open after an abort.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  if (error == 0) {
    error = posix_spawn(&child, program.c_str(), &actions, nullptr, pointers_to(arguments).data(),
                        environ);
  }
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return failure("cannot run {}: {}", program, std::strerror(error));

  theirs.reset();
  const std::string said = read_until_closed(ours.get());
  kill(child, SIGKILL);
  // One that is stuck on a disk cannot be waited for.
  std::thread([child] { waitpid(child, nullptr, 0); }).detach();
  if (said.ends_with(kFit)) return {};
  return failure("{} could not take over: {}", program,
                 said.empty() ? "it gave no answer" : said.substr(0, said.find('\n')));
}

// Names the uninterruptible sleep that the thread is in, if any, by how often it has slept.
std::optional<std::string> deep_sleep(const std::filesystem::path& thread) {
  std::ifstream status(thread / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:") && !line.starts_with("State:\tD")) break;
    if (line.starts_with("voluntary_ctxt_switches:")) return line;
  }
  return std::nullopt;
}

// An exec waits for every thread, and the kernel gives up no request to a device that hangs.
Result<> check_threads() {
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end; thread != end;
       thread.increment(error)) {
    const Time limit = host_now() + kPatienceWithThreads;
    const std::optional<std::string> first = deep_sleep(*thread);
    for (; first && deep_sleep(*thread) == first; std::this_thread::sleep_for(5ms)) {
      if (host_now() > limit) return failure("a request to a disk is stuck in the kernel");
    }
  }
  return {};
}

Result<ClusterId> identify(EventLoop& loop, const DiskList& list) {
  Disks disks(loop.scheduler(), list.pointers());
  const auto identified = loop.complete(
      with_deadline(loop.scheduler(), loop.now() + kPatienceWithDisks, tenure::identify(disks)));
  if (!identified) return failure("{}", trouble_with(disks).value_or("the disks did not answer"));
  return identified->map([&] { return disks.cluster().id; });
}

Result<> check_fit(EventLoop& loop, const std::string& asked, Heritage own,
                   const std::vector<std::string>& disks) {
  if (auto feeder = connect_unix(loop.io(), own.watchdog_socket); !feeder)
    return failure("{}", feeder.error());
  // A daemon that has seen no cluster holds nothing, and may be waiting for better settings.
  if (asked == describe(own)) return {};
  // Opened as the daemon will open them, which shows an address that takes no durable writes.
  const auto list = DiskList::open(loop, disks);
  const auto cluster = list.and_then([&](const DiskList& open) { return identify(loop, open); });
  if (!cluster) return failure("{}", cluster.error());
  own.cluster = *cluster;
  if (asked != describe(own)) return failure("it has {}, and not {}", describe(own), asked);
  return {};
}

}  // namespace

// The path as it was given, so that a new file or a new link there counts.
Successor::Successor(EventLoop& loop, char** argv)
    // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel gives it.
    : program_(reinterpret_cast<const char*>(getauxval(AT_EXECFN))), threads_(loop.io()) {
  for (; *argv != nullptr; ++argv) arguments_.emplace_back(*argv);
}

void Successor::vet(const Heritage& heritage, std::function<void(Result<>)> done) {
  std::vector<std::string> arguments = arguments_;
  arguments.insert(arguments.begin() + 1, fmt::format("{}={}", kVetOption, describe(heritage)));
  threads_.run(IoThreads::Turn::kFirst, [program = program_, arguments, done = std::move(done)] {
    return [done, fit = ask(program, arguments).and_then(check_threads)] { done(fit); };
  });
}

Result<> Successor::exec(int listener) {
  const FileDescriptor inherited(dup(listener));
  std::string variable = fmt::format("{}={}", kListenerVariable, inherited.get());
  std::vector<char*> environment{variable.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);

  hold_back_signals(true);
  pass_on_client_sockets(listener, true);
  execve(program_.c_str(), pointers_to(arguments_).data(), environment.data());
  const int error = errno;
  pass_on_client_sockets(listener, false);
  hold_back_signals(false);
  return failure("cannot run {}: {}", program_, std::strerror(error));
}

bool Successor::answer_vetting(EventLoop& loop, const std::string& asked, Heritage own,
                               const std::string& host_name,
                               const std::vector<std::string>& disks) {
  const Result<> fit = check_host_name(host_name).and_then(
      [&] { return check_fit(loop, asked, std::move(own), disks); });
  fmt::print("{}", fit ? std::string(kFit) : fit.error() + "\n");
  std::fflush(stdout);
  return fit.has_value();
}

bool Successor::was_vetted() { return std::getenv(kListenerVariable) != nullptr; }

Result<UnixAcceptor> Successor::listen(EventLoop& loop, const std::string& path) {
  const char* const number = std::getenv(kListenerVariable);
  FileDescriptor listener(number != nullptr ? static_cast<int>(std::strtol(number, nullptr, 10))
                                            : -1);
  unsetenv(kListenerVariable);
  close_inherited_client_sockets(listener.get());
  // If its file has been deleted, nobody could reach it.
  if (fcntl(listener.get(), F_SETFD, FD_CLOEXEC) != 0 || access(path.c_str(), F_OK) != 0)
    return listen_unix(loop.io(), path, 0660);
  return UnixAcceptor(loop.io(), asio::local::stream_protocol(), listener.release());
}

void hold_back_signals(bool held) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGUSR2}) sigaddset(&signals, signal);
  pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace tenure
