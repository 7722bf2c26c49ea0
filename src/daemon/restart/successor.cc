#include "daemon/restart/successor.h"

#include <fcntl.h>
#include <sys/auxv.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "daemon/sessions/client_socket.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

constexpr const char* kListenerVariable = "TENURE_LISTENER";
constexpr const char* kWordsVariable = "TENURE_VETTED";
constexpr const char* kAnsweredVariable = "TENURE_ANSWERED";
constexpr size_t kMostAnsweredBytes = 32 << 10;
constexpr Duration kPatienceWithThreads = 5s;

// Names the uninterruptible sleep that the thread is in, if any, by how often it has slept.
std::optional<std::string> deep_sleep(const std::filesystem::path& thread) {
  std::ifstream status(thread / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:") && !line.starts_with("State:\tD")) break;
    if (line.starts_with("voluntary_ctxt_switches:")) return line;
  }
  return std::nullopt;
}

// An exec waits for every thread, and one that reads or writes a file may hang in the kernel.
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

}  // namespace

// The path as it was given, so that a new file or a new link there counts.
Successor::Successor(EventLoop& loop, char** argv)
    // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel gives it.
    : program_(reinterpret_cast<const char*>(getauxval(AT_EXECFN))), threads_(loop.io()) {
  for (; *argv != nullptr; ++argv) arguments_.emplace_back(*argv);
  if (const char* const answered = std::getenv(kAnsweredVariable)) answered_ = answered;
  unsetenv(kAnsweredVariable);
}

bool Successor::was_run_for(const std::string& request) const {
  return !answered_ || answered_->find(request) != std::string::npos;
}

void Successor::vet(const Heritage& heritage, std::function<void(Result<>)> done) {
  threads_.run(IoThreads::Turn::kFirst, [this, program = program_, arguments = arguments_, heritage,
                                         done = std::move(done)] {
    const Result<std::string> said = ask_if_fit(program, arguments, heritage);
    return [this, done, said, fit = said.and_then([](const auto&) { return check_threads(); })] {
      words_ = said.value_or("");
      done(fit);
    };
  });
}

Result<> Successor::exec(int listener, const std::string& requests, bool again) {
  const FileDescriptor inherited(dup(listener));
  std::string variable = fmt::format("{}={}", kListenerVariable, inherited.get());
  std::string words = fmt::format("{}={}", kWordsVariable, words_);
  // A client can take longer to come back than the next restart does.
  std::string answered = fmt::format("{}={:.{}}", kAnsweredVariable,
                                     requests + answered_.value_or(""), kMostAnsweredBytes);
  std::vector<char*> environment{variable.data(), words.data(), answered.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);

  hold_back_signals(true);
  if (again) raise(SIGUSR2);
  pass_on_client_sockets(listener, true);
  execve(program_.c_str(), pointers_to(arguments_).data(), environment.data());
  const int error = errno;
  pass_on_client_sockets(listener, false);
  hold_back_signals(false);
  return failure("cannot run {}: {}", program_, std::strerror(error));
}

std::optional<std::string> Successor::vetted_words() {
  if (std::getenv(kListenerVariable) == nullptr) return std::nullopt;
  const char* const words = std::getenv(kWordsVariable);
  return words != nullptr ? words : "";
}

int Successor::inherit_listener() {
  const char* const number = std::getenv(kListenerVariable);
  FileDescriptor listener(number != nullptr ? static_cast<int>(std::strtol(number, nullptr, 10))
                                            : -1);
  unsetenv(kListenerVariable);
  unsetenv(kWordsVariable);
  close_inherited_client_sockets(listener.get());
  return fcntl(listener.get(), F_SETFD, FD_CLOEXEC) == 0 ? listener.release() : -1;
}

void hold_back_signals(bool held) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGUSR2}) sigaddset(&signals, signal);
  pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace tenure
