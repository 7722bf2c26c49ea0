#pragma once

// A test that is expected to fail must not hide a breach of safety. So each is reported in words of
// its own, which ctest, pytest and scripts/test-shifted look for, unless it is the test's very bug.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace tenure::sim {

// Whatever the simulator's checks find is one, but for a needless reset, a delay or a refusal.
inline bool is_a_breach(std::string_view failure) {
  constexpr std::array<std::string_view, 5> kCosts{"was reset by", "no progress", "cannot get",
                                                   "has not failed over", "has not answered"};
  return std::ranges::none_of(
      kCosts, [&](std::string_view words) { return failure.find(words) != failure.npos; });
}

// Make one before the cluster, in the test of an open bug that is such a breach. Some breach must
// then show, and each must have one of those phrases.
class ExpectedBreach {
 public:
  ExpectedBreach(std::initializer_list<std::string_view> phrases) : phrases_(phrases) {
    current = this;
  }
  ExpectedBreach(const ExpectedBreach&) = delete;
  ~ExpectedBreach() {
    current = nullptr;
    EXPECT_TRUE(has_shown_) << "the expected breach did not show";
  }

  static bool excuses(std::string_view breach) {
    const auto is_in_it = [&](std::string_view words) { return breach.find(words) != breach.npos; };
    if (current == nullptr || std::ranges::none_of(current->phrases_, is_in_it)) return false;
    return current->has_shown_ = true;
  }

 private:
  static inline ExpectedBreach* current = nullptr;
  std::vector<std::string_view> phrases_;
  bool has_shown_ = false;
};

inline void expect_none(const std::vector<std::string>& failures) {
  for (const std::string& failure : failures) {
    const bool is_new = is_a_breach(failure) && !ExpectedBreach::excuses(failure);
    ADD_FAILURE() << (is_new ? "breach of safety: " : "") << failure;
  }
}

}  // namespace tenure::sim
