#include "platform/log_queue.h"

#include <fmt/core.h>

#include <utility>

#include "base/words.h"

namespace tenure {
namespace {

// It has no digits or slashes, so the kinds are as few as the messages in the code.
std::string first_word(std::string_view message) {
  return std::string(message.substr(0, message.find_first_not_of("abcdefghijklmnopqrstuvwxyz")));
}

void shorten(std::string& message) {
  if (message.size() <= LogQueue::kLongestMessage) return;
  message = fmt::format("{}...", cut_to(message, LogQueue::kLongestMessage));
}

}  // namespace

void LogQueue::add(Line line, Time now) {
  const std::string word = first_word(line.message);
  const Allowance fresh = line.level < LogLevel::kWarning ? kRoutine : kAlarming;
  if (!kinds_.try_emplace({line.level, word}, fresh).first->second.take(now)) {
    return drop(fmt::format("of a flood that start with \"{}\"", word));
  }
  shorten(line.message);
  if (bytes_ + cost(line) > kMostBytes) make_room();
  push(std::move(line));
}

LogQueue::Line LogQueue::take() {
  Line line = std::move(lines_.front());
  lines_.pop_front();
  bytes_ -= cost(line);
  return line;
}

void LogQueue::tell_of_drops() {
  for (const auto& [cause, count] : std::exchange(untold_, {})) {
    push({LogLevel::kWarning, fmt::format("dropped {} log lines {}", count, cause)});
  }
}

void LogQueue::push(Line line) {
  bytes_ += cost(line);
  lines_.push_back(std::move(line));
}

// Frees a quarter of the room at once, so that a stalled reader costs each line little.
void LogQueue::make_room() {
  for (const LogLevel most : {LogLevel::kInfo, LogLevel::kWarning, LogLevel::kError}) {
    std::erase_if(lines_, [&](const Line& line) {
      if (line.level > most || bytes_ <= kMostBytes / 4 * 3) return false;
      bytes_ -= cost(line);
      drop("while the log's reader was behind");
      return true;
    });
  }
}

void LogQueue::drop(const std::string& cause) {
  ++dropped_;
  ++untold_[cause];
}

}  // namespace tenure
