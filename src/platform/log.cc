#include "platform/log.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

#include "base/printable.h"
#include "platform/clock.h"
#include "platform/log_queue.h"
#include "platform/processes.h"

namespace tenure {
namespace {

constexpr Duration kTellOfDropsEvery = 2s;
constexpr Duration kPatienceAtExit = 3s;
constexpr Duration kPatienceAtFlush = 100ms;

constexpr std::array kPriorities{LOG_DEBUG, LOG_INFO, LOG_WARNING, LOG_ERR};  // By LogLevel.

// As systemd.exec(5) says: the variable is inherited, even where stderr has been redirected.
bool stderr_is_the_journal() {
  const char* const stream = std::getenv("JOURNAL_STREAM");
  struct stat facts{};
  return stream != nullptr && fstat(STDERR_FILENO, &facts) == 0 &&
         stream == fmt::format("{}:{}", facts.st_dev, facts.st_ino);
}

void write_all(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDERR_FILENO, text.data(), text.size());
    if (count < 0 && errno != EAGAIN) return;
    pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
    if (count < 0) poll(&room, 1, -1);
    if (count > 0) text.remove_prefix(count);
  }
}

}  // namespace

class Log::Writer {
 public:
  explicit Writer(std::string program) : program_(std::move(program)) {}

  void add(LogQueue::Line line) {
    const std::lock_guard lock(mutex_);
    queue_.add(std::move(line), host_now());
    changed_.notify_all();
  }

  uint64_t dropped() {
    const std::lock_guard lock(mutex_);
    return queue_.dropped();
  }

  // The mutex is never held during a write.
  void run() {
    std::unique_lock lock(mutex_);
    for (Time told = kLongAgo;;) {
      if (queue_.has_untold_drops() && (ending_ || host_now() >= told + kTellOfDropsEvery)) {
        queue_.tell_of_drops();
        told = host_now();
      }
      if (!queue_.empty()) {
        const std::vector<LogQueue::Line> lines = take_some();
        writing_ = true;
        lock.unlock();
        write(lines);
        lock.lock();
        writing_ = false;
        ++writes_;
        changed_.notify_all();
      } else if (ending_) {
        break;
      } else if (queue_.has_untold_drops()) {
        changed_.wait_for(lock, kTellOfDropsEvery);
      } else {
        changed_.wait(lock);
      }
    }
    ended_ = true;
    changed_.notify_all();
  }

  void flush() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kPatienceAtFlush, [this] { return queue_.empty() && !writing_; });
  }

  // Returns whether run() has ended.
  bool end() {
    std::unique_lock lock(mutex_);
    ending_ = true;
    changed_.notify_all();
    for (uint64_t before = writes_;; before = writes_) {
      if (changed_.wait_for(lock, kPatienceAtExit, [this] { return ended_; })) return true;
      if (writes_ == before) return false;
    }
  }

 private:
  std::vector<LogQueue::Line> take_some() {
    std::vector<LogQueue::Line> lines;
    while (!queue_.empty() && lines.size() < 32) lines.push_back(queue_.take());
    return lines;
  }

  // Up to PIPE_BUF, a write is not mixed with another process's.
  void write(const std::vector<LogQueue::Line>& lines) const {
    std::string text;
    for (const LogQueue::Line& line : lines) {
      const std::string next = render(line);
      if (text.size() + next.size() > PIPE_BUF) write_all(std::exchange(text, {}));
      text += next;
    }
    write_all(text);
  }

  std::string render(const LogQueue::Line& line) const {
    const auto level = static_cast<size_t>(line.level);
    if (journal_) return fmt::format("<{}>{}\n", kPriorities.at(level), line.message);
    return fmt::format("{:%F %T}.{:03} {} {}: {}\n",
                       fmt::localtime(std::chrono::system_clock::to_time_t(line.made)),
                       line.made.time_since_epoch() / 1ms % 1000, program_,
                       kLogLevelNames.at(level), line.message);
  }

  const std::string program_;
  const bool journal_ = stderr_is_the_journal();
  std::mutex mutex_;
  std::condition_variable changed_;
  LogQueue queue_;
  uint64_t writes_ = 0;
  bool writing_ = false;
  bool ending_ = false;
  bool ended_ = false;
};

Log::Log(const std::string& program) : writer_(std::make_shared<Writer>(program)) {
  thread_ = std::thread([writer = writer_] {
    // Keeps signals for the main thread, and survives the SIGPIPE of a reader that has gone.
    block_all_signals();
    writer->run();
  });
}

Log::~Log() { writer_->end() ? thread_.join() : thread_.detach(); }

void Log::write(LogLevel level, std::string_view message) {
  writer_->add({level, printable(message)});
}

void Log::flush() { writer_->flush(); }

uint64_t Log::dropped() const { return writer_->dropped(); }

}  // namespace tenure
