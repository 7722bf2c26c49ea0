#include "watchdog/test_fire.h"

#include <unistd.h>

#include <iostream>

#include "watchdog/resets/witness.h"

namespace tenure {
namespace {

constexpr Seconds kTimeout = 5s;

Result<Seconds> start(Device& device) {
  const Result<bool> running = device.running();
  if (!running) return tl::make_unexpected(running.error());
  if (*running) return failure("the watchdog device is already running");
  return device.open().map(
      [&](Seconds fixed) { return device.set_timeout(kTimeout).value_or(fixed); });
}

}  // namespace

std::string test_fire(EventLoop& loop, Device& device,
                      const std::optional<std::string>& state_dir) {
  sync();
  const Result<Seconds> timeout = start(device);
  if (!timeout) return timeout.error();
  const Time fed = loop.now();
  const Duration allowed = device.resets_within(*timeout);
  const auto progress = [&] {
    const Duration up = loop.now() - fed;
    return fmt::format("the host still ran {:.1f} s after the last feed, {} the {:.1f} s allowed",
                       to_seconds(up), up > allowed ? "which is UNSAFELY PAST" : "within",
                       to_seconds(allowed));
  };
  bool over = false;
  std::optional<Witness> witness;
  if (state_dir) {
    witness.emplace(loop, Notes(*state_dir), Author::kFeeder,
                    [&] { return over ? ResetNote() : ResetNote{Cause::kTest, progress()}; });
  }
  while (loop.now() < fed + 3 * allowed) {
    std::cout << progress() << '\n' << std::flush;
    loop.run_for(500ms);
  }
  over = true;
  const Result<> stopped = device.stop();
  if (witness) witness->settle();
  return fmt::format(
      "the watchdog device is inert: {}. {}", progress(),
      stopped ? "Check the firmware's settings, or use another device" : stopped.error());
}

}  // namespace tenure
