#include "daemon/holders/census.h"

#include <unistd.h>

#include <charconv>
#include <csignal>

namespace tenure {

void Census::search(Search search) {
  if (waiting_.empty() && running_.empty()) pause_.set(rested_);
  waiting_.push_back(std::move(search));
}

// A process may fork and exit between being listed and being inspected. So the list is read again,
// until one has nobody new who was gone when inspected.
void Census::start_pass() {
  // A child whose number wrapped around is behind the first pass, so there is always a second.
  pass_again_ = running_.empty();
  if (running_.empty()) {
    running_.swap(waiting_);
    inspected_ = {getpid()};
  }
  std::error_code error;
  next_ = std::filesystem::directory_iterator("/proc", error);
  error ? retry("cannot list /proc: " + error.message()) : step();
}

void Census::step() {
  constexpr int kEntriesInAStep = 32;
  for (int count = 0; count < kEntriesInAStep; ++count) {
    if (next_ == std::filesystem::directory_iterator()) return end_pass();
    const std::string name = next_->path().filename();
    pid_t pid = 0;
    std::from_chars(name.data(), name.data() + name.size(), pid);
    if (pid > 0 && !inspected_.contains(pid)) {
      if (const Result<> inspected = inspect(pid); !inspected) return retry(inspected.error());
      inspected_.insert(pid);
    }
    std::error_code error;
    next_.increment(error);
    if (error) return retry("cannot list /proc: " + error.message());
  }
  turns_.add([this] { step(); });
}

Result<> Census::inspect(pid_t pid) {
  const auto mark = wire::read_mark(pid);
  if (!mark) return failure("{}", mark.error());
  if (!*mark) {
    pass_again_ |= ::kill(pid, 0) != 0 && errno == ESRCH;
    return {};
  }
  for (const Search& search : running_) {
    if (!is_inside_any(search.marks, **mark)) continue;
    auto process = Process::open(loop_.io(), pid);
    if (!process) return failure("{}", process.error());
    // The second look shows that the number was not reused before it was opened.
    if (*process && wire::read_mark(pid) == mark && !(*process)->exited()) {
      search.found(std::move(*process));
    } else {
      pass_again_ = true;
    }
  }
  return {};
}

void Census::end_pass() {
  if (pass_again_) return pause_.set(kLongAgo);
  const std::vector<Search> finished = std::exchange(running_, {});
  inspected_ = decltype(inspected_)();
  // The pauses bound the cost of a tree whose processes come and go.
  rested_ = host_now() + 5ms;
  if (!waiting_.empty()) pause_.set(host_now() + 20ms);
  for (const Search& search : finished) search.done();
}

void Census::retry(const std::string& why) {
  loop_.scheduler().log(LogLevel::kWarning, "a dead client's leases stay held for now: {}", why);
  pause_.set(host_now() + 1s);
}

}  // namespace tenure
