#include "model/costs/fleet.h"

#include <numbers>
#include <numeric>

namespace tenure::model::costs {
namespace {

constexpr double kNoteBits = 3712;
constexpr double kRecordBits = 3056;
constexpr double kRecordProbes = 8;
constexpr double kIdleRequestsPerSecond = 2.5;
constexpr double kDensest = 2000;
constexpr double kSkew = 0.8;

double false_match(double names, double bits, double probes) {
  return std::pow(1 - std::exp(-probes * names / bits), probes);
}

int draw_leases(VirtualTime& time, const Shape& shape, bool densest) {
  if (shape.even) return shape.leases;
  if (densest) return kDensest;
  const double radius = std::sqrt(-2 * std::log(time.uniform()));
  const double normal = radius * std::cos(2 * std::numbers::pi * time.uniform());
  return std::clamp(shape.leases * std::exp(kSkew * normal - kSkew * kSkew / 2), 1., kDensest);
}

Task<> keep_pulsing(Fleet& fleet) {
  const Duration gap = from_seconds(1 / (kIdleRequestsPerSecond * fleet.shape.hosts));
  for (;;) {
    co_await fleet.time.sleep(fleet.time.about(gap));
    // No host sends a pulse before its last has been answered.
    const Time answered = fleet.array.submit({});
    co_await fleet.time.scheduler().sleep_until(answered - 1s);
  }
}

}  // namespace

Fleet::Fleet(const Shape& shape) : shape(shape) {
  groups.resize(std::ceil(shape.hosts * shape.ids / shape.group));
  cells.resize(shape.rows * groups.size());
  std::vector<int> free_ids(groups.size() * shape.group);
  std::iota(free_ids.begin(), free_ids.end(), 0);
  std::vector<double> names_in_a_note(groups.size(), 1);
  for (int index = 0; index < shape.hosts; ++index) {
    std::swap(free_ids[time.below(free_ids.size())], free_ids.back());
    const int group = free_ids.back() / shape.group;
    free_ids.pop_back();
    const int leases = draw_leases(time, shape, index == 0);
    hosts.push_back(
        {{time, array}, group, leases, false_match(leases, kRecordBits, kRecordProbes)});
    names_in_a_note[group] += static_cast<double>(leases) / shape.rows;
  }
  for (size_t group = 0; group < groups.size(); ++group) {
    const double names = names_in_a_note[group];
    const double probes = std::clamp(std::round(std::numbers::ln2 * kNoteBits / names), 1., 8.);
    groups[group].false_match = false_match(names, kNoteBits, probes);
  }
  tasks.spawn(keep_pulsing(*this));
}

}  // namespace tenure::model::costs
