#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/histogram.h"

namespace tenure::monitor {

// Writes Prometheus's text format. Name a metric, and then give all its samples.
class Exposition {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  // Each name gets the prefix "tenure_".
  Exposition& gauge(std::string_view name, std::string_view help);
  Exposition& counter(std::string_view name, std::string_view help);
  Exposition& histogram(std::string_view name, std::string_view help);

  void add(double value, const Labels& labels = {}) { sample("", value, labels); }
  void add(Duration value, const Labels& labels = {}) { add(to_seconds(value), labels); }
  void add(const Histogram& histogram, Labels labels = {});

  const std::string& text() const { return text_; }

 private:
  Exposition& begin(std::string_view name, std::string_view type, std::string_view help);
  void sample(std::string_view suffix, double value, const Labels& labels);

  std::string name_;
  std::string text_;
};

}  // namespace tenure::monitor
