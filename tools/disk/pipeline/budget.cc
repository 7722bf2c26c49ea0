#include "disk/pipeline/budget.h"

#include <algorithm>

#include "protocol/disk.h"

namespace tenure::disk {

Span Budget::Meter::cost(double units) const {
  return per_second == 0 ? Span{} : span_of_seconds(units / per_second);
}

Instant Budget::Meter::after_paying(double units, Instant now) const {
  return std::max(paid_until, now - kBurst) + cost(units);
}

void Budget::set_rates(const Speed& speed, Instant now) {
  const auto set = [&](Meter& meter, double per_second) {
    if (per_second != meter.per_second) meter = {per_second, std::min(meter.paid_until, now)};
  };
  set(requests_, speed.iops);
  set(bytes_, speed.mib_s * (1 << 20));
}

bool Budget::try_pay(uint32_t bytes, Instant now) {
  const Instant bytes_paid = bytes_.after_paying(bytes, now);
  if (next_lane() != nullptr || requests_.paid_until > now || bytes_paid > now) return false;
  bytes_.paid_until = bytes_paid;
  requests_.paid_until = requests_.after_paying(1, now);
  return true;
}

void Budget::enqueue(Flow flow, uint32_t bytes, Grant grant) {
  Lane& lane = lanes_[bytes <= kSmallBytes ? 0 : 1];
  lane.used = std::max(lane.used, lane_clock_);
  const auto [place, is_new] = lane.by_flow.try_emplace(flow);
  if (is_new) place->second = lane.turns.insert(lane.turns.end(), Queue{flow});
  place->second->claims.push_back({bytes, std::move(grant)});
}

void Budget::forget(Flow flow) {
  for (Lane& lane : lanes_) {
    if (auto entry = lane.by_flow.extract(flow)) lane.turns.erase(entry.mapped());
  }
}

Instant Budget::grant_due(Instant now) {
  while (Lane* lane = next_lane()) {
    const Instant free_at = std::max(requests_.paid_until, bytes_.paid_until);
    if (free_at > now) return free_at;
    pay_slice(*lane, now);
  }
  return Instant::max();
}

Budget::Lane* Budget::next_lane() {
  Lane* next = nullptr;
  for (Lane& lane : lanes_) {
    if (!lane.turns.empty() && (next == nullptr || lane.used < next->used)) next = &lane;
  }
  return next;
}

void Budget::pay_slice(Lane& lane, Instant now) {
  Queue& queue = lane.turns.front();
  Claim& claim = queue.claims.front();
  uint32_t bytes = claim.unpaid_bytes;
  if (bytes_.cost(bytes) > kSlice) {
    const double slice = bytes_.per_second * std::chrono::duration<double>(kSlice).count();
    bytes = std::min<double>(bytes, std::max<double>(slice, kSectorBytes));
  }
  claim.unpaid_bytes -= bytes;
  // The last slice pays for the request itself, so that it does not hold up its own other slices.
  const int requests = claim.unpaid_bytes == 0 ? 1 : 0;
  bytes_.paid_until = bytes_.after_paying(bytes, now);
  requests_.paid_until = requests_.after_paying(requests, now);
  lane_clock_ = lane.used;
  lane.used += std::max(bytes_.cost(bytes), requests_.cost(requests));
  if (requests == 0) return;

  claim.grant(now);
  queue.claims.pop_front();
  if (queue.claims.empty()) {
    lane.by_flow.erase(queue.flow);
    lane.turns.pop_front();
  } else {
    lane.turns.splice(lane.turns.end(), lane.turns, lane.turns.begin());
  }
}

}  // namespace tenure::disk
