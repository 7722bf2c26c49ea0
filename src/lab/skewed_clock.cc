// Preloaded into the processes of a host that has a `clock_rate`. It scales CLOCK_MONOTONIC_RAW,
// the one clock that the product trusts, so that the product needs no option for it.
//
// TENURE_LAB_CLOCK is "RATE ORIGIN": the rate, and the reading in nanoseconds at which the host's
// clock and the machine's agree.

#include <dlfcn.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

struct Skew {
  decltype(&clock_gettime) real_clock =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  double rate = 1;
  int64_t origin = 0;

  Skew() {
    if (char* setting = std::getenv("TENURE_LAB_CLOCK")) {
      rate = std::strtod(setting, &setting);
      origin = std::strtoll(setting, nullptr, 10);
    }
  }
};

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const Skew skew;
  const int failed = skew.real_clock(clock, time);
  if (failed != 0 || clock != CLOCK_MONOTONIC_RAW) return failed;
  const int64_t elapsed = time->tv_sec * kSecond + time->tv_nsec - skew.origin;
  const int64_t skewed = skew.origin + static_cast<int64_t>(elapsed * skew.rate);
  *time = {.tv_sec = skewed / kSecond, .tv_nsec = skewed % kSecond};
  return 0;
}
