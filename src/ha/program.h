#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "platform/event_loop.h"

namespace tenure::ha {

struct Program {
  std::vector<std::string> words;                // The first is its path.
  std::map<std::string, std::string> variables;  // On top of this process's own.
  std::string input;
};

// Succeeds if it exits with 0. What it leaves running is left alone. If the task is cancelled
// first, it is killed with its process group. It is killed too if this process dies.
Task<Result<>> run_program(EventLoop& loop, Program program);

}  // namespace tenure::ha
