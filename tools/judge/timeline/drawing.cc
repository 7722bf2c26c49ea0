// Lays a chart out on the page.

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "judge/timeline/chart.h"
#include "judge/timeline/svg.h"

namespace tenure::judge::timeline {
namespace {

constexpr double kMargin = 16;
constexpr double kPlotLeft = 240;
constexpr double kColumnWidth = 2;
constexpr double kPlotWidth = kColumnWidth * Level::kColumns;
constexpr double kPlotRight = kPlotLeft + kPlotWidth;
constexpr double kWidth = kPlotRight + 30;
constexpr double kLane = 18;
constexpr double kTallBand = 34;
constexpr size_t kMostLanes = 5;
constexpr std::string_view kGrey = R"(fill="#666")";

struct Style {
  std::string_view look;
  std::string_view meaning;
  std::string_view shape;
};

// In the order of Ink. Fills are light, so that one colour of text suits them all.
constexpr std::array kInks{
    Style{"#c9d1d9", "host is up"},
    Style{"#e9edf1", "joining"},
    Style{"#8fc1ee", "held"},
    Style{"#7fd1ae", "held after a takeover"},
    Style{"#f6b1a5", "holder is down"},
    Style{"#f9b44d", "cut off"},
    Style{"#cdb0ea", "frozen or crashed"},
    Style{"#f2df5c", "stalled or slow"},
    Style{"#d8a07c", "disk is down"},
    Style{"#a9b7c6", "lock traffic"},
    Style{"#b7aee0", "waiting"},
    Style{"#3d8fd6", "grants"},
    Style{"#e08a3c", "refusals"},
};
// In the order of Sign.
constexpr std::array kSigns{
    Style{R"(stroke="#111" stroke-width="2.2")", "power cut", "m-5-5l10 10m0-10l-10 10"},
    Style{R"(fill="#d1242f" stroke="#fff")", "watchdog reset", "m0-8l8 8-8 8-8-8z"},
    Style{R"(fill="#fff" stroke="#111" stroke-width="1.5")", "clean stop", "m-4-4h8v8h-8z"},
    Style{R"(fill="#111")", "disk event", "m0 5l-5-10h10z"},
    Style{R"(stroke="#b4530a" stroke-width="1.5")", "refusal", "m0-9v4"},
    Style{R"(stroke="#123" stroke-width="1.2")", "image write", "m0 5v3"},
};

const Style& style_of(Ink ink) { return kInks.at(static_cast<size_t>(ink)); }
const Style& style_of(Sign sign) { return kSigns.at(static_cast<size_t>(sign)); }

// Round numbers of seconds, about ten of them.
std::vector<Duration> ticks_of(const Window& window) {
  Duration step = 1us;
  for (int i = 0; (window.to - window.from) / step > 14; ++i)
    step = step * (i % 3 == 1 ? 5 : 4) / 2;
  std::vector<Duration> ticks;
  for (Duration tick = window.from / step * step; tick <= window.to; tick += step) {
    if (tick >= window.from) ticks.push_back(tick);
  }
  return ticks;
}

// The outline of an area from its bottom left corner, with no point where nothing changes.
std::string outline(const std::vector<double>& heights) {
  std::string data;
  double height = 0;
  double run = 0;
  for (const double exact : heights) {
    // What is there at all must show.
    const double next = exact < 1e-6 ? 0 : std::max(std::round(exact * 2) / 2, 1.0);
    if (next != height) data += fmt::format("h{}v{}", std::exchange(run, 0), height - next);
    height = next;
    run += kColumnWidth;
  }
  return data + fmt::format("h{}v{}z", run, height);
}

class Drawing {
 public:
  explicit Drawing(const Chart& chart) : chart_(chart) {}

  std::string finish() {
    add_heading();
    add_axis();
    const double top = y_;
    for (const Section& section : chart_.sections) add(section);
    Svg page;
    for (const Duration tick : ticks_of(chart_.window))
      page.box(x_of(tick) - 0.5, top, 1, y_ - top, "#e6e6e6");
    add_axis();
    add_legend();
    page.append(svg_);
    return page.document(kWidth, y_ + kMargin, chart_.title);
  }

 private:
  double x_of(Duration time) const { return kPlotLeft + kPlotWidth * chart_.window.place(time); }

  void add_line(std::string_view text, std::string_view attributes) {
    svg_.text(kMargin, y_ + kLane / 2, Svg::fitted(text, kWidth - 2 * kMargin), attributes);
    y_ += kLane;
  }

  void add_heading() {
    add_line(chart_.title, R"(font-size="15" font-weight="bold")");
    y_ += 4;
    for (const std::string& note : chart_.notes) add_line(note, kGrey);
    for (const std::string& alarm : chart_.alarms) add_line(alarm, R"(fill="#d1242f")");
  }

  void add_axis() {
    for (const Duration tick : ticks_of(chart_.window)) {
      svg_.text(x_of(tick), y_ + 12, fmt::format("{} s", to_seconds(tick)),
                R"(fill="#666" text-anchor="middle")");
    }
    y_ += 22;
  }

  void add(const Section& section) {
    if (section.rows.empty()) return;
    svg_.box(kMargin, y_, kPlotRight - kMargin, 1, "#999");
    y_ += 3;
    add_line(section.title, R"(font-size="12" font-weight="bold")");
    for (const Row& row : section.rows) add(row);
    y_ += 4;
  }

  void add(const Row& row) {
    const double top = y_;
    const double room = kPlotLeft - kMargin - 10;
    svg_.text(kMargin, top + kLane / 2, Svg::fitted(row.title, room));
    svg_.text(kMargin, top + kLane / 2 + 14, Svg::fitted(row.note, room), kGrey);
    if (!row.layers.empty()) add_layers(row, row.thin ? kLane - 2 : kTallBand);
    const double middle = row.layers.empty() ? top + kLane / 2 - 1 : (top + y_ - 2) / 2;
    add_bars(row.bars);
    add_marks(row.marks, middle);
    y_ = std::max(y_, top + kLane + (row.note.empty() ? 0 : 14)) + 5;
  }

  void add_layers(const Row& row, double height) {
    const double scale = height / std::max({row.full, row.peak(), 1e-9});
    std::vector<double> sums(Level::kColumns);
    std::vector<std::pair<Ink, std::string>> areas;
    for (const Layer& layer : row.layers) {
      const std::vector<double> columns = layer.level.columns();
      if (std::ranges::max(columns) < 1e-9) continue;
      for (size_t i = 0; i < sums.size(); ++i) sums[i] += columns[i] * scale;
      areas.emplace(areas.begin(), layer.ink, outline(sums));
    }
    for (const auto& [ink, area] : areas) {
      inks_.insert(ink);
      svg_.path(kPlotLeft, y_ + height, area, fmt::format("fill=\"{}\"", style_of(ink).look),
                style_of(ink).meaning);
    }
    svg_.box(kPlotLeft, y_ + height, kPlotWidth, 1, "#ddd");
    y_ += height + 2;
  }

  void add_bars(std::vector<Bar> bars) {
    std::erase_if(bars, [&](const Bar& bar) { return !chart_.window.touches(bar.from, bar.to); });
    std::ranges::sort(bars, {}, [](const Bar& bar) { return std::pair(bar.from, bar.to); });
    std::vector<std::vector<const Bar*>> lanes;
    for (const Bar& bar : bars) {
      auto lane = std::ranges::find_if(lanes, [&](auto& in) { return in.back()->to <= bar.from; });
      if (lane == lanes.end() && lanes.size() < kMostLanes) lane = lanes.emplace(lane);
      (lane != lanes.end() ? *lane : lanes.back()).push_back(&bar);
    }
    for (const auto& lane : lanes) {
      for (size_t i = 0; i < lane.size(); ++i)
        add_bar(*lane[i], i + 1 < lane.size() ? x_of(lane[i + 1]->from) : kWidth);
      y_ += kLane;
    }
  }

  // A label that does not fit in its bar may follow it, if the next leaves room.
  void add_bar(const Bar& bar, double next) {
    inks_.insert(bar.ink);
    const double x = x_of(bar.from);
    svg_.box(x, y_, std::max(x_of(bar.to) - x - 0.7, 1.5), kLane - 2, style_of(bar.ink).look,
             fmt::format("{}, from {:.3f} s to {:.3f} s", bar.labels.front(), to_seconds(bar.from),
                         to_seconds(std::min(bar.to, chart_.window.to))));
    for (const std::string& label : bar.labels) {
      const double width = Svg::width_of(label);
      const double left = x + 6 + width < x_of(bar.to) ? x + 6 : x_of(bar.to) + 4;
      if (left + width > next) continue;
      return svg_.text(left, y_ + kLane / 2 - 2, label, R"(pointer-events="none")");
    }
  }

  // Those that would be drawn on top of each other become one.
  void add_marks(std::vector<Mark> marks, double y) {
    std::erase_if(marks, [&](const Mark& m) { return !chart_.window.touches(m.time, m.time); });
    std::ranges::sort(marks, {}, &Mark::time);
    std::vector<std::pair<const Mark*, size_t>> drawn;
    std::map<Sign, size_t> last;
    for (const Mark& mark : marks) {
      const double apart = mark.sign >= Sign::kRefusal ? 3 : 10;
      if (last.contains(mark.sign) &&
          x_of(mark.time) < x_of(drawn[last[mark.sign]].first->time) + apart) {
        ++drawn[last[mark.sign]].second;
      } else {
        last[mark.sign] = drawn.size();
        drawn.emplace_back(&mark, 1);
      }
    }
    for (size_t i = 0; i < drawn.size(); ++i) {
      add_mark(*drawn[i].first, drawn[i].second, y,
               i + 1 < drawn.size() ? x_of(drawn[i + 1].first->time) : kWidth);
    }
  }

  void add_mark(const Mark& mark, size_t count, double y, double next) {
    signs_.insert(mark.sign);
    const Style& style = style_of(mark.sign);
    const double x = x_of(mark.time);
    const std::string many = count > 1 ? fmt::format(" ×{}", figure(count)) : "";
    const std::string label = (mark.label.empty() ? std::string(style.meaning) : mark.label) + many;
    svg_.path(x, y, style.shape, style.look,
              mark.sign == Sign::kWrite
                  ? ""
                  : fmt::format("{}, at {:.3f} s", label, to_seconds(mark.time)));
    if (mark.sign >= Sign::kRefusal) return;
    const auto fits = [&](const std::string& text) { return x + 16 + Svg::width_of(text) < next; };
    svg_.text(x + 11, y - 1, fits(label) ? label : fits(many) ? many : "");
  }

  void add_legend() {
    y_ += kLane;
    double x = kMargin;
    // Returns where the sample goes.
    const auto add_entry = [&](std::string_view meaning) {
      const double width = 34 + Svg::width_of(meaning);
      if (x + width > kWidth) std::tie(x, y_) = std::pair(kMargin, y_ + kLane + 2);
      svg_.text(x + 20, y_, meaning, kGrey);
      return std::exchange(x, x + width);
    };
    for (const Ink ink : inks_) {
      const double left = add_entry(style_of(ink).meaning);
      svg_.box(left, y_ - 6, 14, 12, style_of(ink).look);
    }
    for (const Sign sign : signs_) {
      const double left = add_entry(style_of(sign).meaning);
      svg_.path(left + 7, y_, style_of(sign).shape, style_of(sign).look);
    }
    y_ += kLane / 2;
  }

  const Chart& chart_;
  Svg svg_;
  double y_ = kMargin;
  std::set<Ink> inks_;
  std::set<Sign> signs_;
};

}  // namespace

std::string as_svg(const Chart& chart) { return Drawing(chart).finish(); }

}  // namespace tenure::judge::timeline
