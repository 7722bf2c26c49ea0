#pragma once

// What this process has written to storage, as far as Linux tells it.

#include <chrono>
#include <cstdint>

#include "wire/messages.h"

namespace tenure {

// The counts at one moment. They rise when a page is dirtied or a direct write is sent, to any file
// or device, and do not fall when it has landed.
struct WriteTally {
  static WriteTally now();

  // Whether this process or a child may have written since. It takes a few system calls.
  bool may_have_written() const;
  // The same for only the children that it has waited for.
  bool counts_childrens_writes() const;
  // Whether a descendant may have run since.
  bool may_have_had_children() const;
  // What the daemon needs to find those writes.
  wire::Written written() const;

  std::chrono::microseconds boot{};
  std::chrono::microseconds wall{};
  int64_t own_blocks = 0;
  int64_t childrens_blocks = 0;
  int64_t childrens_faults = 0;  // Every child that is waited for adds some.
};

// As in wire::Written, or 0 if writes through its nodes leave no time on them.
uint64_t device_folder();

}  // namespace tenure
