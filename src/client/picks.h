#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tenure {

// A thread that makes blocking calls. Unlike thread IDs, these are never used again.
using Caller = uint64_t;
// An event loop may move from thread to thread, so its threads say nothing about who is calling.
inline constexpr Caller kAnyCaller = 0;

inline Caller this_caller() {
  static std::atomic<Caller> last = kAnyCaller;
  thread_local const Caller caller = ++last;
  return caller;
}

// The grants or offers that a call means to act on.
struct Picks {
  std::vector<std::string_view> names;
  // One for each name. Unset means whichever generation has that name now.
  std::optional<std::span<const uint64_t>> generations;
  Caller caller = kAnyCaller;
  bool ends_a_scope = false;
  const void* guard = nullptr;  // The Guard whose scope that is.
};

inline std::vector<std::string_view> views_of(const std::vector<std::string>& names) {
  return {names.begin(), names.end()};
}

}  // namespace tenure
