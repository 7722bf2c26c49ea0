#include "judge/timeline/chart.h"

#include <fmt/core.h>

#include <algorithm>

namespace tenure::judge::timeline {

double Window::place(Duration time) const {
  return to_seconds(std::clamp(time, from, to) - from) / to_seconds(to - from);
}

void Level::add(Duration from, Duration to, double amount) {
  if (to <= from) return;
  // Adds `amount` from `from` to the axis's end, and takes it away again from `to`.
  for (const auto& [time, change] : {std::pair(from, amount), std::pair(to, -amount)}) {
    const double place = window_.place(time) * kColumns;
    const auto column = static_cast<size_t>(place);
    parts_[column] -= change * (place - column);
    steps_[column] += change;
  }
}

void Level::add_event(Duration time) {
  if (!window_.touches(time, time)) return;
  const auto column = static_cast<size_t>(window_.place(time) * kColumns);
  parts_[std::min(column, kColumns - 1)] += kColumns / to_seconds(window_.to - window_.from);
}

std::vector<double> Level::columns() const {
  std::vector<double> columns(kColumns);
  double whole = 0;
  for (size_t i = 0; i < kColumns; ++i) {
    whole += steps_[i];
    columns[i] = std::max(whole + parts_[i], 0.0);
  }
  return columns;
}

double Row::peak() const {
  std::vector<double> sums(Level::kColumns);
  for (const Layer& layer : layers)
    std::ranges::transform(sums, layer.level.columns(), sums.begin(), std::plus());
  return std::ranges::max(sums);
}

std::string counted(size_t count, std::string_view thing) {
  return fmt::format("{} {}{}", figure(count), thing, count == 1 ? "" : "s");
}

std::string figure(double value) {
  if (value < 99.5) return fmt::format("{:.2g}", value);
  std::string digits = fmt::format("{:.0f}", value);
  for (auto place = std::ssize(digits) - 3; place > 0; place -= 3) digits.insert(place, ",");
  return digits;
}

}  // namespace tenure::judge::timeline
