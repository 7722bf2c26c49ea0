#pragma once

// A picture of what happened when, as rows over one time axis. It knows nothing of histories.

#include <array>
#include <string>
#include <vector>

#include "base/time.h"

namespace tenure::judge::timeline {

// What a colour or a sign stands for.
enum class Ink : uint8_t {
  kUp,
  kJoining,
  kHeld,
  kTakenOver,
  kOrphaned,
  kCut,
  kFrozen,
  kStalled,
  kDiskDown,
  kTraffic,
  kWaiting,
  kGrants,
  kRefusals,
};
enum class Sign : uint8_t { kKilled, kReset, kStopped, kDiskEvent, kRefusal, kWrite };

struct Window {
  Duration from{};
  Duration to{};

  bool touches(Duration first, Duration last) const { return last >= from && first <= to; }
  // From 0 to 1.
  double place(Duration time) const;
};

// How much there was of something, on average, in each of the axis's columns.
class Level {
 public:
  static constexpr size_t kColumns = 440;

  explicit Level(Window window) : window_(window) {}

  void add(Duration from, Duration to, double amount = 1);
  // For a level that is a rate a second.
  void add_event(Duration time);
  std::vector<double> columns() const;

 private:
  Window window_;
  std::array<double, kColumns + 1> parts_{};  // Of columns that are partly covered.
  std::array<double, kColumns + 1> steps_{};  // In what covers whole columns.
};

struct Layer {
  Ink ink;
  Level level;
};

struct Bar {
  Duration from;
  Duration to;
  Ink ink;
  std::vector<std::string> labels;  // The first that fits is drawn. The first is also the tooltip.
};

struct Mark {
  Duration time;
  Sign sign;
  std::string label;
};

struct Row {
  std::string title;
  std::string note;
  std::vector<Layer> layers;  // Stacked.
  double full = 0;            // What fills the row. At least the layers' peak is used.
  bool thin = false;          // Its layers only show yes or no.
  std::vector<Bar> bars;      // Those that overlap get lanes of their own, under any layers.
  std::vector<Mark> marks;

  double peak() const;
};

struct Section {
  std::string title;
  std::vector<Row> rows;
};

struct Chart {
  Window window;
  std::string title;
  std::vector<std::string> notes;
  std::vector<std::string> alarms;
  std::vector<Section> sections;
};

// One self-contained image. Texts may hold any UTF-8.
std::string as_svg(const Chart& chart);

// "1 host", "60,000 leases"
std::string counted(size_t count, std::string_view thing);
// "60,000", "3.2"
std::string figure(double value);

}  // namespace tenure::judge::timeline
