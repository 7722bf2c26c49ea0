#include "model/costs/array.h"

namespace tenure::model::costs {
namespace {

constexpr double kRequestsPerSecond = 50'000;
constexpr double kSectorsPerSecond = 1000 * 2048;
constexpr Duration kJitter = 100us;

// These are IoQueue's, in sectors.
constexpr int kSmallRequest = 16;
constexpr int kWindowAtOneSecond = 128;
constexpr int kLeastWindow = 32;
constexpr int kMostWindow = 576;

}  // namespace

Time Array::submit(const Request& request) {
  ++requests_;
  sectors_ += request.sectors;
  if (request.effect) request.effect();
  busy_until_ = std::max(busy_until_, to_seconds(time_.now().time_since_epoch())) +
                std::max(1 / kRequestsPerSecond, request.sectors / kSectorsPerSecond) / speed_;
  return Time(from_seconds(busy_until_)) + latency_ + time_.scheduler().random_up_to(kJitter);
}

void Array::stall(Duration length) {
  busy_until_ =
      std::max(busy_until_, to_seconds(time_.now().time_since_epoch())) + to_seconds(length);
}

int Port::window() const {
  return std::clamp<int64_t>(kWindowAtOneSecond * Duration(1s) / delay_, kLeastWindow, kMostWindow);
}

Task<> Port::run(Requests requests) {
  struct Sent {
    Time at;
    Time answered;
    int weight;
  };
  std::deque<Sent> in_flight;
  int load = 0;
  for (size_t next = 0; next < requests.size() || !in_flight.empty();) {
    if (next < requests.size() && load < window()) {
      const Request& request = requests[next++];
      const int weight = std::max(request.sectors, kSmallRequest);
      in_flight.push_back({time_.now(), array_.submit(request), weight});
      load += weight;
      continue;
    }
    const Sent oldest = in_flight.front();
    in_flight.pop_front();
    if (oldest.answered > time_.now()) co_await time_.scheduler().sleep_until(oldest.answered);
    delay_ = oldest.answered - oldest.at;
    load -= oldest.weight;
  }
}

}  // namespace tenure::model::costs
