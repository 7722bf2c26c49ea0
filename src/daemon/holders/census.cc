#include "daemon/holders/census.h"

#include <unistd.h>

#include <algorithm>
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
  pass_again_ = is_first_pass_ = running_.empty();
  if (is_first_pass_) {
    running_.swap(waiting_);
    inspected_ = {getpid()};
    reads_tags_ = std::ranges::any_of(running_, &Search::tag);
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
  const auto tags = reads_tags_ ? forks_.tags_of(pid) : ForkRecord::Tags();
  if (!tags) return failure("{}", tags.error());
  pass_again_ |= ::kill(pid, 0) != 0 && errno == ESRCH;
  for (const Search& search : running_) {
    const bool has_tag = tags->has(search.tag);
    if (!has_tag && !(*mark && is_inside_any(search.marks, **mark))) continue;
    auto process = Process::open(loop_.io(), pid);
    if (!process) return failure("{}", process.error());
    // The second look shows that the number was not reused before it was opened.
    const bool is_same = has_tag ? forks_.tags_of(pid).value_or(*tags).has(search.tag)
                                 : wire::read_mark(pid) == mark;
    if (*process && is_same && !(*process)->exited()) {
      search.found(std::move(*process), has_tag);
    } else {
      pass_again_ = true;
    }
  }
  return {};
}

void Census::end_pass() {
  // Such a child may also have been inspected as it was born, just before it got its tags.
  if (is_first_pass_ && reads_tags_) inspected_ = {getpid()};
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
