// Preloaded into the processes of a host that has a `clock_rate`. It scales CLOCK_MONOTONIC_RAW,
// the one clock that the product trusts, so that the product needs no option for it.
//
// TENURE_LAB_CLOCK is "RATE ORIGIN": the rate, and the reading in nanoseconds at which the host's
// clock and the machine's agree.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kSecond = 1'000'000'000;

struct Skew {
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
  // Not through dlsym: that allocates, and a sanitizer's allocator reads the clock under its lock.
  const auto failed = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (failed != 0 || clock != CLOCK_MONOTONIC_RAW) return failed;
  static const Skew skew;
  const int64_t elapsed = time->tv_sec * kSecond + time->tv_nsec - skew.origin;
  const int64_t skewed = skew.origin + static_cast<int64_t>(elapsed * skew.rate);
  *time = {.tv_sec = skewed / kSecond, .tv_nsec = skewed % kSecond};
  return 0;
}
