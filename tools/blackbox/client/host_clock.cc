// Preloaded into a host's processes, to give that host clocks of its own. $BLACKBOX_CLOCK holds the
// rate of its CLOCK_MONOTONIC_RAW, and the seconds that it is ahead. Its wall clock leaps about.

#include <dlfcn.h>

#include <cmath>
#include <cstdlib>
#include <ctime>

namespace {

constexpr time_t kLeapEvery = 3;
constexpr time_t kLeap = 86400;

struct Skew {
  long double rate = 1;
  long double ahead = 0;
};

Skew read_skew() {
  const char* text = std::getenv("BLACKBOX_CLOCK");
  if (text == nullptr) std::abort();
  char* rest = nullptr;
  const long double rate = std::strtold(text, &rest);
  return {rate, std::strtold(rest, nullptr)};
}

void apply(const Skew& skew, timespec& time) {
  const long double real = static_cast<long double>(time.tv_sec) + (time.tv_nsec / 1e9L);
  long double whole = 0;
  time.tv_nsec = static_cast<long>(std::modf((real * skew.rate) + skew.ahead, &whole) * 1e9L);
  time.tv_sec = static_cast<time_t>(whole);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto kRealClock =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const Skew kSkew = read_skew();
  const int result = kRealClock(clock, time);
  if (result != 0) return result;
  if (clock == CLOCK_MONOTONIC_RAW) apply(kSkew, *time);
  if (clock == CLOCK_REALTIME) {
    time->tv_sec += ((time->tv_sec + std::lround(kSkew.ahead)) / kLeapEvery % 3 - 1) * kLeap;
  }
  return 0;
}
