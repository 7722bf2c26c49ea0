#include "monitor/exposition.h"

#include <fmt/core.h>
#include <utf8cpp/utf8/unchecked.h>

namespace tenure::monitor {
namespace {

// One byte that is not UTF-8, as a path may have, would fail the whole scrape.
std::string escaped(const std::string& value) {
  std::string valid;
  utf8::unchecked::replace_invalid(value.begin(), value.end(), std::back_inserter(valid));
  std::string text;
  for (const char letter : valid) {
    if (letter == '"' || letter == '\\' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text;
}

}  // namespace

Exposition& Exposition::gauge(std::string_view name, std::string_view help) {
  return begin(name, "gauge", help);
}

Exposition& Exposition::counter(std::string_view name, std::string_view help) {
  return begin(name, "counter", help);
}

Exposition& Exposition::histogram(std::string_view name, std::string_view help) {
  return begin(name, "histogram", help);
}

void Exposition::add(const Histogram& histogram, Labels labels) {
  uint64_t count = 0;
  labels.emplace_back("le", "");
  for (size_t i = 0; i < histogram.counts.size(); ++i) {
    const bool last = i == Histogram::kBounds.size();
    labels.back().second = last ? "+Inf" : fmt::format("{}", to_seconds(Histogram::kBounds[i]));
    count += histogram.counts[i];
    sample("_bucket", count, labels);
  }
  labels.pop_back();
  sample("_sum", to_seconds(histogram.sum), labels);
  sample("_count", count, labels);
}

Exposition& Exposition::begin(std::string_view name, std::string_view type, std::string_view help) {
  name_ = fmt::format("tenure_{}", name);
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  return *this;
}

void Exposition::sample(std::string_view suffix, double value, const Labels& labels) {
  text_.append(name_).append(suffix);
  char before = '{';
  for (const auto& [label, text] : labels) {
    text_ += fmt::format("{}{}=\"{}\"", std::exchange(before, ','), label, escaped(text));
  }
  text_ += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
}

}  // namespace tenure::monitor
