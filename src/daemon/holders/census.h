#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <unordered_set>
#include <vector>

#include "daemon/holders/fork_record.h"
#include "daemon/holders/process.h"
#include "daemon/turns.h"
#include "platform/event_loop.h"
#include "wire/mark.h"

namespace tenure {

// Searches /proc for the running processes that bear a mark or a tag. Searches that are asked for
// together share one walk.
class Census {
 public:
  struct Search {
    std::vector<wire::Mark> marks;  // Any of them counts.
    ForkRecord::Tag tag = 0;
    std::function<void(std::unique_ptr<Process>, bool has_tag)> found;
    // If nothing was found, no process bears either, and none ever will.
    std::function<void()> done;
  };

  Census(EventLoop& loop, Turns& turns, const ForkRecord& forks)
      : loop_(loop), turns_(turns), forks_(forks) {}

  void search(Search search);

 private:
  void start_pass();
  void step();
  Result<> inspect(pid_t pid);
  void end_pass();
  void retry(const std::string& why);

  EventLoop& loop_;
  Turns& turns_;
  const ForkRecord& forks_;
  std::vector<Search> waiting_;
  std::vector<Search> running_;
  std::filesystem::directory_iterator next_;
  std::unordered_set<pid_t> inspected_;
  bool pass_again_ = false;
  bool is_first_pass_ = false;
  bool reads_tags_ = false;
  Time rested_ = kLongAgo;
  Alarm pause_{loop_.io(), [this] { start_pass(); }};
};

}  // namespace tenure
