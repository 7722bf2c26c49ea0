#include "sim/world/runtime.h"

#include "protocol/layout/filter.h"

#include <cstdlib>
#include <iterator>
#include <set>
#include <sstream>

namespace tenure::sim {

Runtime::Runtime(Context& context, HostNumber host, Clock clock, std::deque<Array>& arrays)
    : context_(context),
      host_(host),
      clock_(clock),
      process_(context.timeline),
      scheduler_(*this),
      wake_(context.timeline, [this] { process_.run([this] { take_turn(); }); }) {
  for (Array& array : arrays) {
    Connection& connection = connections_.emplace_back(context_, process_, host_, array);
    process_.after(context_.random.between(100us, 2ms), [&connection] { connection.open(); });
  }
}

void Runtime::take_turn() {
  // Far more than any load needs, so a node that spins fails instead of slowing the run.
  constexpr uint32_t kTurnsTooManyInASecond = 200'000;
  if (++turns_ % kTurnsTooManyInASecond == 0) {
    if (context_.now() - counted_from_ < 1s) context_.fail("host {} spins", host_);
    counted_from_ = context_.now();
  }
  scheduler_.run();
}

// A wrong one is drawn anew every half minute. That takes no random number from the world, so a
// run differs only by what hosts make of their wall clocks.
WallTime Runtime::wall_time() {
  using std::chrono::years;
  const WallTime right = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1) + context_.now();
  if (!context_.hostility.wrong_wall_clocks) return right + context_.wall_errors[host_];
  const std::array<WallTime, 8> readings{
      right,      right + 40s,        right - 3h,         right + years(9),
      WallTime(), right - years(100), right + years(230), WallTime::max()};
  const uint64_t draw = clock_.read({}).time_since_epoch().count() + context_.now() / 30s;
  return readings[scramble(draw) % readings.size()];
}

Time Runtime::now() {
  context_.traps.pass(host_, Moment::kClockRead);
  first_clock_read_ = std::min(first_clock_read_, process_.now());
  return clock_.read(process_.now());
}

Instant Runtime::first_clock_read_of(const Step& step) {
  first_clock_read_ = kForever;
  step();
  return std::min(first_clock_read_, process_.now());
}

void Runtime::wake_at(Time when) {
  // Such a time comes only from sums with kNever, which may overflow.
  if (when != kNever && when > clock_.read(process_.now()) + std::chrono::years(100)) {
    return context_.fail("host {} sleeps until {} us", host_, when.time_since_epoch().count());
  }
  // A turn takes a little time, so that a busy loop cannot stop the world's clock.
  wake_.set(std::max(clock_.instant_of(when), process_.now() + 2us));
}

// $TENURE_SIM_WITHOUT names the defences that are off, with spaces between.
bool Runtime::defends(std::string_view defence) const {
  static const std::set<std::string, std::less<>> off = [] {
    const char* const names = std::getenv("TENURE_SIM_WITHOUT");
    std::istringstream words(names != nullptr ? names : "");
    return std::set<std::string, std::less<>>(std::istream_iterator<std::string>(words), {});
  }();
  return !off.contains(defence) && !context_.defences_off.contains(defence);
}

bool Runtime::logs(LogLevel level) const {
  if (level == LogLevel::kError) return true;
  return context_.tracing.out != nullptr && (level != LogLevel::kDebug || context_.tracing.io);
}

void Runtime::log(LogLevel /*level*/, std::string_view message) {
  // A daemon only logs a broken invariant, since a crash would reset its host.
  if (message.starts_with("bug: ")) context_.fail("host {} logs: {}", host_, message);
  if (context_.tracing.out == nullptr) return;
  process_.emit(
      [this, text = std::string(message)] { context_.trace("host {} logs: {}", host_, text); });
}

std::vector<Disk*> Runtime::disks() {
  std::vector<Disk*> disks;
  disks.reserve(connections_.size());
  for (Connection& connection : connections_) disks.push_back(&connection);
  return disks;
}

void Runtime::kill() {
  process_.kill();
  for (Connection& connection : connections_) connection.close();
  for (Connection& connection : more_) connection.close();
}

}  // namespace tenure::sim
