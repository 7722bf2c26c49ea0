#pragma once

// The tasks that keep an ended process's address space alive.
//
// Linux waits for a process's native AIO, and closes the io_uring rings that it has mapped, in
// whichever task drops its address space last. A task that reads the process's files in /proc
// borrows that for the length of the read. So the process can end first, with its writes still out.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "daemon/holders/delay.h"

namespace tenure::borrowers {

enum class Sleep : uint8_t {
  kOther,
  kReading,    // It may have borrowed the address space of a process whose file it has open.
  kBorrowing,  // It has another process's address space, or is tearing that down.
};

// From a task's /proc/PID/stack.
Sleep classify(std::string_view stack);

// Given an open file's path, the folder in /proc of the process that a read would borrow from.
std::optional<std::string> lender_of(std::string_view path);

// Whether this process may see the stacks of other tasks.
bool visible();

// Blocks until no task has the address space of a process that had ended before the call.
// It throws as procfs::text_of does.
void await_returns(const Delay& delay);

}  // namespace tenure::borrowers
